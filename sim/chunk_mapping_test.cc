// The faults of passes that follow no stream, over pages that an event has unmapped or write-protected.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr uint64_t kPassChunkCount = 48;
constexpr uint64_t kPassPageCount = kPassChunkCount * kChunkPageCount;

/// The offsets of the pages in the order of their accesses.
using Offsets = std::vector<uint64_t>;

Offsets list_strided_offsets(double stride, PageRun range = {0, kPassPageCount}) {
  Offsets offsets;
  while (stride * static_cast<double>(offsets.size()) < static_cast<double>(range.count)) {
    offsets.push_back(range.first + static_cast<uint64_t>(stride * static_cast<double>(offsets.size())));
  }
  return offsets;
}

Offsets shuffle_offsets(Offsets offsets) {
  std::shuffle(offsets.begin(), offsets.end(), std::mt19937_64(1));
  return offsets;
}

/// Visits all pages, column by column, of each matrix with `row_count` rows of `row_page_count` pages.
Offsets list_column_offsets(uint64_t row_count, uint64_t row_page_count) {
  Offsets offsets = list_strided_offsets(1);
  for (uint64_t& offset : offsets) {
    const uint64_t index = offset % (row_count * row_page_count);
    offset += index % row_count * row_page_count + index / row_count - index;
  }
  return offsets;
}

struct Order {
  std::string name;
  Offsets offsets;
  /// For one pass of reads and one of writes.
  uint64_t max_faults_per_chunk = 0;
};

std::vector<Order> list_orders() {
  std::vector<Order> orders;
  for (const int column_count : {720, 1020, 1260, 1532, 3000}) {  // A line also has 4 ghost cells.
    orders.push_back({fmt::format("LinesOf{}Columns", column_count),
                      list_strided_offsets((column_count + 4.0) * sizeof(double) / kPageSize), 32});
  }
  const Offsets ascending_offsets = list_strided_offsets(2.5);
  orders.push_back({"Descending", {ascending_offsets.rbegin(), ascending_offsets.rend()}, 32});
  orders.push_back({"InterleavedFields", list_column_offsets(32, 6), 32});
  // All chunks are in progress at once, so each may take 65 faults in each pass.
  orders.push_back({"Random", shuffle_offsets(list_strided_offsets(1)), 144});
  orders.push_back({"Columns", list_column_offsets(kPassPageCount / 48, 48), 144});
  return orders;
}

enum class Event : uint8_t {
  kFirstAccess,
  kPowerOn,
  kPowerOnWithoutPreload,
  kLostNode,
  kRollback,
  kMove,
  kCheckpoint,
  kThaw
};
constexpr auto kEventNames = std::to_array<std::string_view>(
    {"FirstAccess", "PowerOn", "PowerOnWithoutPreload", "LostNode", "Rollback", "Move", "Checkpoint", "Thaw"});

/// A job has one task on node 4, which runs the passes that the test gives it.
class ChunkMapping : public ScriptedCluster {
 protected:
  struct Pass {
    Offsets offsets;
    Access access = Access::kRead;
  };

