#pragma once

#include "env/power_supply.h"
#include "node/admin_service.h"

namespace floe {

/// Detaches a battery node before its battery ends or its machine suspends, and says when it should rejoin.
class BatteryAgent : public AsyncScope {
 public:
  /// `on_suspend_change` is called when `is_suspend_imminent` changes.
  BatteryAgent(Clock& clock, PowerSupply& power, const NodeOptions& options, Replica& replica, AdminService& admin,
               Callback on_suspend_change);

  /// Completes once the node, having detached for lack of power, has power again. An operator's detach is final.
  Future<> run();

  /// Whether the machine will suspend before its tasks can move. The node must then stop writing and return its pages.
  bool is_suspend_imminent() const { return is_suspend_imminent_; }
  /// The most time that the node can count on in order to leave, at its own drain rate.
  Duration get_deadline() const;
  void handle_heartbeat(const wire::HeartbeatT& heartbeat) { shared_drain_rate_ = heartbeat.battery_drain_rate; }
  /// Learns from `report` what the node holds, and adds the battery's charge to it. `report.power` is not null.
  void handle_report(wire::NodeReportT& report);

 private:
  Future<> handle_suspend(bool is_suspending);
  /// Returns whether the node has detached. If that is overdue, it starts a checkpoint, so that the end of the power
  /// costs little work. If it fails, the caller starts one.
  Future<bool> leave(Duration timeout);
  /// A detach that exceeds `timeout` stays open, and so the node stays closed to writes.
  Future<> leave_for_battery(Duration timeout);
  /// Leaves once a join that is under way has completed, unless the machine resumes first.
  Future<> leave_for_suspend();
  /// Sets `is_suspend_imminent_` if the node still has tasks when the time until `deadline` just suffices for its
  /// pages.
  Future<> watch_suspend_deadline(TimePoint deadline);
  Future<> save_checkpoint();
  /// Forgets the causes of a detach that have ended, if the leader's record shows that the detach has failed.
  Future<> forget_failed_detach();
  bool is_attached() const;
  bool is_leaving() const;

  Clock& clock_;
  PowerSupply& power_;
  const NodeOptions& options_;
  Replica& replica_;
  AdminService& admin_;
  Callback on_suspend_change_;

  BatteryReading battery_;
  Duration transfer_time_{};
  Duration detach_time_{};
  uint32_t task_count_ = 0;
  uint64_t announcement_count_ = 0;
  double shared_drain_rate_ = 0;
  /// The part of its own drain rate that the node gets if the other battery nodes leave at the same time.
  double drain_share_ = 1;
  bool has_left_for_battery_ = false;
  bool has_left_for_suspend_ = false;
  bool is_suspending_ = false;
  bool is_suspend_imminent_ = false;
  bool is_checkpointing_ = false;
  bool is_refreshing_record_ = false;
};

}  // namespace floe
