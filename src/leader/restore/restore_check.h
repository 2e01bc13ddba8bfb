// Whether a cut can be restored, found out before the live space is discarded.
#pragma once

#include "leader/restore/cut_reader.h"

namespace floe {

/// Fails unless `record` has the cut and the absent nodes of `request`, and `leader` is not one of those.
Result<> check_restore_arguments(const ClusterRecord& record, const wire::RestoreRequestT& request,
                                 const NodeOptions& leader);
/// Names the newest cut that a restore of all groups to `cut` would load.
Result<wire::RestoreReplyT> make_dry_run_reply(const ClusterRecord& record, CutId cut);
/// Fails with kConflict if a restore would wait for `silent_nodes`, which the operator has not declared absent.
Result<> check_silent_count(const ClusterRecord& record, const std::vector<NodeId>& silent_nodes);

// `scope` must not outlive `context` or `store`.

/// Fails with kDataLoss, saying what is missing, unless `cut` can be read from the disks of the nodes that answer and
/// are not in `absent_nodes`. It changes nothing. `store` is that of the running generation.
Future<> check_restorable(AsyncScope& scope, const LeaderContext& context, Store& store, wire::StoredCutT cut,
                          std::vector<NodeId> absent_nodes, VerifyDepth depth);

Future<> check_parts_restorable(AsyncScope& scope, const LeaderContext& context, Store& store,
                                std::vector<wire::StoredCutT> parts, std::vector<NodeId> absent_nodes,
                                VerifyDepth depth);

/// Answers a RestoreRequest with `is_dry_run`.
Future<wire::RestoreReplyT> validate_restore(AsyncScope& scope, const LeaderContext& context, Store& store,
                                             wire::RestoreRequestT request);

/// The same for a leader that takes part in no generation. A node that does checks the cut.
Future<wire::RestoreReplyT> delegate_restore_check(AsyncScope& scope, const LeaderContext& context,
                                                   wire::RestoreRequestT request);

/// Returns the dropped nodes, but for `absent_nodes`, that answer with a disk whose fragments have not been rebuilt.
Future<std::vector<NodeId>> find_former_holders(AsyncScope& scope, const LeaderContext& context,
                                                std::vector<NodeId> absent_nodes);

/// Makes `nodes`, which have restarted or been dropped, serve reads of the disks that `record` names for them. Fails
/// with kUnavailable if one does not.
Future<> request_fragment_service(wire::Router& router, const ClusterRecord& record, const std::vector<NodeId>& nodes);

/// Returns how thoroughly a restore without `lost_disks` must check its cut. Faulty disks then count as lost too.
VerifyDepth choose_verify_depth(const LeaderContext& context, std::vector<NodeId> lost_disks);

/// Returns why `verdict` is negative.
std::string describe_unreadable_cut(const wire::VerifyReplyT& verdict, const std::vector<NodeId>& lost_disks);

/// Fails with the kDataLoss error for `cut`, which names the newest older cut that is whole without `absent_nodes`.
Future<> report_unreadable_cut(AsyncScope& scope, const LeaderContext& context, Store& store, wire::StoredCutT cut,
                               std::string cause, std::vector<NodeId> absent_nodes);

}  // namespace floe
