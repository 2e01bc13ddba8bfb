// Flushes in which all nodes write, and the processors of some limit what they send and receive together.
#include "store/writer_lag.h"

#include "store/cluster_expectations.h"

namespace floe::store {
namespace {

wire::HolderStatus make_status(uint32_t pending_page_count, uint32_t submitted_page_count) {
  return {1e8, 0, 0, 0, pending_page_count != 0, 0, pending_page_count, 0, false, submitted_page_count};
}

double compute_factor(std::vector<wire::HolderStatus> others, const wire::HolderStatus& writer) {
  others.push_back(writer);
  return WriterLag(others, 10).get_factor(writer);
}

TEST(WriterLagTest, OnlyAWriterWithMorePendingPagesAndALowerRateLags) {
  const std::vector others(15, make_status(1000, 100));
  EXPECT_GT(compute_factor(others, make_status(1100, 40)), 2);
  EXPECT_LE(compute_factor(others, make_status(900, 10)), 1) << "its window has yielded to the others";
  EXPECT_LE(compute_factor(others, make_status(1500, 170)), 1) << "its pages do not compress";
  EXPECT_LE(compute_factor(std::vector(15, make_status(0, 100)), make_status(1000, 10)), 1) << "it is the only writer";
  EXPECT_LT(compute_factor(std::vector(15, make_status(1, 0)), make_status(1000, 100)), 1.05) << "it is a hot writer";
}

class StarvedWriterTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskRate = 4'000'000;
  static constexpr uint64_t kFlushSize = 24 << 20;
  static constexpr double kDiskSeconds = 1.25 * kFlushSize / kDiskRate;

  /// The first `starved_count` nodes can send their own stripes in kDiskSeconds, if they receive nothing. Returns the
  /// seconds until every node has flushed.
  double time_flush(size_t node_count, size_t starved_count) {
    cluster_.emplace(node_count, sim::WorldOptions{.network = {.min_delay = 1ms, .bytes_per_second = 4 * kDiskRate},
                                                   .disk = {.bytes_per_second = kDiskRate, .sync_latency = 4ms}});
    for (size_t index = 0; index < starved_count; ++index) {
      cluster_->world.get_machine(index).network.set_half_duplex();
      cluster_->world.get_machine(index).network.set_rate(kDiskRate);
    }
    EXPECT_TRUE(cluster_->probe_drain_rates());
    const TimePoint start = cluster_->world.scheduler.now();
    const Buffer pages = make_random_bytes(kFlushSize, 1);
    std::vector<Future<std::vector<WrittenStripe>>> flushes;
    flushes.reserve(node_count);
    for (size_t index = 0; index < node_count; ++index) {
      flushes.push_back(cluster_->flush_pages(index, pages));
    }
    stripes_by_writer_ = *cluster_->run(wait_for_all(std::move(flushes)));
    return to_seconds(cluster_->world.scheduler.now() - start);
  }

  std::optional<SimulatedCluster> cluster_;
  std::vector<std::vector<WrittenStripe>> stripes_by_writer_;
};

TEST_F(StarvedWriterTest, HoldsFewFragmentsAndEndsSoonAfterTheOthers) {
  // With an equal share of the fragments, such a node needs twice kDiskSeconds.
  for (const size_t starved_count : {1, 2}) {
    EXPECT_LT(time_flush(16, starved_count), 1.5 * kDiskSeconds) << starved_count << " starved nodes";
    EXPECT_LT(cluster_->get_storage(0).get_used_bytes(), cluster_->get_storage(15).get_used_bytes() / 3);
  }
}

TEST_F(StarvedWriterTest, NoDiskIsSparedIfNoWriterIsStarved) { EXPECT_LT(time_flush(16, 0), 1.1 * kDiskSeconds); }

TEST_F(StarvedWriterTest, StripesKeepTheirParitiesIfTheSetHasNoSpareHolder) {
  time_flush(10, 1);
  expect_intact(*cluster_, 1, stripes_by_writer_.back());
}

}  // namespace
}  // namespace floe::store
