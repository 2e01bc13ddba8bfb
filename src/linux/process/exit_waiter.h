#pragma once

#include <sys/types.h>

#include <vector>

#include "base/file_descriptor.h"
#include "base/future.h"
#include "env/clock.h"

namespace floe {

/// Waits for processes that have been killed. The kernel frees a process's memory before it closes its files, so a
/// large one keeps its locks and ports for a while.
class ExitWaiter : public AsyncScope {
 public:
  explicit ExitWaiter(Clock& clock) : clock_(clock) {}

  /// Adds `process_id` and its descendants. Call it just before they are killed.
  void add_process_tree(pid_t process_id);
  /// Completes once each has exited, or has exceeded a timeout that grows with its memory. Never fails.
  Future<> wait_for_exits();

 private:
  struct KilledProcess {
    FileDescriptor pidfd;
    TimePoint deadline;
  };

  Clock& clock_;
  std::vector<KilledProcess> processes_;
};

}  // namespace floe
