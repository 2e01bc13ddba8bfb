// Formations and replacements of the ensemble that could give a cluster two leaders, or an older record.
#include "control/term.h"
#include "control/timing.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Formation : public ScriptedCluster {
 protected:
  Formation() { options.node_count = 3; }

  void cut_all_power() {
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_all_power();
  }
  void stop_etcd_members(NodeId node) {
    for (const uint8_t slot : {0, 1}) {
      cluster->get_machine(node).metadata.stop_member(slot);
    }
  }
  /// Pauses node 0 and restarts the others. Returns whether they form a leader.
  bool form_leader_without_memory() {
    cluster->get_cut_oracle().record_node_loss();
    cluster->pause(kNode0);
    for (const NodeId node : {kNode1, kNode2}) {
      cluster->crash(node);
      cluster->start(node);
    }
    return wait_for_probe("control.formation");
  }
  CutId save_value(NodeId node, uint64_t value) {
    cluster_operator->set_entry_node(node);
    store(node, first_page, value);
    return expect_completed(start_cut());
  }

  /// Starts two nodes, and returns a copy of the disk of node 0 from a time when node 1 was detached.
  SimulatedDisk::Snapshot copy_disk_of_sole_member() {
    options.node_count = 2;
    start_cluster();
    expect_detached(cluster_operator->detach({.nodes = {kNode1}}));
    save_value(kNode0, 1);
    run_for(1s);
    SimulatedDisk::Snapshot snapshot = cluster->get_machine(kNode0).disk.take_snapshot();
    cluster_operator->join(false, true);
    recover();
    run_for(5s);
    return snapshot;
  }
};

TEST_F(Formation, SoleControllerThatPausesInItsFormationDoesNotLeadAfterALaterOne) {
  start_cluster();
  save_value(kNode0, 1);
  cut_all_power();
  cluster->start(kNode0);
  cluster->start(kNode1);
  ASSERT_TRUE(wait_until([this] { return cluster->get_replica(kNode0).get_leader() == kNode0; }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(kNode0);
  cluster->start(kNode2);
  ASSERT_TRUE(wait_until([this] { return cluster->is_serving(kNode1); }));
  const CutId cut = save_value(kNode1, 2);
  store(kNode1, first_page, 3);

  cluster->resume(kNode0);
  recover();
  EXPECT_EQ(get_probe_count("control.formation"), 1);
  EXPECT_EQ(cluster->get_record().base_cut, cut);
  EXPECT_EQ(load(kNode0, first_page), 3);
}

TEST_F(Formation, PromiseToAnUnfinishedFormationCostsOnlyTime) {
  start_cluster();
  store(kNode1, first_page, 1);
  const Generation generation = cluster->get_record().generation;
  const uint64_t promised_term = make_formation_term(cluster->get_record().term, 1, kNode1);
  get_fabric().block(kNode0, kNode2);
  run_for(kLeaderlessTimeout + 1s);
  Packet request = wire::encode(wire::ProbeRequestT{.term = promised_term});
  wire::set_envelope(request, wire::MessageKind::kRequest, std::numeric_limits<uint64_t>::max(), kAnyGeneration);
  cluster->get_machine(kNode1).network.send(kNode2, Lane::kControl, std::move(request), kForever);
  run_for(1s);
  ASSERT_EQ(cluster->get_replica(kNode2).get_promised_term(), promised_term);

  get_fabric().heal();
  ASSERT_TRUE(wait_for_probe("control.formation_superseded"));
  ASSERT_TRUE(wait_for_probe("control.formation"));
  recover();
  EXPECT_TRUE(is_of_later_formation(cluster->get_record().term, promised_term));
  EXPECT_EQ(cluster->get_record().generation, generation);
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(Formation, LeaderThatIsCutOffAsItBecomesTheSoleControllerGrantsNoLease) {
  start_cluster();
  cluster_operator->detach({.nodes = {kNode2}}).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().controllers.size() == 1; }));
  cluster->get_cut_oracle().record_node_loss();
  get_fabric().isolate(kNode0);
  cluster->crash(kNode2);
  cluster->start(kNode2);
  ASSERT_TRUE(wait_for_probe("control.formation"));
  EXPECT_FALSE(cluster->get_machine(kNode0).mapping.has_lease());
}

