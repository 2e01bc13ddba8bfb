// The cluster's disk space and flush speed, from the nodes' reports.
#pragma once

#include <map>

#include "leader/leader_context.h"

namespace floe {

/// The disks of a set of holders. Sizes are in disk bytes, parity included.
struct DiskSpace {
  uint64_t configured_bytes = 0;
  uint64_t capacity_bytes = 0;
  /// Includes the fragments on other nodes, which these holders are to take over.
  uint64_t used_bytes = 0;
  /// What page data may still fill. The rest is slack for manifests, stragglers and uneven filling.
  uint64_t writable_bytes = 0;
};

DiskSpace measure_disk_space(const LeaderContext& context, const std::vector<NodeId>& holders);
/// The same for the nodes that get new stripes.
DiskSpace measure_disk_space(const LeaderContext& context);

/// An upper estimate of the time from a stop until the dirty pages and the manifests are durable and the cut is sealed.
Duration predict_flush_time(const LeaderContext& context);
/// The longest time that a task has recently taken to reach a step boundary.
Duration get_boundary_delay(const LeaderContext& context);

/// Moves dirty credit to the nodes that need it, within what all disks can flush in time and have room for.
class CreditGranter {
 public:
  explicit CreditGranter(const LeaderContext& context) : context_(context) {}

  void add_grants(wire::HeartbeatT& heartbeat);

 private:
  const LeaderContext& context_;
  std::map<NodeId, uint64_t> previous_grants_;
};

}  // namespace floe
