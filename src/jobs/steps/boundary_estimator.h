#pragma once

#include <optional>

#include "jobs/steps/peak_estimator.h"

namespace floe {

/// An upper estimate of the time that some tasks take to reach a step boundary or to yield.
///
/// It is the time of a step, unless the tasks have obeyed the last request to yield. Then it is the time of that yield,
/// or the longest *poll gap*: a time within a step in which a task did not check whether to yield.
class BoundaryEstimator {
 public:
  /// The time between two calls of `record_poll_time`.
  static constexpr Duration kPollSampleInterval = 250ms;

  /// Also for the rest of a step after a yield.
  void record_step_start(TimePoint now);
  /// `step_index` is the last step that has ended.
  void record_step_end(TimePoint now, uint64_t step_index);
  /// `poll_time` is the earliest time at which a running task last checked whether to yield.
  void record_poll_time(TimePoint now, TimePoint poll_time);

  /// Every task has stopped, in `step_index` or later, after a request to yield at `request_time`.
  void record_yield(TimePoint now, TimePoint request_time, uint64_t step_index);
  /// The tasks run again, if they had yielded.
  void record_resumption(TimePoint now);
  /// A request to yield did not stop the job.
  void record_failed_yield() { yield_peak_.reset(); }

  Duration get_delay(TimePoint now, TimePoint poll_time = {}) const;
  /// The same for a request within `lead_time` of `now`: only the rest of the step, if it cannot have ended by then.
  Duration predict_wait(TimePoint now, Duration lead_time, TimePoint poll_time) const;

  wire::StopEstimate export_estimate() const;
  /// Adds what other hosts have measured before `step_index`. Its own measurements replace that within a few steps.
  void import_estimate(const wire::StopEstimate& estimate, uint64_t step_index);

 private:
  Duration get_step_time(TimePoint now) const { return time_before_yield_ + (now - *run_start_); }

  /// When the tasks began or continued the present step. Absent while they do not run.
  std::optional<TimePoint> run_start_;
  /// The longest poll gap since then.
  Duration poll_gap_{};
  Duration time_before_yield_{};
  bool is_yielded_ = false;
  bool is_measured_ = false;
  PeakEstimator step_times_;
  PeakEstimator poll_gaps_;
  std::optional<Duration> shortest_step_;
  std::optional<Duration> yield_peak_;
};

/// Returns an estimate that covers the tasks of both. It is measured if both are.
wire::StopEstimate merge_stop_estimates(const wire::StopEstimate& first, const wire::StopEstimate& second);

}  // namespace floe