TEST_F(Formation, CreatedRegionOutlivesTheLeaderAndItsEnsemble) {
  start_cluster();
  call<wire::RegionT>(wire::OpenRegionRequestT{.name = "first", .size = kPageSize});  // Records the plain client.
  run_for(1s);
  Future<wire::RegionT> creation =
      cluster_operator->call<wire::RegionT>(wire::OpenRegionRequestT{.name = "second", .size = kPageSize});
  ASSERT_TRUE(wait_until([this] { return find_region(cluster->get_replica(kNode0).get_record().regions, "second"); }));
  cluster->get_cut_oracle().record_node_loss();
  get_fabric().isolate(kNode0);
  stop_etcd_members(kNode2);
  ASSERT_TRUE(wait_for_probe("control.formation"));
  EXPECT_EQ(wait_for(std::move(creation)).name, "second");
  EXPECT_NE(find_region(cluster->get_record().regions, "second"), nullptr);
}

TEST_F(Formation, RestoreWithoutTheMajorityOutlastsTheLeaderThatReceivedIt) {
  start_cluster();
  const CutId cut = save_value(kNode0, 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  cluster->cut_power(kNode2);
  run_for(1s);
  EXPECT_EQ(wait_for(cluster_operator->restore({.absent_nodes = {kNode1, kNode2}})).cut, cut);
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Formation, EmptyDiskMakesNoMajority) {
  start_cluster();
  save_value(kNode0, 1);
  cut_all_power();
  cluster->wipe_disk(kNode1);
  cluster->start(kNode1);
  cluster->start(kNode2);
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  recover();
  EXPECT_EQ(load(kNode1, first_page), 1);
}

TEST_F(Formation, NodeTimeoutCountsFromTheStartOfTheMajority) {
  start_cluster();
  cut_all_power();
  cluster->start(kNode0);
  run_for(2 * kNodeTimeout);
  cluster->start(kNode1);
  run_for(kNodeTimeout / 2);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  EXPECT_TRUE(wait_for_probe("control.formation"));
}

TEST_F(Formation, LeaderWithoutMemoryReportsTheFreezeThatAnotherNodeStillHolds) {
  start_cluster();
  store(kNode0, first_page, 1);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  ASSERT_TRUE(form_leader_without_memory());
  cluster->resume(kNode0);
  run_for(5s);
  EXPECT_EQ(call<wire::StatusReplyT>(wire::StatusRequestT{}).state, wire::ClusterState::kFrozen);
  recover();
  EXPECT_EQ(load(kNode1, first_page), 1);
}

TEST_F(Formation, LeaderWithoutMemoryRestoresOnceTheLastNodeWithMemoryHasRestarted) {
  start_cluster();
  save_value(kNode0, 1);
  ASSERT_TRUE(form_leader_without_memory());
  cluster->resume(kNode0);
  run_for(5s);
  cluster->crash(kNode0);
  cluster->start(kNode0);
  ASSERT_TRUE(wait_for_probe("control.restore"));
  run_for(1s);
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Formation, PowerOnStopsIfANodeWithMemoryAnswersAtTheLastMoment) {
  size_t stop_count = 0;
  // At some of these times the answer arrives between the leader's first poll and the restore's own. It races with that
  // of node 2, so each run also draws other packet delays.
  for (Duration advance = 0us; advance < 1ms; advance += 10us) {
    ++options.world.seed;
    start_cluster();
    save_value(kNode0, 1);
    ASSERT_TRUE(form_leader_without_memory());
    run_for(kAnswerTimeout - advance);
    cluster->resume(kNode0);
    run_for(10s);
    stop_count += call<wire::StatusReplyT>(wire::StatusRequestT{}).has_restore_failed ? 1 : 0;
    recover();
  }
  EXPECT_GT(stop_count, 0);
}

TEST_F(Formation, SpaceStaysStoppedIfASoleControllerDiesDuringAReassignment) {
  start_cluster();
  store_pages(kNode2, {first_page, 8}, 1);
  cluster_operator->detach({.nodes = {kNode2}}).detach();
  ASSERT_TRUE(wait_until(
      [this] { return cluster->get_record().is_reassigning && cluster->get_record().controllers.size() == 1; }));
  ASSERT_FALSE(cluster->get_replica(kNode1).get_record().is_reassigning);
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  cluster->wipe_disk(kNode0);
  cluster->start(kNode0);
  ASSERT_TRUE(wait_for_probe("control.formation"));
  run_for(5s);
  EXPECT_EQ(get_stop_level(kNode1), StopLevel::kAllStopped);
  cluster_operator->set_entry_node(kNode1);
  EXPECT_EQ(call<wire::StatusReplyT>(wire::StatusRequestT{}).state, wire::ClusterState::kDegraded);
}

TEST_F(Formation, SoleControllerSealsItsThawBeforeAPlainClientWrites) {
  options.node_count = 2;
  start_cluster();
  const PageIndex page = find_page(kNode0);
  store(kNode0, page, 1);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  get_fabric().block(kNode0, kNode1);
  cluster_operator->thaw().detach();
  Future<uint64_t> write = start_store(kNode0, page, 2);
  run_for(4s);
  EXPECT_FALSE(write.is_ready());
  get_fabric().heal();
  wait_for(std::move(write));
}

TEST_F(Formation, FreezeThatIsNotSealedAnswersNoCheckpoint) {
  options.node_count = 2;
  start_cluster();
  Future<wire::CutReplyT> freeze = cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 1});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kFrozen; }));
  get_fabric().block(kNode0, kNode1);
  ASSERT_EQ(wait_for(std::move(freeze)).outcome, wire::CutOutcome::kUnknown);
  Future<wire::CutReplyT> checkpoint = start_cut();
  run_for(3s);
  EXPECT_FALSE(checkpoint.is_ready());
  get_fabric().heal();
  expect_completed(std::move(checkpoint));
}

