#include "ipc/polling_policy.h"

#include <gtest/gtest.h>

namespace floe::ipc {
namespace {

class PollingPolicyTest : public testing::Test {
 protected:
  /// Waits for `duration` with attempts that take `attempt_time`. Returns the time spent polling.
  Duration run_wait(Duration duration, Duration attempt_time = 10us) {
    const TimePoint start_time = now_;
    policy_.start_wait(now_);
    while (now_ < start_time + duration && policy_.should_poll(now_)) {
      now_ += attempt_time;
    }
    const Duration poll_time = now_ - start_time;
    now_ = std::max(now_, start_time + duration);
    policy_.end_wait(now_);
    return poll_time;
  }

  void run_short_waits() {
    for (int index = 0; index < 200; ++index) {
      run_wait(20us);
    }
  }

  TimePoint now_ = TimePoint() + 1h;
  double core_load_ = 0.5;
  PollingPolicy policy_{300us, 4ms, [this] { return core_load_; }};
};

TEST_F(PollingPolicyTest, PollsForABoundedTimeAfterShortWaits) {
  EXPECT_EQ(run_wait(1s), 0s);
  run_short_waits();
  run_short_waits();
  EXPECT_EQ(run_wait(1s), 4ms);
}

TEST_F(PollingPolicyTest, PollsInTheFirstWaitIfShortWaitsAreExpected) {
  policy_.expect_short_waits();
  EXPECT_EQ(run_wait(1s), 4ms);
  EXPECT_EQ(run_wait(1s), 0s);
}

TEST_F(PollingPolicyTest, PollsOnlyForRoundsDuringABulkTransfer) {
  run_short_waits();
  policy_.record_bulk_transfer(now_);
  EXPECT_EQ(run_wait(100us), 0s);
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(100us), 100us);
}

TEST_F(PollingPolicyTest, NeverPollsOnAnOversubscribedMachine) {
  core_load_ = 1.1;
  run_short_waits();
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(1ms), 0s);
}

TEST_F(PollingPolicyTest, PollsThroughAShortRoundIfCoresAreFree) {
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(10ms), 10ms);
  EXPECT_EQ(run_wait(1s), 40ms);
  EXPECT_EQ(run_wait(1s), 0s);
}

TEST_F(PollingPolicyTest, PollsOnlyBrieflyIfCoresAreScarce) {
  core_load_ = 0.9;
  policy_.record_round_start(now_);
  EXPECT_LT(run_wait(10ms), 1ms);
  EXPECT_EQ(run_wait(200us), 200us);
}

TEST_F(PollingPolicyTest, BacksOffAfterRepeatedPreemption) {
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(30ms, 3ms), 12ms);
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(1s), 0s);
  policy_.record_round_start(now_);
  EXPECT_EQ(run_wait(10ms), 10ms);
}

TEST_F(PollingPolicyTest, ToleratesRarePreemption) {
  for (int index = 0; index < 20; ++index) {
    policy_.record_round_start(now_);
    EXPECT_EQ(run_wait(4ms, 2ms), 4ms);
    EXPECT_EQ(run_wait(10ms), 10ms);
  }
}

}  // namespace
}  // namespace floe::ipc
