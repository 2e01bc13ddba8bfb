// Which disks count as missing when an alarm's freeze must drop idle nodes.
#include "control/disk_state.h"
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class DiskOutageTest : public OutageTest {
 protected:
  bool is_damaged(NodeId node) { return cluster->find_participant(node)->get_store().has_damaged_fragments(); }
  /// Saves a cut while `node` knows of damaged fragments, which its full disk keeps it from repairing.
  void save_cut_with_damage(NodeId node) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    for (const FileInfo& file : disk.get_files()) {
      for (uint64_t offset = kPageSize; file.name.ends_with(".data") && offset < file.size; offset += kPageSize) {
        disk.corrupt(file.name, offset);
      }
    }
    disk.get_options().capacity = disk.get_used_bytes() + (64 << 10);
    call<wire::VerifyReplyT>(wire::VerifyRequestT{});
    expect_completed(start_cut());
    ASSERT_EQ(list_unreliable_disks(cluster->get_record()), std::vector{node});
  }
};

TEST_F(DiskOutageTest, TwoIdleNodesDieAfterARepair) {
  start_with_unsaved_writes({kNode3, kNode4});
  expect_completed(start_cut());
  DiskOptions& disk_options = cluster->get_machine(NodeId{7}).disk.get_options();
  const DiskOptions initial_options = disk_options;
  save_cut_with_damage(NodeId{7});
  disk_options = initial_options;
  ASSERT_TRUE(wait_until([this] { return !is_damaged(NodeId{7}); }));
  run_for(1s);
  expect_freeze_without({kNode3, kNode4});
}

/// The disk of kDamagedNode is suspect.
class KnownDamageTest : public DiskOutageTest {
 protected:
  static constexpr NodeId kDamagedNode{7};

  void SetUp() override {
    start_with_unsaved_writes({kNode3, kNode4});
    expect_completed(start_cut());
    healthy_options = cluster->get_machine(kDamagedNode).disk.get_options();
    save_cut_with_damage(kDamagedNode);
  }
  int get_redundancy() { return call<wire::StatusReplyT>(wire::StatusRequestT{}).cut_health->redundancy; }

  DiskOptions healthy_options;
};

TEST_F(KnownDamageTest, PowerOnKeepsTheDamageUntilTheScrubEnds) {
  cluster->cut_all_power();
  cluster->get_machine(kDamagedNode).disk.get_options() = healthy_options;
  cluster->start_all();
  ASSERT_TRUE(cluster->wait_until_running());
  ASSERT_TRUE(is_damaged(kDamagedNode));
  EXPECT_EQ(get_redundancy(), 1);
  EXPECT_EQ(wait_for(start_cut()).redundancy, 1);
  ASSERT_TRUE(wait_until([this] { return list_unreliable_disks(cluster->get_record()).empty(); }));
  run_for(100ms);  // etcd has that record before the leader adopts it.
  EXPECT_EQ(get_redundancy(), 2);
  EXPECT_EQ(wait_for(start_cut()).redundancy, 2);
}

TEST_F(KnownDamageTest, TwoIdleNodesDieAfterARepairAndAnotherNodesReboot) {
  cluster->get_machine(kDamagedNode).disk.get_options() = healthy_options;
  ASSERT_TRUE(wait_until([this] { return !is_damaged(kDamagedNode); }));
  reboot_nodes({NodeId{6}});
  ASSERT_TRUE(wait_for_probe("control.restarted_node_readmitted"));
  cluster->get_machine(NodeId{6}).disk.get_options().read_latency = 200ms;  // Its scrub outlasts the freeze.
  run_for(1s);
  ASSERT_EQ(get_redundancy(), 2);
  cluster->cut_power(kNode3);
  cluster->cut_power(kNode4);
  expect_frozen(raise_alarm());
  expect_restored({kNode3, kNode4});
}

TEST_F(DiskOutageTest, IdleNodeDiesWhileAnotherDiskIsDamaged) {
  start_with_unsaved_writes({kNode3});
  expect_completed(start_cut());
  save_cut_with_damage(NodeId{7});
  ASSERT_TRUE(is_damaged(NodeId{7}));
  expect_freeze_without({kNode3});
}

TEST_F(DiskOutageTest, ThreeLeavingNodesRebootWithTheirDisks) {
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
  start_with_unsaved_writes(victims);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = victims});
  ASSERT_TRUE(wait_until([&] { return list_leaving_nodes(cluster->get_record()) == victims; }));
  reboot_nodes(victims);
  expect_frozen(raise_alarm());
  EXPECT_THAT(wait_for(std::move(detach)).nodes.at(0)->reason, testing::HasSubstr("restarted"));
  expect_restored(victims);
}

}  // namespace
}  // namespace floe::sim
