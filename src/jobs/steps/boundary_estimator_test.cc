#include "jobs/steps/boundary_estimator.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

class BoundaryEstimatorTest : public testing::Test {
 protected:
  void run_steps(int step_count, Duration step_time) {
    for (int step = 0; step < step_count; ++step) {
      estimator.record_step_start(now);
      now += step_time;
      estimator.record_step_end(now);
    }
  }

  BoundaryEstimator estimator;
  TimePoint now;
};

TEST_F(BoundaryEstimatorTest, ForgetsASlowInitialization) {
  run_steps(2, 10s);
  run_steps(5, 10ms);
  EXPECT_GT(estimator.get_delay(now), 9s);
  run_steps(1, 10ms);
  EXPECT_EQ(estimator.get_delay(now), 10ms);
}

TEST_F(BoundaryEstimatorTest, RemembersAPeriodicSlowStep) {
  for (int period = 0; period < 100; ++period) {
    run_steps(9, 10ms);
    EXPECT_GT(estimator.get_delay(now), period == 0 ? 0s : 850ms) << "period " << period;
    run_steps(1, 1s);
  }
}

TEST_F(BoundaryEstimatorTest, TrustsAnEarlierYieldOnlyWhileTheTasksPoll) {
  estimator.record_yield(10ms);
  estimator.record_step_start(now);
  EXPECT_EQ(estimator.get_delay(now + 1h, now + 1h - 1ms), 10ms);
  EXPECT_EQ(estimator.get_delay(now + 1h, now + 1h - 30s), 30s);
}

}  // namespace
}  // namespace floe
