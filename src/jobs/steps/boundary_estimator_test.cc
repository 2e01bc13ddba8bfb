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
      estimator.record_poll_time(now, is_polling ? now : TimePoint());
      estimator.record_step_end(now, step_index++);
    }
  }

  BoundaryEstimator estimator;
  TimePoint now;
  uint64_t step_index = 0;
  bool is_polling = false;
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
  estimator.record_yield(now, now - 10ms, step_index);
  estimator.record_step_start(now);
  EXPECT_EQ(estimator.get_delay(now + 1h, now + 1h - 1ms), 10ms);
  EXPECT_EQ(estimator.get_delay(now + 1h, now + 1h - 30s), 30s);
}

TEST_F(BoundaryEstimatorTest, RemembersASlowStepOfAnyPeriodOnceItHasOccurredTwice) {
  for (const int period : {2, 10, 200, 5000}) {
    estimator = {};
    for (int occurrence = 0; occurrence < 10; ++occurrence) {
      run_steps(1, 25s + occurrence % 3 * 1s);
      run_steps(period - 1, 30ms);
      EXPECT_GE(estimator.get_delay(now), occurrence == 0 ? 0s : 25s) << "period " << period;
    }
    run_steps(6 * period + 500, 30ms);
    EXPECT_LT(estimator.get_delay(now), 1s) << "period " << period;
  }
}

TEST_F(BoundaryEstimatorTest, ForgetsASingleStall) {
  run_steps(100'000, 200ms);
  run_steps(1, 5min);
  run_steps(500, 200ms);
  EXPECT_EQ(estimator.get_delay(now), 200ms);
}

TEST_F(BoundaryEstimatorTest, YieldHidesOnlyTheStepsThatPoll) {
  estimator.record_yield(now, now - 10ms, step_index);
  is_polling = true;
  run_steps(3, 1min);
  EXPECT_LT(estimator.get_delay(now), 1s);
  is_polling = false;
  run_steps(1, 25s);
  EXPECT_EQ(estimator.get_delay(now), 25s);
}

TEST_F(BoundaryEstimatorTest, StepCountsInFullAfterAFailedYield) {
  estimator.record_step_start(now);
  estimator.record_yield(now + 1min, now + 59s, step_index);
  estimator.record_failed_yield();
  estimator.record_resumption(now + 2min);
  EXPECT_EQ(estimator.get_delay(now + 3min, now + 3min), 2min);
}

TEST_F(BoundaryEstimatorTest, OwnMeasurementsReplaceAnImportedEstimate) {
  run_steps(1, 10s);
  const wire::StopEstimate estimate = std::exchange(estimator, {}).export_estimate();
  estimator.import_estimate(estimate, step_index);
  EXPECT_EQ(estimator.get_delay(now), 10s);
  run_steps(4, 10ms);
  EXPECT_EQ(estimator.get_delay(now), 10ms);
}

}  // namespace
}  // namespace floe
