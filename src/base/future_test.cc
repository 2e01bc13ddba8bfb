#include "base/future.h"

#include <gtest/gtest.h>

#include "env/clock.h"
#include "sim/env/scheduler.h"

namespace floe {
namespace {

class Adder : public AsyncScope {
 public:
  explicit Adder(int& resume_count) : resume_count_(resume_count) {}

  Future<int> add_one(Future<int> input) {
    const int value = co_await std::move(input);
    ++resume_count_;
    co_return value + 1;
  }

  Future<int> replace_error(Future<int> input) {
    const Result<int> result = co_await input.as_result();
    ++resume_count_;
    co_return result ? *result : -1;
  }

 private:
  int& resume_count_;
};

class FutureTest : public testing::Test {
 protected:
  sim::Scheduler scheduler;
  int resume_count = 0;
  std::unique_ptr<Adder> adder = std::make_unique<Adder>(resume_count);
  Promise<int> input;
};

TEST_F(FutureTest, ResumesFromTheExecutorNotInsideSet) {
  Future<int> sum = adder->add_one(input.get_future());
  input.set(41);
  EXPECT_EQ(resume_count, 0);
  EXPECT_EQ(*scheduler.run_until_ready(std::move(sum)), 42);
}

TEST_F(FutureTest, PropagatesReadyAndLateErrors) {
  const Error error{ErrorCode::kNotFound, "missing"};
  EXPECT_TRUE(scheduler.run_until_ready(adder->add_one(error)).has_error(ErrorCode::kNotFound));
  Future<int> sum = adder->add_one(input.get_future());
  input.set(error);
  EXPECT_TRUE(scheduler.run_until_ready(std::move(sum)).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(resume_count, 0);
}

TEST_F(FutureTest, AsResultYieldsTheError) {
  EXPECT_EQ(*scheduler.run_until_ready(adder->replace_error(Error{ErrorCode::kNotFound, "missing"})), -1);
}

TEST_F(FutureTest, DoesNotResumeAfterItsScopeIsDestroyed) {
  Future<int> sum = adder->add_one(input.get_future());
  adder.reset();
  input.set(1);
  EXPECT_TRUE(scheduler.run_until_ready(std::move(sum)).has_error(ErrorCode::kDisconnected));
  EXPECT_EQ(resume_count, 0);
}

TEST_F(FutureTest, TimesOut) {
  const TimePoint start_time = scheduler.now();
  EXPECT_TRUE(
      scheduler.run_until_ready(with_timeout(scheduler, input.get_future(), 3s)).has_error(ErrorCode::kTimeout));
  EXPECT_EQ(scheduler.now() - start_time, 3s);
}

}  // namespace
}  // namespace floe
