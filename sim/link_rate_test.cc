// The link rates behind the dirty limits and the prediction are those that a freeze gets.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class LinkRateTest : public ScriptedCluster {
 protected:
  double get_predicted_seconds() { return call<wire::StatusReplyT>(wire::StatusRequestT{}).predicted_freeze_seconds; }
};

/// The parameter is the seconds between the starts of two writers.
class SharedUplinkTest : public LinkRateTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kSlicePageCount = 8192;

  /// Every `index_step`-th node from `first_index` on is behind the uplink.
  void start_with_uplink(size_t first_index, size_t index_step) {
    options.node_count = 12;
    options.node.deadline = 10s;
    options.world.network.bytes_per_second = 25'000'000;
    options.world.network.uplink_bytes_per_second = 3'000'000;
    for (size_t index = first_index; index < options.node_count; index += index_step) {
      options.world.network.uplink_nodes.insert(to_node_id(index));
    }
    start_cluster(options.node_count * kSlicePageCount);
  }

  void expect_freeze_of_full_limits() {
    for (const uint64_t percentage : {55, 85}) {
      for (const NodeId node : options.world.network.uplink_nodes) {
        const uint64_t page_count = get_space(node).get_writeback().get_credit_count() * percentage / 100;
        store_pages(node, {first_page + to_index(node) * kSlicePageCount, std::min(page_count, kSlicePageCount)}, 1);
        run_for(GetParam() * 1s);
      }
    }
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
  }
};

Future<> contend_for_pages(SimulatedMachine& machine, ClientThread thread, PageRun run) {
  for (uint64_t index = 0;; ++index) {
    co_await machine.mapping.store(thread, (run.first + index % run.count) * kPageSize, index + 1);
    if (index % run.count == 0) {
      co_await sleep_for(machine.clock, 20ms);
    }
  }
}

TEST_P(SharedUplinkTest, WritersShareItsRate) {
  start_with_uplink(7, 1);
  expect_freeze_of_full_limits();
}

TEST_P(SharedUplinkTest, WritersWithAlternatingIdsShareItsRate) {
  start_with_uplink(1, 2);
  expect_freeze_of_full_limits();
}

TEST_P(SharedUplinkTest, PageTransfersInsideTheRackDoNotHideIt) {
  start_with_uplink(7, 1);
  for (const NodeId node : options.world.network.uplink_nodes) {
    contend_for_pages(cluster->get_machine(node), make_thread(node),
                      {first_page + to_index(node) / 2 * kChunkPageCount, 64})
        .detach();
  }
  expect_freeze_of_full_limits();
}

INSTANTIATE_TEST_SUITE_P(StartSeconds, SharedUplinkTest, testing::Values(0, 1, 3));

