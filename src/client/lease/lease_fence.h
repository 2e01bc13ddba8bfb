#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "base/pages.h"
#include "ipc/lease.h"

namespace floe {

/// glibc's SIGSETXID, with which `setuid` reaches every thread.
inline constexpr int kFenceSignal = 33;

/// Drops this process's page table entries for `run`, locked ones included. Async-signal-safe. Kills the process if the
/// kernel refuses, as under a seccomp filter that the program added, because it could otherwise read stale pages.
void drop_entries(PageRun run);

/// Drops this process's page table entries for the space when its node's lease lapses.
///
/// Every access then faults, and the node serves no fault until its lease is renewed. The rest of the process keeps
/// running, unless it is a task (see task_suspension.h). A thread that wakes from a stop or a suspend handles a pending
/// signal before its next instruction, so each must find one, and then cannot use a stale page first. A known thread
/// has its own timer, and one that the C library starts is known before its function runs (thread_starts.h). One that
/// `clone` began since the last `update` takes the signal of a spare timer, which is aimed at the whole process. No
/// thread takes a second signal before it has dropped the entries.
///
/// The signal is one that the C library keeps for itself and removes from every signal mask, so no thread can block it.
/// The timers fire only if the lease lapses or the process has been stopped.
class LeaseFence {
 public:
  /// Maps the node's SharedLease, and fences the existing threads.
  static Result<std::unique_ptr<LeaseFence>> open(const FileDescriptor& lease_file);
  ~LeaseFence();

  /// Gives the calling thread its timer, if this process has a fence.
  static void fence_current_thread();
  /// Waits until a spare timer is unused, and returns the result of `start_thread`. It neither locks nor allocates,
  /// since the caller may have no thread-local storage of its own.
  static int run_with_spare_timer(absl::FunctionRef<int()> start_thread);

  /// Fences new threads and follows renewals. Returns how soon to call it again. For one thread at a time.
  Duration update();
  /// Returns once no thread waits for a futex in the space, to which access has been revoked.
  void end_futex_waits();
  /// From now on the fence only suspends a task, since the program may reuse the addresses of the space.
  void release_space();

 private:
  // These two require the mutex of the process's fence, which guards `timers_` and `armed_expiry_`.

  /// Returns whether there were any.
  bool wake_futex_waiters();
  Result<> add_new_threads();

  std::map<pid_t, std::unique_ptr<ipc::SignalTimer>> timers_;
  std::vector<std::unique_ptr<ipc::SignalTimer>> spare_timers_;
  Duration futex_poll_end_{};  ///< `update` also wakes futex waiters (futex_waiters.h), often until this time.
  Duration armed_expiry_{};
  bool could_find_futex_waits_ = false;  ///< The last result of `can_find_inline_futex_waits`.
};

}  // namespace floe
