// The predicted freeze time is an upper estimate, and within 30% of the real time.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

struct Load {
  size_t node_count = 0;
  size_t writer_count = 0;
  uint64_t disk_rate = 0;
  uint64_t link_rate = 0;
  uint64_t total_page_count = 0;
  /// The first disks have room for almost nothing.
  size_t small_disk_count = 0;
};

Future<wire::StepResult> sleep_through_step(Clock& clock) {
  co_await sleep_for(clock, 4s);
  co_return wire::StepResult::kNext;
}

class FreezePredictionTest : public ScriptedCluster {
 protected:
  void expect_prediction_holds() {
    const double predicted_seconds = call<wire::StatusReplyT>(wire::StatusRequestT{}).predicted_freeze_seconds;
    const TimePoint start_time = cluster->get_scheduler().now();
    expect_completed(start_cut(wire::CutKind::kFreeze));
    const double seconds = to_seconds(cluster->get_scheduler().now() - start_time);
    EXPECT_GE(predicted_seconds, seconds);
    EXPECT_LE(predicted_seconds, 1.3 * seconds);
  }
};

class FlushPredictionTest : public FreezePredictionTest, public testing::WithParamInterface<Load> {};

TEST_P(FlushPredictionTest, FollowsTheBottleneck) {
  const Load& load = GetParam();
  options.node_count = load.node_count;
  options.world.disk.bytes_per_second = load.disk_rate;
  options.world.disk.sync_latency = 2ms;
  options.world.network.bytes_per_second = load.link_rate;
  start_cluster();
  for (size_t index = 0; index < load.small_disk_count; ++index) {
    cluster->get_machine(to_node_id(index)).disk.get_options().capacity = 64 << 10;
  }
  run_for(1s);
  const uint64_t page_count = load.total_page_count / load.writer_count;
  for (size_t index = 0; index < load.writer_count; ++index) {
    store_pages(to_node_id(load.node_count - 1 - index), {first_page + index * page_count, page_count}, 1);
  }
  run_for(1s);
  expect_prediction_holds();
}

constexpr uint64_t kMegabyte = 1'000'000;
INSTANTIATE_TEST_SUITE_P(
    Loads, FlushPredictionTest,
    testing::Values(Load{1, 1, 2 * kMegabyte, 10 * kMegabyte, 1500}, Load{3, 3, 2 * kMegabyte, 20 * kMegabyte, 1500},
                    Load{5, 1, 1 * kMegabyte, 8 * kMegabyte, 2000}, Load{8, 2, 1 * kMegabyte, 8 * kMegabyte, 3000, 3},
                    Load{9, 3, 3 * kMegabyte, 2 * kMegabyte, 4000}, Load{11, 4, 1 * kMegabyte, 8 * kMegabyte, 5000},
                    Load{16, 1, 1 * kMegabyte, 8 * kMegabyte, 5000}, Load{20, 20, 1 * kMegabyte, 8 * kMegabyte, 10000},
                    Load{40, 1, 1 * kMegabyte, 25 * kMegabyte, 14000}));

/// The parameters are whether the pages compress, and the pages of the second cut. The first has 4,000.
class ExpectedFreezeTest : public FreezePredictionTest,
                           public testing::WithParamInterface<std::tuple<bool, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(, ExpectedFreezeTest, testing::Combine(testing::Bool(), testing::Values(2000, 4000, 12000)));

TEST_P(ExpectedFreezeTest, FollowsTheLastLargeCutAcrossAChangeOfLeader) {
  const auto [is_compressed, page_count] = GetParam();
  options.node.deadline = 4min;
  options.node.is_compression_enabled = is_compressed;
  options.world.disk.bytes_per_second = kMegabyte;
  options.world.disk.sync_latency = 2ms;
  start_cluster();
  cluster_operator->set_entry_node(kNode3);
  store_pages(kNode3, {first_page, 4000}, 1);
  expect_completed(start_cut());
  expect_completed(start_cut());
  cluster->pause(kNode0);
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().leader != kNode0; }));
  cluster->resume(kNode0);
  run_for(3s);
  store_pages(kNode3, {first_page, page_count}, 2);
  run_for(300ms);

  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  const double seconds = wait_for(start_cut(wire::CutKind::kFreeze)).seconds;

  EXPECT_GE(status.expected_freeze_seconds, seconds);
  EXPECT_LE(status.expected_freeze_seconds, 2 * seconds);
  EXPECT_LE(status.expected_freeze_seconds, status.predicted_freeze_seconds);
  EXPECT_EQ(status.predicted_freeze_seconds > 4 * seconds, is_compressed);
}

