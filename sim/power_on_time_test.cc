// What a power-on without some nodes does after the node timeout.
#include "control/timing.h"
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class PowerOnTimeTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kPageCount = 4096;

  PowerOnTimeTest() { options.node_count = 24; }

  TimePoint get_time() { return cluster->get_scheduler().now(); }
  /// Returns a holder of the set `set_index` that is no controller and differs from `other_node`.
  NodeId select_holder(size_t set_index, NodeId other_node = NodeId::kNone) {
    const ClusterRecord& record = cluster->get_record();
    const std::vector<NodeId> nodes =
        subtract_nodes(list_writable_sets(*record.placement).at(set_index), record.controllers);
    return nodes.back() != other_node ? nodes.back() : nodes.front();
  }
  void start_and_freeze() {
    start_cluster();
    for (const NodeId node : {kNode0, kNode1}) {
      store_pages(node, {first_page + to_index(node) * kPageCount / 2, kPageCount / 2}, 1);
    }
    expect_completed(start_cut(wire::CutKind::kFreeze));
  }
  void power_on_without(const std::vector<NodeId>& lost_nodes) {
    cluster->cut_all_power();
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), lost_nodes)) {
      cluster->start(node);
    }
  }
  void wait_for_mode(wire::Mode mode) {
    ASSERT_TRUE(wait_until([&] { return cluster->get_record().mode == mode; }));
  }
  void expect_restored() {
    ASSERT_TRUE(cluster->wait_until_running());
    expect_pages(kNode0, {first_page, kPageCount}, 1);
  }
  /// Returns the bytes that the disks read during a restore without `lost_nodes`.
  uint64_t count_restore_read_bytes(const std::vector<NodeId>& lost_nodes) {
    const auto sum_read_bytes = [&] {
      uint64_t byte_count = 0;
      for (const NodeId node : cluster->get_world().get_node_ids()) {
        byte_count += cluster->get_machine(node).disk.get_counters().read_bytes;
      }
      return byte_count;
    };
    power_on_without(lost_nodes);
    wait_for_mode(wire::Mode::kRestoring);
    const uint64_t initial_count = sum_read_bytes();
    wait_for_mode(wire::Mode::kRunning);
    return sum_read_bytes() - initial_count;
  }
};

TEST_F(PowerOnTimeTest, WaitsForNoLeaseAfterTheNodeTimeout) {
  start_and_freeze();
  const TimePoint start_time = get_time();
  power_on_without({select_holder(0), select_holder(1)});
  ASSERT_TRUE(wait_for_probe("control.formation"));
  EXPECT_GE(get_time() - start_time, kNodeTimeout);
  const TimePoint formation_time = get_time();
  wait_for_mode(wire::Mode::kRunning);
  EXPECT_LT(get_time() - formation_time, kAnswerTimeout + 1s);
  expect_restored();
}

// The controllers' members run until the formation, so its leader cannot know when the last lease was granted.
TEST_F(PowerOnTimeTest, WaitsForALeaseIfAVoterRanAMemberUntilItsPromise) {
  start_and_freeze();
  const std::vector<NodeId> controllers = cluster->get_record().controllers;
  const NodeId silent_node = select_holder(0);
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(silent_node);
  for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {silent_node, controllers.back()})) {
    cluster->cut_power(node);
    cluster->start(node);
  }
  ASSERT_TRUE(wait_for_probe("control.formation"));
  const TimePoint formation_time = get_time();
  const Future<wire::RestoreReplyT> restore = cluster_operator->restore({.absent_nodes = {silent_node}});
  wait_for_mode(wire::Mode::kRestoring);
  EXPECT_GE(get_time() - formation_time, get_lease_time(kNodeTimeout, options.node_count));
}

// The excluded controllers are a majority, which may have granted leases until the operator stopped them.
TEST_F(PowerOnTimeTest, WaitsForALeaseAfterAFormationWithoutMostControllers) {
  start_and_freeze();
  std::vector<NodeId> absent_nodes = cluster->get_record().controllers;
  absent_nodes = {absent_nodes.end() - 3, absent_nodes.end()};
  power_on_without(absent_nodes);
  run_for(kNodeTimeout);
  const Future<wire::RestoreReplyT> restore =
      cluster_operator->restore({.absent_nodes = absent_nodes, .are_absent_nodes_off = true});
  ASSERT_TRUE(wait_for_probe("control.formation"));
  const TimePoint formation_time = get_time();
  wait_for_mode(wire::Mode::kRestoring);
  EXPECT_GE(get_time() - formation_time, get_lease_time(kNodeTimeout, options.node_count));
}

TEST_F(PowerOnTimeTest, ReadsNoPageIfTheLostDisksAreOfDifferentSets) {
  start_and_freeze();
  EXPECT_LT(count_restore_read_bytes({select_holder(0), select_holder(1)}), kPageCount * kPageSize / 10);
  expect_restored();
}

TEST_F(PowerOnTimeTest, ReadsEveryFragmentIfASetHasLostTwoDisks) {
  start_and_freeze();
  const NodeId first_node = select_holder(0);
  EXPECT_GE(count_restore_read_bytes({first_node, select_holder(0, first_node)}), kPageCount * kPageSize);
  expect_restored();
}

}  // namespace
}  // namespace floe::sim
