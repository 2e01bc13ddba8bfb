#pragma once

#include "base/probe.h"
#include "sim/boundary_oracle.h"
#include "sim/cut_oracle.h"
#include "sim/group_oracle.h"
#include "sim/lost_disk_counter.h"
#include "sim/memory_oracle.h"
#include "sim/ownership_checker.h"
#include "sim/simulated_cluster.h"

namespace floe::sim {

/// A SimulatedCluster under the oracles. After every event on a machine it also checks single ownership and the dirty
/// bound: a node has no more dirty pages than its limit or, where the limit has fallen, than it had before.
class CheckedCluster : public SimulatedCluster {
 public:
  explicit CheckedCluster(const ClusterOptions& options);

  Scheduler& get_scheduler() { return get_world().scheduler; }
  MemoryOracle& get_memory_oracle() { return memory_; }
  CutOracle& get_cut_oracle() { return cuts_; }
  GroupOracle& get_group_oracle() { return groups_; }
  bool has_groups() const { return has_groups_; }
  BoundaryOracle& get_boundary_oracle() { return boundaries_; }
  LostDiskCounter& get_lost_disk_counter() { return lost_disks_; }
  const ClusterRecord& get_record() const { return cuts_.get_record(); }

  /// Adds a machine, without starting it.
  NodeId add_checked_node();
  /// Whether the node can be attached to, in the newest generation.
  bool is_serving(NodeId node);

 private:
  class ProbeWatcher {
   public:
    explicit ProbeWatcher(std::string_view name) : count_(get_probe_counts().at(name)), seen_count_(count_) {}
    /// Whether the probe has run since the last call.
    bool take_change() { return std::exchange(seen_count_, count_) != count_; }

   private:
    const uint64_t& count_;
    uint64_t seen_count_;
  };

  void observe_events(NodeId node);
  void detect_capture(NodeId node);
  /// `allowed_count` is the bound that the previous event left.
  void check_dirty_bound(NodeId node, uint64_t& allowed_count);

  MemoryOracle memory_;
  CutOracle cuts_;
  bool has_groups_;
  GroupOracle groups_;
  BoundaryOracle boundaries_{get_world()};
  LostDiskCounter lost_disks_;
  OwnershipChecker ownership_;
  ProbeWatcher captures_{"control.capture"};
  ProbeWatcher ownership_gains_{"coherence.ownership_taken"};
};

}  // namespace floe::sim
