// Nodes without unsaved writes fail at each instant of a view change.
#include "control/timing.h"
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

constexpr NodeId kLeavingNode{7};

enum class Fault : uint8_t { kPowerCut, kReboot };

/// The parameters are the victim, its fault, and the time from the opening of the view change in microseconds.
class FaultInViewChange : public OutageTest, public testing::WithParamInterface<std::tuple<NodeId, Fault, int>> {
 protected:
  const NodeId victim = std::get<NodeId>(GetParam());

  PageRun get_detached_run(uint64_t chunk) const { return {first_page + chunk * kChunkPageCount + 100, 2}; }

  void write_on_leaving_node() {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store_pages(kLeavingNode, get_detached_run(chunk), 3);
    }
  }
  void fail_victim_and_freeze() {
    ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
    run_for(std::chrono::microseconds(std::get<int>(GetParam())));
    cluster->cut_power(victim);
    if (std::get<Fault>(GetParam()) == Fault::kReboot) {
      cluster->start(victim);
    }
    expect_frozen(raise_alarm());
    expect_restored({victim});
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      expect_pages(kWriter, get_detached_run(chunk), 3);
    }
  }
};

// The victims are the leader, a controller and an idle home.
INSTANTIATE_TEST_SUITE_P(, FaultInViewChange,
                         testing::Combine(testing::Values(kNode0, kNode3, NodeId{6}),
                                          testing::Values(Fault::kPowerCut, Fault::kReboot),
                                          testing::Values(0, 1000, 2000, 4000, 8000, 16000)));

TEST_P(FaultInViewChange, Detach) {
  start_with_unsaved_writes({victim});
  write_on_leaving_node();
  cluster_operator->detach({.nodes = {kLeavingNode}}).detach();
  fail_victim_and_freeze();
}

TEST_P(FaultInViewChange, Join) {
  start_with_unsaved_writes({victim});
  write_on_leaving_node();
  expect_detached(cluster_operator->detach({.nodes = {kLeavingNode}}));
  reboot_nodes({kLeavingNode});
  fail_victim_and_freeze();
}

TEST_P(FaultInViewChange, Readmission) {
  start_with_unsaved_writes({victim});
  write_on_leaving_node();
  ASSERT_TRUE(wait_for_probe("control.manifest_published") &&
              wait_until([this] { return !has_changed_since_base_cut(cluster->get_record(), kLeavingNode); }));
  reboot_nodes({kLeavingNode});
  fail_victim_and_freeze();
}

class DeathDuringReassignment : public OutageTest {
 protected:
  /// Returns once the directory has begun to move.
  void start_detach() {
    const PageIndex page = find_page(kLeavingNode);
    detach = cluster_operator->detach({.nodes = {kLeavingNode}});
    ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
    ASSERT_TRUE(wait_until([&] { return get_space(kWriter).get_homes().get_page_home(page) != kLeavingNode; }));
  }

  std::optional<Future<wire::DetachReplyT>> detach;
};

TEST_F(DeathDuringReassignment, AlarmFreezesWithoutTheDeadNode) {
  options.node.deadline = 30s;
  start_with_unsaved_writes({kNode3});
  start_detach();
  expect_freeze_without({kNode3});
}

