#include "store/disk_rate_meter.h"

#include <gtest/gtest.h>

#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

class DiskRateMeterTest : public testing::Test {
 protected:
  static constexpr double kFastRate = 8e6;
  static constexpr double kSlowRate = kFastRate / 80;
  static constexpr uint64_t kBatchSize = 1'000'000;

  DiskRateMeterTest() { record_batches(9, kFastRate); }

  /// Records `batch_count` batches with no idle time between them, each at `rate` bytes per second.
  void record_batches(uint32_t batch_count, double rate, uint64_t byte_count = kBatchSize) {
    for (uint32_t index = 0; index < batch_count; ++index) {
      meter.begin_batch(byte_count);
      scheduler.run_for(from_seconds(static_cast<double>(byte_count) / rate));
      meter.begin_sync();
      meter.end_batch(true);
    }
  }

  sim::Scheduler scheduler;
  DiskRateMeter meter{scheduler};
};

TEST_F(DiskRateMeterTest, RateRecoversAfterOneStallAndTwoFastSamples) {
  record_batches(1, kSlowRate);
  EXPECT_NEAR(meter.get_rate(), kSlowRate, 1);
  record_batches(1, kFastRate);
  EXPECT_NEAR(meter.get_rate(), kSlowRate, 1);
  for (uint32_t index = 0; index < 9; ++index) {
    record_batches(1, kFastRate);
    EXPECT_NEAR(meter.get_rate(), kFastRate, 1) << index;
  }
}

TEST_F(DiskRateMeterTest, SlowedDiskKeepsItsLowRateAfterABurst) {
  record_batches(1, kSlowRate);
  record_batches(1, kSlowRate, kBatchSize / 5);
  record_batches(2, kFastRate);
  EXPECT_NEAR(meter.get_rate(), kSlowRate, 1);
}

TEST_F(DiskRateMeterTest, RepeatedStallsKeepTheRateLow) {
  record_batches(1, kSlowRate);
  record_batches(2, kFastRate);
  record_batches(1, kSlowRate / 2);
  record_batches(2, kFastRate);
  EXPECT_LE(meter.get_rate(), kSlowRate + 1);
}

/// The last batch of a flush takes 4 s. Returns the rate of that disk 10 s later, as a fraction of the one before.
double measure_rate_after_stall(bool has_disk_recovered) {
  constexpr uint64_t kDiskRate = 20'000'000;
  SimulatedCluster cluster(3, {.disk = {.bytes_per_second = kDiskRate}});
  EXPECT_TRUE(cluster.run(cluster.flush_pages(0, make_random_bytes(8 << 20, 1))));
  const double initial_rate = cluster.get_storage(1).get_write_rate();
  uint64_t& disk_rate = cluster.get_disk(1).get_options().bytes_per_second;
  disk_rate = 40'000;
  cluster.world.scheduler.schedule(1s, [&] { disk_rate = has_disk_recovered ? kDiskRate : disk_rate; });
  EXPECT_TRUE(cluster.run(cluster.get_store(0).write_stripe(make_random_bytes(40 * kPageSize, 2))));
  cluster.world.scheduler.run_for(10s);
  return cluster.get_storage(1).get_write_rate() / initial_rate;
}

// H1013
TEST(StalledDiskTest, RateRecoversWithoutFurtherFragments) { EXPECT_GT(measure_rate_after_stall(true), 0.8); }

TEST(StalledDiskTest, RateStaysLowIfTheDiskDoes) { EXPECT_LT(measure_rate_after_stall(false), 0.01); }

}  // namespace
}  // namespace floe::store
