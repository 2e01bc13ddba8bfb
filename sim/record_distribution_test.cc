// How the versions of the cluster record reach the nodes.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using RecordDistributionTest = ScriptedCluster;

TEST_F(RecordDistributionTest, DetachOfTheLeaderSendsTheWholeRecordOnlyToControllers) {
  options.node_count = 100;
  start_cluster();
  store(kNode0, first_page, 1);
  run_for(1s);
  const NodeId observed_node{33};  // Its relay gives it every broadcast.
  size_t max_packet_size = 0;
  get_fabric().set_observer([&](NodeId /*sender*/, NodeId receiver, Lane lane, const Packet& packet) {
    if (receiver == observed_node && lane == Lane::kControl) {
      max_packet_size = std::max(max_packet_size, packet.header.size());
    }
  });
  cluster_operator->set_entry_node(NodeId{50});
  expect_detached(cluster_operator->detach({.nodes = {kNode0, kNode1}}));
  get_fabric().set_observer(nullptr);
  EXPECT_LT(max_packet_size, wire::serialize(cluster->get_record()).size() / 3);
  EXPECT_EQ(get_probe_count("control.record_delta_missed"), 0);
}

TEST_F(RecordDistributionTest, NodeThatMissedAJoinFetchesWhatADeltaOmits) {
  const NodeId laptop{5};
  options.node_count = 6;
  battery_nodes = {laptop};
  start_cluster();
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(laptop);
  run_for(3s);
  const NodeId new_node = cluster->add_checked_node();
  cluster->start(new_node);
  ASSERT_TRUE(wait_for_probe("control.join"));
  ASSERT_TRUE(wait_until([&] { return !contains_node(list_participants(cluster->get_record()), laptop); }));
  run_for(5s);
  call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {laptop}});
  cluster->resume(laptop);
  run_for(100ms);
  EXPECT_GT(get_probe_count("control.record_delta_missed"), 0);
  EXPECT_TRUE(cluster->run(cluster->call(laptop, wire::PingRequestT{})).has_error(ErrorCode::kDisconnected));
}

// Too slow for every run: --gtest_also_run_disabled_tests.
TEST_F(RecordDistributionTest, DISABLED_ThousandNodesStartOnSlowLinksWithOneLeader) {
  options.node_count = 1000;
  options.world.network.bytes_per_second = 12'500'000;
  const uint64_t election_count = get_probe_counts().at("control.election");
  cluster.emplace(options);
  cluster->start_all();
  ASSERT_TRUE(cluster->get_scheduler().run_until([this] { return cluster->is_serving(NodeId{999}); }, 30s));
  EXPECT_EQ(get_probe_counts().at("control.election"), election_count);
  EXPECT_EQ(cluster->get_record().generation, 1);
}

}  // namespace
}  // namespace floe::sim
