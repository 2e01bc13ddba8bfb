// Writers that get pages without a fault for each run.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class WriteAhead : public ScriptedCluster {
 protected:
  static constexpr uint64_t kPageCount = 32 * kChunkPageCount;

  WriteAhead() {
    options.node.deadline = 4min;
    start_cluster(kPageCount);
  }

  /// One thread of node 1 stores `value` to the pages at `offsets` in the region. Returns its faults.
  uint64_t count_faults(const std::vector<uint64_t>& offsets, uint64_t value) {
    const ClientThread thread = make_thread(kNode1);
    const uint64_t initial_count = get_space(kNode1).get_pages().write_fault_count;
    for (const uint64_t offset : offsets) {
      wait_for(cluster->get_machine(kNode1).mapping.store(thread, (first_page + offset) * kPageSize, value));
    }
    return get_space(kNode1).get_pages().write_fault_count - initial_count;
  }

  static std::vector<uint64_t> list_offsets(uint64_t count, uint64_t stride = 1) {
    std::vector<uint64_t> offsets(count);
    std::ranges::generate(offsets, [stride, index = uint64_t{0}]() mutable { return stride * index++; });
    return offsets;
  }
  static std::vector<uint64_t> shuffle_offsets(std::vector<uint64_t> offsets) {
    std::shuffle(offsets.begin(), offsets.end(), std::mt19937_64(1));
    return offsets;
  }
  /// Each row has 8 fields of 4 pages, which are written together, in an order that has no constant stride.
  static std::vector<uint64_t> interleave_offsets(std::vector<uint64_t> offsets) {
    std::ranges::for_each(offsets,
                          [](uint64_t& offset) { offset = offset / 32 * 32 + offset * 3 % 8 * 4 + offset % 32 / 8; });
    return offsets;
  }
  void discard_region() {
    const Connection connection = wait_for(cluster->attach(kNode1));
    cluster->get_memory_oracle().begin_discard(connection.generation, {first_page, kPageCount}, true);
    const wire::DiscardMemoryRequestT request{.offset = first_page * kPageSize, .size = kPageCount * kPageSize};
    wait_for(cluster->call(connection, request));
  }
  /// Saves the region with the value 7 in each page, cycles the power, and has node 1 preload its pages.
  void restore_and_preload_region() {
    count_faults(list_offsets(kPageCount), 7);
    expect_completed(start_cut());
    cycle_power();
    wait_for(get_space(kNode1).preload_pages([] { return true; }));
    ASSERT_TRUE(wait_until([&] { return get_space(kNode1).get_resident_count() == kPageCount; }));
  }
  /// Each row has 8 fields of 16 pages. Each field is a stream of its own, since it is not adjacent to an earlier end.
  static std::vector<uint64_t> list_field_offsets() {
    std::vector<uint64_t> offsets = list_offsets(kPageCount);
    std::ranges::for_each(offsets, [](uint64_t& offset) { offset ^= 7 * 16; });
    return offsets;
  }
  uint64_t get_dirty_count() { return get_space(kNode1).get_dirty_budget().get_used(); }

  void expect_values(const std::vector<uint64_t>& offsets, uint64_t value) {
    for (size_t index = 0; index < offsets.size(); index += 13) {
      ASSERT_EQ(load(kNode2, first_page + offsets[index]), value) << "offset " << offsets[index];
    }
  }
};

TEST_F(WriteAhead, LongStreamTakesFewFaultsAndOvershootsByAnEighth) {
  constexpr uint64_t kWrittenCount = kPageCount * 3 / 4;
  const uint64_t first_fault_count = count_faults(list_offsets(kWrittenCount), 7);
  EXPECT_LT(first_fault_count, kWrittenCount / kMaxRunPageCount * 3 / 4);
  EXPECT_LE(get_dirty_count(), kWrittenCount * 9 / 8 + kMaxRunPageCount);
  EXPECT_GT(get_probe_count("coherence.frames_prepared"), 0);
  expect_completed(start_cut());
  EXPECT_LT(count_faults(list_offsets(kWrittenCount), 8), kWrittenCount / kMaxRunPageCount / 3);
}

TEST_F(WriteAhead, StreamDoesNotFollowTheLinksOfTheNextArray) {
  constexpr uint64_t kArrayPageCount = 3000;
  std::vector<uint64_t> next_array = list_offsets(kArrayPageCount);
  std::ranges::for_each(next_array, [](uint64_t& offset) { offset += kArrayPageCount; });
  count_faults(next_array, 7);
  count_faults(list_offsets(kArrayPageCount), 7);
  expect_completed(start_cut());
  count_faults(list_offsets(kArrayPageCount), 8);
  EXPECT_LE(get_dirty_count(), kArrayPageCount * 9 / 8 + kMaxRunPageCount);
}

TEST_F(WriteAhead, CheckpointLacksTheStoresOfAStreamThatFollowsItsCapture) {
  const std::vector<uint64_t> offsets = list_offsets(kPageCount);
  count_faults(offsets, 7);
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_until([&] { return get_space(kNode1).get_writeback().has_capture(); }));
  count_faults(offsets, 8);
  EXPECT_GT(get_probe_count("coherence.images_prepared"), 0);
  expect_completed(std::move(cut));
  cycle_power();
  expect_values(offsets, 7);
}

TEST_F(WriteAhead, RandomOrderFillsChunksThatStayWritable) {
  const std::vector<uint64_t> offsets = shuffle_offsets(list_offsets(kPageCount));
  EXPECT_LT(count_faults(offsets, 7), kPageCount / 16);
  run_for(5s);
  EXPECT_EQ(get_probe_count("coherence.filled_pages_reclaimed"), 0);
  expect_completed(start_cut());
  cycle_power();
  expect_values(offsets, 7);
}

