#include "power/battery_policy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace floe {
namespace {

TEST(WeakChargerDetector, IgnoresARiseInTheLastBitOfTheCharge) {
  WeakChargerDetector detector;
  for (const double charge : {0.10, 0.09}) {
    EXPECT_FALSE(detector.record_charge(charge));
    EXPECT_FALSE(detector.record_charge(std::nextafter(charge, 1)));
  }
  EXPECT_TRUE(detector.record_charge(0.08));
  EXPECT_FALSE(detector.record_charge(0.0801));
}

TEST(BatteryPolicy, LeavesIfADischargingBatteryHasNoCharge) {
  EXPECT_TRUE(must_leave({.is_discharging = true}, 0s));
  EXPECT_TRUE(must_leave({.is_discharging = true, .runtime = 1h, .is_low = true}, 0s));
  EXPECT_FALSE(must_leave({.is_discharging = true, .is_low = false}, 0s));
  EXPECT_FALSE(must_leave({.is_discharging = true, .runtime = 1h}, 0s));
  EXPECT_FALSE(must_leave({}, 0s));
  EXPECT_FALSE(can_rejoin({.is_discharging = true, .is_low = false}));
  EXPECT_FALSE(can_rejoin({.is_low = true}));
  EXPECT_TRUE(can_rejoin({}));
}

}  // namespace
}  // namespace floe
