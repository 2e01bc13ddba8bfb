// Freezes, rebuilds, detaches and admission on disks that are small, full or of unequal sizes.
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

constexpr uint64_t kPagesPerMebibyte = (1 << 20) / kPageSize;

class UnequalDisks : public ScriptedCluster {
 protected:
  UnequalDisks() {
    options.node.node_timeout = 3s;
    options.world.disk.bytes_per_second = 10'000'000;  // Keeps the stripes much smaller than these disks.
  }

  void start_cluster_with_region(size_t node_count, uint64_t disk_mebibytes, uint64_t region_mebibytes) {
    options.node_count = node_count;
    options.node.disk_size = disk_mebibytes << 20;
    start_cluster(region_mebibytes * kPagesPerMebibyte);
    pages_ = {first_page, region_mebibytes * kPagesPerMebibyte};
  }

  NodeId join_node(uint64_t disk_mebibytes, bool is_battery = false) {
    const NodeId node = cluster->add_node();
    cluster->get_node_options(node).disk_size = disk_mebibytes << 20;
    cluster->get_node_options(node).is_battery = is_battery;
    cluster->start(node);
    run_for(10s);
    EXPECT_NE(cluster->find_participant(node), nullptr);
    return node;
  }

  void save_first_version() {
    store_pages(kNode0, pages_, 1);
    expect_completed(start_cut());
    run_for(1s);
  }

  void expect_alarm_to_save(PageRun pages, uint64_t value) {
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    ASSERT_FALSE(HasFailure());
    cluster->cut_all_power();
    cluster->start_all();
    ASSERT_TRUE(cluster->wait_until_running());
    expect_pages(kNode1, pages, value);
  }

  void expect_rebuild_without(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster->cut_power(node);
    }
    const auto is_needed = [&](NodeId node) { return depends_on_node(*cluster->get_record().placement, node); };
    for (int second = 0; second == 0 || std::ranges::any_of(nodes, is_needed) ||
                         has_pending_migration(*cluster->get_record().placement);
         ++second) {
      ASSERT_LT(second, 30) << "the rebuild has not ended";
      run_for(1s);
    }
    const auto verdict = call<wire::VerifyReplyT>(wire::VerifyRequestT{});
    EXPECT_EQ(verdict.redundancy, 2);
    EXPECT_EQ(verdict.damaged_fragment_count, 0);
  }

  void expect_freeze_without_large_disk(bool is_small_node_battery) {
    start_cluster_with_region(3, 128, 12);
    join_node(8, is_small_node_battery);
    save_first_version();
    store_pages(kNode0, pages_, 2);
    cluster->cut_power(kNode2);
    expect_alarm_to_save(pages_, 2);
  }

  void detach_nodes(std::vector<NodeId> nodes) {
    call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = std::move(nodes)});
  }

  Result<wire::RegionT> open_second_region(NodeId node, uint64_t size) {
    return cluster->run(cluster->call<wire::RegionT>(node, wire::OpenRegionRequestT{.name = "second", .size = size}));
  }

  PageRun pages_;
};

TEST_F(UnequalDisks, AlarmFreezesAlthoughADeathLeavesASmallThirdDisk) { expect_freeze_without_large_disk(false); }

TEST_F(UnequalDisks, AlarmFreezesAlthoughADeathPromotesASmallBatteryNode) { expect_freeze_without_large_disk(true); }

TEST_F(UnequalDisks, AlarmFreezesAfterASmallThirdDiskJoins) {
  start_cluster_with_region(2, 128, 12);
  save_first_version();
  store_pages(kNode0, pages_, 2);
  join_node(8);
  expect_alarm_to_save(pages_, 2);
}

TEST_F(UnequalDisks, SmallThirdDiskGetsFragmentsOnlyOnceTheRegionsFit) {
  start_cluster_with_region(2, 128, 12);
  const NodeId small_node = join_node(8);
  EXPECT_FALSE(depends_on_node(*cluster->get_record().placement, small_node));
  join_node(128);
  EXPECT_TRUE(depends_on_node(*cluster->get_record().placement, small_node));
  store_pages(kNode0, pages_, 1);
  EXPECT_EQ(wait_for(start_cut()).redundancy, 2);
}

TEST_F(UnequalDisks, DetachLeavesNoSmallDiskAmongThreeHolders) {
  start_cluster_with_region(5, 64, 12);
  join_node(4);
  store_pages(kNode0, pages_, 1);
  detach_nodes({kNode2, kNode3, kNode4});
  expect_completed(start_cut(wire::CutKind::kFreeze));
}

TEST_F(UnequalDisks, DetachLeavesRoomForAnUnwrittenRegion) {
  start_cluster_with_region(6, 16, 19);
  detach_nodes({kNode3, kNode4, NodeId{5}});
  ASSERT_EQ(list_participants(cluster->get_record()).size(), 6);
  save_first_version();
}

