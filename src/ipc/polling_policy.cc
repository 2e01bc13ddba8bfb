#include "ipc/polling_policy.h"

#include <algorithm>

namespace floe::ipc {
namespace {

constexpr Duration kLoadCheckInterval = 1ms;
/// A check takes 1% of the shorter interval, and then from a task.
constexpr Duration kOverloadCheckInterval = 20ms;
constexpr double kOverload = 2;
constexpr int kAveragedWaitCount = 64;
/// Bounds the number of short waits after which an idle thread polls again.
constexpr Duration kMaxRecordedWait = 100ms;
/// A bulk transfer counts as running for this long after each of its packets.
constexpr Duration kBulkTransferTime = 20ms;

/// The wake-ups of one barrier cost about 1% of a round of this length.
constexpr Duration kMaxPolledRoundTime = 50ms;
/// Polling beside computing tasks must leave cores free, since two hardware threads share the speed of one core.
constexpr double kMaxLoadWhileComputing = 0.75;

/// A failed attempt that takes longer was preempted.
constexpr Duration kMaxAttemptTime = 500us;
/// Polling stops for `kBackoffTime` once it has lost `kMaxLostTime` more than one part in `kToleratedLossDivisor`.
constexpr Duration kMaxLostTime = 10ms;
constexpr int kToleratedLossDivisor = 4;
constexpr Duration kBackoffTime = 250ms;

}  // namespace

void PollingPolicy::start_wait(TimePoint now) { wait_start_time_ = attempt_start_time_ = now; }

bool PollingPolicy::should_poll(TimePoint now) {
  record_attempt(now - std::exchange(attempt_start_time_, now), now);
  const double max_core_load = get_max_core_load(now);
  if (max_core_load > 0 && now >= next_load_time_) {
    core_load_ = read_core_load_();
    next_load_time_ = now + (core_load_ < kOverload ? kLoadCheckInterval : kOverloadCheckInterval);
  }
  return max_core_load > 0 && core_load_ <= max_core_load;
}

void PollingPolicy::end_wait(TimePoint now) {
  mean_wait_ += (std::min(now - wait_start_time_, kMaxRecordedWait) - mean_wait_) / kAveragedWaitCount;
}

double PollingPolicy::get_max_core_load(TimePoint now) const {
  if (now < backoff_end_time_) {
    return 0;
  }
  if (round_start_time_ && now - *round_start_time_ < kMaxPolledRoundTime) {
    return now - wait_start_time_ > max_mean_wait_ ? kMaxLoadWhileComputing : 1;
  }
  if (now - bulk_transfer_time_ < kBulkTransferTime) {
    return 0;
  }
  return mean_wait_ < max_mean_wait_ && now - wait_start_time_ < max_poll_time_ ? 1 : 0;
}

void PollingPolicy::record_attempt(Duration duration, TimePoint now) {
  lost_time_ += duration > kMaxAttemptTime ? duration : -std::min(lost_time_, duration / kToleratedLossDivisor);
  if (lost_time_ > kMaxLostTime) {
    lost_time_ = {};
    backoff_end_time_ = now + kBackoffTime;
  }
}

}  // namespace floe::ipc
