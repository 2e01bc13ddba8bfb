// Disks that garbage has filled become writable again.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using FullDisk = ScriptedCluster;

constexpr uint64_t kSegmentReserveSize = 128 << 20;

TEST_F(FullDisk, SparseStripesAreCompactedWhileWritersHaveNoRoom) {
  constexpr uint64_t kPageCount = 15000;
  options.node.checkpoint_interval = 2s;
  options.world.disk.bytes_per_second = 10'000'000;  // Keeps the stripes much smaller than these disks.
  start_cluster();
  store_pages(kNode1, {first_page, kPageCount}, 1);
  expect_completed(start_cut());
  for (uint64_t offset = kPageCount; offset > 0; offset -= 3) {
    store(kNode1, first_page + offset - 1, 2);
  }
  run_for(10s);
  ASSERT_EQ(get_probe_count("coherence.compaction"), 0);

  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  for (const auto& node : status.nodes) {
    cluster->get_machine(node->id).disk.get_options().capacity = kSegmentReserveSize + node->disk_used_bytes * 100 / 86;
  }
  run_for(500ms);
  const PageRun new_pages{first_page + kPageCount, 100};
  Future<uint64_t> first_store = start_store(kNode2, new_pages.first, 3);
  run_for(100ms);
  EXPECT_FALSE(first_store.is_ready());
  wait_for(std::move(first_store));
  store_pages(kNode2, new_pages, 3);

  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  expect_pages(kNode3, new_pages, 3);
  for (uint64_t offset = 0; offset < kPageCount; ++offset) {
    ASSERT_EQ(load(kNode3, first_page + offset), offset % 3 == 2 ? 2 : 1);
  }
}

TEST_F(FullDisk, CompactionEndsIfItsStripesAreNarrowToo) {
  options.node.disk_size = 16 << 20;
  options.world.disk.bytes_per_second = 3'000'000;  // Keeps the stripes much smaller than these disks.
  start_cluster(2900);
  for (const NodeId node : {kNode3, kNode4}) {
    cluster->get_machine(node).disk.get_options().capacity = 512 << 10;
  }
  run_for(1s);
  store_pages(kNode1, {first_page, 2900}, 1);
  expect_completed(start_cut());
  run_for(20s);
  const uint64_t round_count = get_probe_count("control.cut_compacted");
  EXPECT_GT(round_count, 0);
  run_for(20s);
  EXPECT_EQ(get_probe_count("control.cut_compacted"), round_count);
}

TEST_F(FullDisk, WritebackCannotTakeTheSpaceThatIsReservedForAFlush) {
  start_cluster();
  const PageRun pages{first_page, 3000};
  store_pages(kNode1, pages, 1);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).disk.get_options().capacity = kSegmentReserveSize + 1150 * kPageSize;
  }
  run_for(1s);
  // A stripe of one page takes six blocks with its batch headers, where its reservation is under two.
  for (uint64_t dirty_count = pages.count - 1; dirty_count > pages.count - 600; --dirty_count) {
    get_space(kNode1).get_writeback().reduce_to(dirty_count);
    run_for(30ms);
  }
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  expect_pages(kNode2, pages, 1);
}

/// The delay from the loss of the space to the freeze, which comes before, during or after the sweeps that the loss
/// starts.
class FullDiskAtFreeze : public ScriptedCluster, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, FullDiskAtFreeze, testing::Values(0, 100, 250, 350, 450, 600, 1000),
                         testing::PrintToStringParamName());

TEST_P(FullDiskAtFreeze, FreezeWhoseReservedSpaceIsGoneExpiresThePreviousCut) {
  start_cluster();
  const PageRun pages{first_page, 2000};
  for (const uint64_t value : {1, 2}) {
    store_pages(kNode1, pages, value);
    expect_completed(start_cut());
  }
  store_pages(kNode1, pages, 3);
  run_for(2s);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    disk.get_options().capacity = kSegmentReserveSize + disk.get_used_bytes() * 112 / 100;
  }
  run_for(1ms * GetParam());
  const uint64_t capture_count = get_probe_count("control.capture");
  expect_completed(start_cut(wire::CutKind::kFreeze));
  EXPECT_EQ(get_probe_count("control.capture"), capture_count + options.node_count) << "the freeze was restarted";
  if (GetParam() == 0) {
    EXPECT_EQ(get_probe_count("control.sweep_beside_freeze"), 1);
  }
  cycle_power();
  expect_pages(kNode2, pages, 3);
}

}  // namespace
}  // namespace floe::sim
