#include "linux/process/cores.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

std::vector<CoreList> divide_six_cores(const std::vector<uint32_t>& weights) {
  return divide_cores({0, 8, 1, 9, 2, 10}, weights);
}

TEST(CoresTest, SharesAreConsecutiveAndProportional) {
  EXPECT_EQ(divide_six_cores({1, 1, 1}), (std::vector<CoreList>{{0, 8}, {1, 9}, {2, 10}}));
  EXPECT_EQ(divide_six_cores({4, 2}), (std::vector<CoreList>{{0, 8, 1, 9}, {2, 10}}));
}

TEST(CoresTest, EveryShareHasACore) {
  EXPECT_EQ(divide_six_cores({1, 1000, 1, 1}), (std::vector<CoreList>{{0}, {8, 1, 9}, {2}, {10}}));
}

}  // namespace
}  // namespace floe
