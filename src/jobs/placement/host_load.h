// What the tasks of a placement demand of each host.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "jobs/placement/task_placement.h"

namespace floe {

/// Factors on the minimum step time, within which fewer moves, and the hosts' shares, are preferred.
inline constexpr double kBalanceTolerance = 1.01;
inline constexpr double kSpreadTolerance = 1.15;
inline constexpr double kNoTimeLimit = std::numeric_limits<double>::infinity();

/// The sums over the tasks of one host.
struct HostLoad {
  size_t task_count = 0;
  double total_work = 0;
  double max_work = 0;
  uint64_t touched_page_count = 0;
  uint64_t written_page_count = 0;

  void add_task(const TaskLoad& task);
  HostLoad copy_with_task(const TaskLoad& task) const;
  double get_mean_work() const { return total_work / static_cast<double>(std::max<size_t>(task_count, 1)); }
  double predict_time(const HostCapacity& host) const;
  /// Whether the tasks or their pages exceed both the limit of `host` and the count in `allowed`.
  bool exceeds_capacity(const HostCapacity& host, const HostLoad& allowed) const;
};

/// A number of tasks for each host.
using TaskCounts = std::vector<size_t>;

/// Returns the load of each host. Leaves out the tasks whose node is no host.
std::vector<HostLoad> collect_loads(const PlacementProblem& problem, const TaskPlacement& placement);

/// A host with a lower rank gets a task first. The members are in the order of their priority.
struct HostRank {
  /// 2 beyond kMaxTasksPerNode, 1 for a second task on a named node, and otherwise 0.
  int tier = 0;
  /// The time of a step if tasks share slots, and otherwise 0.
  double shared_time = 0;
  /// The job's tasks for each slot, weighted by the slowness of a host that is clearly slow.
  double density = 0;
  size_t other_task_count = 0;
  double limit_deficit = 0;

  auto operator<=>(const HostRank&) const = default;
};

/// `load` includes the task that the host would get.
HostRank compute_rank(const PlacementProblem& problem, size_t host_index, const HostLoad& load);

/// Returns, by bisection, the lowest step time up to `max_time` that `is_feasible` accepts, or else `max_time`.
double find_min_time(double min_time, double max_time, int bisection_count, auto is_feasible) {
  for (int count = 0; count < bisection_count; ++count) {
    const double middle = std::sqrt(min_time * max_time);
    (is_feasible(middle) ? max_time : min_time) = middle;
  }
  return max_time;
}

}  // namespace floe
