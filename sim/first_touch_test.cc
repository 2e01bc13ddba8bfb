// Round trips of the first accesses to a region, counted in virtual time.
#include "base/hash.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class FirstTouch : public ScriptedCluster {
 protected:
  static constexpr uint64_t kPageCount = kChunkCount * kChunkPageCount;
  static constexpr Duration kRoundTripTime = 2ms;

  FirstTouch() {
    options.world.network.min_delay = kRoundTripTime / 2;
    start_cluster();
  }

  /// One thread of `node` writes the pages at `offsets` in the region. Returns the elapsed time in round trips.
  int64_t count_round_trips(NodeId node, const std::vector<uint64_t>& offsets, bool reads_first = false) {
    const ClientThread thread = make_thread(node);
    auto& mapping = cluster->get_machine(node).mapping;
    const TimePoint start_time = cluster->get_scheduler().now();
    for (const uint64_t offset : offsets) {
      if (reads_first) {
        EXPECT_EQ(wait_for(mapping.load(thread, (first_page + offset) * kPageSize)), 0);
      }
      wait_for(mapping.store(thread, (first_page + offset) * kPageSize, 7));
    }
    return count_round_trips_since(start_time);
  }

  int64_t count_round_trips_since(TimePoint start_time) {
    const int64_t round_trip_count = (cluster->get_scheduler().now() - start_time) / kRoundTripTime;
    RecordProperty("round_trip_count", static_cast<int>(round_trip_count));
    return round_trip_count;
  }

  static std::vector<uint64_t> list_offsets(uint64_t count, const std::function<uint64_t(uint64_t)>& get_offset) {
    std::vector<uint64_t> offsets(count);
    std::ranges::transform(std::views::iota(uint64_t{0}, count), offsets.begin(), get_offset);
    return offsets;
  }
};

/// Each row has 8 fields of 32 pages, which are accessed together, in an order that has no constant stride.
uint64_t get_interleaved_offset(uint64_t index) { return index / 256 * 256 + index * 3 % 8 * 32 + index % 256 / 8; }

TEST_F(FirstTouch, ShortInterleavedStreams) {
  EXPECT_LT(count_round_trips(kNode1, list_offsets(kPageCount, get_interleaved_offset)), 8 * kChunkCount);
}

TEST_F(FirstTouch, ShortInterleavedStreamsOfRemotePages) {
  count_round_trips(kNode1, list_offsets(kPageCount, std::identity()));
  const ClientThread thread = make_thread(kNode2);
  const TimePoint start_time = cluster->get_scheduler().now();
  for (const uint64_t offset : list_offsets(kPageCount, get_interleaved_offset)) {
    ASSERT_EQ(wait_for(cluster->get_machine(kNode2).mapping.load(thread, (first_page + offset) * kPageSize)), 7);
  }
  EXPECT_LT(count_round_trips_since(start_time), 24 * kChunkCount);  // Without prefetching, each chunk takes 96.
}

TEST_F(FirstTouch, RandomOrder) {
  const auto get_offset = [](uint64_t index) { return mix_bits(index) % kPageCount; };
  EXPECT_LT(count_round_trips(kNode1, list_offsets(kPageCount / 4, get_offset)), 16 * kChunkCount);
}

TEST_F(FirstTouch, ReadBeforeEachWrite) {
  EXPECT_LT(count_round_trips(kNode1, list_offsets(kPageCount, std::identity()), true), 4 * kChunkCount);
}

