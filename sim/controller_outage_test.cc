// Faults of the controllers and of etcd, after which an alarm's freeze must still survive the death of an idle node.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

using ControllerOutageTest = OutageTest;

TEST_F(ControllerOutageTest, IdleMajorityReboots) {
  for (const std::vector<NodeId>& victims : {std::vector{kNode1, kNode3, kNode4}, {kNode0, kNode1, kNode3, kNode4}}) {
    start_with_unsaved_writes(victims);
    reboot_nodes(victims);
    expect_completed(raise_alarm());
    expect_restored(victims);
  }
}

/// The parameters are the number of the five mains nodes that reboot, and the seconds until two of the nodes die.
class DeathAfterReboots : public OutageTest, public testing::WithParamInterface<std::tuple<size_t, int>> {};
INSTANTIATE_TEST_SUITE_P(, DeathAfterReboots, testing::Combine(testing::Values(2, 3), testing::Values(2, 6, 10, 14)));

// The ensemble must not shrink while the rebooted nodes wait for their readmission.
TEST_P(DeathAfterReboots, AlarmFreezesWithoutTheLeaderAndAnotherController) {
  const auto [reboot_count, seconds] = GetParam();
  options.node_count = 5;
  start_with_unsaved_writes({});
  const std::vector nodes{kNode4, kNode3, kNode0};
  reboot_nodes({nodes.begin(), nodes.begin() + static_cast<ptrdiff_t>(reboot_count)});
  run_for(std::chrono::seconds(seconds));
  ASSERT_NE(cluster->get_record().leader, kWriter);
  cluster->cut_power(kNode0);
  cluster->cut_power(kNode1);
  expect_completed(raise_alarm());
  expect_restored({});
}

TEST_F(ControllerOutageTest, IdleMajorityRebootsBesideAHungDisk) {
  options.node.deadline = 35s;
  start_with_unsaved_writes({});
  cluster->get_machine(kNode0).disk.get_options().sync_latency = 1h;
  reboot_nodes({kNode1, kNode3, kNode4});
  expect_completed(raise_alarm());
  cluster->get_machine(kNode0).disk.get_options() = options.world.disk;
  expect_restored({});
}

TEST_F(ControllerOutageTest, DisksOfThreeControllersHang) {
  options.node.deadline = 50s;
  start_with_unsaved_writes({});
  const std::vector nodes{kNode1, kNode3, kNode4};
  for (const NodeId node : nodes) {
    cluster->get_machine(node).disk.get_options().sync_latency = 1h;
  }
  expect_completed(raise_alarm());
  for (const NodeId node : nodes) {
    cluster->get_machine(node).disk.get_options() = options.world.disk;
  }
  expect_restored({});
}

TEST_F(ControllerOutageTest, WriterThatRebootsWithAllControllersIsNotDropped) {
  options.node.deadline = 1min;
  start_with_unsaved_writes({});
  expect_completed(start_cut());
  cluster_operator->set_entry_node(NodeId{7});
  store(NodeId{7}, first_page + 100, 3);
  run_for(1s);
  set_sync_latency(500ms);
  store(NodeId{6}, first_page + 101, 3);
  reboot_nodes({kNode0, kNode1, kNode2, kNode3, kNode4, NodeId{6}});
  EXPECT_NE(wait_for(raise_alarm()).outcome, wire::CutOutcome::kCompleted);
  EXPECT_EQ(get_probe_count("control.formation"), 1);
  EXPECT_TRUE(has_changed_since_base_cut(cluster->get_record(), NodeId{6}));
  EXPECT_FALSE(has_changed_since_base_cut(cluster->get_record(), NodeId{5}));
}

TEST_F(ControllerOutageTest, IdleNodeDiesAfterMostEtcdMembersHaveExited) {
  start_with_unsaved_writes({NodeId{7}});
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    cluster->get_machine(node).metadata.stop_all_members();
  }
  ASSERT_TRUE(wait_for_probe("control.formation"));
  run_for(5s);
  expect_freeze_without({NodeId{7}});
}

TEST_F(ControllerOutageTest, LeaderDiesWhileItReplacesTheEnsemble) {
  start_with_unsaved_writes({kNode0});
  const uint64_t ensemble_id = cluster->get_record().ensemble_id;
  cluster->get_machine(kNode4).metadata.stop_all_members();
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode1).get_record().ensemble_id != ensemble_id; }));
  cluster->cut_power(kNode0);
  const wire::CutReplyT reply = wait_for(raise_alarm());
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_LT(reply.seconds, to_seconds(kNodeTimeout));
  EXPECT_EQ(get_probe_count("control.formation"), 1);
  expect_restored({kNode0});
}

