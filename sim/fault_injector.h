#pragma once

#include "sim/operator.h"

namespace floe::sim {

/// Starts faults that end by themselves, within what the cluster promises to survive.
///
/// Any node may be slow, silent for less than the node timeout, or restarted with its disk. Only the `expendable_nodes`
/// lose stored data or stay silent for longer, since a restore without a node also loses its disk.
class FaultInjector : public AsyncScope {
 public:
  FaultInjector(CheckedCluster& cluster, Operator& cluster_operator, std::vector<NodeId> expendable_nodes);

  // Each does nothing if no node can have the fault now. A long one may exceed the node timeout.
  void pause_node(bool is_long);
  void partition_network(bool is_long);
  /// Stalls one link in both directions, as a reconnect does.
  void reconnect_link();
  void crash_node(bool is_long);
  void slow_down_disk();
  void fill_disk();
  /// Fails reads, writes and syncs, or corrupts or truncates a file.
  void damage_disk();
  /// Times out requests to etcd, which may still be applied.
  void delay_metadata();
  /// Ends every fault, cuts the power of every machine and starts them again.
  void cycle_power();
  /// Starts every installed node that has no process, in random order.
  void power_on();

  bool has_faults() const { return !repairs_.empty(); }
  /// Ends every fault now.
  void heal();
  /// Every node serves again after `heal`.
  void record_recovery();
  /// Remembers the disks of the expendable nodes, for a later restart with an old copy.
  void copy_disks();

  /// Returns how long a fault that silences nodes may last.
  Duration draw_silence(bool is_long);
  /// Runs `repair` after `duration`, or at `heal`.
  void schedule_repair(Duration duration, Callback repair);

 private:
  /// Returns a node that has a process and no fault of its process, or none. The leader is likelier than others.
  std::optional<NodeId> draw_node(bool must_be_expendable);
  void change_disk(NodeId node, Function<void(DiskOptions&)> change);
  /// True only for a holder whose peers have left, are leaving or were dropped.
  bool may_have_only_copy(NodeId node) const;
  void replace_disk(NodeId node);

  CheckedCluster& cluster_;
  Operator& operator_;
  SimulatedWorld& world_;
  Random random_;
  std::vector<NodeId> expendable_nodes_;
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks_;
  std::map<uint64_t, Callback> repairs_;
  uint64_t fault_count_ = 0;
  /// Damage and the isolation of a sole controller exclude each other, since together they lose both disks of a cluster
  /// of two. Corruption outlasts a recovery, which does not wait for the scrub.
  bool has_disk_errors_ = false;
  bool has_corrupt_disk_ = false;
  bool has_isolated_sole_controller_ = false;
  /// Since the last recovery.
  std::vector<NodeId> replaced_disks_;
  /// Overlapping short faults all end by this time, so that together they are short too.
  TimePoint silence_end_time_;
};

}  // namespace floe::sim
