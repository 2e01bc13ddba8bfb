#pragma once

#include "sim/fault_injector.h"

namespace floe::sim {

/// The losses of power that are announced, with the reactions that docs/power.md describes for a machine's owner.
/// The oracles check what follows: an announced loss discards no store, and a thaw waits for the mains.
class PowerEvents : public AsyncScope {
 public:
  PowerEvents(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults);

  /// Puts the UPS on battery for some seconds. No machine halts.
  void start_short_outage();
  /// Makes the UPS server fail its queries for some seconds.
  void silence_ups();
  /// Runs an outage in which each machine halts once its node says that it is safe, until the battery ends or the mains
  /// returns. Then starts the machines again. If `must_halt_in_time`, aborts unless all halt before the battery ends.
  void run_long_outage(bool must_halt_in_time);
  /// Asks every node to exit, as a shutdown of all machines does, and starts them again.
  void shut_down_machines();

  // For a running battery node, which may detach.
  /// Lowers the charge for some seconds. The machine then loses its power if the node has detached.
  void drain_battery(NodeId node);
  /// Announces a suspend, and suspends the machine when the node permits it or the delay has passed.
  void suspend_machine(NodeId node);

 private:
  /// Completes, with the machine off, once its node has said that it is safe.
  Future<> halt_when_safe(NodeId node, std::shared_ptr<const bool> is_cancelled);
  Future<> exit_and_halt(NodeId node);
  void halt(NodeId node);
  /// Runs `start_halt` for every running node. Returns whether all of them succeeded within `timeout`.
  bool wait_for_halts(Function<Future<>(NodeId)> start_halt, Duration timeout);

  CheckedCluster& cluster_;
  Operator& operator_;
  FaultInjector& faults_;
  Scheduler& scheduler_;
  SimulatedUps& ups_;
  Random random_;
};

}  // namespace floe::sim
