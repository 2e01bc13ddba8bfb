// Flushes and reads over links that become slow without notice.
#include "store/cluster_expectations.h"
#include "wire/store.fbs.h"

namespace floe::store {
namespace {

class CongestionTest : public testing::Test, public AsyncScope {
 protected:
  void start_cluster(size_t node_count, uint64_t link_rate, uint64_t disk_rate, uint64_t seed = 1) {
    cluster_.emplace(node_count, sim::WorldOptions{.seed = seed,
                                                   .network = {.bytes_per_second = link_rate},
                                                   .disk = {.bytes_per_second = disk_rate}});
    ASSERT_TRUE(cluster_->probe_drain_rates());
  }

  /// Returns the seconds that each of `writers` needs to flush `byte_count` bytes, all at once.
  double time_flush(const std::vector<NodeId>& writers, uint64_t byte_count) {
    const TimePoint start = get_time();
    const Buffer pages = make_random_bytes(byte_count, 1);
    std::vector<Future<std::vector<WrittenStripe>>> flushes;
    flushes.reserve(writers.size());
    for (const NodeId writer : writers) {
      flushes.push_back(cluster_->flush_pages(to_index(writer), pages));
    }
    const auto stripes = cluster_->run(wait_for_all(std::move(flushes)), 10min);
    stripes_by_writer_ = stripes ? *stripes : decltype(stripes_by_writer_)();
    return to_seconds(get_time() - start);
  }

  /// Keeps `max_round_trip_` up to date.
  Future<> send_heartbeats(size_t sender, size_t receiver) {
    wire::Router& router = cluster_->world.get_machine(sender).get_router();
    while (true) {
      const TimePoint start = get_time();
      const wire::PingHolderRequestT request;
      co_await router.call(to_node_id(receiver), Lane::kControl, wire::encode(request), kAnyGeneration, kForever);
      max_round_trip_ = std::max(max_round_trip_, get_time() - start);
      co_await sleep_for(router.get_clock(), 200ms);
    }
  }

  uint64_t get_probe_count(std::string_view name) { return get_probe_counts().at(name) - initial_probe_counts_[name]; }
  TimePoint get_time() { return cluster_->world.scheduler.now(); }
  void limit_uplink(size_t first, size_t end, uint64_t bytes_per_second, Duration queue_time) {
    cluster_->world.fabric.add_rack_uplink(make_node_range(first, end), bytes_per_second, queue_time);
  }

  std::optional<SimulatedCluster> cluster_;
  std::vector<std::vector<WrittenStripe>> stripes_by_writer_;
  Duration max_round_trip_{};
  std::map<std::string_view, uint64_t> initial_probe_counts_ = get_probe_counts();
};

/// The parameter is the rate of the slow port.
class SlowIdleNodeTest : public CongestionTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, SlowIdleNodeTest, testing::Values(20'000, 200'000, 2'000'000));

// L708
TEST_P(SlowIdleNodeTest, CostsNoMoreThanADeadOne) {
  for (const size_t node_count : {6, 10, 12}) {
    const auto time_flush_without = [&](bool is_dead) {
      start_cluster(node_count, 50'000'000, 150'000'000);
      is_dead ? cluster_->cut_power(4) : limit_uplink(4, 5, GetParam(), 120ms);
      return time_flush({NodeId{1}}, 160 << 20);
    };
    const double dead_seconds = time_flush_without(true);
    EXPECT_LT(time_flush_without(false), dead_seconds + 1) << node_count << " nodes";
  }
  EXPECT_GT(get_probe_count("store.straggling_relay"), 0);
}

/// The parameter is the depth of the uplink's queue in milliseconds.
class SlowUplinkTest : public CongestionTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SlowUplinkTest, testing::Values(0, 100, 750, 2500, 6000));

// L707
TEST_P(SlowUplinkTest, FlushTakesTheTimeThatItsBytesNeed) {
  constexpr uint64_t kByteCount = 1200 * kPageSize;
  constexpr uint64_t kUplinkRate = 600'000;
  for (const uint64_t disk_rate : {3'000'000, 150'000'000}) {
    start_cluster(24, 25'000'000, disk_rate);
    limit_uplink(21, 24, kUplinkRate, GetParam() * 1ms);
    const double required_seconds = 3 * 1.25 * kByteCount / kUplinkRate;
    EXPECT_LT(time_flush(make_node_range(0, 24), kByteCount), 1.5 * required_seconds) << disk_rate;
  }
}

