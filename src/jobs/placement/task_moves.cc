#include "jobs/placement/task_moves.h"

#include <optional>
#include <ranges>
#include <tuple>

#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// The index of each task's host, or the number of hosts if it has none.
using HostIndexes = std::vector<size_t>;
/// The task indexes of each host.
using TaskLists = std::vector<std::vector<size_t>>;

HostIndexes find_current_hosts(const PlacementProblem& problem) {
  HostIndexes hosts;
  for (const TaskLoad& task : problem.tasks) {
    hosts.push_back(problem.find_host(task.node));
  }
  return hosts;
}

TaskPlacement to_placement(const PlacementProblem& problem, const HostIndexes& hosts) {
  TaskPlacement placement;
  for (const size_t host : hosts) {
    placement.push_back(host < problem.hosts.size() ? problem.hosts[host].node : NodeId::kNone);
  }
  return placement;
}

HostLoad sum_tasks(const PlacementProblem& problem, std::span<const size_t> task_indexes) {
  HostLoad load;
  for (const size_t index : task_indexes) {
    load.add_task(problem.tasks[index]);
  }
  return load;
}

/// Lists each host's tasks in descending order of their distance from a boundary, so that a host gives up the last
/// one first and its runs of consecutive tasks stay whole. A task that is alone in its run comes last.
TaskLists list_tasks_by_depth(const HostIndexes& hosts, size_t host_count) {
  const size_t task_count = hosts.size();
  std::vector<std::pair<size_t, size_t>> depths;
  TaskLists lists(host_count + 1);
  for (size_t first = 0, end = 0; first < task_count; first = end) {
    while (end < task_count && hosts[end] == hosts[first]) {
      ++end;
    }
    for (size_t index = first; index < end; ++index) {
      depths.emplace_back(
          std::min(first == 0 ? task_count : index - first, end == task_count ? task_count : end - 1 - index),
          end - first);
      lists[hosts[index]].push_back(index);
    }
  }
  lists.pop_back();
  for (std::vector<size_t>& list : lists) {
    std::ranges::stable_sort(list, std::greater(), [&](size_t index) { return depths[index]; });
  }
  return lists;
}

/// The state of `move_displaced_tasks`.
class DisplacedTaskMover {
 public:
  DisplacedTaskMover(const PlacementProblem& problem, const TaskCounts& max_task_counts)
      : problem_(problem),
        max_task_counts_(max_task_counts),
        host_count_(problem.hosts.size()),
        hosts_(find_current_hosts(problem)),
        staying_tasks_(list_tasks_by_depth(hosts_, host_count_)),
        loads_(collect_loads(problem, problem.get_current_placement())) {}

  TaskPlacement move_tasks() {
    place_displaced_tasks();
    while (move_task_to_joined_host()) {
    }
    const HostIndexes grouped_hosts = group_moved_tasks();
    return to_placement(problem_, is_acceptable(grouped_hosts) ? grouped_hosts : hosts_);
  }

 private:
  /// The first three members are the limits that a host would exceed.
  using Preference = std::tuple<bool, bool, bool, HostRank>;

  Preference compute_preference(size_t host, const TaskLoad& task) const {
    const HostLoad load = loads_[host].copy_with_task(task);
    return {load.task_count > kMaxTasksPerNode, load.task_count > max_task_counts_[host],
            load.exceeds_capacity(problem_.hosts[host], {}), compute_rank(problem_, host, load)};
  }

  void move_task(size_t task_index, size_t host) {
    hosts_[task_index] = host;
    loads_[host].add_task(problem_.tasks[task_index]);
    moved_tasks_.push_back(task_index);
  }

