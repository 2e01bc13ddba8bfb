// Idle nodes reboot with disks whose seals do not name the last cut.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class RebootDuringCheckpoint : public OutageTest {
 protected:
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
};

TEST_F(RebootDuringCheckpoint, AlarmCompletesIfNodesRebootBetweenTheCommitAndTheirSeals) {
  options.world.disk.bytes_per_second = 400'000;
  start_with_unsaved_writes(victims);
  set_sync_latency(40ms);
  start_cut().detach();
  const CutId base_cut = cluster->get_record().base_cut;
  run_for(20ms);
  store(kWriter, first_page + 100, 3);
  ASSERT_EQ(cluster->get_record().base_cut, base_cut);
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().base_cut != base_cut; }));
  for (const NodeId node : victims) {
    cluster->cut_power(node);
  }
  run_for(1s);
  for (const NodeId node : victims) {
    cluster->start(node);
  }

  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  EXPECT_GT(get_probe_count("control.readmitted_disks_verified"), 0);
  expect_restored(victims);
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

TEST_F(RebootDuringCheckpoint, OldDisksWithoutMemberFilesAreNotReadmitted) {
  start_with_unsaved_writes(victims);
  std::map<NodeId, SimulatedDisk::Snapshot> old_disks;
  for (const NodeId node : victims) {
    old_disks.emplace(node, cluster->get_machine(node).disk.take_snapshot());
  }
  expect_completed(start_cut());
  store(kWriter, first_page + 100, 3);
  for (const NodeId node : victims) {
    cluster->cut_power(node);
    cluster->get_machine(node).disk.restore_snapshot(old_disks.at(node));
    cluster->get_machine(node).member_file.remove_file();
    cluster->start(node);
  }

  EXPECT_EQ(wait_for(raise_alarm()).outcome, wire::CutOutcome::kFailed);
  EXPECT_GT(get_probe_count("control.readmitted_disks_verified"), 0);
  EXPECT_EQ(get_probe_count("control.restarted_node_readmitted"), 0);
}

}  // namespace
}  // namespace floe::sim
