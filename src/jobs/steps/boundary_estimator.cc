#include "jobs/steps/boundary_estimator.h"

#include <algorithm>
#include <utility>

namespace floe {
namespace {

wire::PeakEstimate merge_peak_estimates(const wire::PeakEstimate& first, const wire::PeakEstimate& second) {
  return {std::max(first.seconds(), second.seconds()), std::max(first.recurring_seconds(), second.recurring_seconds()),
          std::max(first.last_counted_step(), second.last_counted_step())};
}

}  // namespace

void BoundaryEstimator::record_step_start(TimePoint now) {
  run_start_ = now;
  poll_gap_ = {};
  is_yielded_ = false;
}

void BoundaryEstimator::record_step_end(TimePoint now, uint64_t step_index) {
  if (run_start_) {
    const Duration step_time = get_step_time(now);
    shortest_step_ = shortest_step_ ? std::min(step_time, *shortest_step_ + *shortest_step_ / 64) : step_time;
    step_times_.add_sample(step_time, step_index);
    poll_gaps_.add_sample(std::min(now - *run_start_, poll_gap_ + kPollSampleInterval), step_index);
    is_measured_ = true;
  }
  run_start_.reset();
  time_before_yield_ = {};
  is_yielded_ = false;
}

void BoundaryEstimator::record_poll_time(TimePoint now, TimePoint poll_time) {
  if (run_start_) {
    poll_gap_ = std::max(poll_gap_, now - std::max(*run_start_, poll_time));
  }
}

void BoundaryEstimator::record_yield(TimePoint now, TimePoint request_time, uint64_t step_index) {
  yield_peak_ = yield_peak_.value_or(Duration());
  update_decaying_peak(*yield_peak_, now - request_time);
  if (run_start_) {
    time_before_yield_ = get_step_time(now);
    poll_gaps_.add_sample(poll_gap_, step_index);
  }
  run_start_.reset();
  is_yielded_ = is_measured_ = true;
}

void BoundaryEstimator::record_resumption(TimePoint now) {
  if (is_yielded_) {
    record_step_start(now);
  }
}

Duration BoundaryEstimator::get_delay(TimePoint now, TimePoint poll_time) const {
  if (!yield_peak_) {
    return std::max(step_times_.get_peak(), run_start_ ? get_step_time(now) : time_before_yield_);
  }
  const Duration delay = std::max(*yield_peak_, poll_gaps_.get_peak());
  return run_start_ ? std::max({delay, poll_gap_, now - std::max(*run_start_, poll_time)}) : delay;
}

Duration BoundaryEstimator::predict_wait(TimePoint now, Duration lead_time, TimePoint poll_time) const {
  const Duration step_peak = step_times_.get_peak();
  const bool is_same_step = !yield_peak_ && run_start_ && shortest_step_ &&
                            get_step_time(now) + lead_time < std::min(*shortest_step_, step_peak);
  return is_same_step ? step_peak - get_step_time(now) : get_delay(now, poll_time);
}

wire::StopEstimate BoundaryEstimator::export_estimate() const {
  return {step_times_.export_estimate(), poll_gaps_.export_estimate(), to_seconds(yield_peak_.value_or(Duration())),
          yield_peak_.has_value(), is_measured_};
}

void BoundaryEstimator::import_estimate(const wire::StopEstimate& estimate, uint64_t step_index) {
  step_times_.import_estimate(estimate.step_time(), step_index);
  poll_gaps_.import_estimate(estimate.poll_gap(), step_index);
  if (estimate.has_yielded() && (yield_peak_ || !is_measured_)) {
    yield_peak_ = std::max(yield_peak_.value_or(Duration()), from_seconds(estimate.yield_seconds()));
  }
  is_measured_ |= estimate.is_measured();
}

wire::StopEstimate merge_stop_estimates(const wire::StopEstimate& first, const wire::StopEstimate& second) {
  return {merge_peak_estimates(first.step_time(), second.step_time()),
          merge_peak_estimates(first.poll_gap(), second.poll_gap()),
          std::max(first.yield_seconds(), second.yield_seconds()), first.has_yielded() || second.has_yielded(),
          first.is_measured() && second.is_measured()};
}

}  // namespace floe
