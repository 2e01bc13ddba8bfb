#pragma once

#include "leader/membership/membership.h"

namespace floe {

/// Makes it safe for nodes that got SIGTERM to exit.
///
/// Such a node is detached. The cluster is frozen instead if most mains nodes are exiting, if the detach would lower
/// the redundancy of the cuts or move them to battery nodes, if a freeze has begun, or if the detach fails. If it is
/// only for the cuts' sake, the PowerSupervisor thaws it once the node has restarted.
class ShutdownCoordinator : public AsyncScope {
 public:
  ShutdownCoordinator(const LeaderContext& context, Store& store, StopController& stops, CutScheduler& cuts,
                      Membership& membership)
      : context_(context), store_(store), stops_(stops), cuts_(cuts), membership_(membership) {}

  /// Completes once `node` may exit, and fails if neither a detach nor a freeze completed.
  Future<> prepare_exit(NodeId node, wire::PrepareExitRequestT exit);
  /// Fails with kConflict while an exiting node waits for a freeze, which a thaw would make it exit without.
  Result<> check_thaw_allowed() const;

 private:
  bool is_exiting(const wire::MemberT& member) const;
  /// Whether the cluster must freeze, whichever node is exiting.
  Result<> check_cluster_continues() const;
  Result<> check_holders_remain(NodeId node) const;
  Result<> check_no_freeze_needed(NodeId node) const;
  Future<> detach_node(NodeId node, Duration timeout);

  const LeaderContext& context_;
  Store& store_;
  StopController& stops_;
  CutScheduler& cuts_;
  Membership& membership_;
  /// The exiting process of each node.
  std::map<NodeId, uint64_t> process_id_by_node_;
  TimePoint last_request_time_;
  size_t freeze_waiter_count_ = 0;
};

}  // namespace floe
