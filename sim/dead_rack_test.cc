// Freezes and formations while a whole rack is silent.
#include "sim/outage_fixture.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

/// 24 nodes without rack names, so each three consecutive ids count as a rack.
class DeadRackTest : public OutageTest {
 protected:
  DeadRackTest() { options.node_count = 24; }

  static std::vector<NodeId> list_nodes(size_t first_index, size_t count) {
    std::vector<NodeId> nodes;
    for (size_t index = first_index; index < first_index + count; ++index) {
      nodes.push_back(to_node_id(index));
    }
    return nodes;
  }
  void cut_power(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster->cut_power(node);
    }
  }
  /// Stops the etcd members of all controllers except `spared_nodes`.
  void stop_etcd_members(const std::vector<NodeId>& spared_nodes) {
    for (const NodeId node : subtract_nodes(cluster->get_record().controllers, spared_nodes)) {
      cluster->get_machine(node).metadata.stop_all_members();
    }
  }
  void partition_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId other : subtract_nodes(list_nodes(0, options.node_count), nodes)) {
      for (const NodeId node : nodes) {
        get_fabric().block(node, other);
        get_fabric().block(other, node);
      }
    }
  }
};

TEST_F(DeadRackTest, FreezeCompletesIfEtcdMembersExitAndLaptopsVanish) {
  options.node_count = 27;
  battery_nodes = list_nodes(24, 3);
  std::vector<NodeId> victims = list_nodes(3, 3);
  start_with_unsaved_writes(victims);
  std::ranges::copy(battery_nodes, std::back_inserter(victims));
  cut_power(victims);
  stop_etcd_members(victims);
  expect_completed(raise_alarm());
  expect_restored(list_nodes(3, 3));
}

TEST_F(DeadRackTest, FreezeCompletesIfTheLeadersRackDiesWhileItReplacesTheEnsemble) {
  const std::vector rack{kNode0, kNode1, kNode4};
  start_with_unsaved_writes(rack);
  const ClusterRecord record = cluster->get_record();
  cluster->get_machine(record.controllers.back()).metadata.stop_all_members();
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode3).get_record().ensemble_id != record.ensemble_id; }));
  cut_power(rack);
  expect_completed(raise_alarm());
  EXPECT_EQ(get_probe_count("control.formation"), 1);
  expect_restored(rack);
}

TEST_F(DeadRackTest, FreezeCompletesIfANodeOfAnotherRackHoldsNoFragments) {
  start_cluster();
  for (const NodeId node : list_nodes(0, 24)) {
    cluster->get_node_options(node).rack = fmt::format("rack{}", to_index(node) / 3);
  }
  cycle_power();
  first_page = call<wire::RegionT>(wire::OpenRegionRequestT{.name = "shared", .size = 64 * kPageSize}).first_page;
  store_pages(kWriter, {first_page, 64}, 1);
  expect_completed(start_cut());
  constexpr NodeId kFailedNode{23};
  DiskOptions& disk = cluster->get_machine(kFailedNode).disk.get_options();
  disk.write_failure_probability = disk.sync_failure_probability = 1;
  expect_completed(start_cut());
  ASSERT_TRUE(wait_until([&] { return !depends_on_node(*cluster->get_record().placement, kFailedNode); }));
  ASSERT_TRUE(wait_until([&] { return !has_pending_migration(*cluster->get_record().placement); }));
  run_for(10s);
  ASSERT_EQ(list_active_nodes(cluster->get_record()).size(), 24);
  expect_completed(start_cut());
  store_pages(kWriter, {first_page, 32}, 2);
  cluster->get_cut_oracle().record_node_loss();
  cut_power(list_nodes(15, 3));
  expect_completed(raise_alarm());
}

