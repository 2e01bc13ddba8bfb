// Silent nodes, lapsed leases and old or empty disks must not make the cluster act on a state that has been replaced.
#include "control/timing.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class StaleState : public ScriptedCluster {
 protected:
  using Disks = std::map<NodeId, SimulatedDisk::Snapshot>;

  StaleState() { options.node_count = 3; }

  /// The first page has the value 1 in a cut.
  void start_with_cut() {
    start_cluster();
    cluster->get_cut_oracle().record_node_loss();
    store(kNode0, first_page, 1);
    expect_completed(start_cut());
    run_for(1s);
  }
  void restart_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster->cut_power(node);
      cluster->start(node);
    }
  }
  Disks copy_disks(const std::vector<NodeId>& nodes) {
    Disks disks;
    for (const NodeId node : nodes) {
      disks[node] = cluster->get_machine(node).disk.take_snapshot();
    }
    return disks;
  }
  void restart_with_disks(const Disks& disks) {
    for (const auto& [node, disk] : disks) {
      cluster->cut_power(node);
      cluster->get_machine(node).disk.restore_snapshot(disk);
      cluster->start(node);
    }
  }
  void expect_lasting_wait(std::string_view expected_reason) {
    const Generation generation = cluster->get_record().generation;
    run_for(3 * kNodeTimeout);
    EXPECT_EQ(cluster->get_record().generation, generation);
    const std::string reason = call<wire::StatusReplyT>(wire::StatusRequestT{}).reason;
    EXPECT_NE(reason.find(expected_reason), std::string::npos) << reason;
  }
  void expect_power_on(uint64_t expected_value, Duration timeout = kNodeTimeout / 2) {
    ASSERT_TRUE(cluster->wait_until_running(timeout));
    EXPECT_EQ(load(kNode0, first_page), expected_value);
  }
  /// Node 2 is paused with the unsaved value 2, and the other nodes have restarted.
  void restart_all_but_paused_writer() {
    start_with_cut();
    store(kNode2, first_page, 2);
    cluster->pause(kNode2);
    restart_nodes({kNode0, kNode1});
    expect_lasting_wait("waiting for node 2");
  }
  template <typename Reply, typename Request>
  Result<Reply> ask_node(NodeId node, const Request& request) {
    return cluster->run(cluster->call<Reply>(node, request), 10s);
  }
};

TEST_F(StaleState, PowerOnWaitsUntilAPausedWriterHasRestarted) {
  restart_all_but_paused_writer();
  restart_nodes({kNode2});
  expect_power_on(1);
}

