#include "coherence/writeback/writeback.h"

#include <gmock/gmock.h>

#include "sim/env/scheduler.h"
#include "sim/env/simulated_mapping.h"

namespace floe {
namespace {

constexpr uint32_t kStripePageCount = 100;
constexpr Duration kStripeTime = 100ms;

/// Stores one stripe at a time, each in kStripeTime.
class SlowStore : public PageStore {
 public:
  explicit SlowStore(Clock& clock) : clock_(clock) {}

  uint32_t get_stripe_capacity() const override { return kStripePageCount; }
  void set_pending_page_count(uint64_t /*page_count*/) override {}
  Future<> wait_for_write_capacity() override {
    return sleep_for(clock_, std::max<Duration>(0s, idle_time_ - clock_.now()));
  }
  Future<wire::Location> write_stripe(Buffer pages) override {
    const wire::Location location(++stripe_count, 0, static_cast<uint16_t>(pages.size() / kPageSize), 0);
    idle_time_ = clock_.now() + kStripeTime;
    Promise<wire::Location> promise;
    Future<wire::Location> future = promise.get_future();
    clock_.schedule(kStripeTime, [location, promise = std::move(promise)]() mutable { promise.set(location); });
    return future;
  }
  Future<std::optional<Buffer>> compress_pages(Buffer pages, std::shared_ptr<ArenaAllocator> /*allocator*/) override {
    ++compression_count;
    co_await sleep_for(clock_, 1ms);
    co_return are_pages_compressible ? std::optional(pages.slice(0, pages.size() / 4)) : std::nullopt;
  }
  Future<wire::Location> write_compressed_stripe(Buffer blocks, uint64_t page_count) override {
    EXPECT_EQ(4 * blocks.size(), page_count * kPageSize);
    return write_stripe(Buffer::allocate(page_count * kPageSize));
  }
  void expedite_reads(uint64_t /*stripe_id*/) override {}
  Future<Buffer> read_pages(wire::Location /*first*/, uint32_t /*page_count*/) override {
    return make_error(ErrorCode::kUnavailable, "the test store keeps no data");
  }

  uint64_t stripe_count = 0;
  uint64_t compression_count = 0;
  bool are_pages_compressible = true;

 private:
  Clock& clock_;
  TimePoint idle_time_;
};

class WritebackTest : public testing::Test {
 protected:
  WritebackTest() { set_credit(1000, 1000); }

  void set_credit(uint64_t target_count, uint64_t max_count) {
    writeback_.set_limits({.target_count = target_count, .max_count = max_count, .max_written_count = UINT64_MAX});
  }

  /// Dirties new pages, as fast as the credit allows, until there are `page_count`.
  void write_pages(uint64_t page_count) {
    longest_stall_ = std::max(longest_stall_, scheduler_.now() - last_write_time_);
    for (; next_page_ < page_count && pages_.dirty.get_available() > 0; ++next_page_) {
      mapping_.allocate_frames({next_page_, 1});
      pages_.table.take_ownership(next_page_, Storage::kZero, {});
      pages_.table[next_page_].is_resident = true;
      writeback_.mark_dirty({next_page_, 1});
      last_write_time_ = scheduler_.now();
      ASSERT_LE(next_page_ + 1 - writeback_.get_written_count(), writeback_.get_credit_count());
    }
    if (next_page_ < page_count) {
      pages_.dirty.wait([this, page_count] { write_pages(page_count); });
    }
  }

  Future<FlushedPages> capture_all_pages() {
    Future<FlushedPages> pages = writeback_.begin_capture();
    writeback_.capture_pages(kWholeSpace);
    writeback_.seal_capture();
    return pages;
  }

  /// Runs a writer that never ends until it is at the limit in a steady state.
  void saturate_store() {
    write_pages(UINT64_MAX);
    scheduler_.run_for(1s);
    longest_stall_ = 0s;
  }