/// The first two steps of the three-dimensional floe-ocean in a block with land. A row has four fields of 44 pages.
TEST_F(FirstTouch, RowsOfFieldsThatAreSkippedOrReadFirst) {
  constexpr uint64_t kFieldPageCount = 44;
  constexpr uint64_t kRowPageCount = 4 * kFieldPageCount + 1;
  constexpr uint64_t kRowCount = kPageCount / 2 / kRowPageCount;
  const auto list_field_offsets = [](uint64_t first_row, uint64_t row_count, uint64_t first_field) {
    return list_offsets(row_count * 2 * kFieldPageCount, [=](uint64_t index) {
      return (first_row + index / (2 * kFieldPageCount)) * kRowPageCount + (first_field + index % 2) * kFieldPageCount +
             index / 2 % kFieldPageCount;
    });
  };
  const TimePoint start_time = cluster->get_scheduler().now();
  count_round_trips(kNode1, list_field_offsets(0, 4, 2));
  const ClientThread thread = make_thread(kNode1);
  for (uint64_t offset = 0; offset < kRowCount * kRowPageCount; ++offset) {
    wait_for(cluster->get_machine(kNode1).mapping.load(thread, (first_page + offset) * kPageSize));
  }
  for (const uint64_t first_row : {kRowCount, uint64_t{0}}) {
    count_round_trips(kNode1, list_field_offsets(first_row, kRowCount, 0));
    count_round_trips(kNode1, list_field_offsets(first_row, kRowCount, 2));
  }
  EXPECT_LT(count_round_trips_since(start_time), 3 * kChunkCount);
}

TEST_F(FirstTouch, WritesAfterAReadOfTheWholeRegion) {
  expect_pages(kNode1, {first_page, kPageCount}, 0);
  EXPECT_LT(count_round_trips(kNode1, list_offsets(kPageCount, get_interleaved_offset)), 8 * kChunkCount);
}

TEST_F(FirstTouch, StreamPrefetchesZeroPagesThatAnotherWriterHasRead) {
  store(kNode2, first_page, 9);
  expect_pages(kNode2, {first_page + 1, kPageCount - 1}, 0);
  EXPECT_LT(count_round_trips(kNode1, list_offsets(kPageCount, std::identity())), 5 * kChunkCount);
}

TEST_F(FirstTouch, DensePassTakesFewFaults) {
  count_round_trips(kNode1, list_offsets(kPageCount, get_interleaved_offset));
  EXPECT_GT(get_probe_count("coherence.dense_chunk_mapped"), 0);
  EXPECT_LT(get_space(kNode1).get_pages().write_fault_count, 20 * kChunkCount);
}

TEST_F(FirstTouch, SparsePassAfterADenseOneGetsFewPages) {
  constexpr uint64_t kDensePageCount = 4 * kChunkPageCount;
  count_round_trips(kNode1, list_offsets(kDensePageCount, get_interleaved_offset));
  const auto get_sparse_offset = [](uint64_t index) { return (index + 4) * kChunkPageCount + mix_bits(index) % 256; };
  count_round_trips(kNode1, list_offsets(kChunkCount - 4, get_sparse_offset));
  EXPECT_LT(get_space(kNode1).get_dirty_budget().get_used(), kDensePageCount + 16 * kChunkPageCount);
}

TEST_F(FirstTouch, NodeThatOnlyReadsClaimsNothing) {
  expect_pages(kNode1, {first_page, 4 * kChunkPageCount}, 0);
  EXPECT_EQ(get_probe_count("coherence.claim"), 0);
}

TEST_F(FirstTouch, LeavesTheWrittenPagesOfTheNextPartition) {
  constexpr uint64_t kPartitionPageCount = kPageCount / 2;
  store_pages(kNode2, {first_page + kPartitionPageCount, 4 * kChunkPageCount}, 9);
  count_round_trips(kNode1, list_offsets(kPartitionPageCount, std::identity()));
  run_for(100ms);
  EXPECT_GT(get_probe_count("coherence.claim_refused"), 0);
  EXPECT_EQ(get_space(kNode2).get_dirty_budget().get_used(), 4 * kChunkPageCount);
}

TEST_F(FirstTouch, ClaimedPagesNeedNoCreditAndMoveToTheirWriter) {
  store_pages(kNode1, {first_page, 4}, 7);
  run_for(100ms);
  EXPECT_EQ(get_probe_count("coherence.claim"), 1);
  EXPECT_EQ(get_space(kNode1).get_dirty_budget().get_used(), 4);
  store_pages(kNode2, {first_page + 100, 10}, 9);
  EXPECT_EQ(get_space(kNode2).get_dirty_budget().get_used(), 10);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  expect_pages(kNode3, {first_page, 4}, 7);
  expect_pages(kNode3, {first_page + 4, 96}, 0);
  expect_pages(kNode3, {first_page + 100, 10}, 9);
}

}  // namespace
}  // namespace floe::sim