// The other nodes can form a leader without the rack, and would not find the cut.
TEST_F(DeadRackTest, CutThatOnlyTheLeadersRackHasSealedIsNotReported) {
  start_with_unsaved_writes({});
  const CutId old_cut = cluster->get_record().base_cut;
  cluster_operator->set_entry_node(kNode0);
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode0).get_record().base_cut != old_cut; }));
  const CutId new_cut = cluster->get_record().base_cut;
  const std::vector<NodeId> rack = list_nodes(0, 3);
  partition_nodes(rack);
  stop_etcd_members(rack);
  ASSERT_TRUE(wait_for_probe("control.formation"));
  ASSERT_EQ(find_cut(cluster->get_replica(kNode3).get_record(), new_cut), nullptr);
  EXPECT_FALSE(cut.is_ready());
}

// The cut's record has 23 participants, but the other nodes judge by that of 24, which lets them do without three.
TEST_F(DeadRackTest, CutThatOnlyTheLeadersRackHasSealedAfterADropIsNotReported) {
  constexpr NodeId kLaptop{23};
  const std::vector<NodeId> rack = list_nodes(0, 3);
  const std::vector<NodeId> other_nodes = list_nodes(3, 20);
  const auto set_lane_blocked = [&](const std::vector<NodeId>& senders, Lane lane, bool is_blocked) {
    for (const NodeId sender : senders) {
      for (const NodeId receiver : other_nodes) {
        get_fabric().set_lane_blocked(sender, receiver, lane, is_blocked);
      }
    }
  };
  battery_nodes = {kLaptop};
  start_with_unsaved_writes({});
  const CutId old_cut = cluster->get_record().base_cut;
  cluster_operator->set_entry_node(kNode0);
  // A laptop that counts as changed and has no page is dropped without a stop point, which would restart the cut.
  store(kLaptop, first_page, 2);
  store(kWriter, first_page, 2);
  cluster->cut_power(kLaptop);
  run_for(kNodeTimeout - 5s);
  // The cut's flush ends while etcd commits the drop, so the two commits follow each other.
  set_lane_blocked({kWriter}, Lane::kBulk, true);
  Future<wire::CutReplyT> cut = start_cut();
  run_for(4s);
  MetadataOptions& metadata = cluster->get_world().metadata_service.get_options();
  const MetadataOptions usual_metadata = metadata;
  metadata.latency = 1s;
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  metadata = usual_metadata;
  set_lane_blocked({kWriter}, Lane::kBulk, false);
  ASSERT_TRUE(wait_until([&] { return list_participants(cluster->get_replica(kNode0).get_record()).size() == 23; }));
  set_lane_blocked(rack, Lane::kControl, true);
  set_lane_blocked(rack, Lane::kBulk, true);
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode0).get_record().base_cut != old_cut; }));
  const CutId new_cut = cluster->get_record().base_cut;
  ASSERT_EQ(list_participants(cluster->get_replica(kNode3).get_record()).size(), 24);
  partition_nodes(rack);
  stop_etcd_members(rack);
  ASSERT_TRUE(wait_for_probe("control.formation"));
  ASSERT_EQ(find_cut(cluster->get_replica(kNode3).get_record(), new_cut), nullptr);
  EXPECT_FALSE(cut.is_ready());
}

TEST_F(DeadRackTest, NoFormationWithoutMoreThanAnEighthOfTheNodes) {
  start_with_unsaved_writes({});
  cut_power(list_nodes(20, 4));
  stop_etcd_members({});
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  cluster->start(NodeId{20});
  EXPECT_TRUE(wait_for_probe("control.formation"));
}

// With the rack's controller, the empty disks may have had every seal of a change of controllers.
TEST_F(DeadRackTest, NoFormationIfMostControllersAreSilentOrHaveEmptyDisks) {
  const std::vector<NodeId> rack = list_nodes(3, 3);
  start_with_unsaved_writes({});
  const std::vector<NodeId> other_controllers = subtract_nodes(cluster->get_record().controllers, rack);
  cut_power(rack);
  for (const NodeId node : {other_controllers[2], other_controllers[3]}) {
    cluster->cut_power(node);
    cluster->wipe_disk(node);
    cluster->start(node);
  }
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
}

}  // namespace
}  // namespace floe::sim
