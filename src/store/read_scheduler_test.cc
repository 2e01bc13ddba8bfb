#include "store/read_scheduler.h"

#include <gmock/gmock.h>

#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

using testing::ElementsAre;

constexpr uint64_t kReadSize = 64 << 10;
constexpr ReadScheduler::Flow kFirstReader{NodeId{1}};
constexpr ReadScheduler::Flow kSecondReader{NodeId{2}};

/// The disk takes two reads at a time, and starts with two.
class ReadSchedulerTest : public testing::Test {
 protected:
  ReadSchedulerTest() {
    add_reads({NodeId{9}}, 0, 2);
    take_admitted_stripes(0);
  }

  void add_reads(ReadScheduler::Flow flow, StripeId first_stripe, size_t count) {
    for (StripeId stripe = first_stripe; stripe < first_stripe + count; ++stripe) {
      reads.admit_read(flow, stripe, kReadSize).then([this, stripe](const Result<>& result) {
        (result ? admitted_stripes : refused_stripes).push_back(stripe);
      });
    }
  }
  void wait_for(Duration duration) { EXPECT_TRUE(scheduler.run_until_ready(sleep_for(scheduler, duration))); }
  std::vector<StripeId> take_admitted_stripes(size_t finished_count) {
    for (size_t index = 0; index < finished_count; ++index) {
      reads.finish_read(kReadSize);
    }
    wait_for(1ms);
    return std::exchange(admitted_stripes, {});
  }

  sim::Scheduler scheduler;
  ReadScheduler reads{scheduler, [] { return 1e6; }};
  std::vector<StripeId> admitted_stripes;
  std::vector<StripeId> refused_stripes;
};

TEST_F(ReadSchedulerTest, ReadersTakeTurns) {
  add_reads(kFirstReader, 100, 50);
  add_reads(kSecondReader, 200, 2);
  EXPECT_THAT(take_admitted_stripes(6), ElementsAre(100, 200, 101, 201, 102, 103));
}

TEST_F(ReadSchedulerTest, ExpeditedReadOvertakesItsReadersQueue) {
  add_reads(kFirstReader, 100, 50);
  reads.expedite_reads(kSecondReader.reader, 120);
  reads.expedite_reads(kFirstReader.reader, 149);
  EXPECT_THAT(take_admitted_stripes(4), ElementsAre(100, 149, 101, 102));
}

TEST_F(ReadSchedulerTest, BackgroundReadsGetASmallShareOfABusyDiskAndAllOfAnIdleOne) {
  add_reads(ReadScheduler::kBackground, 1000, 10);
  add_reads(kFirstReader, 100, 70);
  const auto is_background = [](StripeId stripe) { return stripe >= 1000; };
  EXPECT_EQ(std::ranges::count_if(take_admitted_stripes(73), is_background), 3);
  EXPECT_EQ(std::ranges::count_if(take_admitted_stripes(7), is_background), 7);
}

TEST_F(ReadSchedulerTest, OverdueReadsGoFirst) {
  add_reads(ReadScheduler::kBackground, 1000, 3);
  wait_for(5s);
  add_reads(kFirstReader, 100, 3);
  EXPECT_THAT(take_admitted_stripes(4), ElementsAre(1000, 1001, 1002, 100));
}

TEST_F(ReadSchedulerTest, FullQueueRefusesOnlyItsOwnFlow) {
  add_reads(kFirstReader, 0, ReadScheduler::kMaxQueueLength + 1);
  add_reads(kSecondReader, 0, 1);
  wait_for(1ms);
  EXPECT_THAT(refused_stripes, ElementsAre(ReadScheduler::kMaxQueueLength));
}

}  // namespace
}  // namespace floe::store
