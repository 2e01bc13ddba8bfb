// Halt permits against thaws and restores.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Halt : public ScriptedCluster {
 protected:
  void start_frozen_cluster() {
    start_cluster();
    store(kNode1, first_page, 1);
    expect_completed(start_cut(wire::CutKind::kFreeze));
    run_for(1s);
  }
  bool request_permit(NodeId node) {
    return wait_for(cluster->call<wire::SafetyReplyT>(node, wire::SafetyRequestT{.will_halt = true})).is_safe;
  }
  void cancel_permit(NodeId node) {
    wait_for(cluster->call<wire::SafetyReplyT>(node, wire::SafetyRequestT{.cancels_halt = true}));
  }
  bool is_frozen() { return cluster->get_record().mode == wire::Mode::kFrozen; }
  void isolate_node(NodeId node) {
    cluster->get_cut_oracle().record_node_loss();
    get_fabric().isolate(node);
  }

  /// Requests a permit at every phase of the command, and expects that exactly one of the two succeeds.
  template <typename StartCommand>
  void expect_mutual_exclusion(StartCommand start_command) {
    std::set<bool> outcomes;
    for (Duration delay = 10us; delay < 200ms; delay = delay * 3 / 2) {
      start_frozen_cluster();
      auto command = start_command();
      run_for(delay);
      const bool has_permit = request_permit(kNode4);
      EXPECT_NE(static_cast<bool>(cluster->run(std::move(command), 5min)), has_permit) << to_seconds(delay);
      EXPECT_EQ(is_frozen(), has_permit) << to_seconds(delay);
      outcomes.insert(has_permit);
    }
    EXPECT_EQ(outcomes.size(), 2);
  }
};

TEST_F(Halt, PermitRacesAThaw) {
  expect_mutual_exclusion([this] { return cluster_operator->thaw(); });
}

TEST_F(Halt, PermitRacesARestore) {
  expect_mutual_exclusion([this] { return cluster_operator->restore(); });
}

TEST_F(Halt, PermitOutlastsTheLeaderUntilItIsCancelled) {
  start_frozen_cluster();
  cluster->pause(kNode0);
  ASSERT_TRUE(request_permit(kNode3));
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().leader != kNode0; }));
  cluster->resume(kNode0);
  run_for(5s);
  EXPECT_TRUE(cluster->run(cluster_operator->thaw(), 5min).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(is_frozen());
  cancel_permit(kNode3);
  wait_for(cluster_operator->thaw());
  store(kNode3, first_page, 2);
}