  sim::Scheduler scheduler_;
  sim::SimulatedMapping mapping_{scheduler_.create_machine_clock(), 1};
  LocalPages pages_{scheduler_, mapping_, kSpacePageCount};
  SlowStore store_{scheduler_};
  Writeback writeback_{scheduler_, pages_, store_, [](PageIndex /*page*/) {}};
  PageIndex next_page_ = 0;
  TimePoint last_write_time_ = scheduler_.now();
  Duration longest_stall_{};
};

TEST_F(WritebackTest, FittingWorkingSetIsNeverWritten) {
  write_pages(930);
  scheduler_.run_for(1min);
  EXPECT_EQ(store_.stripe_count, 0);
}

TEST_F(WritebackTest, OldestPagesAreWrittenBackNearTheLimit) {
  write_pages(990);
  scheduler_.run_for(1min);
  EXPECT_EQ(pages_.table[0].storage, Storage::kClean);
  EXPECT_EQ(pages_.table[500].storage, Storage::kDirty);
  EXPECT_EQ(pages_.dirty.get_stall_time(), 0s);
}

TEST_F(WritebackTest, WriterAtTheLimitIsPacedAtTheDrainRate) {
  saturate_store();
  const uint64_t initial_count = next_page_;
  scheduler_.run_for(100 * kStripeTime);
  EXPECT_GE(next_page_ - initial_count, 99 * kStripePageCount);
  EXPECT_LE(longest_stall_, kStripeTime / 10);
}

TEST_F(WritebackTest, CreditIsGivenUpWithoutStallingTheWriter) {
  saturate_store();
  set_credit(600, 1000);
  scheduler_.run_for(2s);
  EXPECT_EQ(writeback_.get_credit_count(), 600);
  EXPECT_LE(pages_.dirty.get_used(), 600);
  EXPECT_LT(longest_stall_, kStripeTime);
}

TEST_F(WritebackTest, SlowdownStallsTheWriterUntilTheExcessIsWritten) {
  saturate_store();
  const uint64_t initial_count = next_page_;
  set_credit(400, 400);
  EXPECT_EQ(writeback_.get_credit_count(), 400);
  scheduler_.run_for(3 * kStripeTime);
  EXPECT_EQ(next_page_, initial_count);
  scheduler_.run_for(10 * kStripeTime);
  EXPECT_GT(next_page_, initial_count);
}

TEST_F(WritebackTest, HotNodeAsksForCreditBeforeItWritesBack) {
  std::vector<Promise<>> requests;
  writeback_.set_credit_requester([&requests] { return requests.emplace_back().get_future(); });
  write_pages(1900);
  scheduler_.run_for(10ms);
  ASSERT_EQ(requests.size(), 1);
  set_credit(4000, 4000);
  requests.front().set(Ok{});
  scheduler_.run_for(1min);
  EXPECT_EQ(next_page_, 1900);
  EXPECT_EQ(store_.stripe_count, 0);
}

TEST_F(WritebackTest, WritersStallWhenTheDisksHaveNoRoom) {
  writeback_.set_limits({.target_count = 1000, .max_count = 1000, .max_written_count = 1500});
  write_pages(2000);
  scheduler_.run_for(1min);
  EXPECT_EQ(next_page_, 1500);
}

TEST_F(WritebackTest, CopyOnWriteTakesCreditOnABatteryNode) {
  writeback_.set_limits(
      {.target_count = 1000, .max_count = 1000, .max_written_count = UINT64_MAX, .images_take_credit = true});
  write_pages(300);
  Future<FlushedPages> capture = capture_all_pages();
  writeback_.mark_dirty({299, 1});
  EXPECT_EQ(pages_.dirty.get_used(), 301);
  const Result<FlushedPages> flushed = scheduler_.run_until_ready(std::move(capture));
  ASSERT_TRUE(flushed);
  EXPECT_EQ(flushed->flushed_page_count, 300);
  EXPECT_EQ(pages_.dirty.get_used(), 1);
  EXPECT_EQ(pages_.table[299].storage, Storage::kDirty);
}

TEST_F(WritebackTest, ImagesTakeFramesButNoCreditUntilTheyAreSent) {
  write_pages(800);
  Future<FlushedPages> capture = capture_all_pages();
  writeback_.mark_dirty({0, 800});
  EXPECT_EQ(pages_.dirty.get_used(), 800);
  EXPECT_EQ(pages_.frames.get_used(), 800);
  scheduler_.run_for(kStripeTime / 2);
  EXPECT_EQ(pages_.dirty.get_used(), 800 + kStripePageCount);
  ASSERT_TRUE(scheduler_.run_until_ready(std::move(capture)));
  EXPECT_EQ(writeback_.get_written_count(), 800);
  EXPECT_EQ(pages_.dirty.get_used(), 800);
  EXPECT_EQ(pages_.frames.get_used(), 0);
}

TEST_F(WritebackTest, ImagesTakeDiskSpace) {
  writeback_.set_limits({.target_count = 1000, .max_count = 1000, .max_written_count = 900});
  write_pages(800);
  const Future<FlushedPages> capture = capture_all_pages();
  writeback_.mark_dirty({0, 100});
  EXPECT_EQ(writeback_.get_free_space_count(), 0);
  EXPECT_EQ(pages_.dirty.get_available(), 0);
}

TEST_F(WritebackTest, AbandonedCaptureFreesItsUnsentImages) {
  write_pages(800);
  const Future<FlushedPages> capture = capture_all_pages();
  writeback_.mark_dirty({0, 800});
  scheduler_.run_for(kStripeTime / 2);
  writeback_.abandon_capture();
  EXPECT_EQ(pages_.frames.get_used(), kStripePageCount);
  scheduler_.run_for(1min);
  EXPECT_EQ(store_.stripe_count, 1);
  EXPECT_EQ(pages_.dirty.get_used(), 800);
}

/// The raw images would take all frames. The first slice of them, which is 82 stripes, stays raw.
class ImageCompressionTest : public WritebackTest {
 protected:
  static constexpr uint64_t kPageCount = 120 * kStripePageCount;

