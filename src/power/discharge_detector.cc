#include "power/discharge_detector.h"

#include <algorithm>
#include <utility>

namespace floe {
namespace {

// Charges are whole percentages, so these lie between two of them.
constexpr double kMinDischargingDecrease = 0.015;
constexpr double kMinDecrease = 0.045;
constexpr double kLowLevel = 0.205;

}  // namespace

void DischargeDetector::Decline::record_level(TimePoint now, std::optional<double> new_level,
                                              Duration low_level_timeout) {
  if (!level || !new_level || *new_level > *level ||
      now - last_decrease_time > (*level > kLowLevel ? kDeclineTimeout : low_level_timeout)) {
    total_decrease = 0;
    decrease_count = 0;
  }
  if (level && new_level && *new_level < *level) {
    start_time = decrease_count++ == 0 ? now : start_time;
    // A gauge of a few bars falls in large steps, which are further apart than kDeclineTimeout.
    const bool is_large = *level - *new_level > kMinDecrease;
    if (std::exchange(was_decrease_large, is_large) && is_large && now - last_decrease_time <= kLowDeclineTimeout) {
      ++decrease_count;
    }
    last_decrease_time = now;
    total_decrease += *level - *new_level;
  }
  was_decrease_large = was_decrease_large && new_level && new_level <= level;
  level = new_level;
}

std::optional<TimePoint> DischargeDetector::record_reading(TimePoint now, const UpsReading& reading) {
  const bool is_discharging = reading.is_discharging || reading.source == UpsReading::Source::kBattery;
  if (std::exchange(was_discharging_, is_discharging) && !is_discharging) {
    charge_ = {};
  }
  // The charge of a failed battery falls to 0, and never rises again.
  const Duration idle_timeout = reading.defect.empty() ? kLowDeclineTimeout : kDeclineTimeout;
  charge_.record_level(now, reading.charge, is_discharging ? kForever : idle_timeout);
  // The runtime also falls when the load rises, so it counts only with DISCHRG and below the deadline.
  runtime_.record_level(now, is_discharging && reading.runtime
                                 ? std::optional(std::min(to_seconds(*reading.runtime) / to_seconds(deadline_), 1.0))
                                 : std::nullopt);

  if (is_discharging && charge_.total_decrease > kMinDischargingDecrease) {
    return charge_.start_time;
  }
  for (const Decline& decline : {charge_, runtime_}) {
    // A single decrease may be a recalibration.
    if (decline.total_decrease > kMinDecrease && (decline.decrease_count > 1 || decline.level < kLowLevel)) {
      return decline.start_time;
    }
  }
  const bool is_low = reading.charge ? *reading.charge < kLowLevel : reading.is_battery_low;
  return is_discharging && is_low ? std::optional(now) : std::nullopt;
}

}  // namespace floe
