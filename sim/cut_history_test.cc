#include "sim/cut_history.h"

#include <gtest/gtest.h>

namespace floe::sim {
namespace {

TEST(CutHistoryTest, AllowsTheLastCompletedCutOrALaterOneWithNoOutcome) {
  using enum wire::CutOutcome;
  CutHistory history;
  ASSERT_TRUE(history.record_reply(history.record_request(0), {.outcome = kCompleted, .cut = 1}, 10));
  ASSERT_TRUE(history.record_reply(history.record_request(20), {.outcome = kCompleted, .cut = 2}, 30));
  ASSERT_TRUE(history.record_reply(history.record_request(40), {.outcome = kFailed, .cut = 3}, 50));
  EXPECT_FALSE(history.get_restorable_versions(4, 70));
  history.record_request(60);

  EXPECT_FALSE(history.get_restorable_versions(1, 70));
  EXPECT_EQ(history.get_restorable_versions(2, 70)->last, 30);
  EXPECT_FALSE(history.get_restorable_versions(3, 70));
  EXPECT_EQ(history.get_restorable_versions(4, 70)->first, 60);

  history.record_restore(2, 25);
  EXPECT_EQ(history.get_restorable_versions(2, 90)->last, 25);
  EXPECT_FALSE(history.get_restorable_versions(4, 90));
  EXPECT_FALSE(history.record_reply(history.record_request(26), {.outcome = kCompleted, .cut = 2}, 26));
}

}  // namespace
}  // namespace floe::sim
