// A node that leaves, is dropped or exits, although it has something that the others do not know of.
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class Departure : public ScriptedCluster {
 protected:
  /// Saves `first_page` on two nodes, and corrupts the copy of node 0 between two passes of its scrub.
  void save_page_with_one_intact_copy() {
    options.node_count = 2;
    start_cluster();
    run_for(10s);
    store(kNode0, first_page, 1);
    expect_completed(start_cut());
    SimulatedDisk& disk = cluster->get_machine(kNode0).disk;
    for (const FileInfo& file : disk.get_files()) {
      if (file.name.ends_with(".data")) {
        disk.corrupt(file.name, file.size - 1);
      }
    }
  }

  void drop_node_with_only_intact_copy() {
    save_page_with_one_intact_copy();
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_power(kNode1);
    ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
    run_for(5s);
  }
};

TEST_F(Departure, DetachRepairsTheCopyThatStays) {
  save_page_with_one_intact_copy();
  expect_detached(cluster_operator->detach({.nodes = {kNode1}}));
  cycle_power();
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Departure, RestoreReadmitsADroppedNodeThatHasTheOnlyIntactCopy) {
  drop_node_with_only_intact_copy();
  cycle_power();
  EXPECT_EQ(get_probe_count("control.former_holder_readmitted"), 1);
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Departure, FailedPowerOnContinuesWhenTheDroppedHolderStarts) {
  drop_node_with_only_intact_copy();
  cluster->cut_all_power();
  cluster->start(kNode0);
  run_for(3 * kNodeTimeout);
  ASSERT_TRUE(call<wire::StatusReplyT>(wire::StatusRequestT{}).has_restore_failed);
  cluster->start(kNode1);
  ASSERT_TRUE(wait_for_probe("control.former_holder_readmitted"));
  ASSERT_TRUE(cluster->wait_until_running());
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Departure, DroppedDiskStaysNeededWhileACutLacksAFragmentOnAnotherHolder) {
  options.node_count = 2;
  start_cluster();
  store(kNode0, first_page, 1);
  const CutId old_cut = expect_completed(start_cut());
  run_for(5s);
  // A sweep without marks deletes the fragments of node 0, and records no damage.
  wait_for(cluster->find_participant(kNode0)->get_store().sweep_stripes(cluster->get_record().epoch + 1));
  store(kNode0, first_page, 2);
  expect_completed(start_cut());
  run_for(5s);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  run_for(kNodeTimeout);
  ASSERT_TRUE(call<wire::StatusReplyT>(wire::StatusRequestT{}).nodes.at(1)->is_disk_needed);

  cluster->start(kNode1);
  ASSERT_TRUE(wait_until([this] { return !has_pending_migration(*cluster->get_record().placement); }));
  wait_for(cluster_operator->restore({.cut = old_cut}));
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(Departure, DamageThatWasFoundAfterTheCutPreventsADrop) {
  save_page_with_one_intact_copy();
  cluster->get_cut_oracle().record_node_loss();
  get_fabric().isolate(kNode1);
  call<wire::VerifyReplyT>(wire::VerifyRequestT{});
  run_for(2 * kNodeTimeout);
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
}

TEST_F(Departure, DroppedNodeRejoinsAlthoughEveryNodeThatItKnowsHasLeft) {
  options.node_count = 3;
  start_cluster();
  expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(kNode1);
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  const NodeId successor = cluster_operator->join(false, false);
  run_for(5s);
  cluster_operator->set_entry_node(successor);
  expect_detached(cluster_operator->detach({.nodes = {kNode0, kNode2}}));
  cluster->resume(kNode1);
  EXPECT_TRUE(wait_for_probe("control.join", 2));
}

TEST_F(Departure, HostOfATaskThatNoHeartbeatReportedIsNotDroppedAsAReader) {
  battery_nodes = {kNode4};
  bool has_stepped = false;
  step = [&](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    has_stepped = has_stepped || machine.id == kNode4;
    return sleep_through_step(machine, 100ms);
  };
  start_cluster();
  expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  run_job({kNode1, kNode4});
  ASSERT_TRUE(wait_until([&] { return has_stepped; }));
  cluster->pause(kNode4);
  run_for(3 * options.node.node_timeout);
  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  EXPECT_EQ(status.state, wire::ClusterState::kDegraded);
  EXPECT_NE(status.reason.find("a job was started after the last cut"), std::string::npos) << status.reason;
  EXPECT_EQ(get_probe_count("control.reader_dropped"), 0);
}

TEST_F(Departure, NodeThatAFailedRestoreLeftOutGetsAnAnswer) {
  options.node_count = 2;
  start_cluster();
  store(kNode0, first_page, 1);
  expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  cluster->wipe_disk(kNode0);
  cluster->crash(kNode1);
  cluster->start_all();
  ASSERT_TRUE(wait_for_probe("control.formation"));
  get_fabric().block(kNode0, kNode1);
  cluster_operator->set_entry_node(kNode1);
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  run_for(2 * kNodeTimeout);
  cluster_operator->set_entry_node(kNode0);
  EXPECT_FALSE(cluster->run(cluster_operator->restore()));
  get_fabric().heal();
  run_for(10s);
  EXPECT_TRUE(restore.is_ready());
}

// At some of these latencies the exit sees the restore, which then ends while the node's last replies are leaving.
TEST_F(Departure, ExitThatARestoreInterruptsDoesNotEndARunningGeneration) {
  options.node_count = 1;
  for (Duration latency = 5ms; latency < 100ms; latency += 5ms) {
    start_cluster();
    expect_completed(start_cut());
    set_sync_latency(latency);
    Future<> exit = cluster->prepare_exit(kNode0);
    cluster_operator->restore().detach();
    wait_for(std::move(exit));
    EXPECT_NE(cluster->get_replica(kNode0).get_record().mode, wire::Mode::kRunning) << to_seconds(latency);
  }
}

}  // namespace
}  // namespace floe::sim
