// When a node that runs on its own battery leaves the cluster, and when it returns.
#pragma once

#include <utility>

#include "env/power_supply.h"

namespace floe {

/// Above the levels at which desktops hibernate or shut down.
inline constexpr double kLowCharge = 0.10;

/// Detects a charger that supplies less than the machine draws, although the driver reports no discharge.
class WeakChargerDetector {
 public:
  /// Returns whether `charge` is low, and has fallen by more than one step of 1% since it last rose.
  bool record_charge(double charge) {
    constexpr double kMinDecrease = 0.015;
    constexpr double kRoundingError = 1e-9;  // A charge that is computed from a voltage varies in its last bit.
    if (charge > std::exchange(last_charge_, charge) + kRoundingError) {
      peak_charge_ = charge;
    }
    return charge <= kLowCharge && peak_charge_ - charge > kMinDecrease;
  }

 private:
  double last_charge_ = 0;
  double peak_charge_ = 0;
};

/// `detach_time` is the time that the node needs to hand over what it holds.
constexpr bool must_leave(const BatteryReading& battery, Duration detach_time) {
  // This too is above the levels at which desktops hibernate or shut down.
  constexpr Duration kRuntimeReserve = 2min;
  // A battery that tells nothing may be empty.
  const bool is_low = battery.charge ? *battery.charge <= kLowCharge : battery.is_low.value_or(!battery.runtime);
  return battery.is_discharging && (is_low || battery.runtime.value_or(kForever) <= kRuntimeReserve + 2 * detach_time);
}

/// Far from the levels of `must_leave`, so that a node does not leave and return repeatedly.
constexpr bool can_rejoin(const BatteryReading& battery) {
  if (!battery.is_discharging) {
    return battery.charge ? *battery.charge >= 0.25 : !battery.is_low.value_or(false);
  }
  return battery.charge.value_or(0) >= 0.5 && battery.runtime.value_or(kForever) >= 30min;
}

}  // namespace floe
