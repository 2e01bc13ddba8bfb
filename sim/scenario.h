#pragma once

#include <optional>
#include <vector>

#include "sim/simulated_cluster.h"
#include "sim/workload.h"

namespace floe::sim {

/// The parameters of one simulation.
struct Scenario {
  ClusterOptions cluster;
  uint64_t region_page_count = 0;
  size_t hot_page_count = 0;
  std::vector<WorkloadKind> workloads;
  uint32_t task_count = 0;  ///< 0: no job.
  size_t event_count = 0;
  /// The only disks that power cuts wipe: no more than the cluster's stripes have parities.
  std::vector<NodeId> wipeable_nodes;
};

/// `node_count` overrides the drawn size of the cluster.
Scenario draw_scenario(uint64_t seed, std::optional<size_t> node_count);

}  // namespace floe::sim