TEST_F(FreezePredictionTest, RecoversFromLowStartUpProbesBeforeTheFirstFreeze) {
  options.node_count = 12;
  options.world.disk.bytes_per_second = kMegabyte;
  options.world.disk.sync_latency = 2ms;
  options.world.network.bytes_per_second = kMegabyte / 3;
  start_cluster();
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).network.set_rate(3 * kMegabyte);
  }
  // Only commits measure the commit time. That of the slow links would add 6% to the prediction, whatever the probes
  // find.
  call<wire::RegionT>(wire::OpenRegionRequestT{.name = "other", .size = kPageSize});
  call(wire::DeleteRegionRequestT{.name = "other"});
  for (size_t index = 0; index < options.node_count; ++index) {
    store_pages(to_node_id(index), {first_page + index * 500, 500}, 1);
  }
  run_for(5s);
  expect_prediction_holds();
}

/// The parameter is the node count.
class DegradedFlushTest : public ScriptedCluster, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, DegradedFlushTest, testing::Values(5, 6, 8));

// The prediction assumes that every disk works. The dirty bound must also cover the narrower stripes without two.
TEST_P(DegradedFlushTest, MeetsTheDeadlineWithoutTheLeadersDiskAndAnIdleNode) {
  constexpr uint64_t kPageCount = 5000;  // Three writers together reach the dirty limit.
  options.node_count = GetParam();
  options.world.disk.bytes_per_second = 300'000;
  options.world.disk.sync_latency = 2ms;
  options.world.network.bytes_per_second = 4 * kMegabyte;
  start_cluster();
  cluster_operator->set_entry_node(kNode2);
  expect_completed(start_cut());
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    store_pages(node, {first_page + (to_index(node) - 1) * kPageCount, kPageCount}, 1);
  }
  const double predicted_seconds = call<wire::StatusReplyT>(wire::StatusRequestT{}).predicted_degraded_freeze_seconds;
  const TimePoint start_time = cluster->get_scheduler().now();
  cluster->get_cut_oracle().record_node_loss();
  SimulatedMachine& leader = cluster->get_machine(kNode0);
  leader.disk.get_options().write_failure_probability = leader.disk.get_options().sync_failure_probability = 1;
  leader.metadata.stop_all_members();
  cluster->cut_power(kNode4);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  // The leader's lease and its election take up to 9.3 s.
  EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), predicted_seconds + 9.3);
  EXPECT_GT(predicted_seconds, 0);
}

TEST_F(FreezePredictionTest, ExpectedTimeOmitsThePagesThatEachCutDiscards) {
  options.node.deadline = 4min;
  options.world.disk.bytes_per_second = kMegabyte;
  options.world.disk.sync_latency = 2ms;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine.clock);
  };
  start_cluster();
  run_job({kNode1, kNode2});
  const Connection connection = wait_for(cluster->attach(kNode3));
  const PageRun scratch_pages{first_page, 8000};
  for (const uint64_t value : {1, 2}) {
    store_pages(kNode3, {first_page, 12000}, value);
    run_for(1s);
    const double expected_seconds = call<wire::StatusReplyT>(wire::StatusRequestT{}).expected_freeze_seconds;
    const TimePoint start_time = cluster->get_scheduler().now();
    Future<wire::CutReplyT> cut = start_cut();
    run_for(50ms);
    cluster->get_memory_oracle().begin_discard(connection.generation, scratch_pages, true);
    wait_for(cluster->call(connection, wire::DiscardMemoryRequestT{.offset = scratch_pages.first * kPageSize,
                                                                   .size = scratch_pages.get_byte_count()}));
    expect_completed(std::move(cut));
    const double seconds = to_seconds(cluster->get_scheduler().now() - start_time);
    EXPECT_GE(expected_seconds, seconds);
    EXPECT_EQ(expected_seconds < 1.5 * seconds, value == 2) << expected_seconds << " s, and really " << seconds << " s";
  }
}

TEST_F(FreezePredictionTest, CountsOnlyTheRestOfAStep) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine.clock);
  };
  start_cluster();
  run_job({kNode1, kNode2});
  for (const Duration delay : {9s, 1s, 2s, 6s}) {
    run_for(delay);
    expect_prediction_holds();
    wait_for(cluster_operator->thaw());
  }
}

}  // namespace
}  // namespace floe::sim
