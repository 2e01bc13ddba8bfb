#pragma once

#include <algorithm>
#include <optional>

#include "base/duration.h"

namespace floe {

/// An upper estimate of the time that some tasks take to reach a step boundary or to yield: a peak that decays.
class BoundaryEstimator {
 public:
  void record_step_start(TimePoint now) { step_start_ = now; }

  void record_step_end(TimePoint now) {
    if (step_start_) {
      update_peak(step_peak_, now - *step_start_);
    }
    step_start_.reset();
  }

  /// Every task stopped within `delay` of a request to yield.
  void record_yield(Duration delay) {
    yield_peak_ = yield_peak_.value_or(delay);
    update_peak(*yield_peak_, delay);
    step_start_.reset();
  }

  /// A request to yield did not stop the job.
  void record_failed_yield() { yield_peak_.reset(); }

  Duration get_delay(TimePoint now) const {
    return yield_peak_.value_or(step_start_ ? std::max(step_peak_, now - *step_start_) : step_peak_);
  }

 private:
  static void update_peak(Duration& peak, Duration sample) { peak = std::max(sample, peak - peak / 64); }

  std::optional<TimePoint> step_start_;
  Duration step_peak_{};
  std::optional<Duration> yield_peak_;
};

}  // namespace floe
