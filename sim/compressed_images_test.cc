// Images of a bulk writer, which are compressed straight from the frames.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class CompressedImages : public ScriptedCluster {
 protected:
  static constexpr uint64_t kPageCount = 32 * kChunkPageCount;

  /// Fills the region on node 1, and returns a checkpoint that has captured it and has slow disks.
  Future<wire::CutReplyT> start_slow_checkpoint(bool is_compression_enabled) {
    options.node.deadline = 2h;  // The slow disks must not lower the dirty limit below the region.
    options.node.is_compression_enabled = is_compression_enabled;
    options.world.mapping.slice_page_count = 128;
    start_cluster(kPageCount);
    write_pages({0, kPageCount}, kCapturedBase);
    cluster->find_participant(kNode1)->get_store().set_buffer_limit(1 << 20);
    set_sync_latency(500ms);
    Future<wire::CutReplyT> cut = start_cut();
    EXPECT_TRUE(wait_until([&] { return get_writeback().has_capture(); }));
    run_for(50ms);
    return cut;
  }

  /// One thread of node 1 stores the sum of `base` and the offset in the region to each page of `offsets`.
  void write_pages(PageRun offsets, uint64_t base) {
    const ClientThread thread = make_thread(kNode1);
    for (const uint64_t offset : offsets.get_pages()) {
      wait_for(cluster->get_machine(kNode1).mapping.store(thread, (first_page + offset) * kPageSize, base + offset));
    }
  }

  void expect_values(PageRun offsets, uint64_t base) {
    for (const uint64_t offset : offsets.get_pages()) {
      ASSERT_EQ(load(kNode1, first_page + offset), base + offset) << "offset " << offset;
    }
  }

  const Writeback& get_writeback() { return get_space(kNode1).get_writeback(); }

  static constexpr uint64_t kCapturedBase = 1'000'000;
  static constexpr uint64_t kLaterBase = 2'000'000;
};

TEST_F(CompressedImages, WriterWithAmpleMemoryTakesFewFramesAndTheCutHasTheCapturedPages) {
  Future<wire::CutReplyT> cut = start_slow_checkpoint(true);
  write_pages({0, kPageCount}, kLaterBase);
  EXPECT_GT(get_probe_count("coherence.images_compressed"), 0);
  run_for(50ms);  // A simulated writer does not wait for the compression.
  ASSERT_LT(get_writeback().get_written_count(), kPageCount / 2);
  EXPECT_LT(get_writeback().get_image_frame_count(), kPageCount / 8);
  expect_completed(std::move(cut));
  EXPECT_EQ(get_writeback().get_image_frame_count(), 0);
  EXPECT_EQ(get_writeback().get_written_count(), kPageCount);
  cycle_power();
  expect_values({0, kPageCount}, kCapturedBase);
}

TEST_F(CompressedImages, PagesBeyondTheWriterAreWrittenOnceAndBecomeClean) {
  constexpr PageRun kRewrittenOffsets{kPageCount / 2, kPageCount / 4};
  Future<wire::CutReplyT> cut = start_slow_checkpoint(true);
  write_pages(kRewrittenOffsets, kLaterBase);
  EXPECT_GT(get_probe_count("coherence.images_compressed"), 0);
  expect_completed(std::move(cut));
  EXPECT_EQ(get_writeback().get_written_count(), kPageCount);
  EXPECT_LT(get_writeback().get_unbatched_count(), 2 * kRewrittenOffsets.count);
  expect_completed(start_cut());
  cycle_power();
  expect_values({0, kRewrittenOffsets.first}, kCapturedBase);
  expect_values(kRewrittenOffsets, kLaterBase);
  expect_values({kRewrittenOffsets.end(), kPageCount - kRewrittenOffsets.end()}, kCapturedBase);
}

TEST_F(CompressedImages, AbandonedCaptureReleasesItsFramesAndLosesNoPage) {
  start_slow_checkpoint(true).detach();
  write_pages({0, kPageCount / 2}, kLaterBase);
  EXPECT_GT(get_probe_count("coherence.images_compressed"), 0);
  set_sync_latency(1ms);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  EXPECT_GT(get_probe_count("coherence.images_freed"), 0);
  EXPECT_EQ(get_writeback().get_image_frame_count(), 0);
  cycle_power();
  expect_values({0, kPageCount / 2}, kLaterBase);
  expect_values({kPageCount / 2, kPageCount / 2}, kCapturedBase);
}

TEST_F(CompressedImages, ImagesStayRawWithoutCompression) {
  Future<wire::CutReplyT> cut = start_slow_checkpoint(false);
  write_pages({0, kPageCount / 4}, kLaterBase);
  EXPECT_EQ(get_probe_count("coherence.images_compressed"), 0);
  set_sync_latency(1ms);
  expect_completed(std::move(cut));
}

}  // namespace
}  // namespace floe::sim
