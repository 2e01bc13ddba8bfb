#pragma once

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
/// waits for a file server in mmap or munmap. The event loop therefore waits for the thread, with a timeout.
class PageTableWorker {
 public:
  struct Call {
    unsigned long request = 0;  ///< UFFDIO_CONTINUE, UFFDIO_WRITEPROTECT or UFFDIO_POISON.
    PageRun run;
    uint64_t mode = 0;
    /// If the call enters the kernel at or after this time on the lease clock, it fails with EINVAL. Testing the lease
    /// first is not enough, since the node may be stopped between the test and the call.
    std::optional<Duration> lease_expiry;
  };
  struct Outcome {
    int error_number = 0;
    uint64_t page_count = 0;  ///< The entries that UFFDIO_CONTINUE or UFFDIO_POISON has installed.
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
  /// Returns the outcome of the call that timed out, or nothing if it is still in progress.
  std::optional<Outcome> take_late_outcome();

 private:
  struct Channel;

  static void serve_calls(Channel& channel);

  WaitBudget& budget_;
  const std::shared_ptr<Channel> channel_;
  std::thread thread_;
  int core_ = -1;  ///< To which `thread_` is bound.
  bool is_blocked_ = false;
};

}  // namespace floe
