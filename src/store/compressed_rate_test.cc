// The drain rate of a writer whose pages compress, so that its stripes may not saturate its link.
#include "store/cluster_expectations.h"

namespace floe::store {
namespace {

class CompressedRateTest : public testing::Test, public AsyncScope {
 protected:
  static constexpr size_t kWriter = 1;
  static constexpr uint64_t kLinkRate = 25'000'000;
  static constexpr double kRequiredRate = 10e6;

  CompressedRateTest()
      : cluster_(12, sim::WorldOptions{.network = {.bytes_per_second = kLinkRate},
                                       .disk = {.bytes_per_second = 12'000'000}}) {
    EXPECT_TRUE(cluster_.probe_drain_rates());
    EXPECT_TRUE(cluster_.run(get_store().verify_drain_rate(kRequiredRate, false)));
    get_store().set_compression_enabled(true);
  }

  Store& get_store() { return cluster_.get_store(kWriter); }
  void set_network_delay(Duration delay) { cluster_.world.fabric.get_options().min_delay = delay; }
  void set_link_rate(size_t node, uint64_t rate) { cluster_.world.get_machine(node).network.set_rate(rate); }

  /// Writes for `duration` from a processor that prepares `page_rate` bytes a second. The first `random_size` bytes of
  /// each page are random, and the others zero. Returns the lowest drain rate meanwhile.
  double write_for(Duration duration, double page_rate, size_t random_size = kPageSize / 4) {
    const double min_rate = *cluster_.run(write_stripes(duration, page_rate, random_size));
    cluster_.world.scheduler.run_for(5s);
    return std::min(min_rate, get_store().get_drain_rate());
  }

 private:
  Future<double> write_stripes(Duration duration, double page_rate, size_t random_size) {
    Clock& clock = cluster_.world.get_machine(kWriter).clock;
    Buffer pages = make_random_bytes(kMaxStripePageCount * kPageSize, 1);
    for (size_t offset = 0; offset < pages.size(); offset += kPageSize) {
      std::ranges::fill(pages.span().subspan(offset + random_size, kPageSize - random_size), std::byte{0});
    }
    double min_rate = get_store().get_drain_rate();
    std::vector<Future<wire::Location>> writes;
    for (const TimePoint end_time = clock.now() + duration; clock.now() < end_time;) {
      co_await get_store().wait_for_write_capacity();
      const uint64_t size = get_store().get_stripe_capacity() * kPageSize;
      co_await sleep_for(clock, from_seconds(static_cast<double>(size) / page_rate));
      writes.push_back(get_store().write_stripe(pages.slice(0, size)));
      min_rate = std::min(min_rate, get_store().get_drain_rate());
    }
    co_await wait_for_all(std::move(writes));
    co_return min_rate;
  }

  SimulatedCluster cluster_;
};

// H1010
TEST_F(CompressedRateTest, WriterThatWaitsForItsProcessorKeepsTheRequiredRate) {
  for (const Duration delay : {1ms, 40ms}) {
    set_network_delay(delay);
    for (const double page_rate : {30e6, 20e6, 14e6}) {
      EXPECT_GE(write_for(8s, page_rate), kRequiredRate) << page_rate;
    }
  }
}

// H1010
TEST_F(CompressedRateTest, LoweredRateRecoversWithTheLink) {
  set_link_rate(kWriter, 3'000'000);
  EXPECT_LT(write_for(8s, 20e6), 3.3e6);
  set_link_rate(kWriter, kLinkRate);
  write_for(8s, 20e6);
  EXPECT_GE(get_store().get_drain_rate(), kRequiredRate);
}

TEST_F(CompressedRateTest, SlowHolderDoesNotKeepTheRateLow) {
  set_link_rate(4, 100'000);
  write_for(10s, 20e6);
  EXPECT_GE(get_store().get_drain_rate(), kRequiredRate);
}

// H1011
TEST_F(CompressedRateTest, CheckpointThatDrainsPagesAtHalfTheRateKeepsIt) {
  get_store().set_checkpoint_active(true);
  set_link_rate(kWriter, 3'000'000);
  EXPECT_GE(write_for(12s, 100e6), kRequiredRate);
  set_link_rate(kWriter, kLinkRate);
  get_store().set_checkpoint_active(false);
  EXPECT_GE(write_for(0s, 1), 0.95 * kRequiredRate);
}

TEST_F(CompressedRateTest, LinkThatIsStillSlowAfterACheckpointLowersTheRate) {
  get_store().set_checkpoint_active(true);
  set_link_rate(kWriter, 3'000'000);
  write_for(12s, 100e6);
  get_store().set_checkpoint_active(false);
  EXPECT_LT(write_for(0s, 1), 3.3e6);
}

TEST_F(CompressedRateTest, CheckpointThatDrainsPagesAtUnderHalfTheRateLowersItMeanwhile) {
  get_store().set_checkpoint_active(true);
  set_link_rate(kWriter, 3'000'000);
  EXPECT_LT(write_for(7s, 100e6, kPageSize), 3.3e6);
}

TEST_F(CompressedRateTest, RateDoesNotCountOnCompression) {
  for (const uint64_t link_rate : {6'000'000, 2'000'000, 400'000}) {
    set_link_rate(kWriter, link_rate);
    write_for(8s, 100e6);
    EXPECT_LT(get_store().get_drain_rate(), 1.1 * static_cast<double>(link_rate));
  }
}

TEST_F(CompressedRateTest, RateDoesNotExceedWhatTheProcessorHasShown) {
  set_link_rate(kWriter, 1'000'000);
  write_for(8s, 20e6);
  set_link_rate(kWriter, kLinkRate);
  write_for(15s, 4e6);
  EXPECT_THAT(get_store().get_drain_rate(), testing::DoubleNear(4e6, 0.5e6));
}

}  // namespace
}  // namespace floe::store
