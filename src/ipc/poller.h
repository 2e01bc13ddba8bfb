#pragma once

#include <sched.h>

#include <chrono>

#include "ipc/polling_policy.h"

namespace floe::ipc {

/// Runs one thread's waits, and polls before it sleeps whenever its PollingPolicy allows. Waking a thread on an idle
/// core costs tens of microseconds, and a barrier or a page fault is a chain of such wake-ups.
class Poller {
 public:
  Poller(Duration max_mean_wait, Duration max_poll_time) : policy_(max_mean_wait, max_poll_time, read_core_load) {}

  /// This thread has let a task start its next round.
  void record_round_start() { policy_.record_round_start(std::chrono::steady_clock::now()); }
  void record_bulk_transfer() { policy_.record_bulk_transfer(std::chrono::steady_clock::now()); }

  /// Calls `poll` until it returns true. If polling is not worthwhile or has lasted too long, calls `block` instead.
  template <typename Poll, typename Block>
  void wait(Poll poll, Block block) {
    policy_.start_wait(std::chrono::steady_clock::now());
    while (true) {
      if (!policy_.should_poll(std::chrono::steady_clock::now())) {
        block();
        break;
      }
      if (poll()) {
        break;
      }
      ::sched_yield();  // The awaited thread may be queued on this core.
    }
    policy_.end_wait(std::chrono::steady_clock::now());
  }

 private:
  static double read_core_load();

  PollingPolicy policy_;
};

}  // namespace floe::ipc
