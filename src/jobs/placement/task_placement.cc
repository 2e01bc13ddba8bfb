#include "jobs/placement/task_placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "jobs/placement/block_placement.h"
#include "jobs/placement/task_moves.h"

namespace floe {
namespace {

/// Moving all tasks must shorten a step by this fraction more than moving none.
constexpr double kMoveWeight = 0.15;

/// Whether `placement` takes no host further beyond its limits than it is.
bool is_within_capacity(const PlacementProblem& problem, const TaskPlacement& placement) {
  const std::vector<HostLoad> current_loads = collect_loads(problem, problem.get_current_placement());
  const std::vector<HostLoad> loads = collect_loads(problem, placement);
  for (size_t host = 0; host < loads.size(); ++host) {
    if (loads[host].exceeds_capacity(problem.hosts[host], current_loads[host])) {
      return false;
    }
  }
  return true;
}

size_t count_hosted_tasks(const PlacementProblem& problem) {
  return std::ranges::count_if(
      problem.tasks, [&](const TaskLoad& task) { return problem.find_host(task.node) < problem.hosts.size(); });
}

}  // namespace

std::vector<NodeId> select_destinations(const TaskPlacement& current, const PlacementConstraints& constraints) {
  const auto select_task_hosts = [&](std::vector<NodeId> nodes) {
    std::ranges::sort(nodes);
    std::vector<NodeId> hosts;
    std::ranges::set_intersection(constraints.task_hosts, nodes, std::back_inserter(hosts));
    return hosts;
  };
  std::vector<NodeId> nodes = select_task_hosts(constraints.named_nodes);
  if (nodes.empty()) {
    nodes = constraints.default_hosts.empty() ? constraints.task_hosts : constraints.default_hosts;
  }
  if (!constraints.named_nodes.empty()) {
    nodes.insert(nodes.end(), current.begin(), current.end());
  }
  return select_task_hosts(std::move(nodes));
}

// The kernel spreads the surplus tasks over the slots, but with a delay. The weight is fitted to steps of 1 to 100 ms
// (journal/load-balancing.md).
double HostCapacity::get_sharing_factor(size_t task_count) const {
  constexpr double kRoundingWeight = 1.0 / 3;
  const auto get_load = [this](size_t count) { return static_cast<double>(count) / static_cast<double>(slot_count); };
  const double load = get_load(std::max(task_count, slot_count));
  return std::max(std::lerp(load, std::ceil(load), kRoundingWeight), get_load(task_count + other_task_count));
}

TaskPlacement PlacementProblem::get_current_placement() const {
  TaskPlacement placement;
  std::ranges::transform(tasks, std::back_inserter(placement), &TaskLoad::node);
  return placement;
}

size_t PlacementProblem::find_host(NodeId node) const {
  const auto found = std::ranges::lower_bound(hosts, node, {}, &HostCapacity::node);
  return found != hosts.end() && found->node == node ? static_cast<size_t>(found - hosts.begin()) : hosts.size();
}

double predict_step_time(const PlacementProblem& problem, const TaskPlacement& placement) {
  const std::vector<HostLoad> loads = collect_loads(problem, placement);
  double time = 0;
  for (size_t host = 0; host < loads.size(); ++host) {
    time = std::max(time, loads[host].predict_time(problem.hosts[host]));
  }
  return time;
}

size_t count_moved_tasks(const PlacementProblem& problem, const TaskPlacement& placement) {
  return std::transform_reduce(placement.begin(), placement.end(), problem.tasks.begin(), size_t{0}, std::plus(),
                               [](NodeId node, const TaskLoad& task) { return node != task.node ? 1 : 0; });
}

TaskPlacement spread_tasks(const PlacementProblem& problem) {
  return problem.must_be_contiguous || count_hosted_tasks(problem) == 0
             ? spread_blocks(problem)
             : move_displaced_tasks(problem, compute_spread_limits(problem));
}

TaskPlacement balance_tasks(const PlacementProblem& problem) {
  TaskPlacement blocks = balance_blocks(problem);
  if (problem.must_be_contiguous || count_hosted_tasks(problem) < problem.tasks.size()) {
    return blocks;
  }
  TaskPlacement single_moves = move_excess_tasks(problem);
  // Each single move adds up to two boundaries, whose cost in communication is not predicted. So contiguous blocks are
  // given up only if that halves the moves and at most doubles the boundaries.
  if (const size_t move_count = count_moved_tasks(problem, single_moves);
      std::ranges::is_sorted(problem.tasks, {}, &TaskLoad::node) &&
      (count_moved_tasks(problem, blocks) <= 2 * move_count || 2 * move_count >= problem.hosts.size())) {
    return blocks;
  }
  const auto compute_cost = [&](const TaskPlacement& placement) {
    const double moved_fraction =
        static_cast<double>(count_moved_tasks(problem, placement)) / static_cast<double>(placement.size());
    return predict_step_time(problem, placement) * (1 + kMoveWeight * moved_fraction);
  };
  return compute_cost(blocks) < compute_cost(single_moves) && is_within_capacity(problem, blocks) ? blocks
                                                                                                  : single_moves;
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
