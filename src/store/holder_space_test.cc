#include "store/holder_space.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

HolderSpace make_space(const std::vector<std::vector<double>>& sets) {
  HolderSpace space;
  for (const std::vector<double>& sizes : sets) {
    space.add_set(sizes);
  }
  return space;
}

TEST(HolderSpaceTest, EqualDisksHoldAllButTheParity) {
  EXPECT_DOUBLE_EQ(make_space({{100}}).get_page_bytes(), 100);
  EXPECT_DOUBLE_EQ(make_space({{100, 100}}).get_page_bytes(), 100);
  EXPECT_DOUBLE_EQ(make_space({{100, 100, 100, 100}}).get_page_bytes(), 200);
  EXPECT_DOUBLE_EQ(make_space({std::vector<double>(15, 100), {}}).get_page_bytes(), 1200);
}

TEST(HolderSpaceTest, FullDiskOnlyNarrowsTheStripes) {
  EXPECT_DOUBLE_EQ(make_space({{100, 0, 100, 100, 100, 100}}).get_page_bytes(), 300);
  EXPECT_DOUBLE_EQ(make_space({{100, 10, 100, 50}}).get_page_bytes(), 2 * 10 + 40);
}

TEST(HolderSpaceTest, RoomOnTooFewDisksOfASetIsUseless) {
  EXPECT_DOUBLE_EQ(make_space({{1e9, 1e9, 0, 0}, {1e9, 1e9, 10, 0}}).get_page_bytes(), 10);
  EXPECT_DOUBLE_EQ(make_space({{1e9, 10}}).get_page_bytes(), 10);
}

TEST(HolderSpaceTest, ShareOfTheOthersGrowsOnceADiskIsFull) {
  const HolderSpace space = make_space({{1e6, 1e9, 1e9, 1e9}});
  EXPECT_NEAR(space.find_share(2e6), 1e6, 2e3);
  EXPECT_NEAR(space.find_share(4e6), 3e6, 6e3);
  EXPECT_NEAR(space.find_share(1e12), 1e9, 2e6);
  EXPECT_DOUBLE_EQ(space.get_page_bytes(3e6), 4e6);
  EXPECT_DOUBLE_EQ(space.find_share(0), 0);
}

TEST(HolderSpace, DegradedSetLosesItsEmptiestHoldersButKeepsOneStripe) {
  const auto get_degraded_bytes = [](std::vector<double> free_sizes) {
    HolderSpace space;
    space.add_set(std::move(free_sizes));
    return space.get_degraded_page_bytes();
  };
  EXPECT_EQ(get_degraded_bytes(std::vector<double>(16, 100)), 1120);
  EXPECT_EQ(get_degraded_bytes({100, 100, 100, 100, 900, 900}), 200);
  EXPECT_EQ(get_degraded_bytes({0, 100, 100, 100, 100}), 100);
  EXPECT_EQ(get_degraded_bytes({0, 0, 100, 100}), 0);
  EXPECT_EQ(get_degraded_bytes({50, 100}), 50);
  EXPECT_EQ(get_degraded_bytes({100}), 100);
}

}  // namespace
}  // namespace floe