TEST_F(Halt, ThawWaitsForAPartitionedHomeThatHasTakenAPermit) {
  start_frozen_cluster();
  isolate_node(kNode3);
  Future<> thaw = cluster_operator->thaw();
  run_for(10s);
  EXPECT_TRUE(request_permit(kNode3));
  get_fabric().heal();
  EXPECT_TRUE(cluster->run(std::move(thaw), 5min).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(is_frozen());
}

TEST_F(Halt, ThawRestoresTheFreezeWithoutAMachineThatHasHalted) {
  start_frozen_cluster();
  ASSERT_TRUE(request_permit(kNode1));
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  wait_for(cluster_operator->thaw());
  EXPECT_FALSE(contains_node(list_participants(cluster->get_record()), kNode1));
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(Halt, ThawRestoresTheFreezeIfOnlyItsOwnPollFindsARestart) {
  for (Duration delay = 1ms; delay < 500ms; delay *= 2) {
    start_frozen_cluster();
    const Generation generation = cluster->get_record().generation;
    ASSERT_TRUE(request_permit(kNode1));
    cluster->get_cut_oracle().record_node_loss();
    cluster->crash(kNode1);
    cluster->start(kNode1);
    run_for(delay);
    wait_for(cluster_operator->thaw());
    EXPECT_EQ(cluster->get_record().generation, generation + 1) << to_seconds(delay);
  }
}

TEST_F(Halt, NodeThatIsPartitionedDuringAThawIsNotSafe) {
  start_frozen_cluster();
  cluster_operator->thaw().detach();
  ASSERT_TRUE(wait_until([this] { return !is_frozen(); }));
  isolate_node(kNode3);
  run_for(10s);
  EXPECT_FALSE(request_permit(kNode3));
}

TEST_F(Halt, SilentLaptopDelaysNoThawAndItsPermitStopsItsOwnWrites) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_frozen_cluster();
  const Generation generation = cluster->get_record().generation;
  isolate_node(kLaptop);
  wait_for(cluster_operator->thaw());
  ASSERT_TRUE(request_permit(kLaptop));
  get_fabric().heal();
  run_for(5s);
  Future<uint64_t> write = start_store(kLaptop, first_page, 2);
  run_for(10s);
  EXPECT_FALSE(write.is_ready());
  cancel_permit(kLaptop);
  wait_for(std::move(write));
  EXPECT_EQ(cluster->get_record().generation, generation);
}

TEST_F(Halt, ThawDoesNotAbandonTheFreezeOfExitingNodes) {
  start_cluster();
  store(kNode1, first_page, 1);
  std::vector<Future<>> exits = cluster->prepare_all_exits();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_alarmed; }));
  EXPECT_TRUE(cluster->run(cluster_operator->thaw(), 5min).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(cluster->run(wait_for_all(std::move(exits)), 5min));
  cycle_power();
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(Halt, AutomaticThawDoesNotRestartTheRestoreOfAPowerOn) {
  options.node.ups_urls = {"nut://simulated/ups"};
  options.world.metadata.latency = 100ms;
  start_cluster();
  cluster->get_world().ups.begin_outage();
  ASSERT_TRUE(wait_until([this] { return is_frozen(); }));
  run_for(1s);
  cluster->cut_all_power();
  cluster->get_world().ups.end_outage();
  run_for(1min);
  recover();
  EXPECT_EQ(cluster->get_record().generation, 2);
}

TEST_F(Halt, NodesWithAFailedAndAHungDiskMayHaltAfterAFreeze) {
  options.node_count = 7;
  start_cluster();
  store(kNode1, first_page, 1);
  constexpr NodeId kFailedNode{5};
  constexpr NodeId kHungNode{6};
  DiskOptions& failed_disk = cluster->get_machine(kFailedNode).disk.get_options();
  failed_disk.write_failure_probability = failed_disk.sync_failure_probability = 1;
  cluster->get_machine(kHungNode).disk.get_options().sync_latency = 1h;
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  run_for(1s);
  for (const NodeId node : {kFailedNode, kHungNode}) {
    EXPECT_TRUE(request_permit(node));
    EXPECT_TRUE(cluster->run(cluster->prepare_exit(node), 10s));
  }
}

TEST_F(Halt, NodeThatCannotSealAnUnpublishedFreezeGetsNoPermit) {
  start_cluster();
  store(kNode1, first_page, 1);
  start_cut(wire::CutKind::kFreeze).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_replica(kNode4).get_record().mode == wire::Mode::kFrozen; }));
  DiskOptions& disk = cluster->get_machine(kNode4).disk.get_options();
  disk.write_failure_probability = disk.sync_failure_probability = 1;
  isolate_node(kNode4);
  run_for(10s);
  const wire::SafetyRequestT request{.will_halt = true};
  EXPECT_TRUE(cluster->run(cluster->call<wire::SafetyReplyT>(kNode4, request)).has_error(ErrorCode::kSystem));
}

TEST_F(Halt, ThawRacesTheExitOfEveryNode) {
  for (Duration delay = 1ms; delay < 1s; delay = delay * 3 / 2) {
    start_cluster();
    store(kNode1, first_page, 1);
    std::vector<Future<>> exits = cluster->prepare_all_exits();
    ASSERT_TRUE(wait_until([this] { return is_frozen(); }));
    Future<uint64_t> write = start_store(kNode1, first_page, 2);
    run_for(delay);
    cluster_operator->thaw().detach();
    wait_for(wait_for_all(std::move(exits)));
    run_for(1s);
    const bool is_acknowledged = write.is_ready() && write.take_result();
    cycle_power();
    EXPECT_EQ(load(kNode2, first_page), is_acknowledged ? 2 : 1) << to_seconds(delay);
  }
}

}  // namespace
}  // namespace floe::sim
