#include "jobs/placement/block_placement.h"

#include <numeric>
#include <queue>
#include <ranges>

#include "base/pages.h"

namespace floe {
namespace {

TaskPlacement expand_blocks(const PlacementProblem& problem, const TaskCounts& sizes) {
  TaskPlacement placement;
  for (size_t index = 0; index < sizes.size(); ++index) {
    placement.insert(placement.end(), sizes[index], problem.hosts[index].node);
  }
  return placement;
}

/// Splits the tasks of a problem into blocks whose predicted times stay within a limit.
class BlockPartitioner {
 public:
  /// A host may exceed its limits as far as its entry of `allowed_blocks` does. `size_limits` always apply, and have
  /// room for all tasks.
  BlockPartitioner(const PlacementProblem& problem, std::vector<HostLoad> allowed_blocks, TaskCounts size_limits)
      : problem_(problem), allowed_blocks_(std::move(allowed_blocks)), size_limits_(std::move(size_limits)) {
    has_capacity_limits_ = is_feasible(kNoTimeLimit);
    min_time_ = compute_min_time();
  }

  double get_min_time() const { return min_time_; }
  bool has_capacity_limits() const { return has_capacity_limits_; }

  /// Keeps each boundary as near to the current one as `time_limit` allows, and next the sizes from `min_sizes` to
  /// `max_sizes`. `time_limit` is at least `get_min_time`.
  TaskPlacement shift_boundaries(double time_limit, const TaskCounts& min_sizes, const TaskCounts& max_sizes) const {
    const size_t task_count = problem_.tasks.size();
    const std::vector<size_t> current_ends = find_current_ends();
    const std::vector<size_t> earliest_ends = find_earliest_ends(time_limit);
    size_t later_min_size = std::reduce(min_sizes.begin(), min_sizes.end());
    size_t later_max_size = std::reduce(max_sizes.begin(), max_sizes.end());
    TaskCounts sizes;
    size_t first = 0;
    for (size_t host = 0; host < problem_.hosts.size(); ++host) {
      later_min_size -= min_sizes[host];
      later_max_size -= max_sizes[host];
      // Each bound overrides those before it.
      size_t end = std::clamp(current_ends[host], task_count - std::min(task_count, later_max_size),
                              task_count - std::min(task_count, later_min_size));
      end = std::clamp(end, first + min_sizes[host], first + max_sizes[host]);
      end = std::max(end, earliest_ends[host]);
      end = std::min(end, first + count_fitting_tasks(host, std::span(problem_.tasks).subspan(first), time_limit));
      sizes.push_back(end - std::exchange(first, end));
    }
    // On a host with several slots, a block may fit when it grows from one end and not from the other. So a
    // `time_limit` above `min_time_` may leave tasks without a host.
    return expand_blocks(problem_, first == task_count ? sizes : fill_hosts(min_time_));
  }

 private:
  double compute_min_time() const {
    constexpr int kBisectionCount = 24;
    HostLoad all_tasks;
    for (const TaskLoad& task : problem_.tasks) {
      all_tasks.add_task(task);
    }
    double low = kNoTimeLimit;
    double high = 0;
    for (const HostCapacity& host : problem_.hosts) {
      low = std::min(low, all_tasks.max_work * host.slowness / 2);
      high = std::max(high, 2 * all_tasks.max_work * host.slowness * host.get_sharing_factor(all_tasks.task_count));
    }
    return find_min_time(low, high, kBisectionCount, [this](double time) { return is_feasible(time); });
  }

  /// Returns the length of the longest prefix of `tasks` that the host at `host_index` can take.
  size_t count_fitting_tasks(size_t host_index, std::ranges::view auto tasks, double time_limit) const {
    const HostCapacity& host = problem_.hosts[host_index];
    const HostLoad& allowed = allowed_blocks_[host_index];
    HostLoad block;
    for (const TaskLoad& task : tasks) {
      block.add_task(task);
      if (block.task_count > size_limits_[host_index] ||
          (has_capacity_limits_ && block.exceeds_capacity(host, allowed)) || block.predict_time(host) > time_limit) {
        return block.task_count - 1;
      }
    }
    return block.task_count;
  }

  /// Gives each host in turn as many tasks as it can take.
  TaskCounts fill_hosts(double time_limit) const {
    TaskCounts sizes;
    for (std::span<const TaskLoad> tasks = problem_.tasks; sizes.size() < problem_.hosts.size();) {
      sizes.push_back(count_fitting_tasks(sizes.size(), tasks, time_limit));
      tasks = tasks.subspan(sizes.back());
    }
    return sizes;
  }

  bool is_feasible(double time_limit) const {
    const TaskCounts sizes = fill_hosts(time_limit);
    return std::reduce(sizes.begin(), sizes.end()) == problem_.tasks.size();
  }

  /// Returns, for each host, the lowest end of its block with which the later hosts can take the remaining tasks.
  std::vector<size_t> find_earliest_ends(double time_limit) const {
    std::vector<size_t> ends(problem_.hosts.size(), problem_.tasks.size());
    for (size_t host = ends.size() - 1; host > 0; --host) {
      const auto tasks = std::views::reverse(std::span(problem_.tasks).first(ends[host]));
      ends[host - 1] = ends[host] - count_fitting_tasks(host, tasks, time_limit);
    }
    return ends;
  }