TEST_F(UnequalDisks, AlarmFreezesWithoutADiskThatAnotherProgramHasFilled) {
  start_cluster_with_region(3, 128, 12);
  store_pages(kNode0, pages_, 1);
  uint64_t& capacity = cluster->get_machine(kNode2).disk.get_options().capacity;
  const uint64_t initial_capacity =
      std::exchange(capacity, cluster->get_machine(kNode2).disk.get_used_bytes() + (1 << 20));
  run_for(1s);
  EXPECT_NE(call<wire::StatusReplyT>(wire::StatusRequestT{}).space_risk.find("node 2"), std::string::npos);
  const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted);
  EXPECT_EQ(reply.redundancy, 1);
  capacity = initial_capacity;
  cycle_power();
  expect_rebuild_without({});
  expect_pages(kNode1, pages_, 1);
}

TEST_F(UnequalDisks, SmallThirdDiskReturnsWithRoomForOneReplica) {
  start_cluster_with_region(2, 128, 12);
  const NodeId small_node = join_node(44);
  save_first_version();
  call(wire::PinCutRequestT{.cut = get_last_cut(cluster->get_record()), .is_pinned = true});
  store_pages(kNode0, pages_, 2);
  SimulatedDisk& disk = cluster->get_machine(small_node).disk;
  const uint64_t initial_capacity = std::exchange(disk.get_options().capacity, disk.get_used_bytes() + (1 << 20));
  ASSERT_EQ(wait_for(start_cut(wire::CutKind::kFreeze, true)).redundancy, 1);
  disk.get_options().capacity = initial_capacity;
  cycle_power();
  run_for(10s);
  expect_rebuild_without({});
  expect_pages(kNode1, pages_, 2);
}

TEST_F(UnequalDisks, RebuildLeavesTheSpaceOfTheFreeze) {
  options.world.disk.bytes_per_second = 150'000'000;
  start_cluster_with_region(4, 64, 37);
  save_first_version();
  const PageRun dirty_pages{first_page, 5700};
  store_pages(kNode0, dirty_pages, 2);
  cluster->cut_power(kNode3);
  run_for(15s);
  expect_alarm_to_save(dirty_pages, 2);
}

TEST_F(UnequalDisks, RebuildNeedsNoRoomForBothCodingsOfAllStripes) {
  start_cluster_with_region(10, 16, 36);
  save_first_version();
  call(wire::PinCutRequestT{.cut = get_last_cut(cluster->get_record()), .is_pinned = true});
  store_pages(kNode0, pages_, 2);
  expect_completed(start_cut());
  expect_rebuild_without({NodeId{9}});
  expect_alarm_to_save(pages_, 2);
}

TEST_F(UnequalDisks, RebuildOmitsASmallDisk) {
  start_cluster_with_region(11, 64, 36);
  join_node(2);
  save_first_version();
  expect_rebuild_without({NodeId{10}});
}

TEST_F(UnequalDisks, OneWriterLeavesItsSetRoomForARebuild) {
  options.world.disk.bytes_per_second = 150'000'000;
  options.world.network.bytes_per_second = 20'000'000;
  start_cluster_with_region(48, 8, 94);
  save_first_version();
  const std::vector<NodeId> holders = list_writable_sets(*cluster->get_record().placement).front();
  ASSERT_TRUE(contains_node(holders, kNode0));
  expect_rebuild_without({holders.end() - 2, holders.end()});
}

TEST_F(UnequalDisks, CompactionThatHasLostItsSpaceBlocksNoJoin) {
  options.node.deadline = 240s;
  start_cluster_with_region(5, 16, 15);
  save_first_version();
  Random random(1);
  const auto is_compacting = [this] { return get_probe_count("coherence.compaction") > 0; };
  for (int round = 0; !is_compacting(); ++round) {
    ASSERT_LT(round, 20);
    for (uint64_t index = 0; index < pages_.count / 4; ++index) {
      store(kNode0, first_page + random() % pages_.count, 2);
    }
    start_cut().detach();
    cluster->get_scheduler().run_until(is_compacting, 3s);
  }
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    disk.get_options().capacity = disk.get_used_bytes() + (256 << 10);
  }
  join_node(16);
}

TEST_F(UnequalDisks, NewLeaderDoesNotCountASilentDiskAsFull) {
  options.node.node_timeout = kNodeTimeout;
  start_cluster_with_region(4, 256, 86);
  expect_completed(start_cut());
  cluster->pause(kNode0);
  run_for(8s);
  cluster->get_machine(kNode1).clock.schedule(2s, [this] { cluster->resume(kNode0); });
  EXPECT_TRUE(open_second_region(kNode2, kPageSize));
}

TEST_F(UnequalDisks, AdmissionCountsEachHolderSetByItself) {
  start_cluster_with_region(32, 128, 1);
  for (const std::vector<NodeId>& holders : list_writable_sets(*cluster->get_record().placement)) {
    for (const NodeId node : std::span(holders).subspan(2)) {
      cluster->get_node_options(node).disk_size = 2 << 20;
    }
  }
  expect_alarm_to_save({first_page, 1}, 0);
  EXPECT_TRUE(open_second_region(kNode0, 64 << 20).has_error(ErrorCode::kNoSpace));
}

}  // namespace
}  // namespace floe::sim
