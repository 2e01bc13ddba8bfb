#include "base/duration.h"

#include <gtest/gtest.h>

#include <limits>

namespace floe {
namespace {

TEST(DurationTest, ConversionSaturatesInBothDirections) {
  for (const double seconds : {1e300, std::numeric_limits<double>::infinity()}) {
    EXPECT_EQ(from_seconds(seconds), kForever);
    EXPECT_EQ(from_seconds(-seconds), -kForever);
  }
}

}  // namespace
}  // namespace floe