  // The heaviest come first, while the most room is left. Ties go to the host of an adjacent task.
  void place_displaced_tasks() {
    std::vector<size_t> task_indexes;
    std::vector<bool> is_distant(host_count_ + 1, true);
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (hosts_[index] == host_count_) {
        task_indexes.push_back(index);
        is_distant[hosts_[std::max<size_t>(index, 1) - 1]] = false;
        is_distant[hosts_[std::min(index + 1, hosts_.size() - 1)]] = false;
      }
    }
    std::ranges::stable_sort(task_indexes, std::greater(), [this](size_t index) { return problem_.tasks[index].work; });
    for (const size_t index : task_indexes) {
      const auto get_key = [&](size_t host) -> std::pair<Preference, bool> {
        return {compute_preference(host, problem_.tasks[index]), is_distant[host]};
      };
      move_task(index, find_best_host(get_key));
    }
  }

  size_t find_best_host(auto get_key) const {
    auto best = std::pair(get_key(0), size_t{0});
    for (size_t host = 1; host < host_count_; ++host) {
      best = std::min(best, std::pair(get_key(host), host));
    }
    return best.second;
  }

  /// Takes a task from the host with the highest rank, if a joined host has a lower rank with it.
  bool move_task_to_joined_host() {
    // Among equal hosts, that of the most isolated task comes first, and then the last, which is nearest to new nodes.
    std::optional<std::tuple<HostRank, int, size_t>> best_source;
    for (size_t host = 0; host < host_count_; ++host) {
      if (!staying_tasks_[host].empty()) {
        const std::tuple source(compute_rank(problem_, host, loads_[host]),
                                count_boundaries(staying_tasks_[host].back()), host);
        best_source = std::max(best_source.value_or(source), source);
      }
    }
    if (!best_source) {
      return false;
    }
    const size_t source = std::get<2>(*best_source);
    const size_t task_index = staying_tasks_[source].back();
    const auto get_key = [&](size_t host) {
      return std::pair(!problem_.hosts[host].has_joined, compute_preference(host, problem_.tasks[task_index]));
    };
    const size_t destination = find_best_host(get_key);
    if (get_key(destination) >= std::pair(false, Preference(false, false, false, std::get<0>(*best_source)))) {
      return false;
    }
    staying_tasks_[source].pop_back();
    loads_[source] = sum_tasks(problem_, staying_tasks_[source]);
    for (const size_t index : moved_tasks_) {
      if (hosts_[index] == source) {
        loads_[source].add_task(problem_.tasks[index]);
      }
    }
    move_task(task_index, destination);
    return true;
  }

  int count_boundaries(size_t task_index) const {
    return static_cast<int>(task_index > 0 && hosts_[task_index - 1] != hosts_[task_index]) +
           static_cast<int>(task_index + 1 < hosts_.size() && hosts_[task_index + 1] != hosts_[task_index]);
  }

  /// Permutes the destinations of the moved tasks, so that each host gets consecutive ones.
  HostIndexes group_moved_tasks() const {
    std::vector<size_t> task_indexes = moved_tasks_;
    std::vector<size_t> destinations;
    destinations.reserve(task_indexes.size());
    for (const size_t index : task_indexes) {
      destinations.push_back(hosts_[index]);
    }
    std::ranges::sort(task_indexes);
    std::ranges::sort(destinations);
    HostIndexes hosts = hosts_;
    for (size_t index = 0; index < task_indexes.size(); ++index) {
      hosts[task_indexes[index]] = destinations[index];
    }
    return hosts;
  }

  /// Whether `hosts` is about as fast as `hosts_`, and takes no host further beyond its page limits.
  bool is_acceptable(const HostIndexes& hosts) const {
    const std::vector<HostLoad> loads = collect_loads(problem_, to_placement(problem_, hosts));
    const double time_limit = kSpreadTolerance * predict_step_time(problem_, to_placement(problem_, hosts_));
    return std::ranges::none_of(std::views::iota(size_t{0}, host_count_), [&](size_t host) {
      return loads[host].exceeds_capacity(problem_.hosts[host], loads_[host]) ||
             loads[host].predict_time(problem_.hosts[host]) > time_limit;
    });
  }

  const PlacementProblem& problem_;
  const TaskCounts& max_task_counts_;
  size_t host_count_;
  HostIndexes hosts_;
  TaskLists staying_tasks_;
  std::vector<HostLoad> loads_;
  std::vector<size_t> moved_tasks_;
};

/// The state of `move_excess_tasks`.
class ExcessTaskMover {
 public:
  explicit ExcessTaskMover(const PlacementProblem& problem)
      : problem_(problem),
        host_count_(problem.hosts.size()),
        current_hosts_(find_current_hosts(problem)),
        current_tasks_(list_tasks_by_depth(current_hosts_, host_count_)),
        current_loads_(collect_loads(problem, problem.get_current_placement())) {}

  /// Returns nothing if a task of a host whose step exceeds `time_limit` fits on no other host.
  std::optional<HostIndexes> move_tasks(double time_limit) const {
    HostIndexes hosts = current_hosts_;
    std::vector<HostLoad> loads = current_loads_;
    const auto try_add_task = [&](size_t task_index, size_t host) {
      const HostLoad load = loads[host].copy_with_task(problem_.tasks[task_index]);
      if (load.predict_time(problem_.hosts[host]) > time_limit ||
          load.exceeds_capacity(problem_.hosts[host], current_loads_[host])) {
        return false;
      }
      loads[host] = load;
      hosts[task_index] = host;
      return true;
    };
    std::vector<size_t> excess_tasks;
    for (size_t host = 0; host < host_count_; ++host) {
      if (loads[host].predict_time(problem_.hosts[host]) > time_limit) {
        loads[host] = {};
        std::ranges::copy_if(current_tasks_[host], std::back_inserter(excess_tasks),
                             [&](size_t index) { return !try_add_task(index, host); });
      }
    }
    std::ranges::sort(excess_tasks);
    // A task goes to the host of an adjacent one, or else to the next host with room, in cyclic order.
    size_t next_host = 0;
    for (const size_t index : excess_tasks) {
      if ((index > 0 && try_add_task(index, hosts[index - 1])) ||
          (index + 1 < hosts.size() && try_add_task(index, hosts[index + 1]))) {
        continue;
      }
      for (const size_t first_host = next_host; !try_add_task(index, next_host);) {
        next_host = (next_host + 1) % host_count_;
        if (next_host == first_host) {
          return std::nullopt;
        }
      }
    }
    return hosts;
  }

 private:
  const PlacementProblem& problem_;
  size_t host_count_;
  HostIndexes current_hosts_;
  TaskLists current_tasks_;
  std::vector<HostLoad> current_loads_;
};

}  // namespace

TaskPlacement move_displaced_tasks(const PlacementProblem& problem, const TaskCounts& max_task_counts) {
  return DisplacedTaskMover(problem, max_task_counts).move_tasks();
}

TaskPlacement move_excess_tasks(const PlacementProblem& problem) {
  constexpr int kBisectionCount = 12;
  constexpr double kMaxSpeedup = 256;
  const ExcessTaskMover mover(problem);
  const double current_time = predict_step_time(problem, problem.get_current_placement());
  const double min_time = find_min_time(current_time / kMaxSpeedup, current_time, kBisectionCount,
                                        [&](double time) { return mover.move_tasks(time).has_value(); });
  // The search is greedy, so a higher limit may fail where a lower one succeeds.
  for (const double time_limit : {kBalanceTolerance * min_time, min_time}) {
    if (const std::optional<HostIndexes> hosts = mover.move_tasks(time_limit)) {
      return to_placement(problem, *hosts);
    }
  }
  return problem.get_current_placement();
}

}  // namespace floe
