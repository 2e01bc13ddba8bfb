#include "power/ups_tracker.h"

#include <algorithm>
#include <cmath>

namespace floe {

namespace {

constexpr const char* kForcedShutdownCause =
    "a forced shutdown is set, which the server keeps until it restarts; if no shutdown is in progress, restart upsd "
    "(nut-server) or apcupsd";

}  // namespace

void UpsTracker::record_reading(TimePoint now, const Result<UpsReading>& result) {
  if (!result) {
    error_ = result.error().message;
    return;
  }
  UpsReading reading = remove_placeholders(fill_missing_values(*result));
  if (reading.defect.empty() && reading.is_partial) {
    reading.defect = "the server's reply is incomplete";
  } else if (reading.defect.empty() && reading.is_battery_low && !reading.runtime &&
             reading.source != UpsReading::Source::kBattery) {
    reading.defect = "the battery is low";
  }
  // During an outage the nodes that have kept running know the reserve better.
  if (!reading_time_ && reading.source == UpsReading::Source::kMains) {
    apply_drained_fraction(now);
  }
  is_runtime_current_ = result->runtime.has_value();
  update_source(now, reading);
  if (reading.runtime != reading_.runtime) {
    runtime_change_time_ = now;
  }
  if (is_silent(now) && is_recovering_ && !is_on_battery_) {
    reserve_ = get_reserve(now);
    source_change_time_ = now;  // The mains may have failed during the silence.
  }
  reading_ = std::move(reading);
  reading_time_ = now;
  error_.clear();
  if (is_recovering_ && has_recovered(now)) {
    is_recovering_ = false;
    initial_drained_fraction_ = 0;
    reserve_ = reading_.runtime || reading_.charge ? deadline_ : reserve_;
  }
  if (!is_recovering_ || !full_runtime_) {
    full_runtime_ = reading_.runtime ? reading_.runtime : full_runtime_;
  }
  if (!is_recovering_ && reading_.runtime) {
    capacity_ = std::min(*reading_.runtime, deadline_);
  }
}

void UpsTracker::apply_drained_fraction(TimePoint now) {
  if (const double fraction = std::exchange(initial_drained_fraction_, 0); fraction > 0) {
    reserve_ = std::min(get_reserve(now), from_seconds(to_seconds(deadline_) * (1 - fraction)));
    source_change_time_ = now;
    is_recovering_ |= reserve_ < deadline_ / 2;
  }
}

void UpsTracker::adopt_history(TimePoint now, const wire::UpsHistoryT& history) {
  if (!reading_time_) {
    initial_drained_fraction_ = std::clamp(history.drained_fraction, 0.0, 1.0);
  } else if (history.has_forced_shutdown_expired && has_always_shown_forced_shutdown_ && is_on_battery_) {
    forced_shutdown_time_ = now - kForcedShutdownTimeout;
    update_source(now, reading_);
  }
}

// A value that the server stops giving must not lengthen the deadline. One from an outage says nothing about the mains.
UpsReading UpsTracker::fill_missing_values(UpsReading reading) const {
  if (reading.is_partial || (reading.source != UpsReading::Source::kMains && is_on_battery_)) {
    reading.runtime = reading.runtime ? reading.runtime : reading_.runtime;
    reading.charge = reading.charge ? reading.charge : reading_.charge;
  }
  if (reading.is_partial) {
    reading.report_delay = std::max(reading.report_delay, reading_.report_delay);
  }
  return reading;
}

// A UPS that does not measure its runtime or its charge may report a constant 0.
UpsReading UpsTracker::remove_placeholders(UpsReading reading) {
  constexpr double kMaxEmptyCharge = 0.2;
  has_reported_charge_ = has_reported_charge_ || reading.charge > 0.0;
  has_reported_runtime_ = has_reported_runtime_ || reading.runtime > 0s;
  if (!has_reported_charge_ && !reading.is_battery_low) {
    reading.charge.reset();
  }
  const bool may_be_empty =
      reading.is_battery_low || (reading.charge ? *reading.charge <= kMaxEmptyCharge : is_recovering_);
  if (reading.runtime == 0s && (!has_reported_runtime_ || !may_be_empty)) {
    reading.runtime.reset();
  }
  return reading;
}

void UpsTracker::update_source(TimePoint now, UpsReading& reading) {
  using Source = UpsReading::Source;
  const std::optional<TimePoint> discharge_time = discharge_.record_reading(now, reading);
  forced_shutdown_time_ = reading.is_shutdown_forced && reading.source == Source::kMains
                              ? std::optional(forced_shutdown_time_.value_or(now))
                              : std::nullopt;
  has_always_shown_forced_shutdown_ = has_always_shown_forced_shutdown_ && forced_shutdown_time_.has_value();
  outage_cause_.clear();
  if (now - forced_shutdown_time_.value_or(now) >= kForcedShutdownTimeout) {
    reading.defect = kForcedShutdownCause;
  } else if (reading.is_shutdown_forced && reading.source != Source::kBattery) {
    outage_cause_ = kForcedShutdownCause;
  }
  if (discharge_time && reading.source != Source::kBattery) {
    outage_cause_ = "its battery is discharging";
  }

  if (reading.source == Source::kBattery || !outage_cause_.empty()) {
    // An outage may have begun just after the previous reading. After a long silence, a measurement is better.
    const TimePoint start_time = std::min(reading_time_.value_or(now), discharge_time.value_or(now));
    const Duration max_age = reading.runtime || reading.charge ? deadline_ / 2 : deadline_;
    change_source(std::max({start_time, source_change_time_, now - max_age}), true);
  } else if (reading.source == Source::kMains) {
    change_source(now, false);
  }
}

void UpsTracker::change_source(TimePoint change_time, bool is_on_battery) {
  if (is_on_battery == is_on_battery_) {
    return;
  }
  reserve_ = is_recharge_measured(change_time) ? deadline_ : get_reserve(change_time);
  source_change_time_ = change_time;
  is_on_battery_ = is_on_battery;
  outage_start_time_ = is_on_battery ? change_time : outage_start_time_;
  is_recovering_ = true;
}

Duration UpsTracker::get_reserve(TimePoint now) const {
  const Duration elapsed = std::max<Duration>(now - source_change_time_, 0s);
  return std::clamp<Duration>(reserve_ + (is_on_battery_ ? -elapsed : elapsed / kRechargeFactor), 0s, deadline_);
}

// On stable mains, what the server reports about its battery is better than the estimate of the recharge.
bool UpsTracker::is_recharge_measured(TimePoint now) const {
  return !is_on_battery_ && (reading_.runtime || reading_.charge) &&
         (!is_recovering_ || now - source_change_time_ >= kStableMainsTime);
}

// An outage may last until the battery is empty. Each change of the value costs a commit, so it is rounded up.
double UpsTracker::get_drained_fraction(TimePoint now) const {
  constexpr double kStepCount = 16;
  if (!reading_time_) {
    return initial_drained_fraction_;
  }
  if (reading_.runtime || reading_.charge) {
    return 0;
  }
  const double fraction = is_on_battery_ ? 1 : 1 - to_seconds(get_reserve(now)) / to_seconds(deadline_);
  return std::ceil(fraction * kStepCount) / kStepCount;
}

// It is an upper bound, so half of `available_time` remains for a freeze.
Duration UpsTracker::get_report_delay(Duration available_time) const {
  return std::min(reading_.report_delay, available_time / 2);
}

Duration UpsTracker::get_remaining_time(TimePoint now) const {
  const bool is_measured = is_recharge_measured(now);
  Duration reported_time = std::max<Duration>(capacity_ - (is_measured ? 0s : deadline_ - get_reserve(now)), 0s);
  if (reading_.runtime) {
    const Duration age = is_on_battery_ ? now - std::max(runtime_change_time_, source_change_time_) : 0s;
    reported_time = std::max<Duration>(*reading_.runtime - age, 0s);
  }
  if (reading_.charge && (!reading_.runtime || !is_runtime_current_)) {
    reported_time = std::min(reported_time, from_seconds(to_seconds(capacity_) * *reading_.charge));
  }
  return std::min(reported_time, is_measured ? deadline_ : get_reserve(now));
}

// The dirty limit follows the remaining time, so half of the usual time carries a freeze.
bool UpsTracker::has_recovered(TimePoint now) const {
  return !is_on_battery_ && reading_.source == UpsReading::Source::kMains && !reading_.is_battery_low &&
         now - source_change_time_ >= kStableMainsTime &&
         get_remaining_time(now) >= std::min(deadline_, full_runtime_.value_or(deadline_)) / 2;
}

bool UpsTracker::is_silent(TimePoint now) const {
  return !error_.empty() && (!reading_time_ || now - *reading_time_ >= kSilenceTimeout);
}

wire::UpsReportT UpsTracker::get_report(TimePoint now) const {
  const Duration remaining_time = get_remaining_time(now);
  return {.url = url_,
          .status = reading_.status,
          .is_silent = is_silent(now),
          .is_on_battery = is_on_battery_,
          .is_recovered = !is_recovering_ && !reading_.is_battery_low,
          .remaining_seconds = to_seconds(remaining_time - get_report_delay(remaining_time)),
          .problem = is_silent(now) ? error_ : reading_.defect,
          .outage_cause = outage_cause_,
          .source_age_seconds = outage_start_time_ ? to_seconds(now - source_change_time_) : -1,
          .drained_fraction = get_drained_fraction(now),
          .has_forced_shutdown_expired = now - forced_shutdown_time_.value_or(now) >= kForcedShutdownTimeout,
          .outage_age_seconds = to_seconds(now - outage_start_time_.value_or(now))};
}

}  // namespace floe
