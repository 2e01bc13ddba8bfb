#include "linux/disk/disk_pacer.h"

#include <gtest/gtest.h>

#include "sim/env/scheduler.h"

namespace floe {
namespace {

using Queue = DiskPacer::Queue;

/// At 1 MB/s in virtual time.
class DiskPacerTest : public testing::Test {
 protected:
  DiskPacerTest() { pacer.begin_busy_period(); }

  /// Returns the milliseconds from `start_time` until `future` is ready.
  double get_completion_time(Future<> future) {
    EXPECT_TRUE(scheduler.run_until_ready(std::move(future)));
    return to_seconds(scheduler.now() - start_time) * 1000;
  }

  sim::Scheduler scheduler;
  sim::MachineClock& clock = scheduler.create_machine_clock();
  DiskPacer pacer{clock, 1'000'000};
  TimePoint start_time = scheduler.now();
};

TEST_F(DiskPacerTest, AllQueuesShareOneRate) {
  pacer.transfer(Queue::kRead, 100'000).detach();
  pacer.transfer(Queue::kUrgent, 100'000).detach();
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kWrite, 300'000)), 500, 0.1);
}

TEST_F(DiskPacerTest, UrgentTransfersAndReadsOvertakeWrites) {
  pacer.transfer(Queue::kWrite, 60'000'000).detach();
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kUrgent, 50'000)), 60, 0.1);
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kRead, 100'000)), 260, 10.1);
}

TEST_F(DiskPacerTest, MakesUpForLateTimersAndLatencySpikes) {
  Future<> first = pacer.transfer(Queue::kWrite, 500'000);
  clock.pause();
  scheduler.run_for(400ms);
  clock.resume();
  EXPECT_NEAR(get_completion_time(std::move(first)), 500, 0.1);
  scheduler.run_for(400ms);
  pacer.end_busy_period();
  pacer.begin_busy_period();
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kWrite, 500'000)), 1000, 0.1);
}

TEST_F(DiskPacerTest, IdleTimeGivesNoCredit) {
  pacer.end_busy_period();
  scheduler.run_for(1s);
  pacer.begin_busy_period();
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kWrite, 100'000)), 1100, 0.1);
}

TEST_F(DiskPacerTest, NewRateAppliesToQueuedTransfers) {
  Future<> transfer = pacer.transfer(Queue::kWrite, 1'000'000);
  scheduler.run_for(495ms);
  pacer.set_rate(100'000);
  EXPECT_NEAR(get_completion_time(std::move(transfer)), 5500, 0.1);
  pacer.set_rate(0);
  EXPECT_NEAR(get_completion_time(pacer.transfer(Queue::kWrite, 1'000'000'000)), 5500, 0.1);
}

}  // namespace
}  // namespace floe