TEST_F(Formation, OldDiskOfASoleMemberWaitsForItsSeeds) {
  const SimulatedDisk::Snapshot old_disk = copy_disk_of_sole_member();
  const CutId cut = save_value(kNode0, 2);
  cut_all_power();
  cluster->get_machine(kNode0).disk.restore_snapshot(old_disk);
  cluster->start(kNode0);
  run_for(kNodeTimeout / 2);
  recover();
  EXPECT_EQ(get_probe_count("control.old_record_replaced"), 1);
  EXPECT_EQ(cluster->get_record().base_cut, cut);
  EXPECT_EQ(load(kNode0, first_page), 2);
}

TEST_F(Formation, OldDiskWhosePeersHaveLeftLearnsOfTheNodeThatReplacedThem) {
  options.node_count = 4;
  start_cluster();
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  run_for(1s);
  const SimulatedDisk::Snapshot old_disk = cluster->get_machine(kNode0).disk.take_snapshot();
  cluster_operator->join(false, true);
  recover();
  expect_detached(cluster_operator->detach({.nodes = {kNode1, kNode2}}));
  save_value(kNode0, 1);
  cut_all_power();
  cluster->get_machine(kNode0).disk.restore_snapshot(old_disk);
  recover();
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Formation, OneOldAndTwoEmptyDisksWaitForTheirSeeds) {
  start_cluster();
  const SimulatedDisk::Snapshot old_disk = cluster->get_machine(kNode2).disk.take_snapshot();
  cluster_operator->join(false, false);
  cluster_operator->join(false, false);
  recover();
  cluster_operator->set_entry_node(kNode1);
  expect_detached(cluster_operator->detach({.nodes = {kNode0}}));
  save_value(kNode1, 1);
  cut_all_power();
  cluster->wipe_disk(kNode1);
  cluster->get_machine(kNode2).disk.restore_snapshot(old_disk);
  cluster_operator->join(false, true);
  cluster->start(kNode1);
  cluster->start(kNode2);
  run_for(kNodeTimeout / 2);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  recover();
  EXPECT_EQ(load(kNode1, first_page), 1);
}

TEST_F(Formation, TwoMachinesFromABackupWaitForTheSeedsThatWereAddedLater) {
  options.node_count = 2;
  start_cluster();
  save_value(kNode0, 1);
  run_for(1s);
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks;
  for (const NodeId node : {kNode0, kNode1}) {
    old_disks[node] = cluster->get_machine(node).disk.take_snapshot();
  }
  for (int count = 0; count < 3; ++count) {
    cluster_operator->join(false, false);
  }
  recover();
  const CutId cut = save_value(kNode0, 2);
  cut_all_power();
  for (const auto& [node, old_disk] : old_disks) {
    run_for(2 * kNodeTimeout);
    cluster->get_machine(node).disk.restore_snapshot(old_disk);
    cluster->get_machine(node).member_file.remove_file();
    cluster->set_seeds(node, cluster->get_world().get_node_ids());
    cluster->start(node);
  }
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  cluster->start_all();
  ASSERT_TRUE(cluster->wait_until_running(kNodeTimeout / 2));
  EXPECT_EQ(cluster->get_record().base_cut, cut);
  EXPECT_EQ(load(kNode0, first_page), 2);
}

