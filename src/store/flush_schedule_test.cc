#include "store/flush_schedule.h"

#include <gtest/gtest.h>

#include <cmath>

namespace floe {
namespace {

/// 10 fast holders with 100 free bytes each, and 6 slow ones with 1,000.
FlushSchedule make_mixed_schedule() {
  std::vector<FlushSchedule::Holder> holders(10, {.rate = 100, .free_bytes = 100});
  holders.resize(16, {.rate = 10, .free_bytes = 1000});
  FlushSchedule schedule;
  schedule.add_set(holders);
  return schedule;
}

TEST(FlushScheduleTest, EqualHoldersAreNeverSlowed) {
  FlushSchedule schedule;
  schedule.add_set(std::vector<FlushSchedule::Holder>(10, {.rate = 10, .free_bytes = 100}));
  EXPECT_DOUBLE_EQ(schedule.get_page_bytes(1), 80);
  EXPECT_DOUBLE_EQ(schedule.get_page_bytes(100), 800);
  EXPECT_DOUBLE_EQ(schedule.get_end_seconds(), 10);
  EXPECT_TRUE(std::isinf(schedule.find_slowed_rate(1e9)));
}

TEST(FlushScheduleTest, SlowHoldersTakeWhatTheFastOnesHaveNoRoomFor) {
  const FlushSchedule schedule = make_mixed_schedule();
  EXPECT_DOUBLE_EQ(schedule.get_page_bytes(1), 848);
  EXPECT_DOUBLE_EQ(schedule.get_page_bytes(11), 848 + 10 * 20);
  EXPECT_TRUE(std::isinf(schedule.find_slowed_rate(800)));
  EXPECT_NEAR(schedule.find_slowed_rate(1048), 1048.0 / 11, 0.5);
}

TEST(FlushScheduleTest, TwoHoldersWithRoomStoreNoStripe) {
  FlushSchedule schedule;
  schedule.add_set({{.rate = 1, .free_bytes = 0}, {.rate = 1, .free_bytes = 100}, {.rate = 1, .free_bytes = 100}});
  schedule.add_set({});
  EXPECT_EQ(schedule.get_page_bytes(100), 0);
  EXPECT_TRUE(std::isinf(schedule.find_slowed_rate(1)));
}

}  // namespace
}  // namespace floe
