#include "power/ups_tracker.h"

#include <algorithm>

namespace floe {

void UpsTracker::record_reading(TimePoint now, const Result<UpsReading>& reading) {
  if (!reading) {
    error_ = reading.error().message;
    return;
  }
  if (reading->source != UpsReading::Source::kUnknown) {
    change_source(now, reading->source == UpsReading::Source::kBattery);
  }
  if (reading->runtime != reading_.runtime) {
    runtime_change_time_ = now;
  }
  if (!error_.empty() && is_recovering_ && !is_on_battery_) {
    reserve_ = get_reserve(now);
    source_change_time_ = now;  // The mains may have failed during the silence.
  }
  reading_ = *reading;
  reading_time_ = now;
  error_.clear();
  if (is_recovering_ && has_recovered(now)) {
    is_recovering_ = false;
    reserve_ = reading_.runtime || reading_.charge ? deadline_ : reserve_;
  }
  if (!is_recovering_ || !full_runtime_) {
    full_runtime_ = std::max(full_runtime_, reading_.runtime);
  }
}

void UpsTracker::change_source(TimePoint now, bool is_on_battery) {
  if (is_on_battery == is_on_battery_) {
    return;
  }
  // An outage may have begun just after the previous reading. A long silence still leaves time to try a freeze.
  const TimePoint change_time = is_on_battery ? std::max(reading_time_.value_or(now), now - deadline_ / 2) : now;
  reserve_ = get_reserve(change_time);
  source_change_time_ = change_time;
  is_on_battery_ = is_on_battery;
  is_recovering_ = true;
}

Duration UpsTracker::get_reserve(TimePoint now) const {
  const Duration elapsed = std::max<Duration>(now - source_change_time_, 0s);
  return std::clamp<Duration>(reserve_ + (is_on_battery_ ? -elapsed : elapsed / kRechargeFactor), 0s, deadline_);
}

Duration UpsTracker::get_remaining_time(TimePoint now) const {
  Duration reported_time = deadline_;
  if (reading_.runtime) {
    const Duration age = is_on_battery_ ? now - std::max(runtime_change_time_, source_change_time_) : 0s;
    reported_time = std::max<Duration>(*reading_.runtime - age, 0s);
  } else if (reading_.charge) {
    reported_time = from_seconds(to_seconds(deadline_) * *reading_.charge);
  }
  // On the mains, what the server reports about its battery is better than the estimate of the recharge.
  const bool is_measured = !is_on_battery_ && (reading_.runtime || reading_.charge);
  return std::min(reported_time, is_measured ? deadline_ : get_reserve(now));
}

// The dirty limit follows the remaining time, so half of the usual time carries a freeze.
bool UpsTracker::has_recovered(TimePoint now) const {
  return reading_.source == UpsReading::Source::kMains && !reading_.is_battery_low &&
         now - source_change_time_ >= kStableMainsTime &&
         get_remaining_time(now) >= std::min(deadline_, full_runtime_.value_or(deadline_)) / 2;
}

wire::UpsReportT UpsTracker::get_report(TimePoint now) const {
  const bool is_silent = !error_.empty() && (!reading_time_ || now - *reading_time_ >= kSilenceTimeout);
  return {.url = url_,
          .status = reading_.status,
          .is_silent = is_silent,
          .is_on_battery = is_on_battery_,
          .is_recovered = !is_recovering_ && !reading_.is_battery_low,
          .remaining_seconds = to_seconds(get_remaining_time(now)),
          .problem = is_silent ? error_ : reading_.defect};
}

}  // namespace floe
