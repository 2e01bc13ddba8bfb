#include "jobs/placement/task_placement.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <queue>
#include <ranges>

#include "base/pages.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// Factors on the minimum step time, within which fewer moves, and the hosts' shares, are preferred.
constexpr double kBalanceTolerance = 1.01;
constexpr double kSpreadTolerance = 1.15;
constexpr double kNoTimeLimit = std::numeric_limits<double>::infinity();

struct TaskBlock {
  size_t task_count = 0;
  double total_work = 0;
  double max_work = 0;
  uint64_t touched_page_count = 0;
  uint64_t written_page_count = 0;

  void add_task(const TaskLoad& task) {
    ++task_count;
    total_work += task.work;
    max_work = std::max(max_work, task.work);
    touched_page_count += task.touched_page_count;
    written_page_count += task.written_page_count;
  }

  double predict_time(const HostCapacity& host) const {
    const double mean_work = total_work / static_cast<double>(std::max<size_t>(task_count, 1));
    return host.slowness * std::max(max_work, mean_work * host.get_sharing_factor(task_count));
  }
};

/// The number of tasks of each host.
using BlockSizes = std::vector<size_t>;

/// Leaves out the tasks whose node is no host.
std::vector<TaskBlock> collect_blocks(const PlacementProblem& problem, const TaskPlacement& placement) {
  std::vector<TaskBlock> blocks(problem.hosts.size() + 1);
  for (size_t index = 0; index < placement.size(); ++index) {
    blocks[problem.find_host(placement[index])].add_task(problem.tasks[index]);
  }
  blocks.pop_back();
  return blocks;
}

