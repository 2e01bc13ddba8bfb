#include "coherence/writeback/page_relocator.h"

#include <gtest/gtest.h>

#include "sim/env/scheduler.h"
#include "sim/env/simulated_mapping.h"

namespace floe {
namespace {

/// Takes one stripe, which is durable once the test sets `write_result`.
class SingleStripeStore : public PageStore {
 public:
  uint32_t get_stripe_capacity() const override { return 100; }
  void set_pending_page_count(uint64_t /*page_count*/) override {}
  Future<> wait_for_write_capacity() override { return Ok{}; }
  Future<wire::Location> write_stripe(Buffer /*pages*/) override { return write_result.get_future(); }
  void expedite_reads(uint64_t /*stripe_id*/) override {}
  Future<Buffer> read_pages(wire::Location /*first*/, uint32_t page_count) override {
    return Buffer::allocate_aligned(page_count * kPageSize);
  }

  Promise<wire::Location> write_result;
};

class PageRelocatorTest : public testing::Test {
 protected:
  /// Moves page 0 from `source_` to `copy_`, and cancels that during the write if `must_cancel`.
  Result<Relocations> relocate_page(bool must_cancel) {
    pages_.table.take_ownership(0, Storage::kClean, source_);
    bool is_cancelled = false;
    Future<Relocations> relocations =
        relocator_.relocate_pages({wire::OwnedExtent(0, 1, source_)}, [&] { return is_cancelled; });
    scheduler_.run_for(1s);
    is_cancelled = must_cancel;
    store_.write_result.set(copy_);
    return scheduler_.run_until_ready(std::move(relocations), 1s);
  }

  const wire::Location source_{1, 0, 10, 3};
  const wire::Location copy_{2, 0, 1, 0};
  sim::Scheduler scheduler_;
  sim::SimulatedMapping mapping_{scheduler_.create_machine_clock(), 1};
  LocalPages pages_{scheduler_, mapping_, kSpacePageCount};
  SingleStripeStore store_;
  PageRelocator relocator_{pages_, store_};
};

TEST_F(PageRelocatorTest, OwnerTableRefersToTheDurableCopy) {
  EXPECT_TRUE(relocate_page(false));
  EXPECT_EQ(pages_.table[0].location, copy_);
}

TEST_F(PageRelocatorTest, WriteThatOutlastsAStopPointLeavesTheOwnerTableAsCaptured) {
  EXPECT_TRUE(relocate_page(true).has_error(ErrorCode::kConflict));
  EXPECT_EQ(pages_.table[0].location, source_);
}

}  // namespace
}  // namespace floe
