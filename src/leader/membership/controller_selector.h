#pragma once

#include "leader/cuts/cut_scheduler.h"

namespace floe {

/// Keeps the controller role on the right number of healthy nodes that are not leaving, and passes the leadership on
/// when this node should not have it.
class ControllerSelector : public AsyncScope {
 public:
  ControllerSelector(const LeaderContext& context, StopController& stops, const CutScheduler& cuts)
      : context_(context), stops_(stops), cuts_(cuts), messenger_(context.router, kAnyGeneration) {}

  /// Never completes.
  Future<> run();

 private:
  bool has_working_member(NodeId node) const;
  Future<> adjust_controllers();
  /// Does nothing while the transfer could delay a drop, a freeze or a halt.
  Future<> transfer_leadership(NodeId successor);

  const LeaderContext& context_;
  StopController& stops_;
  const CutScheduler& cuts_;
  wire::Messenger messenger_;
  /// Reports of earlier heartbeats describe an earlier ensemble.
  uint64_t first_valid_round_ = 0;
  TimePoint next_repair_time_;
  /// The last heartbeat at which each controller's member did not work. Other nodes are preferred as its replacement.
  std::map<NodeId, uint64_t> failure_round_by_node_;
};

}  // namespace floe
