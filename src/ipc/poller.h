#pragma once

#include <sched.h>

#include <chrono>

#include "base/duration.h"

namespace floe::ipc {

/// Decides, for one thread's waits, whether to poll before sleeping. Waking a thread on an idle core costs tens of
/// microseconds, and a barrier or a page fault is a chain of such wake-ups.
///
/// It polls only while recent waits were short and every runnable thread of the machine has a core, so neither an idle
/// machine nor an oversubscribed one spins.
class Poller {
 public:
  /// Polls for at most `max_poll_time` in each wait, while the moving average of the waits is below `max_mean_wait`.
  Poller(Duration max_mean_wait, Duration max_poll_time)
      : max_mean_wait_(max_mean_wait), max_poll_time_(max_poll_time) {}

  /// Calls `poll` until it returns true. If polling is not worthwhile or has lasted too long, calls `block` instead.
  template <typename Poll, typename Block>
  void wait(Poll poll, Block block) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    while (true) {
      if (!should_poll(start_time)) {
        block();
        break;
      }
      if (poll()) {
        break;
      }
      ::sched_yield();  // The awaited thread may be queued on this core.
    }
    record_wait(std::chrono::steady_clock::now() - start_time);
  }

 private:
  bool should_poll(TimePoint start_time);
  void record_wait(Duration wait);

  Duration max_mean_wait_;
  Duration max_poll_time_;
  Duration mean_wait_ = 2 * max_mean_wait_;
  TimePoint next_check_time_;
  bool has_spare_core_ = false;
};

}  // namespace floe::ipc
