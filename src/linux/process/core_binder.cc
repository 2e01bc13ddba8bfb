#include "linux/process/core_binder.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "ipc/process_tree.h"

namespace floe {
namespace {

/// Lets all processes of a job start, or exit, before the others are bound anew.
constexpr Duration kRebindDelay = 50ms;
constexpr Duration kMinMigrationDelay = 500ms;
constexpr Duration kMaxMigrationDelay = 10min;

/// Moves the threads of `process_id` and of its descendants from `old_share` to `new_share`. A thread that has bound
/// itself to a part of the old share gets the corresponding part of the new one. One that has left it is not moved.
void move_process_tree(pid_t process_id, const CoreList& old_share, const CoreList& new_share) {
  ipc::visit_threads(process_id, [&](pid_t thread_id) {
    CoreList cores;
    for (const uint32_t core : get_allowed_cores(thread_id)) {
      const auto index = static_cast<size_t>(std::ranges::find(old_share, core) - old_share.begin());
      if (index == old_share.size()) {
        return;
      }
      const size_t first = index * new_share.size() / old_share.size();
      const size_t end = std::max(first + 1, (index + 1) * new_share.size() / old_share.size());
      std::ranges::copy(std::span(new_share).subspan(first, end - first), std::back_inserter(cores));
    }
    static_cast<void>(set_allowed_cores(thread_id, cores));  // The thread may have exited.
  });
  ipc::visit_children(process_id, [&](pid_t child_id) { move_process_tree(child_id, old_share, new_share); });
}

/// Moves the pages that only `process_id` maps to `numa_node`. The node's threads allocate the frames, so first touch
/// does not place them.
void migrate_process_memory(pid_t process_id, uint32_t numa_node, uint32_t numa_node_count) {
  constexpr uint32_t kBitsPerWord = 64;
  std::vector<uint64_t> sources(numa_node_count / kBitsPerWord + 1);
  std::vector<uint64_t> destinations(sources.size());
  for (uint32_t index = 0; index < numa_node_count; ++index) {
    (index == numa_node ? destinations : sources)[index / kBitsPerWord] |= uint64_t{1} << (index % kBitsPerWord);
  }
  // The kernel reads one bit fewer than `maxnode`. A page that cannot move costs only speed.
  ::syscall(SYS_migrate_pages, process_id, uint64_t{numa_node_count} + 1, sources.data(), destinations.data());
}

Duration read_cpu_time(pid_t process_id) {
  timespec time{};
  if (clockid_t clock_id = 0; ::clock_getcpuclockid(process_id, &clock_id) == 0) {
    ::clock_gettime(clock_id, &time);
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

std::vector<CoreList> CoreBinder::plan_shares(std::span<const uint32_t> thread_counts) {
  const CoreList cores = sort_by_topology(get_allowed_cores());
  return thread_counts.size() <= cores.size() && has_own_cores_() ? divide_cores(cores, thread_counts)
                                                                  : std::vector(thread_counts.size(), cores);
}

CoreList CoreBinder::choose_cores(const TaskCommand& command) {
  std::vector<uint32_t> thread_counts = list_thread_counts();
  // Tasks start in ascending order, so those that have no process yet follow this one.
  const size_t started_count = list_processes(command.job_id).size();
  const size_t pending_count = std::max<size_t>(command.local_task_count, started_count + 1) - started_count;
  const auto index = std::distance(processes_.begin(), processes_.upper_bound({command.job_id, command.task_index}));
  thread_counts.insert(thread_counts.begin() + index, pending_count, get_thread_count(command.environment));
  return plan_shares(thread_counts)[index];
}

void CoreBinder::add_process(const TaskCommand& command, pid_t process_id, CoreList cores) {
  processes_.emplace(TaskKey(command.job_id, command.task_index),
                     Process{process_id, get_thread_count(command.environment), std::move(cores), clock_.now()});
  schedule_rebind();
}

void CoreBinder::remove_process(pid_t process_id) {
  std::erase_if(processes_, [process_id](const auto& entry) { return entry.second.id == process_id; });
  schedule_rebind();
}

std::vector<TaskProcessStatus> CoreBinder::list_processes(uint64_t job_id) const {
  std::vector<TaskProcessStatus> statuses;
  for (const auto& [key, process] : processes_) {
    if (key.first == job_id) {
      statuses.push_back({key.second, process.id,
                          to_seconds(read_cpu_time(process.id)) / to_seconds(clock_.now() - process.start_time + 1ms)});
    }
  }
  return statuses;
}

void CoreBinder::schedule_rebind() {
  rebind_timer_.start(kRebindDelay, [this] { rebind_processes(); });
}

std::vector<uint32_t> CoreBinder::list_thread_counts() const {
  std::vector<uint32_t> thread_counts;
  thread_counts.reserve(processes_.size());
  for (const auto& [key, process] : processes_) {
    thread_counts.push_back(process.thread_count);
  }
  return thread_counts;
}

void CoreBinder::rebind_processes() {
  const std::vector<CoreList> shares = plan_shares(list_thread_counts());
  for (auto share = shares.begin(); auto& [key, process] : processes_) {
    if (process.cores != *share) {
      move_process_tree(process.id, process.cores, *share);
    }
    process.cores = *share++;
  }
  if (numa_node_count_ > 1) {
    schedule_migration(kMinMigrationDelay);
  }
}

void CoreBinder::schedule_migration(Duration delay) {
  migration_timer_.start(delay, [this, delay] {
    std::map<pid_t, uint32_t> numa_node_by_process;
    for (const auto& [key, process] : processes_) {
      if (get_numa_node(process.cores.front()) == get_numa_node(process.cores.back())) {
        numa_node_by_process[process.id] = get_numa_node(process.cores.front());
      }
    }
    Future<> migration = migration_worker_.run<Ok>([numa_node_by_process, count = numa_node_count_]() -> Result<> {
      for (const auto& [process_id, numa_node] : numa_node_by_process) {
        migrate_process_memory(process_id, numa_node, count);
      }
      return Ok{};
    });
    std::move(migration).then(guard([this, delay](const Result<>& /*result*/) {
      if (!migration_timer_.is_pending()) {
        schedule_migration(std::min(2 * delay, kMaxMigrationDelay));
      }
    }));
  });
}

}  // namespace floe
