#include "linux/network/handshake_limiter.h"

#include <gmock/gmock.h>

#include "sim/env/scheduler.h"

namespace floe {
namespace {

class HandshakeLimiterTest : public testing::Test {
 protected:
  void request_slots(size_t count, bool is_urgent = false) {
    for (size_t end = slots_.size() + count; slots_.size() < end;) {
      slots_.push_back(limiter_.request_slot(is_urgent, [this, index = slots_.size()] { granted_.push_back(index); }));
    }
  }

  sim::Scheduler scheduler_;
  HandshakeLimiter limiter_{scheduler_};
  std::vector<size_t> granted_;
  std::vector<std::shared_ptr<HandshakeLimiter::Slot>> slots_;
};

// L706
TEST_F(HandshakeLimiterTest, SlowHandshakesLowerTheLimitButBlockNoOther) {
  request_slots(100);
  EXPECT_EQ(granted_.size(), 8);
  scheduler_.run_for(10s);
  const size_t initial_count = granted_.size();
  scheduler_.run_for(30s);
  EXPECT_EQ(granted_.size() - initial_count, 20);
}

TEST_F(HandshakeLimiterTest, QuickHandshakesRaiseTheLimit) {
  request_slots(1000);
  size_t round_count = 0;
  for (size_t finished_count = 0; finished_count < slots_.size(); ++round_count) {
    scheduler_.run_for(10ms);
    for (const size_t end = granted_.size(); finished_count < end; ++finished_count) {
      slots_[granted_[finished_count]].reset();
    }
  }
  EXPECT_LT(round_count, 20);
}

TEST_F(HandshakeLimiterTest, GrantsUrgentAndThenNewRequestsFirstAndSkipsWithdrawnOnes) {
  request_slots(8);
  request_slots(1, true);
  request_slots(3);
  slots_[11].reset();
  granted_.clear();
  slots_[0].reset();
  slots_[1].reset();
  EXPECT_THAT(granted_, testing::ElementsAre(8, 10, 9));
}

}  // namespace
}  // namespace floe
