#pragma once

#include "leader/reclaimer.h"

namespace floe {

/// Makes the placement map, the homes and the tasks follow the membership, and detaches a leaving node once nothing
/// needs it.
///
/// Each loop compares the record with what it should be, takes one step and looks again. Overlapping detaches, joins,
/// refusals and changes of leader therefore need no plan that could go stale.
class Rebalancer : public AsyncScope {
 public:
  Rebalancer(const LeaderContext& context, StopController& stops, Reclaimer& reclaimer)
      : context_(context), stops_(stops), reclaimer_(reclaimer) {}

  /// Completes a reassignment that an earlier leader began.
  Future<> recover();
  /// Starts the loops.
  void start();

  /// Why the last step failed, or what a leaving `node` still waits for.
  std::string describe_obstacle(NodeId node) const;

 private:
  /// A step returns whether it did anything.
  Future<> run_loop(Future<bool> (Rebalancer::*step)());
  Future<bool> plan_stripes();
  Future<bool> migrate_stripes();
  Future<bool> move_pages_and_tasks();

  bool is_ready_to_depart(NodeId node) const;
  Future<> reassign(std::vector<NodeId> departing_nodes);
  Future<> finish_reassignment();
  Future<> move_to_new_homes();
  /// Completes once every participant has adopted the current record, without waiting for their seals.
  Future<> sync_record();

  const LeaderContext& context_;
  StopController& stops_;
  Reclaimer& reclaimer_;
  /// The task hosts for which the tasks were last rebalanced.
  std::vector<NodeId> balanced_hosts_;
  std::string last_error_;
};

}  // namespace floe
