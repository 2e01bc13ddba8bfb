// Which nodes the leader treats as lost, and whether a generation can go on without them.
#pragma once

#include "leader/leader_context.h"
#include "leader/restore/group_rollback.h"

namespace floe {

/// The participants that have restarted, have been silent for the node timeout, or are being dropped.
std::vector<NodeId> list_lost_nodes(const LeaderContext& context);
/// Fails with kUnavailable if one of `nodes` is lost.
Result<> check_none_lost(const LeaderContext& context, const std::vector<NodeId>& nodes);
/// The lost nodes and, from an alarm until its freeze has committed or during an urgent detach, the nodes that have
/// been silent for a lease time. That time also applies to a battery node while a view change is open.
std::vector<NodeId> list_drop_candidates(const LeaderContext& context);
/// The participants that have restarted or are unreachable, however briefly, or are being dropped.
std::vector<NodeId> list_unavailable_nodes(const LeaderContext& context);

/// What the reports say about a drop. It is a value, so that a mutation of the record can check it again.
struct DropPlan {
  /// The nodes whose memory is discarded.
  std::vector<NodeId> nodes;
  /// Those of `nodes` that have restarted with their fragments. Their new processes stay members and holders.
  std::map<NodeId, uint64_t> readmitted_process_ids;
  /// The nodes whose disks cannot be relied on, readmitted or not.
  std::vector<NodeId> damaged_nodes;
  /// Every live stripe was found readable without those disks and the removed nodes, whatever the placement map says.
  bool are_stripes_verified = false;
  /// A thaw waits for the drop, which may therefore begin while the space is frozen.
  bool precedes_thaw = false;
  /// The groups that `nodes` have changed may be rolled back if their jobs can recompute the loss, or in any case.
  bool may_roll_back = false;
  bool may_discard_writes = false;
  /// An operator's rollback, which the same view change performs, or null.
  std::shared_ptr<RequestedRollback> requested;

  /// The nodes that the drop detaches, and whose fragments are rebuilt.
  std::vector<NodeId> list_removed_nodes() const;
};
struct DropConditions {
  /// The plan is for the time by which all its nodes have been silent for the node timeout.
  bool will_nodes_be_lost = false;
  /// An alarm can wait no longer for them.
  bool is_discard_due = false;
};
DropPlan plan_drop(const LeaderContext& context, std::vector<NodeId> nodes, DropConditions conditions = {});

/// Fails with kConflict and the cause if `plan` could lose a stripe, or a write or a job's progress that it may
/// not roll back.
Result<> check_droppable(const ClusterRecord& record, const DropPlan& plan);

/// Whether some nodes are unavailable, and a drop can remove them all if those that are not yet lost return with their
/// disks, or can remove the lost ones if the others answer again.
bool is_drop_expected(const LeaderContext& context);

/// Returns a mutation that takes the lost `nodes` out of the generation. A process that still runs joins again with no
/// memory, unless it was leaving.
RecordWriter::Mutation make_drop_mutation(const LeaderContext& context, const std::vector<NodeId>& nodes);

}  // namespace floe
