#include "base/async_select.h"

#include <gtest/gtest.h>

#include "sim/env/scheduler.h"

namespace floe {
namespace {

class AsyncSelectTest : public testing::Test, public AsyncScope {
 protected:
  Result<int> run(Future<int> future) { return scheduler.run_until_ready(std::move(future), 1min); }

  sim::Scheduler scheduler;
  Promise<int> work;
  int check_count = 0;
};

TEST_F(AsyncSelectTest, WhenAnyTakesTheFirstResultAndPrefersTheLeftmost) {
  EXPECT_EQ(*run(when_any(work.get_future(), Future<int>(2), Future<int>(3))), 2);
}

TEST_F(AsyncSelectTest, SignalFailsOnlyAPendingFuture) {
  const Error error{ErrorCode::kConflict, "signalled"};
  EXPECT_EQ(*run(fail_on_signal(Future<int>(1), Ok{}, error)), 1);
  EXPECT_TRUE(run(fail_on_signal(work.get_future(), Ok{}, error)).has_error(ErrorCode::kConflict));
}

TEST_F(AsyncSelectTest, SupervisionEndsWithTheFuture) {
  Future<int> result = supervise_future(*this, work.get_future(), [this] {
    ++check_count;
    return sleep_for(scheduler, 1s);
  });
  scheduler.run_for(2500ms);
  work.set(7);
  scheduler.run_for(10s);
  EXPECT_EQ(*result.take_result(), 7);
  EXPECT_EQ(check_count, 3);
}

TEST_F(AsyncSelectTest, FailedCheckFailsTheSupervisedFuture) {
  const auto check = []() -> Future<> { return Error{ErrorCode::kUnavailable, "silent"}; };
  EXPECT_TRUE(run(supervise_future(*this, work.get_future(), check)).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace floe
