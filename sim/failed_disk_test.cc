// Disks that return errors, hang or are corrupt while their nodes run.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class FailedDisk : public ScriptedCluster {
 protected:
  void start_with_saved_pages(uint64_t page_count = 600, NodeId writer = kNode0) {
    start_cluster(page_count);
    pages = {first_page, page_count};
    store_pages(writer, pages, 1);
    expect_completed(start_cut());
    run_for(10s);  // The first pass of the scrub ends.
  }

  DiskOptions& get_disk_options(NodeId node) { return cluster->get_machine(node).disk.get_options(); }
  void set_disk_failing(NodeId node, bool is_failing) {
    DiskOptions& disk = get_disk_options(node);
    disk.write_failure_probability = disk.sync_failure_probability = disk.read_failure_probability = is_failing ? 1 : 0;
  }
  /// Corrupts every stored block. The last byte of a batch header is padding.
  void corrupt_blocks(const std::vector<NodeId>& nodes) {
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : nodes) {
      SimulatedDisk& disk = cluster->get_machine(node).disk;
      for (const FileInfo& file : disk.get_files()) {
        for (uint64_t offset = kPageSize - 1; file.name.ends_with(".data") && offset < file.size; offset += kPageSize) {
          disk.corrupt(file.name, offset);
        }
      }
    }
  }
  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }
  wire::VerifyReplyT verify_last_cut() { return call<wire::VerifyReplyT>(wire::VerifyRequestT{}); }
  bool is_holder(NodeId node) { return depends_on_node(*cluster->get_record().placement, node); }

  PageRun pages;
};

struct DiskFault {
  size_t node_count = 0;
  NodeId node = NodeId::kNone;
  bool is_hang = false;
};

void PrintTo(const DiskFault& fault, std::ostream* stream) {  // NOLINT(readability-identifier-naming): GoogleTest's.
  *stream << fmt::format("{} on node {} of {}", fault.is_hang ? "hang" : "errors", fault.node, fault.node_count);
}

class FailedDiskFault : public FailedDisk, public testing::WithParamInterface<DiskFault> {
 protected:
  FailedDiskFault() { options.node_count = GetParam().node_count; }

  void set_fault(bool is_active) {
    if (GetParam().is_hang) {
      get_disk_options(GetParam().node).sync_latency = is_active ? Duration(20min) : DiskOptions().sync_latency;
    } else {
      set_disk_failing(GetParam().node, is_active);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, FailedDiskFault,
                         testing::Values(DiskFault{2, kNode1}, DiskFault{3, kNode0}, DiskFault{3, kNode2},
                                         DiskFault{3, kNode0, true}, DiskFault{3, kNode2, true}, DiskFault{6, kNode4},
                                         DiskFault{6, kNode4, true}));

TEST_P(FailedDiskFault, FreezeCompletesIfTheDiskFailsAtTheAlarm) {
  start_with_saved_pages();
  store_pages(kNode0, pages, 2);
  set_fault(true);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cluster->cut_all_power();
  set_fault(false);
  recover();
  expect_pages(kNode1, pages, 2);
}

TEST_P(FailedDiskFault, OtherDisksKeepReclaimingSpace) {
  options.node.disk_size = (128 << 20) / options.node_count;
  start_with_saved_pages(2000);
  set_fault(true);
  for (uint64_t value = 2; value < 20; ++value) {
    store_pages(kNode0, pages, value);
    expect_completed(start_cut());
    run_for(1s);
  }
  EXPECT_FALSE(is_holder(GetParam().node));
}

TEST_F(FailedDisk, CountsAsLostUntilItsFragmentsAreOnOtherDisks) {
  start_with_saved_pages();
  set_disk_failing(kNode4, true);
  EXPECT_EQ(wait_for(start_cut()).redundancy, 1);
  ASSERT_TRUE(wait_until([&] { return !is_holder(kNode4); }));
  EXPECT_EQ(verify_last_cut().redundancy, 2);
  set_disk_failing(kNode4, false);
  EXPECT_TRUE(wait_until([&] { return is_holder(kNode4); }));
}

TEST_F(FailedDisk, DetachBeginsWhileASlowDiskRewritesItsSegments) {
  start_with_saved_pages(8000);
  store_pages(kNode0, {first_page, 7000}, 2);
  get_disk_options(kNode3).read_latency = 1s;
  for (int index = 0; index < 5 && get_probe_count("store.compaction") == 0; ++index) {
    expect_completed(start_cut());
    store_pages(kNode0, {first_page, 4000}, 4);
    run_for(1s);
  }
  ASSERT_GT(get_probe_count("store.compaction"), 0);
  const uint64_t map_version = cluster->get_record().placement->version;
  cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kNode4}}).detach();
  run_for(6s);
  EXPECT_GT(cluster->get_record().placement->version, map_version);
}

