// Which disks count as missing when an alarm's freeze must drop idle nodes.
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
    ASSERT_EQ(cluster->get_record().cuts.back()->damaged_disk_count, 1);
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
