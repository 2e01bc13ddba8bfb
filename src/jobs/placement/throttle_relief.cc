#include "jobs/placement/throttle_relief.h"

#include <array>
#include <queue>
#include <set>

#include "jobs/placement/host_load.h"

namespace floe {
namespace {

/// Bounds the slowdown that is inferred from a stall fraction.
constexpr double kMaxStallFraction = 0.9;

/// The written pages of `load` as a fraction of the limit of `host`.
double compute_limit_usage(const HostLoad& load, const HostCapacity& host) {
  return static_cast<double>(load.written_page_count) /
         static_cast<double>(std::max<uint64_t>(host.max_written_page_count, 1));
}

/// The state of `move_throttled_tasks`.
class ThrottledTaskMover {
 public:
  ThrottledTaskMover(const PlacementProblem& problem, const std::map<NodeId, double>& stall_fractions)
      : problem_(problem),
        placement_(problem.get_current_placement()),
        loads_(collect_loads(problem, placement_)),
        movable_tasks_(problem.hosts.size()) {
    double stall_fraction = 0;
    for (size_t index = 0; index < problem.tasks.size(); ++index) {
      const TaskLoad& task = problem.tasks[index];
      if (const auto found = stall_fractions.find(task.node);
          found != stall_fractions.end() && task.written_page_count > 0) {
        movable_tasks_[problem.find_host(task.node)].push_back(index);
        stall_fraction = std::max(stall_fraction, found->second);
        reference_task_ = task.written_page_count > reference_task_.written_page_count ? task : reference_task_;
      }
    }
    time_limit_ = predict_step_time(problem, placement_) / (1 - std::min(stall_fraction, kMaxStallFraction));
    for (size_t host = 0; host < problem.hosts.size(); ++host) {
      if (!stall_fractions.contains(problem.hosts[host].node)) {
        destinations_.insert(rank_destination(host));
      }
      // The largest task leaves first, and among equal ones the last, so that the others stay consecutive.
      std::ranges::stable_sort(movable_tasks_[host], {},
                               [&](size_t index) { return problem.tasks[index].written_page_count; });
      queue_source(host);
    }
  }

  TaskPlacement move_tasks() {
    while (!sources_.empty()) {
      const auto [usage, source] = sources_.top();
      sources_.pop();
      const size_t task_index = movable_tasks_[source].back();
      movable_tasks_[source].pop_back();
      if (try_move_task(task_index, usage > 1)) {
        loads_[source].written_page_count -= problem_.tasks[task_index].written_page_count;
      }
      queue_source(source);
    }
    return std::move(placement_);
  }

 private:
  /// What a host would be with `reference_task_`. The members are in the order of their priority.
  struct Destination {
    bool exceeds_capacity = false;
    bool shares_slots = false;
    bool lacks_margin = false;
    double time = 0;
    double limit_usage = 0;
    size_t host = 0;

    auto operator<=>(const Destination&) const = default;
  };

  Destination rank_destination(size_t host_index) const { return rank_destination(host_index, reference_task_); }

  Destination rank_destination(size_t host_index, const TaskLoad& task) const {
    const HostCapacity& host = problem_.hosts[host_index];
    const HostLoad load = loads_[host_index].copy_with_task(task);
    const double usage = compute_limit_usage(load, host);
    return {.exceeds_capacity = load.exceeds_capacity(host, {}) || load.predict_time(host) > time_limit_,
            .shares_slots = load.task_count + host.other_task_count > host.slot_count,
            .lacks_margin = usage * kReliefMargin > 1,
            .time = host.slowness * host.get_sharing_factor(load.task_count),
            .limit_usage = usage,
            .host = host_index};
  }

  void queue_source(size_t host) {
    const double usage = compute_limit_usage(loads_[host], problem_.hosts[host]);
    if (!movable_tasks_[host].empty() && usage * kReliefMargin > 1) {
      sources_.emplace(usage, host);
    }
  }

  /// A move that is not `is_required` only adds to the margin of its source, and needs a free slot and the margin.
  bool try_move_task(size_t task_index, bool is_required) {
    const TaskLoad& task = problem_.tasks[task_index];
    // Destinations only fill up, so a search that has failed is not repeated for a task of that size.
    uint64_t& min_rejected_count = min_rejected_counts_[is_required ? 1 : 0];
    if (task.written_page_count >= min_rejected_count) {
      return false;
    }
    const auto destination = std::ranges::find_if(destinations_, [&](const Destination& candidate) {
      const Destination rank = rank_destination(candidate.host, task);
      return !rank.exceeds_capacity && (is_required || (!rank.shares_slots && !rank.lacks_margin));
    });
    if (destination == destinations_.end()) {
      min_rejected_count = task.written_page_count;
      return false;
    }
    const size_t host = destination->host;
    destinations_.erase(destination);
    loads_[host].add_task(task);
    destinations_.insert(rank_destination(host));
    placement_[task_index] = problem_.hosts[host].node;
    return true;
  }

  const PlacementProblem& problem_;
  TaskPlacement placement_;
  /// Of a source, only `written_page_count` follows the moves.
  std::vector<HostLoad> loads_;
  std::vector<std::vector<size_t>> movable_tasks_;
  /// The movable task with the most written pages.
  TaskLoad reference_task_;
  double time_limit_ = 0;
  /// The limit usage and the index of each host that has a task to give up.
  std::priority_queue<std::pair<double, size_t>> sources_;
  std::set<Destination> destinations_;
  std::array<uint64_t, 2> min_rejected_counts_ = {UINT64_MAX, UINT64_MAX};
};

}  // namespace

TaskPlacement move_throttled_tasks(const PlacementProblem& problem, const std::map<NodeId, double>& stall_fractions) {
  return ThrottledTaskMover(problem, stall_fractions).move_tasks();
}

}  // namespace floe
