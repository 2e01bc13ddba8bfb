#include <gtest/gtest.h>

#include "coherence/writeback/writeback.h"
#include "sim/env/scheduler.h"
#include "sim/env/simulated_mapping.h"

namespace floe {
namespace {

/// Like a real clock, and unlike the simulator's, it advances inside a callback.
struct AdvancingClock : Clock {
  TimePoint now() const override { return scheduler.now() + ++read_count * read_time; }
  TimerId schedule(Duration delay, Callback callback) override {
    return scheduler.schedule(delay, std::move(callback));
  }
  void cancel(TimerId timer) override { scheduler.cancel(timer); }

  sim::Scheduler scheduler;
  Duration read_time{};
  mutable int read_count = 0;
};

/// Accepts every stripe at once, and completes none.
struct RecordingStore : PageStore {
  Future<wire::Location> write_stripe(Buffer pages) override {
    stripe_sizes.push_back(pages.size());
    return writes.emplace_back().get_future();
  }
  Future<> wait_for_write_capacity() override { return Ok{}; }
  uint32_t get_stripe_capacity() const override { return 8; }
  Future<Buffer> read_pages(wire::Location /*first*/, uint32_t /*page_count*/) override { return Buffer(); }
  void set_pending_page_count(uint64_t /*page_count*/) override {}
  void expedite_reads(uint64_t /*stripe_id*/) override {}

  std::vector<size_t> stripe_sizes;
  std::vector<Promise<wire::Location>> writes;
};

TEST(WritebackClockTest, BatchIsNeverEmptyWhileTimePassesInACallback) {
  constexpr PageRun kDirtyPages{0, 128};
  for (Duration read_time = 1ms; read_time < 100ms; read_time += 1ms) {
    AdvancingClock clock;
    clock.read_time = read_time;
    sim::SimulatedMapping mapping(clock.scheduler.create_machine_clock(), 1);
    LocalPages pages(clock, mapping, kSpacePageCount);
    RecordingStore store;
    Writeback writeback(clock, pages, store, [](PageIndex /*page*/) {});
    writeback.set_limits(
        {.target_count = kDirtyPages.count, .max_count = kDirtyPages.count, .max_written_count = UINT64_MAX});
    mapping.allocate_frames(kDirtyPages);
    for (const PageIndex page : kDirtyPages.get_pages()) {
      pages.table.take_ownership(page, Storage::kZero, {});
      pages.table[page].is_resident = true;
    }
    writeback.mark_dirty(kDirtyPages);
    pages.dirty.wait([] {});
    clock.scheduler.run_for(1s);
    ASSERT_FALSE(store.stripe_sizes.empty());
    ASSERT_EQ(std::ranges::count(store.stripe_sizes, 0), 0) << to_seconds(read_time) << " s for each read of the clock";
  }
}

}  // namespace
}  // namespace floe
