#pragma once

#include "leader/disks/migration_scheduler.h"
#include "leader/membership/departures.h"
#include "leader/membership/view_changer.h"

namespace floe {

/// Makes the placement map and the tasks follow the membership. It requests a view change once a new node lacks its
/// share of the directory, or nothing needs a leaving node.
///
/// Each loop compares the record with what it should be, takes one step and looks again. Overlapping detaches, joins,
/// refusals and changes of leader therefore need no plan that could go stale.
class Rebalancer : public AsyncScope {
 public:
  Rebalancer(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer,
             ViewChanger& views, ManifestPublisher& publisher)
      : context_(context),
        reclaimer_(reclaimer),
        views_(views),
        publisher_(publisher),
        departures_(context, stops, [this] { wake_loops(); }),
        migrations_(context, stops, store, reclaimer, departures_) {}

  /// Starts the loops.
  void start();

  /// See Departures::set_deadline.
  void set_deadline(const std::vector<NodeId>& nodes, TimePoint deadline);

  /// Why the last step failed, or what a leaving `node` still waits for.
  std::string describe_obstacle(NodeId node) const;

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

  const LeaderContext& context_;
  Reclaimer& reclaimer_;
  ViewChanger& views_;
  ManifestPublisher& publisher_;
  Departures departures_;
  MigrationScheduler migrations_;
  /// The task hosts for which the tasks were last rebalanced.
  std::vector<NodeId> balanced_hosts_;
  std::string last_error_;
  uint64_t wakeup_count_ = 0;
  Condition wakeup_;
};

}  // namespace floe