TEST_F(LinkRateTest, ThrottledWriterRegainsItsLimitAfterASlowVerification) {
  constexpr uint64_t kPageCount = 16000;
  options.node.deadline = 20s;
  options.world.network.bytes_per_second = 25'000'000;
  start_cluster(kPageCount);
  const auto get_limit = [this] { return get_space(kNode1).get_writeback().get_credit_count(); };
  const uint64_t initial_limit = get_limit();
  cluster->get_machine(kNode1).network.set_rate(300'000);
  store_pages(kNode1, {first_page, kPageCount / 2}, 1);
  ASSERT_TRUE(wait_until([&] { return get_limit() < initial_limit / 10; }));
  cluster->get_machine(kNode1).network.set_rate(0);  // The excess is written back too fast to be a sample.
  for (uint64_t value = 2; value < 30; ++value) {
    store_pages(kNode1, {first_page, kPageCount}, value);
    run_for(1s);
  }
  EXPECT_GT(get_limit(), kPageCount);
}

// H1011
TEST_F(LinkRateTest, CheckpointAtOverHalfTheRateLowersTheLimitAtItsEnd) {
  constexpr uint64_t kPageCount = 6000;
  options.node_count = 14;
  options.world.network.bytes_per_second = 4'000'000;
  start_cluster();
  const auto get_rate = [this] { return cluster->find_participant(kNode1)->get_store().get_drain_rate(); };
  store_pages(kNode1, {first_page, kPageCount}, 1);
  run_for(5s);
  const double initial_rate = get_rate();
  cluster->get_machine(kNode1).network.set_rate(2'600'000);
  Future<wire::CutReplyT> checkpoint = start_cut();
  run_for(7s);
  EXPECT_GT(get_rate(), 0.95 * initial_rate);
  expect_completed(std::move(checkpoint));
  run_for(2s);
  EXPECT_LT(get_rate(), 2'700'000);
}

// H1012
TEST_F(LinkRateTest, RatesThatAPowerOnHasLoweredRecoverBeforeAWriterNeedsThem) {
  constexpr NodeId kSlowNode{6};
  constexpr uint64_t kSlowRate = 1'000'000;
  options.node_count = 14;
  options.node.deadline = 20s;
  options.world.network.bytes_per_second = 25'000'000;
  start_cluster();
  const auto count_slow_nodes = [this] {
    return std::ranges::count_if(cluster->get_world().get_node_ids(), [this](NodeId node) {
      return cluster->find_participant(node)->get_store().get_drain_rate() < 10 * kSlowRate;
    });
  };
  expect_completed(start_cut());
  cluster->cut_all_power();
  cluster->get_machine(kSlowNode).network.set_rate(kSlowRate);
  recover();
  ASSERT_GT(count_slow_nodes(), 1);  // The nodes that have probed their links against it.
  run_for(12s);
  EXPECT_EQ(count_slow_nodes(), 1);
  cluster->get_machine(kSlowNode).network.set_rate(0);
  run_for(25s);
  EXPECT_EQ(count_slow_nodes(), 0);
}

TEST_F(LinkRateTest, FirstLimitOfALaptopCountsEveryCopyOfAPage) {
  constexpr uint64_t kLinkRate = 2'000'000;
  options.node_count = 4;
  options.node.deadline = 60s;
  options.world.network.bytes_per_second = kLinkRate;
  battery_nodes = {kNode3};
  start_cluster();
  run_for(2s);
  const uint64_t limit = get_space(kNode3).get_writeback().get_credit_count();
  const double flush_seconds = static_cast<double>(3 * limit * kPageSize) / kLinkRate;
  EXPECT_LT(flush_seconds, to_seconds(SimulatedPowerSupply::kSuspendDelay) / 2);
  EXPECT_GT(flush_seconds, to_seconds(SimulatedPowerSupply::kSuspendDelay) / 6);

  store_pages(kNode3, {first_page, limit * 7 / 8}, 1);
  cluster->get_machine(kNode3).power.announce_suspend(true).detach();
  run_for(SimulatedPowerSupply::kSuspendDelay);
  EXPECT_TRUE(has_left(*find_member(cluster->get_record(), kNode3)));
}

TEST_F(LinkRateTest, StartingNodesDoNotInflateThePrediction) {
  start_cluster();
  store_pages(kNode1, {first_page, 1000}, 1);
  const auto expect_short_predictions = [this](const char* phase) {
    for (int index = 0; index < 1000; ++index) {
      ASSERT_LT(get_predicted_seconds(), 2) << phase << " " << index;
      run_for(5ms);
    }
  };
  cluster_operator->join(false, false);
  expect_short_predictions("join");
  expect_completed(start_cut());
  store_pages(kNode1, {first_page, 1000}, 2);
  cluster->crash(kNode4);
  cluster->start(kNode4);
  expect_short_predictions("restart");
  cluster_operator->set_entry_node(kNode1);
  cluster->pause(kNode0);
  expect_short_predictions("election");
}

}  // namespace
}  // namespace floe::sim
