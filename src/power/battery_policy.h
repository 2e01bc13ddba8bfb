// When a node that runs on its own battery leaves the cluster, and when it returns.
#pragma once

#include "env/power_supply.h"

namespace floe {

/// `detach_time` is the time that the node needs to hand over what it holds.
constexpr bool must_leave(const BatteryReading& battery, Duration detach_time) {
  // Both are above the levels at which desktops hibernate or shut down.
  constexpr double kLowCharge = 0.10;
  constexpr Duration kRuntimeReserve = 2min;
  return battery.is_discharging && (battery.charge.value_or(1) <= kLowCharge ||
                                    battery.runtime.value_or(kForever) <= kRuntimeReserve + 2 * detach_time);
}

/// Far from the levels of `must_leave`, so that a node does not leave and return repeatedly.
constexpr bool can_rejoin(const BatteryReading& battery) {
  if (!battery.is_discharging) {
    return battery.charge.value_or(1) >= 0.25;
  }
  return battery.charge.value_or(0) >= 0.5 && battery.runtime.value_or(kForever) >= 30min;
}

}  // namespace floe
