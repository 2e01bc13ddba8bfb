#pragma once

#include <map>

#include "env/task_launcher.h"
#include "linux/event_loop.h"
#include "linux/process/cores.h"
#include "linux/worker_pool.h"

namespace floe {

/// Divides the cores of a node among the processes of its tasks, and keeps each one's memory on its NUMA node.
///
/// The shares are disjoint, follow the order of the task indexes, and are proportional to OMP_NUM_THREADS. A process
/// starts inside its share, since a threading runtime reads its affinity only once. Every task may use all cores if the
/// node has more tasks than cores, or shares them with another node.
class CoreBinder : public AsyncScope {
 public:
  explicit CoreBinder(EventLoop& loop)
      : clock_(loop), rebind_timer_(loop), migration_timer_(loop), migration_worker_(loop, 1) {}

  /// No task is bound while `has_own_cores` returns false, which is the default.
  void set_binding_condition(Function<bool()> has_own_cores) { has_own_cores_ = std::move(has_own_cores); }

  /// Returns the cores for the process of `command`. `add_process` follows unless the process cannot be started.
  CoreList choose_cores(const TaskCommand& command);
  void add_process(const TaskCommand& command, pid_t process_id, CoreList cores);
  void remove_process(pid_t process_id);
  std::vector<TaskProcessStatus> list_processes(uint64_t job_id) const;

 private:
  /// The job id and the task index.
  using TaskKey = std::pair<uint64_t, uint32_t>;
  struct Process {
    pid_t id = 0;
    uint32_t thread_count = 1;
    CoreList cores;
    TimePoint start_time;
  };

  std::vector<uint32_t> list_thread_counts() const;
  /// Returns a share for each of `thread_counts`.
  std::vector<CoreList> plan_shares(std::span<const uint32_t> thread_counts);
  void schedule_rebind();
  void rebind_processes();
  /// Repeats at growing intervals, since a task may touch new pages at any time.
  void schedule_migration(Duration delay);

  Clock& clock_;
  Function<bool()> has_own_cores_ = [] { return false; };
  std::multimap<TaskKey, Process> processes_;
  Timer rebind_timer_;
  Timer migration_timer_;
  WorkerPool migration_worker_;
  const uint32_t numa_node_count_ = get_numa_node_count();
};

}  // namespace floe
