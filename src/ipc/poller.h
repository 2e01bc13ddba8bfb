#pragma once

#include <sched.h>

#include <chrono>

#include "ipc/polling_policy.h"

namespace floe::ipc {

/// Runs one thread's waits, and polls before it sleeps whenever its PollingPolicy allows. Waking a thread on an idle
/// core costs tens of microseconds, and a barrier or a page fault is a chain of such wake-ups.
class Poller {
 public:
  /// `read_load` is one of the two functions below.
  Poller(Duration max_mean_wait, Duration max_poll_time, double (*read_load)() = read_machine_load)
      : policy_(max_mean_wait, max_poll_time, read_load) {}

  /// Returns the runnable threads of the whole machine per core of this thread's affinity, as they may all be there.
  static double read_machine_load();
  /// The same, but 0 for a task that is bound to some cores, since the load of the others does not affect it.
  static double read_task_load();

  void expect_short_waits() { policy_.expect_short_waits(); }
  /// A task has ended a round, and the next one begins.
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
  PollingPolicy policy_;
};

}  // namespace floe::ipc
