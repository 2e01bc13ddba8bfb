#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/duration.h"

namespace floe {

/// An upper estimate of the time that some tasks take to reach a step boundary or to yield: a peak that decays.
/// It forgets the first half of the steps whenever their number has doubled, so a slow initialization does not last.
class BoundaryEstimator {
 public:
  void record_step_start(TimePoint now) { step_start_ = now; }

  void record_step_end(TimePoint now) {
    if (step_start_) {
      const Duration step_time = now - *step_start_;
      shortest_step_ = step_peak_ == 0s ? step_time : std::min(step_time, shortest_step_ + shortest_step_ / 64);
      update_peak(step_peak_, step_time);
      update_peak(next_step_peak_, step_time);
      ++step_count_;
      if (step_count_ >= kMinRememberedStepCount && std::has_single_bit(step_count_)) {
        step_peak_ = std::exchange(next_step_peak_, {});
      }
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

  /// `poll_time` is the earliest time at which a running task last checked whether to yield.
  Duration get_delay(TimePoint now, TimePoint poll_time = {}) const {
    if (!step_start_) {
      return yield_peak_.value_or(step_peak_);
    }
    return yield_peak_ ? std::max(*yield_peak_, now - std::max(*step_start_, poll_time))
                       : std::max(step_peak_, now - *step_start_);
  }

  /// The same for a request within `lead_time` of `now`: only the rest of the step, if it cannot have ended by then.
  Duration predict_wait(TimePoint now, Duration lead_time, TimePoint poll_time) const {
    const bool is_same_step =
        !yield_peak_ && step_start_ && now + lead_time < *step_start_ + std::min(shortest_step_, step_peak_);
    return is_same_step ? *step_start_ + step_peak_ - now : get_delay(now, poll_time);
  }

 private:
  static constexpr uint64_t kMinRememberedStepCount = 4;

  static void update_peak(Duration& peak, Duration sample) { peak = std::max(sample, peak - peak / 64); }

  std::optional<TimePoint> step_start_;
  uint64_t step_count_ = 0;
  Duration step_peak_{};
  /// The peak since `step_count_` was last a power of two.
  Duration next_step_peak_{};
  Duration shortest_step_{};
  std::optional<Duration> yield_peak_;
};

}  // namespace floe
