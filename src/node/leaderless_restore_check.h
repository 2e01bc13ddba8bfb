#pragma once

#include "control/replica.h"
#include "store/store.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Checks a restore while the cluster has no leader, and changes nothing. A leader that was formed just for the check
/// would replace that of the absent nodes, which may only be cut off, even if the restore were then refused.
/// It also serves the CheckCutRequest of a node that has no store.
class LeaderlessRestoreCheck : public AsyncScope {
 public:
  /// `find_store` returns this node's store, or null while it takes part in no generation.
  LeaderlessRestoreCheck(wire::Router& router, const NodeOptions& options, const Replica& replica,
                         Function<Store*()> find_store);

  /// Answers as the leader does for `is_dry_run`. Fails with kUnavailable if the check must be repeated: another node
  /// has a leader, or a node has failed meanwhile.
  Future<wire::RestoreReplyT> validate_restore(wire::RestoreRequestT request);

 private:
  using Replies = std::map<NodeId, wire::ProbeReplyT>;

  Future<> check_for_leader(NodeId leader, wire::CheckCutRequestT request);
  /// Fails if a node has a leader other than `leader`.
  Future<Replies> probe_members(std::vector<NodeId> absent_nodes, NodeId leader);
  Future<ClusterRecord> fetch_newest_record(Replies replies);
  /// Has the first of `readers` check the cut.
  Future<> delegate_check(std::vector<NodeId> readers, const wire::CheckCutRequestT& request);
  Future<> check_cuts(ClusterRecord record, CutId cut, Replies replies, NodeId leader);
  Future<> check_cut(ClusterRecord record, wire::StoredCutT cut, Replies replies, NodeId leader);
  /// Waits briefly, and then fails if one of `readers` is silent or has restarted.
  Future<> check_readers(std::vector<NodeId> readers, std::vector<NodeId> other_nodes, NodeId leader);
  /// Returns whether `readers` can read every stripe of `cut` without `unreadable_disks`, and with `former_holders`.
  Future<bool> read_cut(wire::StoredCutT cut, std::vector<NodeId> readers, std::vector<NodeId> unreadable_disks,
                        std::vector<NodeId> former_holders);

  wire::Router& router_;
  const NodeOptions& options_;
  const Replica& replica_;
  Function<Store*()> find_store_;
  wire::Messenger messenger_;
};

}  // namespace floe