TEST_F(DeathDuringReassignment, AlarmFreezesWithoutTheLeavingWriter) {
  start_with_unsaved_writes({kLeavingNode});
  store(kLeavingNode, first_page + 100, 3);
  start_detach();
  expect_freeze_without({kLeavingNode});
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

// The laptop has no fragments to evacuate, so it departs first.
TEST_F(DeathDuringReassignment, AlarmFreezesWithoutADrainedWriterThatDepartsLater) {
  constexpr NodeId kDrainedNode{6};
  battery_nodes = {kLeavingNode};
  options.world.disk.bytes_per_second = 400'000;
  start_with_unsaved_writes({kDrainedNode});
  expect_completed(start_cut());
  store_pages(kLeavingNode, {first_page + 200, 8}, 3);
  store(kDrainedNode, first_page + 100, 3);
  cluster_operator->detach({.nodes = {kDrainedNode, kLeavingNode}}).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  ASSERT_THAT(cluster->get_record().departing_nodes, testing::ElementsAre(kLeavingNode));
  expect_freeze_without({kDrainedNode});
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

// The leader drops only nodes that it cannot reach, so the others must reach this one through the leader.
TEST_F(DeathDuringReassignment, AlarmFreezesWithANodeThatReachesOnlyTheLeader) {
  constexpr NodeId kIsolatedNode{5};
  options.node.deadline = 30s;
  options.world.network.relay_delay = kRelayFailoverTime;
  start_with_unsaved_writes({kNode3, kIsolatedNode});
  store(kIsolatedNode, first_page + 100, 3);
  get_fabric().isolate(kIsolatedNode);
  get_fabric().unblock(kNode0, kIsolatedNode);
  get_fabric().unblock(kIsolatedNode, kNode0);
  cluster->cut_power(kNode3);

  expect_frozen(raise_alarm());
  expect_restored({kNode3, kIsolatedNode});
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

TEST_F(DeathDuringReassignment, DetachEndsWithoutAnAlarm) {
  start_with_unsaved_writes({kNode3});
  store(kLeavingNode, find_page(kNode3) + 100, 3);
  const PageIndex page = find_page(kNode3) + 100;
  start_detach();
  cluster->cut_power(kNode3);
  expect_detached(*std::move(detach));
  EXPECT_EQ(load(kWriter, page), 3);
  expect_pages(kWriter, get_saved_run(kNode3), 1);
  EXPECT_EQ(get_probe_count("control.restore"), 0);
}

TEST_F(DeathDuringReassignment, SilentWriterStallsItUntilItReturns) {
  start_with_unsaved_writes({});
  store(kLeavingNode, first_page + 100, 3);
  start_detach();
  cluster->pause(kWriter);
  run_for(2 * kNodeTimeout);
  cluster->resume(kWriter);
  EXPECT_EQ(load(kNode3, first_page + 100), 3);
  expect_pages(kNode3, get_unsaved_run(0), 2);
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
}

TEST_F(OutageTest, NodeThatRebootsBeforeItSealsItsJoinCostsNoRedundancy) {
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}};
  start_with_unsaved_writes(victims);
  const NodeId new_node = cluster->add_checked_node();
  cluster->start(new_node);
  ASSERT_TRUE(wait_until([&] { return contains_node(list_participants(cluster->get_record()), new_node); }));
  reboot_nodes({new_node});
  run_for(100ms);
  expect_freeze_without(victims);
}

TEST_F(OutageTest, DetachKeepsTheReadCopiesOfOwnersThatStay) {
  start_with_unsaved_writes({kNode3});
  const uint64_t resident_count = get_space(kNode3).get_resident_count();
  expect_detached(cluster_operator->detach({.nodes = {kLeavingNode}}));
  EXPECT_GE(get_space(kNode3).get_resident_count(), kChunkCount * get_unsaved_run(0).count);
  EXPECT_LE(get_space(kNode3).get_resident_count(), resident_count);
  store(kWriter, first_page, 4);
  EXPECT_EQ(load(kNode3, first_page), 4);
}

/// The parameters are whether the dying laptop is leaving too, and the time from the opening in microseconds.
class LaptopCascade : public OutageTest, public testing::WithParamInterface<std::tuple<bool, int>> {};
INSTANTIATE_TEST_SUITE_P(, LaptopCascade, testing::Combine(testing::Bool(), testing::Values(0, 400, 1000, 3000, 9000)));

TEST_P(LaptopCascade, AlarmFreezesWithoutTheDeadLaptop) {
  constexpr NodeId kDyingLaptop{6};
  const auto [is_leaving, delay] = GetParam();
  battery_nodes = {kDyingLaptop, kLeavingNode};
  start_with_unsaved_writes({});
  expect_pages(kDyingLaptop, get_unsaved_run(0), 2);
  expect_pages(kLeavingNode, get_unsaved_run(1), 2);
  cluster_operator->detach({.nodes = is_leaving ? battery_nodes : std::vector{kLeavingNode}}).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  run_for(std::chrono::microseconds(delay));
  cluster->cut_power(kDyingLaptop);
  expect_frozen(raise_alarm());
  expect_restored({});
}

}  // namespace
}  // namespace floe::sim
