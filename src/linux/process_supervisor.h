#pragma once

#include <map>
#include <memory>
#include <set>

#include "linux/child_process.h"
#include "linux/lease_watchdog.h"

namespace floe {

/// Keeps every process that a task has started under the node's control, so that none writes files for a task that
/// runs elsewhere. The node is a child subreaper: when a task's process ends, its children become the node's. They are
/// killed unless that process exited with status 0. The destructor kills all processes.
class ProcessSupervisor : public AsyncScope {
 public:
  ProcessSupervisor(EventLoop& loop, const MappingLease& lease);

  /// Suspends `process` and its descendants whenever the lease has lapsed.
  void add_process(const std::shared_ptr<ChildProcess>& process);

 private:
  void adopt_orphans(bool must_kill);

  EventLoop& loop_;
  /// The children that the node had before, such as those of a shell that ran `exec floe node`.
  std::set<pid_t> inherited_ids_;
  std::map<pid_t, std::shared_ptr<ChildProcess>> processes_;
  LeaseWatchdog watchdog_;
};

}  // namespace floe
