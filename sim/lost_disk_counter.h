#pragma once

#include <set>

#include "control/cluster_record.h"

namespace floe::sim {

/// Decides which disks a cluster must survive the loss of: any two of three or more, and either of two. It counts the
/// faults that the simulator caused, and does not trust the redundancy that the cluster reports.
///
/// A disk counts as lost from its replacement, or from the drop of its node, until a rebuild has ended or the operator
/// is told that the node is detached. A holder that joins counts from the end of its migration.
class LostDiskCounter {
 public:
  void handle_commit(const ClusterRecord& record);
  void record_replacement(NodeId node) { replaced_disks_.insert(node); }
  void record_detach(NodeId node);
  /// Every node serves, so the cluster has learned of each replaced disk.
  void record_recovery(const ClusterRecord& record);

  bool can_lose_disk(NodeId node) const;

 private:
  /// Every node that has been a holder since no migration was last pending.
  std::set<NodeId> holders_;
  /// The fewest holders in that time. A stripe may be that narrow.
  size_t min_holder_count_ = 0;
  /// Since the last recovery.
  std::set<NodeId> replaced_disks_;
  std::set<NodeId> rebuilding_disks_;
};

}  // namespace floe::sim