TaskPlacement expand_blocks(const PlacementProblem& problem, const BlockSizes& sizes) {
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
  BlockPartitioner(const PlacementProblem& problem, std::vector<TaskBlock> allowed_blocks, BlockSizes size_limits)
      : problem_(problem), allowed_blocks_(std::move(allowed_blocks)), size_limits_(std::move(size_limits)) {
    has_capacity_limits_ = is_feasible(kNoTimeLimit);
    min_time_ = find_min_time();
  }

  double get_min_time() const { return min_time_; }
  bool has_capacity_limits() const { return has_capacity_limits_; }

  /// Keeps each boundary as near to the current one as `time_limit` allows, and next the sizes from `min_sizes` to
  /// `max_sizes`. `time_limit` is at least `get_min_time`.
  TaskPlacement shift_boundaries(double time_limit, const BlockSizes& min_sizes, const BlockSizes& max_sizes) const {
    const size_t task_count = problem_.tasks.size();
    const std::vector<size_t> current_ends = find_current_ends();
    const std::vector<size_t> earliest_ends = find_earliest_ends(time_limit);
    size_t later_min_size = std::reduce(min_sizes.begin(), min_sizes.end());
    size_t later_max_size = std::reduce(max_sizes.begin(), max_sizes.end());
    BlockSizes sizes;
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
  double find_min_time() const {
    constexpr int kBisectionCount = 24;
    TaskBlock all_tasks;
    for (const TaskLoad& task : problem_.tasks) {
      all_tasks.add_task(task);
    }
    double low = kNoTimeLimit;
    double high = 0;
    for (const HostCapacity& host : problem_.hosts) {
      low = std::min(low, all_tasks.max_work * host.slowness / 2);
      high = std::max(high, 2 * all_tasks.max_work * host.slowness * host.get_sharing_factor(all_tasks.task_count));
    }
    for (int count = 0; count < kBisectionCount; ++count) {
      const double middle = std::sqrt(low * high);
      (is_feasible(middle) ? high : low) = middle;
    }
    return high;
  }

  /// Returns the length of the longest prefix of `tasks` that the host at `host_index` can take.
  size_t count_fitting_tasks(size_t host_index, std::ranges::view auto tasks, double time_limit) const {
    const HostCapacity& host = problem_.hosts[host_index];
    const TaskBlock& allowed = allowed_blocks_[host_index];
    TaskBlock block;
    for (const TaskLoad& task : tasks) {
      block.add_task(task);
      const bool exceeds_capacity =
          block.task_count > std::max<size_t>(kMaxTasksPerNode, allowed.task_count) ||
          block.touched_page_count > std::max(host.max_touched_page_count, allowed.touched_page_count) ||
          block.written_page_count > std::max(host.max_written_page_count, allowed.written_page_count);
      if (block.task_count > size_limits_[host_index] || (has_capacity_limits_ && exceeds_capacity) ||
          block.predict_time(host) > time_limit) {
        return block.task_count - 1;
      }
    }
    return block.task_count;
  }

  /// Gives each host in turn as many tasks as it can take.
  BlockSizes fill_hosts(double time_limit) const {
    BlockSizes sizes;
    for (std::span<const TaskLoad> tasks = problem_.tasks; sizes.size() < problem_.hosts.size();) {
      sizes.push_back(count_fitting_tasks(sizes.size(), tasks, time_limit));
      tasks = tasks.subspan(sizes.back());
    }
    return sizes;
  }

  bool is_feasible(double time_limit) const {
    const BlockSizes sizes = fill_hosts(time_limit);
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
  std::vector<TaskBlock> allowed_blocks_;
  BlockSizes size_limits_;
  bool has_capacity_limits_ = true;
  double min_time_ = 0;
};

/// Each host's share of equal tasks. Every choice from `min_sizes` to `max_sizes` is as good as `sizes`.
struct HostShares {
  BlockSizes sizes;
  BlockSizes min_sizes;
  BlockSizes max_sizes;
};

HostShares compute_shares(const PlacementProblem& problem) {
  // A task goes to the host with the lowest rank. Within a tier, that is a free slot, then where its own job is
  // thinnest, then where other jobs are.
  const auto get_rank = [&](size_t host_index, size_t task_count) {
    const HostCapacity& host = problem.hosts[host_index];
    const double time_per_task = host.slowness / static_cast<double>(host.slot_count);
    const size_t total_count = task_count + host.other_task_count;
    const int tier = task_count > kMaxTasksPerNode ? 2 : problem.has_named_hosts && task_count > 1 ? 1 : 0;
    return std::tuple(tier, total_count > host.slot_count ? static_cast<double>(total_count) * time_per_task : 0,
                      static_cast<double>(task_count) * time_per_task, host.other_task_count);
  };
  using Candidate = std::pair<std::tuple<int, double, double, size_t>, size_t>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  for (size_t host = 0; host < problem.hosts.size(); ++host) {
    candidates.emplace(get_rank(host, 1), host);
  }
  HostShares shares{.sizes = BlockSizes(problem.hosts.size())};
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
         BlockPartitioner(problem, std::vector<TaskBlock>(host_count), BlockSizes(host_count, problem.tasks.size()))
             .has_capacity_limits();
}

/// After a restore the estimates of speed may stem from one disturbed step, and the page limits may not be known yet.
/// So while there is a slot for each task, they give no host more tasks than it has slots, or than it has now. With
/// more tasks and no page limits, a host gets at most one task beyond its share of the slots.
BlockSizes compute_spread_limits(const PlacementProblem& problem) {
  const size_t task_count = problem.tasks.size();
  size_t slot_count = 0;
  size_t free_slot_count = 0;
  for (const HostCapacity& host : problem.hosts) {
    slot_count += host.slot_count;
    free_slot_count += host.slot_count - std::min(host.slot_count, host.other_task_count);
  }
  BlockSizes limits(problem.hosts.size(), task_count);
  if (task_count <= free_slot_count || !do_page_limits_apply(problem)) {
    const std::vector<TaskBlock> blocks = collect_blocks(problem, problem.get_current_placement());
    for (size_t index = 0; index < limits.size(); ++index) {
      const size_t host_slot_count = problem.hosts[index].slot_count;
      const size_t share = divide_rounding_up(task_count * host_slot_count, slot_count);
      limits[index] = std::max(task_count <= free_slot_count ? host_slot_count : share + 1, blocks[index].task_count);
    }
  }
  return limits;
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
  const std::vector<TaskBlock> blocks = collect_blocks(problem, placement);
  double time = 0;
  for (size_t host = 0; host < blocks.size(); ++host) {
    time = std::max(time, blocks[host].predict_time(problem.hosts[host]));
  }
  return time;
}

TaskPlacement spread_tasks(const PlacementProblem& problem) {
  const BlockPartitioner partitioner(problem, std::vector<TaskBlock>(problem.hosts.size()),
                                     compute_spread_limits(problem));
  const HostShares shares = compute_shares(problem);
  const TaskPlacement even_placement = expand_blocks(problem, shares.sizes);
  const double min_time = partitioner.get_min_time();
  const double time_limit =
      kBalanceTolerance * std::clamp(predict_step_time(problem, even_placement), min_time, kSpreadTolerance * min_time);
  const bool is_new = problem.tasks.front().node == NodeId::kNone;
  return is_new ? even_placement : partitioner.shift_boundaries(time_limit, shares.min_sizes, shares.max_sizes);
}

TaskPlacement balance_tasks(const PlacementProblem& problem) {
  const BlockPartitioner partitioner(problem, collect_blocks(problem, problem.get_current_placement()),
                                     BlockSizes(problem.hosts.size(), problem.tasks.size()));
  return partitioner.shift_boundaries(kBalanceTolerance * partitioner.get_min_time(), BlockSizes(problem.hosts.size()),
                                      BlockSizes(problem.hosts.size(), problem.tasks.size()));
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
