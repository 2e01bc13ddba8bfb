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
  /// Ends every fault, cuts the power of every machine and starts them again. Disks may be empty, old, late or
  /// at first unmounted.
  void cycle_power();
  /// Starts every installed node that has no process, in random order.
  void power_on();

  /// Makes each clock run 10% slow, on time or 10% fast, until the next call.
  void skew_clocks();

  bool may_lose_disk(NodeId node) const;
  bool has_corrupt_disk() const { return has_corrupt_disk_; }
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
  /// Gives `node`, which has no process, an empty disk, an old one, or neither.
  void replace_disk(NodeId node);
  void reinstall_machine(NodeId node);
  /// Starts those of `nodes` that are installed and have no process, in random order.
  void start_nodes(std::vector<NodeId> nodes);
  /// Returns the nodes whose disks are missing at a power-on, and return intact.
  std::vector<NodeId> draw_late_disks();
  /// Models the move of some or all nodes to other machines.
  void copy_member_files();
  /// Both may run the cluster without the disks of `late_nodes` for longer than the node timeout.
  void power_on_with_late_nodes(const std::vector<NodeId>& late_nodes);
  void power_on_with_unmounted_disks(const std::vector<NodeId>& late_nodes);
  Duration draw_disk_delay();

  CheckedCluster& cluster_;
  Operator& operator_;
  SimulatedWorld& world_;
  LostDiskCounter& lost_disks_;
  Random random_;
  Random power_on_random_;
  std::vector<NodeId> expendable_nodes_;
  const size_t founder_count_ = world_.get_machine_count();
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks_;
  std::map<NodeId, DiskOptions> healthy_disk_options_;
  std::map<uint64_t, Callback> repairs_;
  uint64_t fault_count_ = 0;
  /// Damage and the isolation of a sole controller exclude each other, since together they lose both disks of a cluster
  /// of two. Corruption outlasts a recovery, which does not wait for the scrub.
  bool has_disk_errors_ = false;
  bool has_corrupt_disk_ = false;
  bool has_isolated_sole_controller_ = false;
  /// Overlapping short faults all end by this time, so that together they are short too.
  TimePoint silence_end_time_;
};

}  // namespace floe::sim