TEST_F(WriteAhead, FilledPagesThatStayZeroGiveTheirFramesAndCreditBack) {
  std::vector<uint64_t> offsets = shuffle_offsets(list_offsets(kPageCount));
  const std::vector<uint64_t> unwritten_offsets(offsets.begin() + kPageCount / 8, offsets.end());
  offsets.resize(kPageCount / 8);
  count_faults(offsets, 7);
  ASSERT_GT(get_dirty_count(), kPageCount / 2);
  run_for(4s);
  EXPECT_LT(get_dirty_count(), offsets.size() * 11 / 10);
  EXPECT_LT(get_space(kNode1).get_resident_count(), offsets.size() * 11 / 10);
  expect_completed(start_cut());
  cycle_power();
  expect_values(offsets, 7);
  expect_values(unwritten_offsets, 0);
}

TEST_F(WriteAhead, DiscardedPagesReturnInChunksToAPassInShortRuns) {
  constexpr uint64_t kWrittenCount = kPageCount * 3 / 4;
  const std::vector<uint64_t> offsets = interleave_offsets(list_offsets(kWrittenCount));
  count_faults(offsets, 7);
  run_for(5s);
  const uint64_t dirty_count = get_dirty_count();
  discard_region();
  expect_completed(start_cut());
  EXPECT_LT(count_faults(offsets, 8), 4 * kWrittenCount / kChunkPageCount);
  EXPECT_LE(get_dirty_count(), dirty_count);
  cycle_power();
  expect_values(offsets, 0);
}

TEST_F(WriteAhead, SparseWritesToDiscardedPagesDirtyNoOthers) {
  count_faults(shuffle_offsets(list_offsets(kPageCount)), 7);  // A stream's links would widen each later fault.
  discard_region();
  const std::vector<uint64_t> offsets = list_offsets(kPageCount / 100, 100);
  count_faults(offsets, 8);
  EXPECT_EQ(get_probe_count("coherence.discarded_pages_restored"), 0);
}

TEST_F(WriteAhead, PreloadedPagesBecomeWritableInChunksForShortStreams) {
  restore_and_preload_region();
  const std::vector<uint64_t> offsets = list_field_offsets();
  EXPECT_LT(count_faults(offsets, 8), kPageCount / 16);
  EXPECT_EQ(get_dirty_count(), kPageCount);
  expect_completed(start_cut());
  cycle_power();
  expect_values(offsets, 8);
}

TEST_F(WriteAhead, PreloadedPagesAreMappedInChunksForShortReadStreamsAndStayClean) {
  restore_and_preload_region();
  const ClientThread thread = make_thread(kNode1);
  SimulatedMapping& mapping = cluster->get_machine(kNode1).mapping;
  const uint64_t initial_count = mapping.get_fault_count();
  for (const uint64_t offset : list_field_offsets()) {
    ASSERT_EQ(wait_for(mapping.load(thread, (first_page + offset) * kPageSize)), 7);
  }
  EXPECT_LT(mapping.get_fault_count() - initial_count, kPageCount / 64);
  EXPECT_EQ(get_dirty_count(), 0);
}

TEST_F(WriteAhead, SparseWritesToPreloadedPagesDirtyNoOthers) {
  restore_and_preload_region();
  std::vector<uint64_t> offsets = list_offsets(kPageCount);
  std::erase_if(offsets, [](uint64_t offset) { return offset % kChunkPageCount >= 16; });
  count_faults(offsets, 8);
  EXPECT_LT(get_dirty_count(), offsets.size() * 9 / 8);
}

TEST_F(WriteAhead, ImagesThatFillTheMemoryCauseNoWritebackOfNewerPagesAndNoEviction) {
  options.node.memory_limit = kPageCount * kPageSize * 5 / 4;
  options.world.disk.bytes_per_second = 10'000'000;
  start_cluster(kPageCount);
  const std::vector<uint64_t> offsets = list_offsets(kPageCount);
  count_faults(offsets, 7);
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_until([&] { return get_space(kNode1).get_writeback().has_capture(); }));
  count_faults(offsets, 8);
  expect_completed(std::move(cut));
  run_for(2s);
  EXPECT_EQ(get_space(kNode1).get_writeback().get_written_count(), kPageCount);
  EXPECT_EQ(get_probe_count("coherence.eviction"), 0);
}

TEST_F(WriteAhead, CompressedImagesLetAWriterRewriteMoreThanTheSpareMemory) {
  options.node.memory_limit = kPageCount * kPageSize * 5 / 4;
  options.node.is_compression_enabled = true;
  options.world.mapping.slice_page_count = 128;
  start_cluster(kPageCount);
  const std::vector<uint64_t> offsets = list_offsets(kPageCount);
  count_faults(offsets, 7);
  cluster->find_participant(kNode1)->get_store().set_buffer_limit(128 << 10);
  set_sync_latency(200ms);
  const Writeback& writeback = get_space(kNode1).get_writeback();
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_until([&] { return writeback.has_capture(); }));
  count_faults(offsets, 8);
  EXPECT_LT(writeback.get_written_count(), kPageCount / 4);
  EXPECT_GT(get_probe_count("coherence.images_compressed"), 0);
  expect_completed(std::move(cut));
  EXPECT_EQ(writeback.get_image_frame_count(), 0);
  cycle_power();
  expect_values(offsets, 7);
}

TEST_F(WriteAhead, OnePassWithAShortStrideFillsNoChunk) {
  count_faults(list_offsets(kPageCount / 4, 4), 7);
  EXPECT_EQ(get_probe_count("coherence.chunk_filled"), 0);
}

}  // namespace
}  // namespace floe::sim
