#include "jobs/task_placement.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>

namespace floe {
namespace {

using TaskCounts = absl::btree_map<NodeId, size_t>;

TaskCounts count_tasks(const std::vector<NodeId>& placement, const std::vector<NodeId>& hosts) {
  TaskCounts counts;
  for (const NodeId node : placement) {
    if (std::ranges::binary_search(hosts, node)) {
      ++counts[node];
    }
  }
  return counts;
}

std::vector<NodeId> select_destinations(const PlacementConstraints& constraints) {
  std::vector<NodeId> named = constraints.named_nodes;
  std::erase_if(named, [&](NodeId node) { return !std::ranges::binary_search(constraints.task_hosts, node); });
  if (!named.empty()) {
    return named;
  }
  return constraints.default_hosts.empty() ? constraints.task_hosts : constraints.default_hosts;
}

/// The remainder goes to the destinations that have the most tasks now.
TaskCounts divide_evenly(size_t task_count, std::vector<NodeId> destinations, TaskCounts counts) {
  std::ranges::stable_sort(destinations, std::greater{}, [&](NodeId node) -> size_t { return counts[node]; });
  TaskCounts quotas;
  for (size_t index = 0; index < destinations.size(); ++index) {
    quotas[destinations[index]] = task_count / destinations.size() + (index < task_count % destinations.size() ? 1 : 0);
  }
  return quotas;
}

/// Raises the lowest counts of `destinations` until all counts sum to `task_count`.
TaskCounts fill_least_loaded(size_t task_count, const std::vector<NodeId>& destinations, TaskCounts counts) {
  for (const auto& [node, count] : counts) {
    task_count -= count;
  }
  for (size_t level = 0; task_count > 0; ++level) {
    for (const NodeId node : destinations) {
      if (task_count > 0 && counts[node] == level) {
        ++counts[node];
        --task_count;
      }
    }
  }
  return counts;
}

}  // namespace

Result<std::vector<NodeId>> place_tasks(std::vector<NodeId> current, const PlacementConstraints& constraints) {
  const std::vector<NodeId> destinations = select_destinations(constraints);
  if (destinations.empty()) {
    return make_error(ErrorCode::kUnavailable, "no node can host tasks: all are leaving, detached or unreachable");
  }
  const TaskCounts counts = count_tasks(current, constraints.task_hosts);
  TaskCounts vacancies = constraints.named_nodes.empty() ? divide_evenly(current.size(), destinations, counts)
                                                         : fill_least_loaded(current.size(), destinations, counts);
  std::vector<size_t> moved_tasks;
  for (size_t task = 0; task < current.size(); ++task) {
    if (size_t& vacancy = vacancies[current[task]]; vacancy > 0) {
      --vacancy;
    } else {
      moved_tasks.push_back(task);
    }
  }
  auto destination = destinations.begin();
  for (const size_t task : moved_tasks) {
    while (vacancies[*destination] == 0) {
      ++destination;
    }
    --vacancies[*destination];
    current[task] = *destination;
  }
  return current;
}

std::vector<std::span<const NodeId>> split_into_subtrees(std::span<const NodeId> hosts) {
  const size_t subtree_size =
      hosts.size() <= kMaxFlatHostCount ? 1 : static_cast<size_t>(std::ceil(std::sqrt(hosts.size())));
  std::vector<std::span<const NodeId>> subtrees;
  for (size_t first = 0; first < hosts.size(); first += subtree_size) {
    subtrees.push_back(hosts.subspan(first, std::min(subtree_size, hosts.size() - first)));
  }
  return subtrees;
}

}  // namespace floe
