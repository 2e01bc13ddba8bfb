#include "jobs/placement/host_load.h"

#include "jobs/record/job_record.h"

namespace floe {

void HostLoad::add_task(const TaskLoad& task) {
  ++task_count;
  total_work += task.work;
  max_work = std::max(max_work, task.work);
  touched_page_count += task.touched_page_count;
  written_page_count += task.written_page_count;
}

HostLoad HostLoad::copy_with_task(const TaskLoad& task) const {
  HostLoad load = *this;
  load.add_task(task);
  return load;
}

double HostLoad::predict_time(const HostCapacity& host) const {
  return host.slowness * std::max(max_work, get_mean_work() * host.get_sharing_factor(task_count));
}

bool HostLoad::exceeds_capacity(const HostCapacity& host, const HostLoad& allowed) const {
  return task_count > std::max<size_t>(kMaxTasksPerNode, allowed.task_count) ||
         touched_page_count > std::max(host.max_touched_page_count, allowed.touched_page_count) ||
         written_page_count > std::max(host.max_written_page_count, allowed.written_page_count);
}

std::vector<HostLoad> collect_loads(const PlacementProblem& problem, const TaskPlacement& placement) {
  std::vector<HostLoad> loads(problem.hosts.size() + 1);
  for (size_t index = 0; index < placement.size(); ++index) {
    loads[problem.find_host(placement[index])].add_task(problem.tasks[index]);
  }
  loads.pop_back();
  return loads;
}

HostRank compute_rank(const PlacementProblem& problem, size_t host_index, const HostLoad& load) {
  const HostCapacity& host = problem.hosts[host_index];
  const auto get_count_per_slot = [&](size_t count) {
    return static_cast<double>(count) / static_cast<double>(host.slot_count);
  };
  const size_t total_count = load.task_count + host.other_task_count;
  const bool is_second_named_task = problem.has_named_hosts && load.task_count > 1;
  return {.tier = load.task_count > kMaxTasksPerNode ? 2 : static_cast<int>(is_second_named_task),
          .shared_time = total_count > host.slot_count
                             ? get_count_per_slot(total_count) * host.slowness * load.get_mean_work()
                             : 0,
          .density = get_count_per_slot(load.task_count) * std::max(host.slowness, kSpreadTolerance),
          .other_task_count = host.other_task_count,
          .limit_deficit = host.limit_deficit};
}

}  // namespace floe
