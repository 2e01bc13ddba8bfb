#pragma once

#include <future>
#include <map>
#include <memory>
#include <set>

#include "linux/process/child_process.h"
#include "linux/process/group_kill_guard.h"
#include "linux/process/lease_watchdog.h"
#include "linux/process/task_sweeper.h"

namespace floe {

/// Keeps every process that a task has started under the node's control, so that none writes files for a task that
/// runs elsewhere. The node is a child subreaper: when a task's process ends, its children become the node's. They are
/// killed unless that process exited with status 0, or the node is exiting: the SIGTERM of a shutdown also ends a
/// wrapper script, whose program must still reach a step boundary. The destructor kills all processes.
class ProcessSupervisor : public AsyncScope {
 public:
  ProcessSupervisor(EventLoop& loop, const MappingLease& lease);
  ~ProcessSupervisor();

  /// Has the processes of the task with `task_token` killed even if the node crashes. Call it before they start.
  /// Adds to the task's `resource_limits`.
  Result<> register_task(const std::string& task_token, std::vector<ResourceLimit>& resource_limits);
  /// Suspends `process` and its descendants whenever the lease has lapsed. Completes once it has exited, and its
  /// children have been adopted or killed.
  Future<ExitStatus> supervise_process(const std::shared_ptr<ChildProcess>& process);
  /// If the node is exiting, returns an adopted process of the task with `task_token`. Otherwise returns null.
  std::shared_ptr<ChildProcess> find_surviving_process(const std::string& task_token);
  /// Tells the tasks, through the file at `get_exit_marker_path`, that the node has got SIGTERM.
  void mark_node_exiting();
  bool is_node_exiting() const { return is_node_exiting_; }
  const std::string& get_exit_marker_path() const { return exit_marker_path_; }

 private:
  /// A read of a process's environment. It takes the process's mmap_lock, which a hung application may hold, so it runs
  /// on a thread of its own.
  struct TokenRead {
    std::future<std::optional<std::string>> token;
    TimePoint deadline;
  };

  void update_exit_marker();
  Future<ExitStatus> watch_process(std::shared_ptr<ChildProcess> process, bool is_adopted);
  std::optional<uint64_t> read_marker(pid_t process_id) const;
  std::set<pid_t> adopt_orphans();

  EventLoop& loop_;
  const std::string exit_marker_path_;
  bool is_node_exiting_ = false;
  /// The children that the node had before, such as those of a shell that ran `exec floe node`, and the sweeper.
  std::set<pid_t> inherited_ids_;
  std::map<pid_t, std::shared_ptr<ChildProcess>> processes_;
  std::map<pid_t, TokenRead> token_reads_;  ///< Those in progress, for some of `processes_`.
  LeaseWatchdog watchdog_;
  std::optional<GroupKillGuard> group_kill_guard_;
  std::optional<TaskSweeper> sweeper_;
};

}  // namespace floe
