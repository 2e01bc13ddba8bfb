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

}  // namespace
}  // namespace floe::store