// L707
TEST_F(CongestionTest, FlushDrainsADeepQueue) {
  start_cluster(48, 25'000'000, 3'000'000);
  limit_uplink(36, 48, 1'000'000, 5s);
  const Buffer pages = make_random_bytes(8 << 20, 1);
  for (size_t writer = 36; writer < 48; ++writer) {
    cluster_->flush_pages(writer, pages).detach();
  }
  cluster_->world.scheduler.run_for(40s);
  send_heartbeats(0, 40).detach();
  cluster_->world.scheduler.run_for(30s);
  EXPECT_GT(max_round_trip_, 0s);
  EXPECT_LT(max_round_trip_, 2s);
}

TEST_F(CongestionTest, DelayThatTheFlushDoesNotCauseDoesNotStarveIt) {
  start_cluster(12, 25'000'000, 150'000'000);
  cluster_->world.fabric.get_options().jitter = 600ms;
  EXPECT_LT(time_flush({NodeId{1}}, 16 << 20), 80);  // The smallest window would need 300 s.
  EXPECT_GT(get_probe_count("store.foreign_delay"), 0);
}

// L709
TEST_F(CongestionTest, OneSlowFlushLowersTheDrainRate) {
  for (const uint64_t page_count : {1000, 3000}) {
    start_cluster(8, 1'250'000'000, 150'000'000);
    limit_uplink(6, 7, 800'000, 80ms);
    const double rate = static_cast<double>(page_count * kPageSize) / time_flush({NodeId{6}}, page_count * kPageSize);
    cluster_->world.scheduler.run_for(3s);
    EXPECT_THAT(cluster_->get_store(6).get_drain_rate(), testing::DoubleNear(rate, rate / 4));
  }
  EXPECT_GT(get_probe_count("store.slow_flush_sampled"), 0);
}

TEST_F(CongestionTest, InterruptedFlushDoesNotLowerTheDrainRate) {
  start_cluster(8, 125'000'000, 150'000'000);
  const double initial_rate = cluster_->get_store(6).get_drain_rate();
  cluster_->world.fabric.isolate(NodeId{6});
  cluster_->world.scheduler.schedule(6s, [this] { cluster_->world.fabric.heal(); });
  time_flush({NodeId{6}}, 100 * kPageSize);
  cluster_->world.scheduler.run_for(3s);
  EXPECT_EQ(cluster_->get_store(6).get_drain_rate(), initial_rate);
}

// H716
TEST_F(CongestionTest, RebuildAndReadsKeepTheQueuesOfUplinksShort) {
  start_cluster(32, 25'000'000, 3'000'000);
  time_flush(make_node_range(0, 32), 1500 * kPageSize);
  for (size_t first = 0; first < 32; first += 4) {
    limit_uplink(first, first + 4, 2'500'000, 1600ms);
  }
  cluster_->destroy_node(3);
  cluster_->destroy_node(31);
  std::vector<NodeId> survivors = make_node_range(0, 31);
  std::erase(survivors, NodeId{3});
  cluster_->restart_cluster(survivors);
  cluster_->publish_map(plan_placement(cluster_->map, {.holders = survivors, .lost_nodes = {NodeId{3}, NodeId{31}}}));
  send_heartbeats(0, 12).detach();
  std::vector<Future<Buffer>> reads;
  for (const NodeId reader : survivors) {
    for (const WrittenStripe& stripe : stripes_by_writer_.at(to_index(reader))) {
      reads.push_back(
          cluster_->get_store(to_index(reader)).read_pages(stripe.location, stripe.pages.size() / kPageSize));
    }
  }
  const TimePoint start = get_time();
  EXPECT_TRUE(cluster_->migrate_fragments());
  EXPECT_TRUE(cluster_->run(wait_for_all(std::move(reads))));
  EXPECT_LT(to_seconds(max_round_trip_), 0.8);
  EXPECT_LT(to_seconds(get_time() - start), 40);
}

}  // namespace
}  // namespace floe::store