  /// Unless `event` is kFirstAccess, the task first writes all pages in random order, which leaves no links.
  void start_job_until(Event event) {
    options.node_count = 6;
    options.node.deadline = deadline;
    options.node.is_cut_cache_enabled = event != Event::kPowerOnWithoutPreload;
    step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return run_step(process, machine, *this);
    };
    start_cluster(kPassPageCount);
    run_job({kNode4});
    if (event == Event::kFirstAccess) {
      run_passes({{{0}, Access::kWrite}});
      return;
    }
    run_passes({{shuffle_offsets(list_strided_offsets(1)), Access::kWrite}});
    if (event == Event::kMove) {
      expect_detached(cluster_operator->detach({.nodes = {kNode4}}));
      return;
    }
    const bool is_checkpoint = event == Event::kCheckpoint || event == Event::kRollback;
    expect_completed(start_cut(is_checkpoint ? wire::CutKind::kCheckpoint : wire::CutKind::kFreeze));
    if (event == Event::kThaw) {
      wait_for(cluster_operator->thaw());
    } else if (event == Event::kPowerOn || event == Event::kPowerOnWithoutPreload) {
      cycle_power();
    } else if (event == Event::kLostNode) {
      cluster->get_cut_oracle().record_node_loss();
      cluster->cut_power(kNode4);
      wait_for(cluster_operator->restore({.absent_nodes = {kNode4}}));
    } else if (event == Event::kRollback) {
      wait_for(cluster_operator->restore({}));
    }
  }

  /// Returns the faults of `passes`, which the task makes in one step. Its threads take turns with the accesses.
  uint64_t run_passes(std::vector<Pass> passes, uint32_t thread_count = 1) {
    passes_ = std::move(passes);
    thread_count_ = thread_count;
    EXPECT_TRUE(wait_until([this] { return passes_.empty(); }));
    RecordProperty("fault_count", static_cast<int>(fault_count_));
    return fault_count_;
  }
  uint64_t get_dirty_count() { return get_space(host).get_dirty_budget().get_used(); }

  Duration deadline = 4min;
  NodeId host = NodeId::kNone;

 private:
  static Future<wire::StepResult> run_step(SimulatedProcess& process, SimulatedMachine& machine, ChunkMapping& test) {
    if (test.passes_.empty()) {
      co_return co_await sleep_through_step(machine, 100ms);
    }
    const uint64_t initial_count = machine.mapping.get_fault_count();
    for (const Pass& pass : test.passes_) {
      for (size_t index = 0; index < pass.offsets.size(); ++index) {
        const ClientThread thread{process.get_client(), static_cast<uint32_t>(index % test.thread_count_)};
        const uint64_t address = (test.first_page + pass.offsets[index]) * kPageSize;
        Future<uint64_t> access = pass.access == Access::kRead ? machine.mapping.load(thread, address)
                                                               : machine.mapping.fetch_add(thread, address, 1);
        co_await std::move(access);
      }
    }
    test.fault_count_ = machine.mapping.get_fault_count() - initial_count;
    test.host = machine.id;
    test.passes_.clear();
    co_return wire::StepResult::kNext;
  }

  std::vector<Pass> passes_;
  uint32_t thread_count_ = 1;
  uint64_t fault_count_ = 0;
};

class ChunkMappingOrder : public ChunkMapping, public testing::WithParamInterface<std::tuple<Event, Order>> {};

TEST_P(ChunkMappingOrder, ReadsAndThenWritesTakeFewFaults) {
  const auto& [event, order] = GetParam();
  start_job_until(event);
  // Zero pages take frames, so they are mapped only for a pass over a quarter of them.
  const bool maps_chunks = event != Event::kFirstAccess || order.offsets.size() > kPassPageCount / 4;
  EXPECT_LE(run_passes({{order.offsets, Access::kRead}, {order.offsets, Access::kWrite}}),
            maps_chunks ? order.max_faults_per_chunk * kPassChunkCount : 2 * order.offsets.size());
}

INSTANTIATE_TEST_SUITE_P(, ChunkMappingOrder,
                         testing::Combine(testing::Values(Event::kFirstAccess, Event::kPowerOn,
                                                          Event::kPowerOnWithoutPreload, Event::kLostNode,
                                                          Event::kRollback, Event::kMove, Event::kCheckpoint,
                                                          Event::kThaw),
                                          testing::ValuesIn(list_orders())),
                         [](const auto& info) {
                           return fmt::format("{}{}", kEventNames.at(static_cast<size_t>(std::get<0>(info.param))),
                                              std::get<1>(info.param).name);
                         });

TEST_F(ChunkMapping, ThreadsOfOneClientShareTheirEvidence) {
  start_job_until(Event::kPowerOn);
  EXPECT_LT(run_passes({{list_strided_offsets(2.5), Access::kWrite}}, 7), 16 * kPassChunkCount);
}

TEST_F(ChunkMapping, ReadsDirtyNothing) {
  start_job_until(Event::kPowerOn);
  run_passes({{list_strided_offsets(2.5), Access::kRead}});
  EXPECT_GT(get_probe_count("coherence.resident_chunk_mapped"), 0);
  EXPECT_EQ(get_dirty_count(), 0);
}

