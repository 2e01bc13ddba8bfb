// Failures of machines and disks that a simpler protocol gets wrong.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using FailureExecution = ScriptedCluster;

constexpr NodeId kLaptop{5};

TEST_F(FailureExecution, OldDiskFormsAMajorityWithControllersThatMissedTheCut) {
  start_cluster();
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  run_for(1s);
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks;
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    old_disks[node] = cluster->get_machine(node).disk.take_snapshot();
  }
  store(kNode1, first_page, 2);
  const CutId cut = expect_completed(start_cut(wire::CutKind::kFreeze));
  cluster->cut_all_power();
  // Node 2 has its old disk. Nodes 3 and 4 have the cut's fragments, but never sealed it.
  for (const auto& [node, old_disk] : old_disks) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    SimulatedDisk::Snapshot contents = node == kNode2 ? old_disk : disk.take_snapshot();
    contents["seal"] = old_disk.at("seal");
    disk.restore_snapshot(contents);
    cluster->start(node);
  }
  run_for(kNodeTimeout * 2 / 3);
  recover();
  EXPECT_EQ(cluster->get_record().base_cut, cut);
  EXPECT_EQ(load(kNode2, first_page), 2);
}

TEST_F(FailureExecution, LateCommitRacesARestore) {
  start_cluster();
  store(kNode1, first_page, 1);
  const CutId old_cut = expect_completed(start_cut());
  store(kNode1, first_page, 2);
  run_for(1s);
  Future<wire::CutReplyT> late_cut = start_cut();
  ASSERT_TRUE(wait_for_probe("control.commit_begun", 2));
  cluster->pause(kNode0);  // Its compare-and-swap is on its way to etcd.
  ASSERT_TRUE(wait_for_probe("control.election"));
  run_for(1s);
  cluster_operator->set_entry_node(kNode1);
  Future<wire::RestoreReplyT> restore = cluster_operator->restore({.absent_nodes = {kNode0}});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kRestoring; }));
  cluster->resume(kNode0);

  EXPECT_EQ(wait_for(std::move(restore)).cut, old_cut);
  EXPECT_NE(wait_for(std::move(late_cut)).outcome, wire::CutOutcome::kCompleted);
  recover();
  EXPECT_EQ(get_last_cut(cluster->get_record()), old_cut);
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(FailureExecution, NodeDiesWithTheOnlyKnowledgeOfAPlainWrite) {
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kNode2, page, 1);
  expect_completed(start_cut());
  const Generation generation = cluster->get_record().generation;
  store(kNode2, page, 2);  // Node 2 is the page's home and its owner.
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode2);
  Future<uint64_t> read = start_load(kNode1, page);
  run_for(3 * kNodeTimeout);

  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  EXPECT_EQ(status.state, wire::ClusterState::kDegraded);
  EXPECT_EQ(status.generation, generation);
  EXPECT_FALSE(read.is_ready());
  wait_for(cluster_operator->restore());
  EXPECT_EQ(load(kNode1, page), 1);
}

TEST_F(FailureExecution, SuspendedReaderResumesAfterThePageWasRewritten) {
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  store(kNode1, first_page, 1);
  load(kLaptop, first_page);
  const Generation generation = cluster->get_record().generation;
  get_fabric().isolate(kLaptop);
  cluster->get_machine(kLaptop).clock.suspend();
  store(kNode1, first_page, 2);
  EXPECT_EQ(get_probe_count("control.reader_dropped"), 1);

  cluster->resume(kLaptop);
  Future<uint64_t> read = start_load(kLaptop, first_page);
  run_for(1s);
  EXPECT_FALSE(read.is_ready());
  get_fabric().heal();
  EXPECT_FALSE(cluster->run(std::move(read)));
  recover();
  EXPECT_EQ(cluster->get_record().generation, generation);
  EXPECT_EQ(load(kLaptop, first_page), 2);
}

TEST_F(FailureExecution, MachinesPowerOffOneByOneAfterAFreezeThatALaptopMissed) {
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  const PageRun pages{first_page, 100};
  store_pages(kNode1, pages, 1);
  load(kLaptop, first_page);
  get_fabric().isolate(kLaptop);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));

  const ClusterRecord frozen_record = cluster->get_record();
  cluster->get_cut_oracle().record_node_loss();
  for (const NodeId node : {kNode4, kNode0, kNode3, kNode1, kNode2}) {
    cluster->cut_power(node);
    run_for(2 * kNodeTimeout);
  }
  EXPECT_EQ(cluster->get_record().generation, frozen_record.generation);
  EXPECT_EQ(cluster->get_record().placement->version, frozen_record.placement->version);
  get_fabric().heal();
  cycle_power();
  expect_pages(kLaptop, pages, 1);
}

}  // namespace
}  // namespace floe::sim
