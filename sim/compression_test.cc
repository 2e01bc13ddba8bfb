// Compressed and zero stripes, through cuts, eviction and restores.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Compression : public ScriptedCluster {
 protected:
  Compression() { options.node.is_compression_enabled = true; }
};

TEST_F(Compression, PagesThatWereOverwrittenWithZerosRestoreAsZeros) {
  start_cluster();
  store_pages(kNode1, {first_page, 600}, 7);
  expect_completed(start_cut());
  store_pages(kNode1, {first_page + 100, 300}, 0);
  expect_completed(start_cut());
  EXPECT_GT(get_probe_count("store.zero_stripe"), 0);
  cluster->cut_all_power();
  cluster->wipe_disk(kNode1);
  cluster->wipe_disk(kNode2);
  recover();
  expect_pages(kNode3, {first_page, 100}, 7);
  expect_pages(kNode3, {first_page + 100, 300}, 0);
  expect_pages(kNode3, {first_page + 400, 200}, 7);
  EXPECT_GT(get_probe_count("store.compressed_read"), 0);
}

TEST_F(Compression, InterleavedScansAreReadAhead) {
  constexpr uint64_t kScanCount = 3;
  constexpr uint64_t kScanPageCount = 3000;
  start_cluster();
  store_pages(kNode1, {first_page, kScanCount * kScanPageCount}, 7);
  expect_completed(start_cut());
  cycle_power();
  for (uint64_t index = 0; index < kScanCount * kScanPageCount; ++index) {
    ASSERT_EQ(load(kNode1, first_page + index % kScanCount * kScanPageCount + index / kScanCount), 7);
  }
  EXPECT_LT(get_probe_count("store.compressed_read"), 200);
}

TEST_F(Compression, ScatteredReadsDecodeEachUnitOnce) {
  constexpr uint64_t kPageCount = 8192;
  start_cluster();
  store_pages(kNode1, {first_page, kPageCount}, 7);
  expect_completed(start_cut());
  cycle_power();
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_EQ(load(kNode1, first_page + index * 3129 % kPageCount), 7);
  }
  EXPECT_LT(get_probe_count("store.compressed_read"), kPageCount / 7);
}

TEST_F(Compression, EvictedPagesAreReadBack) {
  options.node.memory_limit = 256 * kPageSize;
  start_cluster();
  store_pages(kNode1, {first_page, 2000}, 7);
  store_pages(kNode1, {first_page, 1000}, 0);
  expect_pages(kNode2, {first_page + 1000, 1000}, 7);
  expect_pages(kNode1, {first_page, 1000}, 0);
  EXPECT_GT(get_probe_count("store.zero_stripe"), 0);
  EXPECT_GT(get_probe_count("store.compressed_read"), 0);
}

}  // namespace
}  // namespace floe::sim
