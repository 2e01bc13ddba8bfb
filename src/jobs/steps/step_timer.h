#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/duration.h"

namespace floe {

struct StepTiming {
  /// From a release of the job until it can stop again, at a boundary or a yield.
  Duration step_time{};
  /// From now until it can stop.
  Duration wait_time{};
};

/// Estimates at a job's home when the job can next stop, from its last step and its last yield. Unlike
/// BoundaryEstimator, which bounds the wait of a freeze, it gives the likely time.
class StepTimer {
 public:
  void record_release(TimePoint now) { release_time_ = now; }

  void record_steps(TimePoint now, uint64_t step_count) {
    last_step_time_ = from_seconds(to_seconds(get_elapsed_time(now)) / static_cast<double>(step_count));
    time_before_yield_ = 0s;
    release_time_ = now;
  }

  /// Repeated calls keep the time of the first.
  void record_stop_request(TimePoint now) {
    request_time_ = request_time_.value_or(now);
    release_time_ = release_time_.value_or(now);  // The job was released by its previous home.
  }
  void cancel_stop_request() { request_time_.reset(); }

  void record_stop(TimePoint now, bool is_yielded) {
    if (request_time_) {
      yield_time_ = is_yielded ? std::optional(now - *request_time_) : std::nullopt;
    }
    time_before_yield_ = get_elapsed_time(now);
    release_time_.reset();
    request_time_.reset();
  }

  /// A job that is late is expected to need half of its delay more.
  StepTiming estimate_timing(TimePoint now) const {
    const Duration expected_time = yield_time_.value_or(last_step_time_);
    if (!release_time_) {
      return {.step_time = expected_time};
    }
    const Duration elapsed_time = yield_time_ ? now - request_time_.value_or(now) : get_elapsed_time(now);
    return {.step_time = std::max(expected_time, elapsed_time),
            .wait_time = std::max(expected_time - elapsed_time, (elapsed_time - expected_time) / 2)};
  }

 private:
  /// The time for which the current step has run.
  Duration get_elapsed_time(TimePoint now) const { return time_before_yield_ + (now - release_time_.value_or(now)); }

  /// Absent while the job is stopped.
  std::optional<TimePoint> release_time_;
  std::optional<TimePoint> request_time_;
  Duration time_before_yield_{};
  Duration last_step_time_{};
  /// Absent unless the last requested stop was a yield.
  std::optional<Duration> yield_time_;
};

}  // namespace floe
