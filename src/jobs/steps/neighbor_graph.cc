#include "jobs/steps/neighbor_graph.h"

#include <algorithm>
#include <tuple>

#include "jobs/record/job_record.h"

namespace floe {

Result<std::vector<wire::NeighborEdge>> build_neighbor_edges(std::span<const wire::NeighborPair> pairs,
                                                             std::span<const wire::TaskRecord> tasks) {
  if (pairs.size() > kMaxNeighborPairCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the tasks named {} neighbours in floe_set_neighbors; the limit for a job is {}", pairs.size(),
                      kMaxNeighborPairCount);
  }
  const auto is_active = [&](uint32_t index) { return index < tasks.size() && !is_task_done(tasks[index]); };
  std::vector<wire::NeighborEdge> edges;
  for (const wire::NeighborPair& pair : pairs) {
    const uint32_t first = pair.task();
    const uint32_t second = pair.neighbor();
    if (first != second && is_active(first) && is_active(second)) {
      edges.emplace_back(first, second, tasks[first].node(), tasks[second].node());
      edges.emplace_back(second, first, tasks[second].node(), tasks[first].node());
    }
  }
  std::ranges::sort(
      edges, {}, [](const wire::NeighborEdge& edge) { return std::tuple(edge.node(), edge.task(), edge.neighbor()); });
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
  return edges;
}

std::vector<wire::NeighborEdge> select_neighbor_edges(std::span<const wire::NeighborEdge> edges, NodeId first,
                                                      NodeId last) {
  const auto begin = std::ranges::lower_bound(edges, first, {}, &wire::NeighborEdge::node);
  return {begin, std::ranges::upper_bound(begin, edges.end(), last, {}, &wire::NeighborEdge::node)};
}

}  // namespace floe