TEST_F(Formation, OldDiskWaitsForLaterMembersBeyondTheNodeTimeout) {
  const SimulatedDisk::Snapshot old_disk = copy_disk_of_sole_member();
  save_value(kNode0, 2);
  cut_all_power();
  cluster->get_machine(kNode0).disk.restore_snapshot(old_disk);
  cluster->start(kNode0);
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  recover();
  EXPECT_EQ(load(kNode0, first_page), 2);
}

TEST_F(Formation, DroppedNodeDoesNotRestoreItsOldCutWhileTheDisksOfTheMembersAreUnmounted) {
  start_cluster();
  save_value(kNode0, 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode2);
  wait_for(cluster_operator->restore({.absent_nodes = {kNode2}}));
  run_for(1s);
  save_value(kNode0, 2);
  cut_all_power();
  std::map<NodeId, SimulatedDisk::Snapshot> disks;
  for (const NodeId node : {kNode0, kNode1}) {
    disks[node] = cluster->get_machine(node).disk.take_snapshot();
    cluster->wipe_disk(node);
  }
  cluster->start_all();
  run_for(3 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.formation"), 0);
  cut_all_power();
  for (const auto& [node, disk] : disks) {
    cluster->get_machine(node).disk.restore_snapshot(disk);
  }
  recover();
  EXPECT_EQ(load(kNode0, first_page), 2);
}

TEST_F(Formation, LowestNodeWhoseDiskTakesNoPromiseLetsAnotherCoordinate) {
  options.node_count = 5;
  start_cluster();
  cut_all_power();
  cluster->start_all();
  cluster->get_machine(kNode0).disk.get_options().sync_failure_probability = 1;
  ASSERT_TRUE(wait_for_probe("control.formation"));
  EXPECT_EQ(cluster->get_record().leader, kNode1);
}

TEST_F(Formation, LeaderWhoseDiskFailsStillReplacesItsEnsemble) {
  options.node_count = 6;
  start_cluster();
  const uint64_t term = cluster->get_record().term;
  cluster->get_machine(kNode0).disk.get_options().sync_failure_probability = 1;
  stop_etcd_members(kNode1);
  ASSERT_TRUE(wait_for_probe("control.ensemble_replaced"));
  EXPECT_EQ(cluster->get_record().term, term);
}

TEST_F(Formation, LeaderThatInheritsItsOwnDropResigns) {
  options.node_count = 5;
  start_cluster();
  save_value(kNode1, 1);
  cluster->get_cut_oracle().record_node_loss();
  get_fabric().isolate(kNode0);
  ASSERT_TRUE(wait_until([this] { return !cluster->get_replica(kNode1).get_record().dropping_nodes.empty(); }));
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    stop_etcd_members(node);
  }
  get_fabric().heal();
  ASSERT_TRUE(wait_for_probe("control.leader_dropped_itself"));
  recover();
  EXPECT_EQ(cluster->get_record().generation, 1);
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Formation, DeposedLeaderDoesNotAnswerFromAFreezeThatItsSuccessorThawed) {
  options.node_count = 5;
  start_cluster();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  get_fabric().isolate(kNode0);
  ASSERT_TRUE(wait_for_probe("control.election"));
  const wire::CutRequestT freeze{.kind = wire::CutKind::kFreeze, .deadline_seconds = 1};
  cluster->get_cut_oracle().record_node_loss();
  cluster_operator->set_entry_node(kNode1);
  Future<> thaw = cluster_operator->thaw();  // It waits for the node timeout, since node 0 may have halted.
  cluster_operator->set_entry_node(kNode0);
  EXPECT_NE(wait_for(cluster_operator->save_cut(freeze)).outcome, wire::CutOutcome::kCompleted);
  wait_for(std::move(thaw));
  EXPECT_NE(wait_for(cluster_operator->save_cut(freeze)).outcome, wire::CutOutcome::kCompleted);
}

