#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <thread>

#include "base/duration.h"
#include "base/file_descriptor.h"
#include "base/pages.h"
#include "base/result.h"

namespace floe {

/// Bounds the share of the event loop's time that all PageTableWorkers together can take with slow calls.
class WaitBudget {
 public:
  /// Returns how long a wait that starts at `now` may last.
  Duration get_timeout(TimePoint now) const;
  void record_wait(TimePoint start_time, TimePoint end_time);

 private:
  TimePoint refill_time_;  ///< When the whole budget is available again.
};

/// The thread that makes the ioctls on one client's userfaultfd.
///
/// Each takes the client's mmap_lock, in a wait that no signal ends, and a client holds that lock for as long as it
/// waits for a file server in mmap or munmap. The event loop therefore waits for the thread, with a timeout, or
/// leaves a long call to run in the background.
class PageTableWorker {
 public:
  struct Call {
    unsigned long request = 0;  ///< UFFDIO_CONTINUE, UFFDIO_WRITEPROTECT or UFFDIO_POISON.
    /// One ioctl for each. Except for UFFDIO_WRITEPROTECT, the outcome is that of the first failure or of the last.
    absl::InlinedVector<PageRun, 1> runs;
    uint64_t mode = 0;
    /// If the call enters the kernel at or after this time on the lease clock, it fails with EINVAL. Testing the lease
    /// first is not enough, since the node may be stopped between the test and the call.
    std::optional<Duration> lease_expiry;
    /// For UFFDIO_CONTINUE: runs whose write protection it also removes.
    std::vector<PageRun> unprotected_runs;
    size_t thread_count = 1;  ///< The most threads that protect the runs, in parallel.
  };
  struct Outcome {
    int error_number = 0;
    uint64_t page_count = 0;  ///< The entries that UFFDIO_CONTINUE or UFFDIO_POISON has installed.
    size_t run_count = 0;     ///< The runs that were processed: all, unless the call was interrupted.
  };

  /// The thread has a duplicate of `userfault`. Close `userfault` first, since the last close takes the mmap_lock too.
  static Result<std::unique_ptr<PageTableWorker>> start(const FileDescriptor& userfault, WaitBudget& budget);

  explicit PageTableWorker(WaitBudget& budget);
  PageTableWorker(const PageTableWorker&) = delete;
  PageTableWorker& operator=(const PageTableWorker&) = delete;
  /// Does not wait for the thread.
  ~PageTableWorker();

  /// Whether a call has timed out, and `take_late_outcome` has not returned its outcome. It can take effect at any
  /// time.
  bool is_blocked() const { return is_blocked_; }
  /// Returns nothing if `call` times out. Requires `!is_blocked()`.
  std::optional<Outcome> run_call(const Call& call);
  /// Starts `call` in the background, on any core. No other call may start until its outcome has been returned.
  void start_call(const Call& call);
  /// Ends the background call after its current run, and waits for that as `run_call` does.
  std::optional<Outcome> interrupt_call();
  /// Returns the outcome of the background call or of the one that timed out, or nothing if it is still in progress.
  /// A background call times out once it has long completed no ioctl.
  std::optional<Outcome> take_late_outcome();

 private:
  struct Channel;

  static void serve_calls(Channel& channel);
  static Outcome execute_call(Channel& channel, const Call& call);
  void submit_call(const Call& call);
  std::optional<Outcome> wait_for_outcome();

  WaitBudget& budget_;
  const std::shared_ptr<Channel> channel_;
  std::thread thread_;
  int core_ = -1;  ///< To which `thread_` is bound, or -1 for none.
  uint64_t seen_ioctl_count_ = 0;
  TimePoint progress_time_;  ///< When the background call started, or `seen_ioctl_count_` last changed.
  bool is_blocked_ = false;
};

}  // namespace floe
