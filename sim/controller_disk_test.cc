// The disks of most controllers fail, or have no room for etcd, and the other nodes take over.
#include <gtest/gtest-spi.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class ControllerDisk : public ScriptedCluster {
 protected:
  void start_with_saved_pages(size_t node_count) {
    options.node_count = node_count;
    start_cluster(100);
    pages = {first_page, 100};
    store_pages(kNode0, pages, 1);
    expect_completed(start_cut());
    run_for(5s);
  }
  void set_disks_failing(const std::vector<NodeId>& nodes, bool are_failing) {
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : nodes) {
      DiskOptions& disk = cluster->get_machine(node).disk.get_options();
      disk.write_failure_probability = disk.sync_failure_probability = are_failing ? 1 : 0;
      cluster->get_machine(node).member_file.set_failing(are_failing && is_member_file_on_data_disk);
    }
  }
  /// Freezes the value 2 without the disks and the etcd members of `nodes`, and cuts the power, which repairs them.
  /// Returns whether the freeze completed.
  bool freeze_without_disks(const std::vector<NodeId>& nodes) {
    store_pages(kNode0, pages, 2);
    set_disks_failing(nodes, true);
    for (const NodeId node : nodes) {
      cluster->get_machine(node).metadata.stop_all_members();
    }
    const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
    cluster->cut_all_power();
    set_disks_failing(nodes, false);
    return reply.outcome == wire::CutOutcome::kCompleted;
  }

  PageRun pages;
  bool is_member_file_on_data_disk = false;
};

TEST_F(ControllerDisk, EveryNodeNamesTheFailedDisksThatBlockAPowerOn) {
  start_with_saved_pages(3);
  set_disks_failing({kNode0, kNode1, kNode2}, true);
  cluster->cut_all_power();
  cluster->start_all();
  run_for(30s);
  for (const NodeId node : {kNode0, kNode1, kNode2}) {
    const std::string reason = wait_for(cluster->call<wire::StatusReplyT>(node, wire::StatusRequestT())).reason;
    EXPECT_NE(reason.find("cannot write to its disk"), std::string::npos) << reason;
  }
}

TEST_F(ControllerDisk, LeaderThatCannotPublishNamesTheFailedDisks) {
  start_with_saved_pages(5);
  set_disks_failing({kNode2, kNode3, kNode4}, true);
  run_for(3s);
  cluster->pause(kNode0);
  run_for(8s);
  cluster->resume(kNode0);
  run_for(30s);
  const wire::CutReplyT reply = wait_for(cluster->call<wire::CutReplyT>(kNode1, wire::CutRequestT()));
  EXPECT_NE(reply.reason.find("the disks of nodes 2, 3, 4 have failed"), std::string::npos) << reply.reason;
}

// An expected failure, for L308.
TEST_F(ControllerDisk, FreezeCompletesIfMostDisksFailWithTheLeaders) {
  start_with_saved_pages(5);
  const bool has_completed = freeze_without_disks({kNode0, kNode1, kNode2});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_completed), "has_completed");
}

/// The parameter is the number of nodes.
class ControllerDiskFault : public ControllerDisk, public testing::WithParamInterface<size_t> {
 protected:
  const std::vector<NodeId> failed_disks = GetParam() == 2 ? std::vector{kNode0} : std::vector{kNode0, kNode1};
};
INSTANTIATE_TEST_SUITE_P(, ControllerDiskFault, testing::Values(2, 3, 4, 5, 7));

TEST_P(ControllerDiskFault, FreezeCompletes) {
  start_with_saved_pages(GetParam());
  is_member_file_on_data_disk = GetParam() != 3;
  ASSERT_TRUE(freeze_without_disks(failed_disks));
  recover();
  expect_pages(kNode1, pages, 2);
}

TEST_P(ControllerDiskFault, FirstWritesContinue) {
  start_with_saved_pages(GetParam());
  const size_t controller_count = cluster->get_record().controllers.size();
  set_disks_failing(failed_disks, true);
  for (uint64_t value = 2; value < 5; ++value) {
    store_pages(kNode1, pages, value);
    expect_completed(start_cut());
    expect_completed(start_cut());
    run_for(20s);
  }
  EXPECT_LE(get_probe_count("control.formation"), 1);
  set_disks_failing(failed_disks, false);
  EXPECT_TRUE(wait_until([&] { return cluster->get_record().controllers.size() == controller_count; }));
}

TEST_F(ControllerDisk, RepairedMajorityWaitsForTheOnlyDiskWithTheFreeze) {
  start_with_saved_pages(3);
  ASSERT_TRUE(freeze_without_disks({kNode0, kNode1}));
  cluster->start(kNode0);
  cluster->start(kNode1);
  EXPECT_FALSE(cluster->wait_until_running(3 * kNodeTimeout));
  recover();
  expect_pages(kNode1, pages, 2);
}

TEST_F(ControllerDisk, NoFreezeCompletesThatAMajorityCannotRemember) {
  start_with_saved_pages(3);
  is_member_file_on_data_disk = true;
  EXPECT_FALSE(freeze_without_disks({kNode0, kNode1}));
  recover();
  expect_pages(kNode1, pages, 1);
}

// An expected failure, for L66: two of three machines can store nothing, so they could later restore an earlier cut.
TEST_F(ControllerDisk, FreezeCompletesWithoutTheMemberFilesOfAMajority) {
  start_with_saved_pages(3);
  is_member_file_on_data_disk = true;
  const bool has_completed = freeze_without_disks({kNode0, kNode1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_completed), "has_completed");
}

TEST_F(ControllerDisk, PowerOnAvoidsNodesWhoseEtcdExits) {
  start_with_saved_pages(3);
  cluster->cut_all_power();
  cluster->start_all();
  EXPECT_TRUE(wait_until([&] {
    cluster->get_machine(kNode1).metadata.stop_all_members();
    cluster->get_machine(kNode2).metadata.stop_all_members();
    return cluster->get_record().generation == 2 && cluster->get_record().mode == wire::Mode::kRunning;
  }));
  recover();
  expect_pages(kNode1, pages, 1);
}

}  // namespace
}  // namespace floe::sim