TEST_F(FailedDisk, ReadsUseTheParityWhileADiskHangs) {
  start_with_saved_pages(8000);
  cycle_power();
  get_disk_options(kNode3).read_latency = 20min;
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_pages(kNode0, pages, 1);
  EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), 4);
}

TEST_F(FailedDisk, VerificationOutlastsTheExpiryOfItsCut) {
  start_with_saved_pages(8000);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    get_disk_options(node).read_latency = 200ms;
  }
  const CutId cut = get_last_cut(cluster->get_record());
  store_pages(kNode0, pages, 2);
  wait_for(get_space(kNode0).get_writeback().flush_all());
  Future<wire::VerifyReplyT> verdict = cluster_operator->call<wire::VerifyReplyT>(wire::VerifyRequestT{});
  while (find_cut(cluster->get_record(), cut) != nullptr) {
    expect_completed(start_cut());
  }
  ASSERT_FALSE(verdict.is_ready());
  EXPECT_EQ(wait_for(std::move(verdict)).redundancy, 2);
}

TEST_F(FailedDisk, VerificationFindsAndRepairsACorruptBatchHeader) {
  start_with_saved_pages();
  SimulatedDisk& disk = cluster->get_machine(kNode1).disk;
  disk.corrupt(std::ranges::max(disk.get_files(), {}, &FileInfo::size).name, 40);
  EXPECT_EQ(verify_last_cut().redundancy, 1);
  run_for(2s);
  EXPECT_EQ(verify_last_cut().redundancy, 2);
  cluster->cut_all_power();
  cluster->wipe_disk(kNode2);
  cluster->wipe_disk(kNode3);
  recover();
  expect_pages(kNode1, pages, 1);
}

TEST_F(FailedDisk, FreezeRewritesTheResidentPagesOfUnreadableStripes) {
  start_with_saved_pages();
  corrupt_blocks({kNode1, kNode2, kNode3});
  ASSERT_FALSE(verify_last_cut().is_restorable);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  ASSERT_TRUE(verify_last_cut().is_restorable);
  cycle_power();
  expect_pages(kNode1, pages, 1);
}

TEST_F(FailedDisk, NoCutWithUnreadablePagesIsReportedAsCompleted) {
  start_with_saved_pages();
  cycle_power();
  corrupt_blocks({kNode1, kNode2, kNode3});
  ASSERT_FALSE(verify_last_cut().is_restorable);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).outcome, wire::CutOutcome::kFailed);
  EXPECT_EQ(get_status().state, wire::ClusterState::kRunning);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze, true)).outcome, wire::CutOutcome::kUnknown);
  EXPECT_EQ(get_status().state, wire::ClusterState::kFrozen);
}

TEST_F(FailedDisk, ThawDoesNotRestoreAnUnreadableFreeze) {
  for (const NodeId restarted_node : {kNode0, kNode2, NodeId{5}}) {
    options.node_count = 6;
    start_with_saved_pages(600, kNode1);
    cluster_operator->set_entry_node(kNode1);
    expect_completed(start_cut(wire::CutKind::kFreeze));
    corrupt_blocks({kNode2, kNode3, kNode4});
    ASSERT_FALSE(verify_last_cut().is_restorable);
    cluster->crash(restarted_node);
    cluster->start(restarted_node);
    run_for(20s);
    wait_for(cluster_operator->thaw());
    ASSERT_EQ(cluster->get_record().generation, 1) << "node " << to_index(restarted_node);
    expect_pages(kNode1, pages, 1);
  }
}

TEST_F(FailedDisk, ThawReadsTheFreezeAlthoughNoDamageIsKnown) {
  options.node_count = 6;
  start_with_saved_pages(600, kNode1);
  cluster_operator->set_entry_node(kNode1);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    cluster->crash(node);
    corrupt_blocks({node});
    cluster->start(node);
    run_for(20s);
  }
  (void)cluster->run(cluster_operator->thaw(), 5min);
  ASSERT_EQ(cluster->get_record().generation, 1);
  expect_pages(kNode1, pages, 1);
}