  ImageCompressionTest() {
    pages_.frames.set_limit(kPageCount);
    set_credit(4 * kPageCount, 4 * kPageCount);
    write_pages(kPageCount);
  }

  void rewrite_pages(Duration stripe_period) {
    for (PageIndex page = 0; page < kPageCount; page += kStripePageCount) {
      writeback_.mark_dirty({page, kStripePageCount});
      scheduler_.run_for(stripe_period);
    }
  }
};

TEST_F(ImageCompressionTest, WaitingImagesTakeOnlyTheFramesOfTheirBlocks) {
  Future<FlushedPages> pages = capture_all_pages();
  rewrite_pages(100us);
  scheduler_.run_for(kStripeTime / 2);
  EXPECT_GT(store_.compression_count, 30);
  EXPECT_EQ(pages_.frames.get_used(), kPageCount - store_.compression_count * kStripePageCount * 3 / 4);
  EXPECT_EQ(writeback_.get_image_frame_count(), pages_.frames.get_used());
  scheduler_.run_for(1min);
  EXPECT_EQ(pages.take_result()->stored_page_count, kPageCount);
  EXPECT_EQ(pages_.frames.get_used(), 0);
}

TEST_F(ImageCompressionTest, AmpleMemoryCompressesNoImage) {
  pages_.frames.set_limit(kPageCount * 5 / 2);
  pages_.frames.charge(kPageCount);
  Future<FlushedPages> pages = capture_all_pages();
  rewrite_pages(100us);
  scheduler_.run_for(1min);
  EXPECT_EQ(store_.compression_count, 0);
  EXPECT_EQ(pages.take_result()->stored_page_count, kPageCount);
  EXPECT_EQ(pages_.frames.get_used(), kPageCount);
}

TEST_F(ImageCompressionTest, CompressionStartsBeforeTheFramesRunOut) {
  pages_.frames.set_limit(kPageCount * 17 / 8);
  pages_.frames.charge(kPageCount);
  capture_all_pages().detach();
  rewrite_pages(100us);
  scheduler_.run_for(1min);
  EXPECT_GT(store_.compression_count, 30);
}

TEST_F(ImageCompressionTest, CompressionThatOutlastsItsCaptureReleasesNoFrames) {
  capture_all_pages().detach();
  rewrite_pages(10us);
  Future<FlushedPages> pages = capture_all_pages();
  rewrite_pages(10us);
  writeback_.abandon_capture();
  scheduler_.run_for(1min);
  EXPECT_GT(store_.compression_count, 0);
  EXPECT_EQ(pages_.frames.get_used(), 0);
  EXPECT_EQ(writeback_.get_image_frame_count(), 0);
}

TEST_F(ImageCompressionTest, IncompressibleImagesGetFewAttempts) {
  store_.are_pages_compressible = false;
  Future<FlushedPages> pages = capture_all_pages();
  rewrite_pages(500us);
  scheduler_.run_for(1min);
  EXPECT_THAT(store_.compression_count, testing::AllOf(testing::Gt(0), testing::Lt(10)));
  EXPECT_EQ(pages.take_result()->stored_page_count, kPageCount);
  EXPECT_EQ(pages_.frames.get_used(), 0);
}

TEST_F(WritebackTest, CaptureCompletesAfterAllCreditIsLost) {
  write_pages(800);
  Future<FlushedPages> capture = capture_all_pages();
  writeback_.mark_dirty({0, 800});
  set_credit(0, 0);
  ASSERT_TRUE(scheduler_.run_until_ready(std::move(capture)));
  EXPECT_EQ(writeback_.take_peak_count(), 800);
}

TEST_F(WritebackTest, PreparedImageCleansOnlyAnUnchangedPage) {
  write_pages(300);
  Future<FlushedPages> capture = capture_all_pages();
  writeback_.prepare_images({0, 300});
  writeback_.mark_dirty({150, 1});
  ASSERT_TRUE(scheduler_.run_until_ready(std::move(capture)));
  EXPECT_EQ(pages_.dirty.get_used(), 1);
  EXPECT_EQ(pages_.table[150].storage, Storage::kDirty);
  EXPECT_EQ(pages_.table[151].location, wire::Location(2, 0, kStripePageCount, 51));
}

class ColdWritebackTest : public WritebackTest {
 protected:
  ColdWritebackTest() {
    writeback_.set_limits(
        {.target_count = 1000, .max_count = 1000, .max_written_count = UINT64_MAX, .may_write_cold_pages = true});
    write_pages(800);
    pages_.table.set_writable({0, 800});
  }

