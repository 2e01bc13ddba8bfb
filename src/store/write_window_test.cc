#include "store/write_window.h"

#include <gmock/gmock.h>

#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

class WriteWindowTest : public testing::Test {
 protected:
  static constexpr uint64_t kStripeBytes = 1'000'000;
  static constexpr uint64_t kWindowStripeCount = 8;

  WriteWindowTest() { window_.set_size_limit(kWindowStripeCount * kStripeBytes); }

  /// Completes stripes at `bytes_per_second`, with `in_flight_count` of them in flight.
  void write_stripes(double bytes_per_second, Duration duration, uint64_t in_flight_count = kWindowStripeCount) {
    const Duration interval = from_seconds(kStripeBytes / bytes_per_second);
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      while (window_.get_in_flight_bytes() < in_flight_count * kStripeBytes) {
        window_.add_stripe(kStripeBytes, kStripeBytes);
      }
      cluster_.world.scheduler.run_for(interval);
      window_.complete_stripe({.byte_count = kStripeBytes, .latency = 10ms});
    }
  }

  SimulatedCluster cluster_{1};
  WriteWindow window_{cluster_.world.get_machine(0).get_router()};
};

TEST_F(WriteWindowTest, ShortStallDoesNotHalveThePathRate) {
  write_stripes(200e6, 5s);
  write_stripes(20e6, 1700ms);
  EXPECT_GT(window_.get_path_rate(), 100e6);
}

TEST_F(WriteWindowTest, LastingSlowdownLowersThePathRate) {
  write_stripes(200e6, 5s);
  write_stripes(20e6, 7s);
  EXPECT_THAT(*window_.get_path_rate(), testing::DoubleNear(20e6, 2e6));
}

TEST_F(WriteWindowTest, ThroughputRaisesThePathRateAlthoughTheWindowIsNotFull) {
  write_stripes(40e6, 5s);
  write_stripes(150e6, 5s, 2);
  EXPECT_THAT(*window_.get_path_rate(), testing::AllOf(testing::Gt(140e6), testing::Le(151e6)));
}

}  // namespace
}  // namespace floe::store