TEST_F(FailedDisk, DamageFoundAfterTheLastCutCountsAfterARestart) {
  options.node_count = 6;
  start_with_saved_pages(600, kNode1);
  cluster_operator->set_entry_node(kNode1);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  corrupt_blocks({kNode2, kNode3, kNode4});
  ASSERT_FALSE(verify_last_cut().is_restorable);
  run_for(2s);
  cluster->crash(kNode2);
  cluster->start(kNode2);
  run_for(20s);
  EXPECT_LT(get_status().cut_health->redundancy, 0);
  EXPECT_NE(wait_for(start_cut(wire::CutKind::kFreeze)).outcome, wire::CutOutcome::kCompleted);

  corrupt_blocks({kNode2, kNode3, kNode4});  // A second corruption restores the bytes, so the repairs succeed.
  wait_for(cluster_operator->thaw());
  run_for(5min);
  EXPECT_EQ(get_status().cut_health->redundancy, 2);
  EXPECT_EQ(find_member(cluster->get_record(), kNode2)->disk_suspect_version, 0);
  expect_pages(kNode1, pages, 1);
}

TEST_F(FailedDisk, DropAllowsForDamageFoundBeforeARestart) {
  start_with_saved_pages();
  expect_completed(start_cut());
  store(kNode0, first_page, 2);  // Forbids an automatic rollback.
  corrupt_blocks({kNode2, kNode3, kNode4});
  ASSERT_FALSE(verify_last_cut().is_restorable);
  run_for(2s);
  cluster->pause(kNode4);
  corrupt_blocks({kNode4});  // A second corruption restores the bytes, so the stripes are readable only with node 4.
  const auto is_node4_dropped = [this] { return is_dropped(*find_member(cluster->get_record(), kNode4)); };
  ASSERT_FALSE(wait_until(is_node4_dropped));
  ASSERT_NE(find_member(cluster->get_record(), kNode2)->disk_suspect_version, 0);
  cluster->crash(kNode2);
  cluster->start(kNode2);
  EXPECT_FALSE(wait_until(is_node4_dropped));
}

TEST_F(FailedDisk, ThawIsRefusedIfItNeedsAnUnreadableFreeze) {
  start_with_saved_pages();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  corrupt_blocks({kNode1, kNode2, kNode3});
  ASSERT_FALSE(verify_last_cut().is_restorable);
  cluster->cut_power(kNode4);
  run_for(kNodeTimeout + 10s);
  EXPECT_TRUE(cluster->run(cluster_operator->thaw(), 5min).has_error(ErrorCode::kDataLoss));
  EXPECT_EQ(get_status().state, wire::ClusterState::kFrozen);
}

TEST_F(FailedDisk, ThawRestoresAReadableFreezeWithADamagedDisk) {
  start_with_saved_pages(600, kNode1);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  corrupt_blocks({kNode2});
  ASSERT_TRUE(verify_last_cut().is_restorable);
  cluster->crash(kNode1);
  cluster->start(kNode1);
  run_for(20s);
  wait_for(cluster_operator->thaw());
  expect_pages(kNode1, pages, 1);
}

TEST_F(FailedDisk, RestoreChecksTheDiskOfARestartedNode) {
  for (const NodeId restarted_node : {kNode0, kNode4}) {
    start_with_saved_pages(600, kNode1);
    cluster_operator->set_entry_node(kNode1);
    store(restarted_node, first_page, 2);
    corrupt_blocks({kNode2, kNode3, kNode4});
    cluster->crash(restarted_node);
    cluster->start(restarted_node);
    run_for(10s);
    const Result<wire::RestoreReplyT> reply =
        cluster->run(cluster->call<wire::RestoreReplyT>(kNode1, wire::RestoreRequestT{.is_dry_run = true}));
    EXPECT_TRUE(reply.has_error(ErrorCode::kDataLoss)) << to_index(restarted_node);
  }
}