TEST_F(ChunkMapping, SparseWritersDirtyLittleMoreThanTheyWrite) {
  start_job_until(Event::kPowerOn);
  run_passes({{list_strided_offsets(2.5), Access::kRead}});
  for (const Offsets& offsets : {list_strided_offsets(4), list_strided_offsets(8.5), list_strided_offsets(100),
                                 shuffle_offsets(list_strided_offsets(8))}) {
    run_passes({{offsets, Access::kWrite}});
    EXPECT_LT(get_dirty_count(), offsets.size() * 3 / 2);
    expect_completed(start_cut());
  }
}

TEST_F(ChunkMapping, WriterThatTurnsSparseGetsFewerExtraChunksThanItHasUsed) {
  start_job_until(Event::kPowerOn);
  for (const uint64_t chunk_count : {1, 3, 9}) {
    const PageRun dense_range{0, chunk_count * kChunkPageCount};
    const Offsets sparse_offsets = list_strided_offsets(300.5, {dense_range.end(), kPassPageCount - dense_range.end()});
    run_passes({{list_strided_offsets(2.5, dense_range), Access::kWrite}, {sparse_offsets, Access::kWrite}});
    EXPECT_LE(get_dirty_count(), 2 * dense_range.count - kChunkPageCount + sparse_offsets.size());
    expect_completed(start_cut());
  }
}

/// The dirty limit is about half of the region. The first pass is no stream, whose links would widen later faults.
class ThrottledChunkMapping : public ChunkMapping {
 protected:
  ThrottledChunkMapping() {
    deadline = 2s;
    options.world.disk.bytes_per_second = 20'000'000;
  }
  const Writeback& get_writeback() { return get_space(host).get_writeback(); }
};

TEST_F(ThrottledChunkMapping, ChunksAreMappedAsSoonAsTheWorkingSetFitsAgain) {
  start_job_until(Event::kFirstAccess);
  run_passes({{list_column_offsets(32, 4), Access::kWrite}});
  constexpr PageRun kKeptRange{0, kPassPageCount / 8};
  const PageRun discarded_run{first_page + kKeptRange.count, kPassPageCount - kKeptRange.count};
  const Connection connection = wait_for(cluster->attach(host));
  cluster->get_memory_oracle().begin_discard(connection.generation, discarded_run, true);
  const wire::DiscardMemoryRequestT request{.offset = discarded_run.first * kPageSize,
                                            .size = discarded_run.get_byte_count()};
  wait_for(cluster->call(connection, request));
  ASSERT_GT(get_writeback().get_working_set_count(), get_writeback().get_unbatched_count());
  const uint64_t initial_probe_count = get_probe_count("coherence.resident_chunk_mapped");
  run_passes({{shuffle_offsets(list_strided_offsets(1, kKeptRange)), Access::kWrite}});
  EXPECT_GT(get_probe_count("coherence.resident_chunk_mapped"), initial_probe_count);
}

TEST_F(ThrottledChunkMapping, RandomWriterGetsNoChunksOfWrittenPages) {
  start_job_until(Event::kFirstAccess);
  run_passes({{list_column_offsets(32, 4), Access::kWrite}});
  const uint64_t initial_count = get_writeback().get_written_count();
  ASSERT_GT(initial_count, kPassPageCount / 4);
  const uint64_t initial_probe_count = get_probe_count("coherence.resident_chunk_mapped");
  run_passes({{shuffle_offsets(list_strided_offsets(1)), Access::kWrite}});
  EXPECT_EQ(get_probe_count("coherence.resident_chunk_mapped"), initial_probe_count);
}

TEST_F(ChunkMapping, ReadsOfAHaloLeaveItsChunkToTheUnusedPageMover) {
  start_job_until(Event::kPowerOn);
  constexpr uint64_t kBlockPageCount = 9 * kChunkPageCount;
  run_passes({{list_strided_offsets(2.5, {0, kBlockPageCount}), Access::kRead},
              {list_strided_offsets(1, {kBlockPageCount, 16}), Access::kRead},
              {list_strided_offsets(300.5, {2 * kBlockPageCount, kBlockPageCount}), Access::kRead}});
  const PageSet& unused_pages = get_space(host).get_pages().unused_pages;
  EXPECT_EQ(unused_pages.count({first_page, kBlockPageCount}), 0);
  EXPECT_GT(unused_pages.count({first_page + kBlockPageCount, kPassPageCount - kBlockPageCount}),
            kPassPageCount - kBlockPageCount - 64);
}

}  // namespace
}  // namespace floe::sim
