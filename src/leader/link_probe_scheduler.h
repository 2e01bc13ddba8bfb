#pragma once

#include <map>

#include "leader/leader_context.h"

namespace floe {

/// Lets the nodes with many dirty pages probe their links again: one at a time, and all at once if they are many.
///
/// The first probes run on all nodes at once, so they measure a share of the fabric and of any common processors, and
/// compete with the start-up. That understates a hot node's rate, which lowers its dirty limit and raises the predicted
/// freeze time.
class LinkProbeScheduler : public AsyncScope {
 public:
  explicit LinkProbeScheduler(const LeaderContext& context) : context_(context) {}

  /// Never completes.
  Future<> run();

 private:
  /// A node's own work may disturb a probe, so it is repeated while the node is hot, at intervals that double.
  struct Schedule {
    TimePoint due_time;
    Duration interval = 1s;
  };

  /// Returns the nodes with many dirty pages, the longest flush first.
  std::vector<NodeId> list_hot_nodes() const;

  const LeaderContext& context_;
  std::map<NodeId, Schedule> schedules_;
  Schedule simultaneous_schedule_;
};

}  // namespace floe
