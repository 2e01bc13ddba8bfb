#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/duration.h"

namespace floe::ipc {

/// Decides whether one thread polls or sleeps while it waits.
///
/// It polls while recent waits were short or a job's rounds are, so an idle machine never spins. It does not poll while
/// the machine has more runnable threads than cores. Nor does it poll for a while after it has lost its core for much
/// of the time that it polled, which is the only sign that a virtual machine has of an overloaded host.
class PollingPolicy {
 public:
  /// Polls for at most `max_poll_time` in each wait, while the moving average of the waits is below `max_mean_wait`.
  /// `read_core_load` returns the runnable threads per core.
  PollingPolicy(Duration max_mean_wait, Duration max_poll_time, std::function<double()> read_core_load)
      : max_mean_wait_(max_mean_wait), max_poll_time_(max_poll_time), read_core_load_(std::move(read_core_load)) {}

  /// Polls from the next wait on, until waits have been long. Otherwise that takes about 45 short waits.
  void expect_short_waits() { mean_wait_ = {}; }
  void record_round_start(TimePoint now) { round_start_time_ = now; }
  /// The short waits of a bulk transfer are no reason to poll: it needs the cores, and not a low latency.
  void record_bulk_transfer(TimePoint now) { bulk_transfer_time_ = now; }

  void start_wait(TimePoint now);
  /// Called before each attempt of a wait, until it returns false or the attempt succeeds.
  bool should_poll(TimePoint now);
  void end_wait(TimePoint now);

 private:
  /// Returns the highest load at which to poll, or 0.
  double get_max_core_load(TimePoint now) const;
  void record_attempt(Duration duration, TimePoint now);

  Duration max_mean_wait_;
  Duration max_poll_time_;
  std::function<double()> read_core_load_;

  Duration mean_wait_ = 2 * max_mean_wait_;
  std::optional<TimePoint> round_start_time_;
  TimePoint bulk_transfer_time_;
  TimePoint wait_start_time_;
  TimePoint attempt_start_time_;

  double core_load_ = 0;
  TimePoint next_load_time_;

  /// The time that attempts were preempted for, less a fraction of the time that they ran.
  Duration lost_time_{};
  TimePoint backoff_end_time_;
};

}  // namespace floe::ipc
