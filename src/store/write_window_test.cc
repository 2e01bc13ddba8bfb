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

TEST_F(WriteWindowTest, LaggingWriterHasTimeForItsOwnStagesBesideTheQueuesOfTheDisks) {
  // Returns the stripes in flight once the window has settled, among 15 others with 1,000 stripes pending.
  const auto count_window_stripes = [this](uint64_t pending_count, Duration latency) {
    WriteWindow window(cluster_.world.get_machine(0).get_router());
    window.set_pending_bytes(pending_count * kStripeBytes);
    for (int index = 0; index < 200; ++index) {
      while (window.wait_for_capacity().is_ready()) {
        window.add_stripe(kStripeBytes, kStripeBytes);
      }
      window.set_competitors({.writer_count = 15, .pending_bytes = kStripeBytes * 15 * 1000});
      window.complete_stripe({.byte_count = kStripeBytes, .latency = latency, .batch_duration = 60ms});
    }
    return window.get_in_flight_bytes() / kStripeBytes;
  };
  EXPECT_LT(count_window_stripes(1000, 250ms), 20);
  EXPECT_GT(count_window_stripes(1400, 250ms), 40);
  EXPECT_LT(count_window_stripes(9000, 500ms), 30) << "only the minimum window grows with the weight";
}

}  // namespace
}  // namespace floe::store
