#pragma once

#include <optional>

#include "env/power_supply.h"

namespace floe {

/// Detects an outage from a falling charge or runtime, while the status of the UPS does not say that it is on battery.
///
/// DISCHRG alone proves nothing: some models report `OL DISCHRG` in an outage, and others whenever they are full.
class DischargeDetector {
 public:
  /// A decline ends after this long without a lower value. It exceeds the period at which drivers refresh values.
  static constexpr Duration kDeclineTimeout = 2min;
  /// The same for a nearly empty battery, which has little left to lose. It applies only without DISCHRG or a defect.
  static constexpr Duration kLowDeclineTimeout = 15min;

  explicit DischargeDetector(Duration deadline) : deadline_(deadline) {}

  /// Returns the time at which the discharge began, or nothing if the readings show none.
  std::optional<TimePoint> record_reading(TimePoint now, const UpsReading& reading);

 private:
  /// The successive decreases of a level between 0 and 1.
  struct Decline {
    /// `low_level_timeout` replaces kDeclineTimeout while the level is 20% or less.
    void record_level(TimePoint now, std::optional<double> new_level, Duration low_level_timeout = kForever);

    std::optional<double> level;
    double total_decrease = 0;
    int decrease_count = 0;
    TimePoint start_time;
    TimePoint last_decrease_time;
    /// Whether the last change was a decrease that would count as an outage if another reading confirmed it.
    bool was_decrease_large = false;
  };

  Duration deadline_;
  Decline charge_;
  Decline runtime_;  ///< As a fraction of `deadline_`.
  bool was_discharging_ = false;
};

}  // namespace floe