TEST_F(ControllerOutageTest, RackDiesAndAnotherControllerFails) {
  options.node_count = 24;
  const std::vector<NodeId> rack = {kNode3, kNode4, NodeId{5}};
  for (const bool is_reboot : {true, false}) {
    start_with_unsaved_writes(rack);
    std::vector<NodeId> controllers = subtract_nodes(cluster->get_record().controllers, rack);
    controllers.erase(controllers.begin(), controllers.begin() + 2);
    ASSERT_FALSE(contains_node(controllers, kWriter));
    for (const NodeId node : rack) {
      cluster->cut_power(node);
    }
    for (const NodeId node : controllers) {
      is_reboot ? reboot_nodes({node}) : cluster->get_machine(node).metadata.stop_all_members();
    }
    expect_completed(raise_alarm());
    ASSERT_EQ(get_probe_count("control.formation"), 1);
    expect_restored(rack);
  }
}

class LargeFormationTest : public OutageTest {
 protected:
  LargeFormationTest() { options.node_count = 48; }

  // Otherwise the other nodes could form a second leader while the new controllers are cut off.
  void expect_formation_sealed_beyond_one_rack() {
    const uint64_t ensemble_id = cluster->get_record().ensemble_id;
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : std::vector(cluster->get_record().controllers)) {
      cluster->get_machine(node).metadata.stop_all_members();
    }
    ASSERT_TRUE(wait_for_probe("control.formation"));
    const auto has_record = [&](NodeId node) {
      return cluster->get_replica(node).get_record().ensemble_id != ensemble_id;
    };
    EXPECT_GT(std::ranges::count_if(list_participants(cluster->get_record()), has_record), 48 / 8);
  }
};

TEST_F(LargeFormationTest, FormationOfALargeClusterIsSealedBeyondOneRack) {
  start_cluster();
  expect_formation_sealed_beyond_one_rack();
}

TEST_F(LargeFormationTest, FormationIsSealedBeyondOneRackOfAnEarlierRecord) {
  for (size_t index = 24; index < 48; ++index) {
    battery_nodes.push_back(to_node_id(index));
  }
  start_cluster();
  for (size_t index = 23; index < 48; ++index) {
    cluster->cut_power(to_node_id(index));
  }
  ASSERT_TRUE(wait_until([this] { return list_participants(cluster->get_record()).size() == 23; }));
  expect_formation_sealed_beyond_one_rack();
}

TEST_F(ControllerOutageTest, HungEtcdMemberIsReplaced) {
  start_with_unsaved_writes({kNode3, kNode4});
  cluster->get_machine(kNode1).metadata.hang_member(cluster->get_record().ensemble_id);
  run_for(10s);
  EXPECT_FALSE(contains_node(cluster->get_record().controllers, kNode1));
  expect_freeze_without({kNode3, kNode4});
}

TEST_F(ControllerOutageTest, RestoreRecordsTheNewAddressOfARestartedNode) {
  start_with_unsaved_writes({});
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cluster->get_node_options(kNode3).address = "moved:7000";
  reboot_nodes({kNode3});
  run_for(5s);
  const Generation generation = cluster->get_record().generation;
  wait_for(cluster_operator->thaw());
  ASSERT_GT(cluster->get_record().generation, generation);
  EXPECT_EQ(find_member(cluster->get_record(), kNode3)->address, "moved:7000");
}

TEST(ControllerChoiceTest, DetachedAndBatteryNodesGiveNoEighthAMajority) {
  ClusterRecord record;
  for (size_t index = 0; index < 200; ++index) {
    wire::MemberT& member = find_or_add_member(record, to_node_id(index));
    member.is_battery = index >= 100;
    member.state = index >= 24 && index < 100 ? wire::MemberState::kDetached : wire::MemberState::kActive;
  }
  const std::vector<NodeId> controllers = choose_controllers(record, list_attached_nodes(record));
  ASSERT_EQ(controllers.size(), 5);
  for (size_t last = 2; last < controllers.size(); ++last) {
    EXPECT_GE(to_index(controllers[last]) - to_index(controllers[last - 2]), 24 / 8);
  }
}

TEST(ControllerChoiceTest, SmallRackGetsNoMajority) {
  ClusterRecord record;
  for (size_t index = 0; index < 24; ++index) {
    find_or_add_member(record, to_node_id(index)).rack = index < 3 ? "small" : "large";
  }
  EXPECT_THAT(choose_controllers(record, list_attached_nodes(record)),
              testing::ElementsAre(kNode0, kNode1, kNode3, kNode4, NodeId{5}));
}

}  // namespace
}  // namespace floe::sim
