#pragma once

#include "leader/departures.h"
#include "leader/migration_scheduler.h"
#include "leader/reclaimer.h"

namespace floe {

/// Makes the placement map, the homes and the tasks follow the membership, and detaches a leaving node once nothing
/// needs it.
///
/// Each loop compares the record with what it should be, takes one step and looks again. Overlapping detaches, joins,
/// refusals and changes of leader therefore need no plan that could go stale.
class Rebalancer : public AsyncScope {
 public:
  Rebalancer(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer)
      : context_(context),
        stops_(stops),
        store_(store),
        reclaimer_(reclaimer),
        departures_(context, stops, [this] { wake_loops(); }),
        migrations_(context, stops, store, reclaimer, departures_) {}

  /// Completes a reassignment that an earlier leader began.
  Future<> recover();
  /// Starts the loops.
  void start();

  /// See Departures::set_deadline.
  void set_deadline(const std::vector<NodeId>& nodes, TimePoint deadline);

  /// Why the last step failed, or what a leaving `node` still waits for.
  std::string describe_obstacle(NodeId node) const;
  /// Whether nothing but another stop point delays the detach of `node`.
  bool is_awaiting_stop_point(NodeId node) const { return contains_node(nodes_awaiting_stop_point_, node); }
  /// Lets the reassignment that awaits a stop point preempt routine operations.
  void expedite_reassignment();

 private:
  Future<> watch_record();
  Future<> watch_reports();
  void wake_loops();
  /// A step returns whether it should be repeated at once.
  Future<> run_loop(Future<bool> (Rebalancer::*step)());
  Future<bool> plan_stripes();
  Future<bool> regroup_holders();
  Future<bool> move_pages_and_tasks();

  bool are_healthy(const std::vector<NodeId>& nodes) const;
  /// Waits for the next reports, and returns true.
  Future<bool> retry_after_reports();

  bool is_ready_to_depart(NodeId node) const;
  Future<> reassign(std::vector<NodeId> departing_nodes);
  /// Stops the cluster, and waits until every formation would learn that the reassignment has begun.
  Future<Epoch> seal_and_stop(StopController::Permit permit);
  /// Does all that needs no stop, so that the stop is short.
  Future<> prepare_reassignment(std::vector<NodeId> departing_nodes);
  /// `is_inherited`: an earlier leader began the reassignment, and the nodes may not have stopped yet.
  Future<> finish_reassignment(StopController::Permit permit, bool is_inherited);
  Future<> move_to_new_homes(bool is_stopped);
  /// Completes once every participant has adopted the current record, without waiting for their seals.
  Future<> sync_record();

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  Reclaimer& reclaimer_;
  Departures departures_;
  MigrationScheduler migrations_;
  /// The task hosts for which the tasks were last rebalanced.
  std::vector<NodeId> balanced_hosts_;
  std::vector<NodeId> nodes_awaiting_stop_point_;
  StopController::Permit::weak_type reassignment_permit_;
  std::string last_error_;
  uint64_t wakeup_count_ = 0;
  Condition wakeup_;
};

}  // namespace floe
