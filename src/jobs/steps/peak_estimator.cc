#include "jobs/steps/peak_estimator.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace floe {
namespace {

constexpr uint64_t kMinRememberedSampleCount = 4;
/// A shorter sample is a negligible part of any deadline.
constexpr Duration kLowestThreshold = 100ms;

Duration get_next_threshold(Duration threshold) { return threshold + threshold / 16; }

}  // namespace

void update_decaying_peak(Duration& peak, Duration sample) { peak = std::max(sample, peak - peak / 64); }

void PeakEstimator::add_sample(Duration sample, uint64_t step_index) {
  update_decaying_peak(decaying_peak_, sample);
  update_decaying_peak(next_decaying_peak_, sample);
  ++sample_count_;
  if (sample_count_ >= kMinRememberedSampleCount && std::has_single_bit(sample_count_)) {
    decaying_peak_ = std::exchange(next_decaying_peak_, {});
  }
  next_step_index_ = step_index + 1;
  size_t level_index = 0;
  for (Duration threshold = kLowestThreshold; threshold <= sample; threshold = get_next_threshold(threshold)) {
    if (level_index == levels_.size()) {
      levels_.push_back({.last_step_index = step_index});
    }
    Level& level = levels_[level_index++];
    const Duration limited_sample = std::min(sample, get_next_threshold(threshold));
    level.peak = std::max(limited_sample, std::exchange(level.last_sample, limited_sample));
    const uint64_t period = step_index - std::min(step_index, std::exchange(level.last_step_index, step_index));
    level.last_counted_step = std::max(level.last_counted_step, step_index + 2 * period);
  }
}

const PeakEstimator::Level* PeakEstimator::find_recurring_level() const {
  const auto found = std::ranges::find_if(levels_ | std::views::reverse, [this](const Level& level) {
    return level.last_counted_step >= next_step_index_;
  });
  return found == levels_.rend() ? nullptr : &*found;
}

Duration PeakEstimator::get_peak() const {
  const Level* level = find_recurring_level();
  return level != nullptr ? std::max(decaying_peak_, level->peak) : decaying_peak_;
}

wire::PeakEstimate PeakEstimator::export_estimate() const {
  const Level* level = find_recurring_level();
  return {to_seconds(decaying_peak_), level != nullptr ? to_seconds(level->peak) : 0,
          level != nullptr ? level->last_counted_step : 0};
}

void PeakEstimator::import_estimate(const wire::PeakEstimate& estimate, uint64_t step_index) {
  decaying_peak_ = std::max(decaying_peak_, from_seconds(estimate.seconds()));
  next_step_index_ = std::max(next_step_index_, step_index);
  const Duration peak = from_seconds(estimate.recurring_seconds());
  size_t level_index = 0;
  for (Duration threshold = kLowestThreshold; threshold <= peak; threshold = get_next_threshold(threshold)) {
    if (level_index == levels_.size()) {
      levels_.push_back({.last_step_index = step_index});
    }
    Level& level = levels_[level_index++];
    level.peak = std::max(level.peak, std::min(peak, get_next_threshold(threshold)));
    level.last_counted_step = std::max(level.last_counted_step, estimate.last_counted_step());
  }
}

}  // namespace floe
