// A node whose directory was copied may be old, and its original may run elsewhere, so no quorum counts it.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class CopiedNode : public ScriptedCluster {
 protected:
  struct Backup {
    SimulatedDisk::Snapshot disk;
    MemberList members;
  };

  void start_with_cut(size_t node_count) {
    options.node_count = node_count;
    start_cluster();
    cluster->get_cut_oracle().record_node_loss();
    save_value(1);
  }
  void save_value(uint64_t value) {
    store(kNode0, first_page, value);
    expect_completed(start_cut());
    run_for(1s);
  }
  Backup take_backup(NodeId node) {
    return {cluster->get_machine(node).disk.take_snapshot(), *cluster->get_machine(node).member_file.read_members()};
  }
  void start_from_backup(NodeId node, const Backup& backup) {
    cluster->get_machine(node).disk.restore_snapshot(backup.disk);
    cluster->get_machine(node).member_file.replace_by_copy(backup.members);
    cluster->start(node);
  }
  void start_copy(NodeId node) { start_from_backup(node, take_backup(node)); }
  void expect_power_on(uint64_t expected_value) {
    ASSERT_TRUE(cluster->wait_until_running(3 * kNodeTimeout));
    EXPECT_EQ(load(kNode0, first_page), expected_value);
  }
};

TEST_F(CopiedNode, MajorityFromABackupWaitsForTheNodeWithTheLastCut) {
  start_with_cut(3);
  const std::array backups{take_backup(kNode0), take_backup(kNode1)};
  save_value(2);
  cluster->cut_all_power();
  start_from_backup(kNode0, backups[0]);
  start_from_backup(kNode1, backups[1]);
  ASSERT_FALSE(cluster->wait_until_running(3 * kNodeTimeout));
  EXPECT_GT(get_probe_count("control.copy_not_counted"), 0);
  EXPECT_THAT(call<wire::StatusReplyT>(wire::StatusRequestT{}).reason,
              testing::HasSubstr("the directories of nodes 0, 1 were copied"));
  cluster->start(kNode2);
  expect_power_on(2);
}

TEST_F(CopiedNode, NodeFromABackupWaitsForTheUnmountedDisksOfTheOthers) {
  start_with_cut(3);
  const Backup backup = take_backup(kNode1);
  store(kNode0, first_page, 2);
  expect_completed(start_cut());
  cluster->cut_all_power();  // No member file knows yet that the cut was published.
  std::map<NodeId, SimulatedDisk::Snapshot> disks;
  for (const NodeId node : {kNode0, kNode2}) {
    disks[node] = cluster->get_machine(node).disk.take_snapshot();
    cluster->wipe_disk(node);
    cluster->start(node);
  }
  start_from_backup(kNode1, backup);
  ASSERT_FALSE(cluster->wait_until_running(3 * kNodeTimeout));
  for (const auto& [node, disk] : disks) {
    cluster->cut_power(node);
    cluster->get_machine(node).disk.restore_snapshot(disk);
    cluster->start(node);
  }
  expect_power_on(2);
}

TEST_F(CopiedNode, MovedClusterPowersOnAndThenToleratesASilentNode) {
  start_with_cut(3);
  cluster->cut_all_power();
  for (const NodeId node : {kNode0, kNode1, kNode2}) {
    start_copy(node);
  }
  expect_power_on(1);
  cluster->cut_all_power();
  cluster->start(kNode0);
  cluster->start(kNode1);
  expect_power_on(1);
}

TEST_F(CopiedNode, QuorumOfOriginalsNeedsNoConfirmation) {
  start_with_cut(5);
  cluster->cut_all_power();
  start_copy(kNode0);
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    cluster->start(node);
  }
  expect_power_on(1);
}

TEST_F(CopiedNode, CopyThatARunningClusterHasAdmittedCounts) {
  start_with_cut(3);
  cluster->cut_power(kNode1);
  start_copy(kNode1);
  ASSERT_TRUE(wait_until([this] { return cluster->is_serving(kNode1); }));
  run_for(20s);
  save_value(2);
  cluster->cut_all_power();
  cluster->start(kNode0);
  cluster->start(kNode1);
  expect_power_on(2);
}

}  // namespace
}  // namespace floe::sim
