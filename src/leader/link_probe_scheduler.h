#pragma once

#include <map>
#include <optional>

#include "leader/leader_context.h"

namespace floe {

/// Lets the nodes with many dirty pages probe their links again, one node at a time.
///
/// The first probes run on all nodes at once, so they measure a share of the fabric and of any common processors. That
/// understates the rate of a hot node, which lowers its dirty limit and raises the predicted freeze time.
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

  /// Returns the node with the longest flush among the hot ones that are due.
  std::optional<NodeId> select_node();

  const LeaderContext& context_;
  std::map<NodeId, Schedule> schedules_;
};

}  // namespace floe
