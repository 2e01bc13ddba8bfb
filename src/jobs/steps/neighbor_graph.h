// The neighbour relation of a job, from the declarations of its tasks.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// The limit on the sum of `count` over the floe_set_neighbors calls of a job.
inline constexpr size_t kMaxNeighborPairCount = size_t{1} << 20;

/// Returns both directions of each of `pairs` whose tasks are not done, without duplicates, ordered by node, task and
/// neighbour. Fails above kMaxNeighborPairCount.
Result<std::vector<wire::NeighborEdge>> build_neighbor_edges(std::span<const wire::NeighborPair> pairs,
                                                             std::span<const wire::TaskRecord> tasks);

/// Returns those of the ordered `edges` whose task is on a node from `first` to `last`, inclusive.
std::vector<wire::NeighborEdge> select_neighbor_edges(std::span<const wire::NeighborEdge> edges, NodeId first,
                                                      NodeId last);

}  // namespace floe