TEST_F(StaleState, OperatorDiscardsTheWritesOfAPausedWriter) {
  restart_all_but_paused_writer();
  wait_for(cluster_operator->restore({.absent_nodes = {kNode2}}));
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(StaleState, PowerOnOmitsASilentNodeIfEveryPlainWriteIsSaved) {
  start_with_cut();
  cluster->cut_all_power();
  restart_nodes({kNode0, kNode1});
  expect_power_on(1, 2 * kNodeTimeout);
}

TEST_F(StaleState, OldDisksWaitForTheLateNodeWithTheLastCut) {
  // Without a delay, no heartbeat has told the nodes that the freeze is published.
  for (const Duration delay : {0s, 1s}) {
    start_with_cut();
    const Disks old_disks = copy_disks({kNode0, kNode1});
    store(kNode0, first_page, 2);
    expect_completed(start_cut(wire::CutKind::kFreeze));
    run_for(delay);
    cluster->cut_all_power();
    restart_with_disks(old_disks);
    expect_lasting_wait("waiting for the disks of node 2");
    cluster->start(kNode2);
    expect_power_on(2);
  }
}

TEST_F(StaleState, NodeThatMissedTheLastSealWaitsForTheUnmountedDisks) {
  for (const bool has_member_files : {true, false}) {
    options.node_count = 4;
    start_with_cut();
    store(kNode0, first_page, 2);
    cluster->get_machine(kNode3).disk.get_options().sync_failure_probability = 1;
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    cluster->cut_all_power();
    cluster->get_machine(kNode3).disk.get_options().sync_failure_probability = 0;
    const Disks disks = copy_disks({kNode0, kNode1, kNode2});
    for (const auto& [node, disk] : disks) {
      cluster->wipe_disk(node);
      if (!has_member_files) {
        cluster->get_machine(node).member_file.remove_file();
      }
    }
    cluster->start_all();
    cluster_operator->set_entry_node(kNode3);
    expect_lasting_wait("waiting for the disks of nodes 0, 1, 2");
    restart_with_disks(disks);
    expect_power_on(2);
  }
}

TEST_F(StaleState, NodeThatWasDroppedAtTheAlarmWaitsForTheOnlyDiskWithTheFreeze) {
  options.node_count = 2;
  start_with_cut();
  store(kNode0, first_page, 2);
  cluster->cut_power(kNode1);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cluster->cut_all_power();
  const Disks disks = copy_disks({kNode0});
  cluster->wipe_disk(kNode0);
  cluster->start_all();
  cluster_operator->set_entry_node(kNode1);
  expect_lasting_wait("waiting for the disks of node 0");
  restart_with_disks(disks);
  expect_power_on(2);
}

TEST_F(StaleState, RepairedDiskWaitsForTheFreezeThatItMissedWithoutItsLeader) {
  start_with_cut();
  store(kNode0, first_page, 2);
  DiskOptions& disk = cluster->get_machine(kNode2).disk.get_options();
  disk.write_failure_probability = disk.sync_failure_probability = 1;
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cluster->cut_all_power();
  disk = options.world.disk;
  const Disks disks = copy_disks({kNode1});
  cluster->wipe_disk(kNode0);
  cluster->get_machine(kNode0).member_file.remove_file();
  cluster->wipe_disk(kNode1);
  cluster->start_all();
  cluster_operator->set_entry_node(kNode2);
  expect_lasting_wait("waiting for the disks of nodes 0, 1");
  restart_with_disks(disks);
  expect_power_on(2);
}

TEST_F(StaleState, CorruptDiskWaitsForTwoUnmountedOnes) {
  start_cluster();
  cluster->get_cut_oracle().record_node_loss();
  const PageRun pages{first_page, 200};
  store_pages(kNode0, pages, 1);
  expect_completed(start_cut());
  cluster->cut_all_power();
  SimulatedDisk& disk = cluster->get_machine(kNode0).disk;
  const FileInfo segment = std::ranges::max(disk.get_files(), {}, &FileInfo::size);
  disk.corrupt(segment.name, segment.size / 2);
  const Disks disks = copy_disks({kNode1, kNode2});
  cluster->wipe_disk(kNode1);
  cluster->wipe_disk(kNode2);
  cluster->start_all();
  EXPECT_FALSE(cluster->wait_until_running(kNodeTimeout));
  restart_with_disks(disks);
  expect_power_on(1, kNodeTimeout);
  expect_pages(kNode0, pages, 1);
}

TEST_F(StaleState, FailedPowerOnWithoutTheMajorityDoesNotOutrankALaterFreeze) {
  for (const std::vector<NodeId>& minority : {std::vector{kNode0, kNode1}, std::vector{kNode3, kNode4}}) {
    options.node_count = 5;
    start_with_cut();
    store_pages(kNode0, {first_page, 200}, 1);
    const CutId cut = expect_completed(start_cut(wire::CutKind::kFreeze));
    run_for(1s);
    cluster->cut_all_power();
    const std::vector<NodeId> majority = subtract_nodes(cluster->get_world().get_node_ids(), minority);
    for (const NodeId node : minority) {
      cluster->get_node_options(node).absent_nodes = majority;
    }
    // Nodes that answer without their disks are known not to serve.
    const Disks disks = copy_disks(majority);
    for (const NodeId node : majority) {
      cluster->wipe_disk(node);
    }
    cluster->start_all();
    run_for(kNodeTimeout);
    ASSERT_TRUE(ask_node<wire::StatusReplyT>(minority.front(), wire::StatusRequestT{})->has_restore_failed);

    cluster->cut_all_power();
    restart_with_disks(disks);
    ASSERT_EQ(cluster->wait_until_running()->last_cut, cut);
    cluster_operator->set_entry_node(kNode2);
    store(kNode2, first_page, 2);
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cluster->cut_all_power();
    for (const NodeId node : minority) {
      cluster->get_node_options(node).absent_nodes.clear();
    }
    cluster->start_all();
    ASSERT_TRUE(wait_until([&] { return cluster->is_serving(minority[0]) && cluster->is_serving(minority[1]); }));
    expect_power_on(2);
  }
}

TEST_F(StaleState, LeaderWithAShorterNodeTimeoutOutwaitsTheLeasesOfItsPredecessor) {
  options.node_count = 5;
  start_with_cut();
  for (const NodeId node : {kNode1, kNode2, kNode3, kNode4}) {
    cluster->get_node_options(node).node_timeout = 2s;
  }
  cycle_power();
  run_for(10s);
  ASSERT_EQ(cluster->get_record().leader, kNode0);
  const PageIndex page = find_page(kNode1);
  store(kNode1, page, 2);
  EXPECT_EQ(load(kNode0, page), 2);
  cluster->get_cut_oracle().record_node_loss();
  get_fabric().isolate(kNode0);
  store(kNode1, page, 3);
  EXPECT_FALSE(cluster->get_machine(kNode0).mapping.has_lease());
}

TEST_F(StaleState, PowerOnOutwaitsTheLeaseOfANodeThatIsDeclaredAbsent) {
  start_with_cut();
  get_fabric().isolate(kNode2);
  cluster->get_node_options(kNode0).absent_nodes = {kNode2};
  restart_nodes({kNode0, kNode1});
  ASSERT_TRUE(wait_until([this] { return cluster->is_serving(kNode0); }));
  EXPECT_FALSE(cluster->get_machine(kNode2).mapping.has_lease());
}

TEST_F(StaleState, DroppedNodeDoesNotOpenADeletedRegion) {
  options.node_count = 4;
  start_with_cut();
  get_fabric().isolate(kNode3);
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  call(wire::DeleteRegionRequestT{.name = "shared"});
  EXPECT_FALSE(ask_node<wire::RegionT>(kNode3, wire::OpenRegionRequestT{.name = "shared"}));
}

TEST_F(StaleState, DeposedLeaderDoesNotAnswerFromItsRecord) {
  start_with_cut();
  get_fabric().isolate(kNode0);
  ASSERT_TRUE(wait_for_probe("control.election"));
  Future<wire::OpenExportReplyT> image =
      cluster->call<wire::OpenExportReplyT>(kNode0, wire::OpenExportRequestT{.region = "new"});
  Future<wire::ListCutsReplyT> cuts = cluster->call<wire::ListCutsReplyT>(kNode0, wire::ListCutsRequestT{});
  const Result<wire::RegionT> region = ask_node<wire::RegionT>(kNode0, wire::OpenRegionRequestT{.name = "new"});
  EXPECT_FALSE(region.has_error(ErrorCode::kNotFound));
  EXPECT_FALSE(cluster->run(std::move(cuts)));
  EXPECT_FALSE(cluster->run(std::move(image)).has_error(ErrorCode::kNotFound));
}

TEST_F(StaleState, DeposedLeaderDoesNotConfirmItsFreeze) {
  start_with_cut();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  get_fabric().isolate(kNode0);
  ASSERT_TRUE(wait_for_probe("control.election"));
  EXPECT_EQ(ask_node<wire::StatusReplyT>(kNode0, wire::StatusRequestT{})->power, nullptr);
}

}  // namespace
}  // namespace floe::sim