  /// The tasks between two blocks, which have no host, are split evenly between them.
  std::vector<size_t> find_current_ends() const {
    std::vector<size_t> ends;
    size_t previous_end = 0;
    for (size_t index = 0; index < problem_.tasks.size(); ++index) {
      if (const size_t host = problem_.find_host(problem_.tasks[index].node); host < problem_.hosts.size()) {
        ends.resize(std::max(ends.size(), host), (previous_end + index) / 2);
        previous_end = index + 1;
      }
    }
    ends.resize(problem_.hosts.size(), problem_.tasks.size());
    return ends;
  }

  const PlacementProblem& problem_;
  std::vector<HostLoad> allowed_blocks_;
  TaskCounts size_limits_;
  bool has_capacity_limits_ = true;
  double min_time_ = 0;
};

/// Each host's share of equal tasks. Every choice from `min_sizes` to `max_sizes` is as good as `sizes`.
struct HostShares {
  TaskCounts sizes;
  TaskCounts min_sizes;
  TaskCounts max_sizes;
};

HostShares compute_shares(const PlacementProblem& problem) {
  const auto get_rank = [&](size_t host_index, size_t task_count) {
    return compute_rank(problem, host_index, {.task_count = task_count, .total_work = static_cast<double>(task_count)});
  };
  using Candidate = std::pair<HostRank, size_t>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  for (size_t host = 0; host < problem.hosts.size(); ++host) {
    candidates.emplace(get_rank(host, 1), host);
  }
  HostShares shares{.sizes = TaskCounts(problem.hosts.size())};
  Candidate last_choice;
  for (size_t count = 0; count < problem.tasks.size(); ++count) {
    last_choice = candidates.top();
    candidates.pop();
    const size_t host = last_choice.second;
    candidates.emplace(get_rank(host, ++shares.sizes[host] + 1), host);
  }
  for (size_t host = 0; host < problem.hosts.size(); ++host) {
    const size_t size = shares.sizes[host];
    shares.min_sizes.push_back(get_rank(host, size) == last_choice.first ? size - 1 : size);
    shares.max_sizes.push_back(get_rank(host, size + 1) == last_choice.first ? size + 1 : size);
  }
  return shares;
}

/// Whether the pages of every task and the limits of every host are known, and the tasks fit within them.
bool do_page_limits_apply(const PlacementProblem& problem) {
  const size_t host_count = problem.hosts.size();
  return std::ranges::count(problem.tasks, 0U, &TaskLoad::touched_page_count) == 0 &&
         std::ranges::count(problem.hosts, UINT64_MAX, &HostCapacity::max_touched_page_count) == 0 &&
         BlockPartitioner(problem, std::vector<HostLoad>(host_count), TaskCounts(host_count, problem.tasks.size()))
             .has_capacity_limits();
}

}  // namespace

// After a restore the estimates of speed may stem from one disturbed step, and the page limits may not be known yet.
// So while there is a slot for each task, they give no host more tasks than it has slots, or than it has now. With
// more tasks and no page limits, a host gets at most one task beyond its share of the slots.
TaskCounts compute_spread_limits(const PlacementProblem& problem) {
  const size_t task_count = problem.tasks.size();
  size_t slot_count = 0;
  size_t free_slot_count = 0;
  for (const HostCapacity& host : problem.hosts) {
    slot_count += host.slot_count;
    free_slot_count += host.slot_count - std::min(host.slot_count, host.other_task_count);
  }
  TaskCounts limits(problem.hosts.size(), task_count);
  if (task_count <= free_slot_count || !do_page_limits_apply(problem)) {
    const std::vector<HostLoad> blocks = collect_loads(problem, problem.get_current_placement());
    for (size_t index = 0; index < limits.size(); ++index) {
      const size_t host_slot_count = problem.hosts[index].slot_count;
      const size_t share = divide_rounding_up(task_count * host_slot_count, slot_count);
      limits[index] = std::max(task_count <= free_slot_count ? host_slot_count : share + 1, blocks[index].task_count);
    }
  }
  return limits;
}

TaskPlacement spread_blocks(const PlacementProblem& problem) {
  const BlockPartitioner partitioner(problem, std::vector<HostLoad>(problem.hosts.size()),
                                     compute_spread_limits(problem));
  const HostShares shares = compute_shares(problem);
  const TaskPlacement even_placement = expand_blocks(problem, shares.sizes);
  const double min_time = partitioner.get_min_time();
  const double time_limit =
      kBalanceTolerance * std::clamp(predict_step_time(problem, even_placement), min_time, kSpreadTolerance * min_time);
  const bool is_new = problem.tasks.front().node == NodeId::kNone;
  return is_new ? even_placement : partitioner.shift_boundaries(time_limit, shares.min_sizes, shares.max_sizes);
}

TaskPlacement balance_blocks(const PlacementProblem& problem) {
  const BlockPartitioner partitioner(problem, collect_loads(problem, problem.get_current_placement()),
                                     TaskCounts(problem.hosts.size(), problem.tasks.size()));
  return partitioner.shift_boundaries(kBalanceTolerance * partitioner.get_min_time(), TaskCounts(problem.hosts.size()),
                                      TaskCounts(problem.hosts.size(), problem.tasks.size()));
}

}  // namespace floe