TEST_F(Formation, NodeWithALaterRecordKeepsItsDiskFromALeaderWithAnOldOne) {
  const SimulatedDisk::Snapshot old_disk = copy_disk_of_sole_member();
  const CutId old_cut = cluster->get_record().base_cut;
  for (int count = 0; count < 2; ++count) {
    cut_all_power();
    recover();
  }
  const CutId cut = save_value(kNode0, 2);
  cut_all_power();
  cluster->get_machine(kNode0).disk.restore_snapshot(old_disk);
  cluster->get_machine(kNode0).member_file.remove_file();
  cluster->get_cut_oracle().begin_restore(old_cut);  // Neither disk that has `cut` answers in time.
  cluster->start(kNode0);
  run_for(2 * kNodeTimeout);
  cluster->start(kNode1);
  ASSERT_TRUE(wait_for_probe("control.older_leader_refused"));
  run_for(kNodeTimeout);
  EXPECT_EQ(get_last_cut(cluster->get_replica(kNode1).get_record()), cut);
  EXPECT_FALSE(contains_node(list_attached_nodes(cluster->get_record()), kNode1));
}

TEST_F(Formation, LateNodeKeepsACutThatTwoOldDisksLack) {
  start_cluster();
  const CutId old_cut = save_value(kNode0, 1);
  run_for(5s);
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks;
  std::map<NodeId, MemberList> old_member_lists;
  for (const NodeId node : {kNode0, kNode1}) {
    old_disks[node] = cluster->get_machine(node).disk.take_snapshot();
    old_member_lists[node] = *cluster->get_machine(node).member_file.read_members();
  }
  const CutId cut = save_value(kNode0, 2);
  run_for(1s);
  const ClusterRecord record = cluster->get_replica(kNode2).get_record();
  cut_all_power();
  cluster->get_cut_oracle().begin_restore(old_cut);  // No disk that has `cut` answers in time.
  for (const auto& [node, old_disk] : old_disks) {
    cluster->get_machine(node).disk.restore_snapshot(old_disk);
    cluster->get_machine(node).member_file.restore_block_image(old_member_lists.at(node));
  }
  // The second formation begins above every version that node 2 has seen.
  for (int count = 0; count < 70; ++count) {
    cut_all_power();
    cluster->start(kNode0);
    cluster->start(kNode1);
    ASSERT_TRUE(wait_until([this] { return cluster->is_serving(kNode0); }));
    run_for(5s);
  }
  ASSERT_GT(cluster->get_replica(kNode0).get_record().formation_version, record.version);
  cluster->start(kNode2);
  ASSERT_TRUE(wait_for_probe("control.older_leader_refused"));
  run_for(2 * kNodeTimeout);
  EXPECT_EQ(cluster->get_replica(kNode2).get_record().term, record.term);
  EXPECT_EQ(get_last_cut(cluster->get_replica(kNode2).get_record()), cut);
}

TEST(Creation, PowerCutAtAnyInstantLeavesAClusterThatStarts) {
  bool has_served = false;
  for (Duration delay = 0ms; !has_served; delay += 4ms) {
    ASSERT_LT(delay, 30s);
    SimulatedCluster cluster({.node_count = 4});
    cluster.start_all();
    cluster.get_world().scheduler.run_for(delay);
    has_served = cluster.get_replica(NodeId::kFirst).get_record().mode == wire::Mode::kRunning;
    for (const NodeId node : cluster.get_world().get_node_ids()) {
      EXPECT_FALSE(has_served && cluster.get_machine(node).creation_token.is_present());
    }
    cluster.cut_all_power();
    cluster.start_all();
    ASSERT_TRUE(cluster.wait_until_running()) << "after a power cut at " << to_seconds(delay) << " s";
  }
}

TEST(Creation, ReinstalledFounderAbandonsItsEmptyCluster) {
  SimulatedCluster cluster({.node_count = 1});
  cluster.add_node();
  cluster.add_node();
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running());
  const auto get_lineage_id = [&] { return cluster.get_replica(NodeId::kFirst).get_record().lineage_id; };
  const uint64_t lineage_id = get_lineage_id();
  cluster.get_world().scheduler.run_for(5s);
  cluster.cut_all_power();
  cluster.wipe_disk(NodeId::kFirst);
  cluster.get_machine(NodeId::kFirst).creation_token.install();
  cluster.get_machine(NodeId::kFirst).member_file.remove_file();
  cluster.start(NodeId::kFirst);
  ASSERT_TRUE(cluster.wait_until_running());
  ASSERT_NE(get_lineage_id(), lineage_id);

  const uint64_t probe_count = get_probe_counts().at("control.lineage_superseded");
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running());
  EXPECT_EQ(get_probe_counts().at("control.lineage_superseded"), probe_count + 1);
  EXPECT_EQ(get_lineage_id(), lineage_id);
}

}  // namespace
}  // namespace floe::sim
