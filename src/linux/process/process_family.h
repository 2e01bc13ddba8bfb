#pragma once

#include <map>
#include <memory>
#include <optional>

#include "linux/process/child_process.h"
#include "linux/process/exit_waiter.h"
#include "linux/process/group_kill_guard.h"

namespace floe {

/// The node's children that belong to one task: its first process, and the orphans that the node has adopted from it.
/// Every other process of the task descends from one of these. The ProcessSupervisor adds and removes them.
class ProcessFamily {
 public:
  /// `marker` is the limit that the processes inherit, as in TaskSweeper.
  ProcessFamily(std::optional<uint64_t> marker, std::unique_ptr<GroupKillGuard> guard)
      : marker_(marker), guard_(std::move(guard)) {}

  std::optional<uint64_t> get_marker() const { return marker_; }
  bool is_empty() const { return members_.empty(); }
  bool is_killed() const { return exit_waiter_ != nullptr; }
  /// Whether the standard input of a process or of a descendant is a pipe, whose data it may still have to pass on.
  bool has_filter() const;

  void add_member(std::shared_ptr<ChildProcess> process);
  void remove_member(pid_t process_id) { members_.erase(process_id); }
  /// Kills all processes, and each orphan that is added later, and adds them to `exit_waiter`.
  void kill_members(ExitWaiter& exit_waiter);

 private:
  void kill_member(ChildProcess& process);

  const std::optional<uint64_t> marker_;
  const std::unique_ptr<GroupKillGuard> guard_;
  std::map<pid_t, std::shared_ptr<ChildProcess>> members_;
  ExitWaiter* exit_waiter_ = nullptr;
};

}  // namespace floe
