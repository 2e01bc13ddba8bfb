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

}  // namespace
}  // namespace floe
