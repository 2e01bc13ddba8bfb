#pragma once

#include <map>
#include <memory>
#include <set>

#include "linux/process/child_process.h"
#include "linux/process/group_kill_guard.h"
#include "linux/process/lease_watchdog.h"
#include "linux/process/process_family.h"
#include "linux/process/task_sweeper.h"

namespace floe {

/// Keeps every process that a task has started under the node's control, so that none writes files for a task that
/// runs elsewhere. The node is a child subreaper: when a task's process ends, its children become the node's, and
/// members of that task's ProcessFamily. The destructor kills all processes.
class ProcessSupervisor : public AsyncScope {
 public:
  ProcessSupervisor(EventLoop& loop, const MappingLease& lease);
  ~ProcessSupervisor();

  /// Has the processes of the task with `task_token` killed even if the node crashes. Call it before they start.
  /// Adds to the task's `resource_limits`.
  Result<> register_task(const std::string& task_token, std::vector<ResourceLimit>& resource_limits);
  /// Suspends `process`, which leads a process group, and its descendants whenever the lease has lapsed. The returned
  /// family is empty only once all of them have exited.
  Result<std::shared_ptr<ProcessFamily>> supervise_process(const std::shared_ptr<ChildProcess>& process);
  /// Tells the tasks, through the file at `get_exit_marker_path`, that the node has got SIGTERM.
  void mark_node_exiting();
  bool is_node_exiting() const { return is_node_exiting_; }
  const std::string& get_exit_marker_path() const { return exit_marker_path_; }

 private:
  void update_exit_marker();
  Future<> watch_process(std::shared_ptr<ChildProcess> process, std::shared_ptr<ProcessFamily> family);
  std::optional<uint64_t> read_marker(pid_t process_id) const;
  /// An orphan whose marker is that of no family joins `default_family`.
  void adopt_orphans(const std::shared_ptr<ProcessFamily>& default_family);

  EventLoop& loop_;
  const std::string exit_marker_path_;
  bool is_node_exiting_ = false;
  /// The children that the node had before, such as those of a shell that ran `exec floe node`, and the sweeper.
  std::set<pid_t> inherited_ids_;
  std::map<pid_t, std::shared_ptr<ProcessFamily>> family_by_process_;
  LeaseWatchdog watchdog_;
  std::unique_ptr<GroupKillGuard> group_kill_guard_;
  std::optional<TaskSweeper> sweeper_;
};

}  // namespace floe