  /// Writes every page of `run` once in each `period`, and returns the number of write faults.
  uint64_t rewrite_pages(PageRun run, Duration period, Duration duration) {
    uint64_t fault_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += period) {
      for (const PageIndex page : run.get_pages()) {
        if (!pages_.table[page].is_writable) {
          writeback_.mark_dirty({page, 1});
          pages_.table.set_writable({page, 1});
          ++fault_count;
        }
      }
      scheduler_.run_for(period);
    }
    return fault_count;
  }
};

TEST_F(ColdWritebackTest, OnlyColdPagesAreWrittenBack) {
  rewrite_pages({300, 200}, 1s, 20s);
  EXPECT_EQ(writeback_.get_written_count(), 0);
  rewrite_pages({300, 200}, 1s, 20s);
  EXPECT_EQ(pages_.dirty.get_used(), 200);
  rewrite_pages({300, 200}, 1s, 5min);
  EXPECT_EQ(writeback_.get_written_count(), 600);
}

TEST_F(ColdWritebackTest, HotSetIsOnlySampledUntilItCools) {
  EXPECT_LE(rewrite_pages({0, 800}, 1s, 5min), 160);
  EXPECT_EQ(writeback_.get_written_count(), 0);
  scheduler_.run_for(90s);
  EXPECT_EQ(pages_.dirty.get_used(), 0);
}

TEST_F(ColdWritebackTest, LastFewPagesAreWrittenBack) {
  rewrite_pages({0, 10}, 1s, 1min);
  EXPECT_EQ(pages_.dirty.get_used(), 10);
  scheduler_.run_for(2min);
  EXPECT_EQ(pages_.dirty.get_used(), 0);
}

TEST_F(ColdWritebackTest, PagesOfLongStepsAreNotCold) {
  writeback_.set_step_time(1min);
  rewrite_pages({0, 800}, 2min, 1h);
  EXPECT_EQ(writeback_.get_written_count(), 0);
}

}  // namespace
}  // namespace floe
