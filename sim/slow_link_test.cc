// Freezes, restores and elections while Floe's own traffic fills a slow link.
#include "sim/outage_fixture.h"
#include "store/simulated_cluster.h"

namespace floe::sim {
namespace {

using store::make_node_range;
using testing::HasSubstr;
using testing::Not;

class SlowLinkTest : public OutageTest {
 protected:
  static constexpr uint64_t kSlicePageCount = 1200;

  void start_with_slow_disks(size_t node_count) {
    options.node_count = node_count;
    options.node.is_compression_enabled = false;
    options.world.network.bytes_per_second = 25'000'000;
    options.world.disk.bytes_per_second = 3'000'000;
    start_cluster(node_count * kSlicePageCount);
  }
  PageRun get_slice(NodeId node) const { return {first_page + to_index(node) * kSlicePageCount, kSlicePageCount}; }
  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }
};

/// The parameters are the depth of the uplink's queue in milliseconds, and the first node of its rack.
class SlowUplinkFreezeTest : public SlowLinkTest, public testing::WithParamInterface<std::tuple<int, size_t>> {};
INSTANTIATE_TEST_SUITE_P(, SlowUplinkFreezeTest,
                         testing::Combine(testing::Values(100, 2500, 6000), testing::Values(0, 21)));

// L707: the rack's pages and their parity need half of the deadline. It has the leader, or no controller.
TEST_P(SlowUplinkFreezeTest, FreezeCompletes) {
  const auto [queue_milliseconds, first_index] = GetParam();
  options.node.deadline = 62s;
  start_with_slow_disks(24);
  const std::vector<NodeId> rack = make_node_range(first_index, first_index + 3);
  for (const NodeId node : rack) {
    store_pages(node, get_slice(node), 1);
  }
  cluster_operator->set_entry_node(NodeId{10});
  get_fabric().add_rack_uplink(rack, 600'000, queue_milliseconds * 1ms);
  const wire::CutReplyT reply = wait_for(raise_alarm());
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  RecordProperty("virtual_seconds", fmt::format("{:.2f}", reply.seconds));
}

// H716
TEST_F(SlowLinkTest, RestoreWithoutARackKeepsTheLeader) {
  start_with_slow_disks(32);
  for (const NodeId node : make_node_range(0, 32)) {
    store_pages(node, get_slice(node), 1);
  }
  expect_completed(start_cut());
  for (size_t first_index = 0; first_index < 32; first_index += 4) {
    get_fabric().add_rack_uplink(make_node_range(first_index, first_index + 4), 2'500'000, 1600ms);
  }
  cluster->get_cut_oracle().record_node_loss();
  const std::vector<NodeId> lost_nodes = make_node_range(28, 32);
  for (const NodeId node : lost_nodes) {
    cluster->cut_power(node);
  }
  run_for(2s);
  wait_for(cluster_operator->restore({.absent_nodes = lost_nodes}));
  const uint64_t term = cluster->get_record().term;
  for (int index = 0; index < 45; ++index) {
    run_for(1s);
    const wire::StatusReplyT status = get_status();
    ASSERT_EQ(status.state, wire::ClusterState::kRunning) << status.reason;
    for (size_t node_index = 0; node_index < 28; ++node_index) {
      ASSERT_EQ(status.nodes.at(node_index)->state, wire::NodeState::kActive) << "node " << node_index;
    }
  }
  EXPECT_EQ(cluster->get_record().term, term);
}

// H716
TEST_F(SlowLinkTest, StatusAdvisesNoRestoreWhileTheControllersAnswerLate) {
  start_cluster();
  cluster_operator->set_entry_node(NodeId{7});
  get_fabric().get_options().jitter = 1s;
  cluster->pause(kNode0);
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(get_status().reason, Not(HasSubstr("floe restore")));
  }
}

// H716
TEST_F(SlowLinkTest, StatusAdvisesARestoreOnlyAfterTheNodeTimeout) {
  start_cluster();
  const std::vector<NodeId> controllers = cluster->get_record().controllers;
  cluster_operator->set_entry_node(subtract_nodes(make_node_range(0, options.node_count), controllers).front());
  cluster->get_cut_oracle().record_node_loss();
  for (const NodeId node : controllers) {
    cluster->cut_power(node);
  }
  run_for(5s);
  EXPECT_THAT(get_status().reason,
              testing::AllOf(HasSubstr("too few of the controllers"), Not(HasSubstr("floe restore"))));
  run_for(kNodeTimeout);
  EXPECT_THAT(get_status().reason, HasSubstr("floe restore --without"));
}

}  // namespace
}  // namespace floe::sim