/// The parameter tells whether the one disk that the cut depends on is corrupt too.
class RestoreCheck : public FailedDisk, public testing::WithParamInterface<bool> {
 protected:
  void start_with_corrupt_disks() {
    options.node_count = 3;
    start_with_saved_pages();
    expect_completed(start_cut());
    corrupt_blocks(GetParam() ? std::vector{kNode0, kNode1, kNode2} : std::vector{kNode0, kNode1});
  }
  void expect_verdict(NodeId entry_node, std::vector<NodeId> absent_nodes) {
    const wire::RestoreRequestT request{.absent_nodes = std::move(absent_nodes), .is_dry_run = true};
    const Result<wire::RestoreReplyT> reply = cluster->run(cluster->call<wire::RestoreReplyT>(entry_node, request));
    EXPECT_TRUE(GetParam() ? reply.has_error(ErrorCode::kDataLoss) : static_cast<bool>(reply))
        << (reply ? "accepted" : reply.error().message);
  }
};
INSTANTIATE_TEST_SUITE_P(, RestoreCheck, testing::Bool());

TEST_P(RestoreCheck, ReadsTheDiskOfADroppedNode) {
  start_with_corrupt_disks();
  cluster->pause(kNode2);
  run_for(2 * kNodeTimeout);
  // A node that is to detach answers, but does not rejoin.
  wait_for(cluster->call<wire::DetachReplyT>(kNode0, wire::DetachRequestT{.nodes = {kNode2}, .deadline_seconds = 1}));
  cluster->resume(kNode2);
  run_for(5s);
  ASSERT_TRUE(is_awaiting_rebuild(cluster->get_record(), *find_member(cluster->get_record(), kNode2)));
  expect_verdict(kNode0, {});
}

TEST_P(RestoreCheck, ReadsTheDiskOfARestartedNodeWithoutALeader) {
  for (const NodeId entry_node : {kNode0, kNode2}) {
    start_with_corrupt_disks();
    cluster->crash(kNode1);
    cluster->crash(kNode2);
    run_for(15s);
    cluster->start(kNode2);
    run_for(1s);
    expect_verdict(entry_node, {kNode1});
  }
}

TEST_F(FailedDisk, AccessWaitsForADroppedNodeWithTheOnlyIntactFragment) {
  options.node_count = 3;
  start_with_saved_pages(600, kNode2);
  expect_completed(start_cut());
  corrupt_blocks({kNode0, kNode1});
  cluster->pause(kNode2);
  Future<uint64_t> local_load = start_load(kNode0, first_page);
  Future<uint64_t> remote_load = start_load(kNode1, first_page);
  Future<uint64_t> local_store = start_store(kNode0, first_page + 1, 2);
  Future<uint64_t> remote_store = start_store(kNode1, first_page + 2, 2);
  run_for(2 * kNodeTimeout);
  ASSERT_TRUE(is_dropped(*find_member(cluster->get_record(), kNode2)));
  ASSERT_FALSE(local_load.is_ready());
  const CutId cut = wait_for(start_cut()).cut;
  EXPECT_EQ(get_last_cut(cluster->get_record()), cut) << "the stalled accesses must not block a cut";
  cluster->resume(kNode2);
  EXPECT_EQ(wait_for(std::move(local_load)), 1);
  EXPECT_EQ(wait_for(std::move(remote_load)), 1);
  wait_for(std::move(local_store));
  wait_for(std::move(remote_store));
}

TEST_F(FailedDisk, PowerOnWaitsForTheUnmountedDisksOfAnOlderCut) {
  options.node_count = 7;
  start_with_saved_pages();
  const CutId old_cut = get_last_cut(cluster->get_record());
  call(wire::PinCutRequestT{.cut = old_cut, .is_pinned = true});
  cycle_power();
  call(wire::DeleteRegionRequestT{.name = "shared"});
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cluster->cut_all_power();
  std::map<NodeId, SimulatedDisk::Snapshot> disks;
  for (const NodeId node : {kNode4, NodeId{5}, NodeId{6}}) {
    disks[node] = cluster->get_machine(node).disk.take_snapshot();
    cluster->wipe_disk(node);
  }
  cluster->start_all();
  EXPECT_FALSE(cluster->wait_until_running(2 * kNodeTimeout));
  for (const auto& [node, snapshot] : disks) {
    cluster->cut_power(node);
    cluster->get_machine(node).disk.restore_snapshot(snapshot);
    cluster->start(node);
  }
  run_for(kNodeTimeout);
  ASSERT_TRUE(cluster->wait_until_running());
  EXPECT_TRUE(call<wire::VerifyReplyT>(wire::VerifyRequestT{.cut = old_cut}).is_restorable);
}

}  // namespace
}  // namespace floe::sim
