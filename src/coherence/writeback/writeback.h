#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/discardable_memory.h"
#include "base/lru_list.h"
#include "coherence/pages/extents.h"
#include "coherence/pages/local_pages.h"
#include "coherence/writeback/cold_page_detector.h"
#include "coherence/writeback/stripe_buffer.h"
#include "store/page_store.h"

namespace floe {

/// The owned pages of a node at one instant, all durable.
struct FlushedPages {
  std::vector<wire::OwnedExtent> extents;
  /// The pages that were not yet durable at that instant.
  uint64_t flushed_page_count = 0;
  uint64_t stored_page_count = 0;  ///< Those that are in a stripe, and so not zero.
};

struct DirtyLimits {
  /// The credit rises to this at once. It falls to it as pages are written back, with writers slowed to half speed.
  uint64_t target_count = 0;
  /// The credit falls to this at once, and writers stall until the excess is written back.
  uint64_t max_count = 0;
  /// The limit on the sum of the dirty pages, the images and the written count, which the disks have room for.
  uint64_t max_written_count = 0;
  /// For a node that may have to leave during a checkpoint, and then sends its images first.
  bool images_take_credit = false;
  bool may_write_cold_pages = false;
};

/// The largest working set that causes no writeback under a limit of `credit_count` pages.
constexpr uint64_t get_high_watermark(uint64_t credit_count) {
  return credit_count - divide_rounding_up(credit_count, 16);
}

/// Tracks dirty pages, writes them to the store, and captures the owner table for a cut.
///
/// A page is copied into a numbered slot of a batch, and a batch becomes one stripe. A slot takes over the page's dirty
/// credit until it is durable. It then cleans the page only if the page still refers to that slot, so a late stripe
/// never cleans a newer version.
///
/// An *image* is the copy of a captured page that is made before the page changes or leaves. Images take frames and
/// disk space, but no credit until they enter a batch: a freeze abandons the capture first, which frees them.
/// Images that wait behind many others are compressed, and take only the frames of their blocks: those of a bulk writer
/// straight from the frames, and others after their copy, if frames are short.
///
/// writeback_capture.cc has the members that concern captures and images.
class Writeback : public AsyncScope {
 public:
  /// `on_clean` is called for each resident page that becomes clean.
  Writeback(Clock& clock, LocalPages& pages, PageStore& store, Function<void(PageIndex)> on_clean);
  ~Writeback();

  /// Whether making a captured page writable takes one page of dirty credit.
  bool do_images_take_credit() const { return capture_ && capture_->images_take_credit; }
  /// The pages of disk space that are left for `mark_dirty`. If there are none, no credit is available either.
  uint64_t get_free_space_count() const;
  /// Records that the owned, resident pages are about to change, or arrived dirty, and charges any credit they need.
  void mark_dirty(PageRun run);
  /// Ends the tracking of the owned pages of `range`, which are write-protected and about to leave.
  void forget(PageRun range);
  /// The same for deleted pages, of which `dirty_count` were dirty. They have no entries, but still their frames.
  void forget_deleted(PageRun range, uint64_t dirty_count);

  /// The dirty pages that are in no batch.
  uint64_t get_unbatched_count() const { return unbatched_count_; }
  /// Those, and the distinct pages that a lack of credit has recently forced out.
  uint64_t get_working_set_count() const { return unbatched_count_ + evicted_pages_.size(); }
  /// The images that are in no batch and hold no credit.
  uint64_t get_uncharged_image_count() const;
  /// The frames that images take.
  uint64_t get_image_frame_count() const { return image_frame_count_; }
  /// The pages made durable so far.
  uint64_t get_written_count() const { return written_count_; }

  void set_limits(const DirtyLimits& limits);
  /// The most pages that may be dirty.
  uint64_t get_credit_count() const { return credit_count_; }
  /// Returns the most pages that have been dirty at once since the previous call.
  uint64_t take_peak_count() { return pages_.dirty.take_peak(); }
  /// `requester` is called when the dirty pages reach half the credit, and when the working set passes the high
  /// watermark. Until its result is ready, no page is written back for lack of credit.
  void set_credit_requester(Function<Future<>()> requester) { credit_requester_ = std::move(requester); }
  /// See ColdPageDetector::set_step_time.
  void set_step_time(Duration step_time) { cold_pages_.set_step_time(step_time); }

  /// Starts to write back the least recently dirtied pages until `page_count` of the current ones are left.
  void reduce_to(uint64_t page_count);
  /// While eager, every dirty page is written back after a short delay. Each pass costs the writers a fault for each
  /// page, so that delay grows while they keep rewriting the same pages, and `may_write`.
  void set_eager(bool is_eager, bool may_write);
  /// Until `forget_freeze_start`, the pages that were dirty at the first call count as flushed by every capture.
  void record_freeze_start() { freeze_start_ = freeze_start_.value_or(FreezeStart{unbatched_count_, written_count_}); }
  void forget_freeze_start() { freeze_start_.reset(); }
  /// Suspends the effect of `set_eager` for `duration`.
  void defer_eager_flush(Duration duration) {
    eager_deferral_timer_.start(duration, [] {});
  }
  /// Completes when nothing is dirty and no image is left. The caller keeps new writes out.
  Future<> flush_all();

  /// Begins an empty capture, in place of any earlier one. The result is ready after `seal_capture`, once it is
  /// durable.
  Future<FlushedPages> begin_capture();
  /// Adds the owned pages of `range`, none of which is writable or was added before, to the unsealed capture.
  void capture_pages(PageRun range);
  void seal_capture();
  /// Also frees the images that are in no batch.
  void abandon_capture();
  bool has_capture() const { return capture_.has_value(); }
  /// Starts to make images of the captured pages of `range`, which a writer is expected to reach, unless they would
  /// take credit or scarce memory. A page that does not change after all is cleaned by its image.
  void prepare_images(PageRun range);

 private:
  struct Batch {
    StripeBuffer buffer;
    std::vector<bool> captured_slots;  ///< For each slot, whether the current capture waits for it.
    uint64_t image_count = 0;
    uint64_t frame_count = 0;
    uint64_t credit_count = 0;
  };
  struct ImageStripe {
    StripeBuffer buffer;
    uint64_t number = 0;  ///< Consecutive, and never reused by a later capture.
    bool is_compressed_when_full = false;
    uint64_t frame_count = 0;
  };
  struct Capture {
    FlushedPages result;
    std::deque<ImageStripe> images;
    /// The memory of a large capture's images is kept for the next one. Null in a small capture.
    std::shared_ptr<ArenaAllocator> allocator;
    /// So many further stripes of images stay raw, since earlier ones did not compress.
    uint64_t raw_stripe_count = 0;
    uint64_t image_count = 0;
    PageSet unchanged_pages;  ///< The dirty pages that still equal their copy in `images`.
    bool images_take_credit = false;
    bool is_sealed = false;
    uint64_t remaining_count = 0;
    Promise<FlushedPages> promise;
  };

  uint64_t get_space_count() const;
  void set_credit_count(uint64_t credit_count);
  void update_dirty_limit() { pages_.dirty.set_limit(std::min(credit_count_, get_space_count())); }
  uint64_t get_limit_count() const { return std::min(credit_count_, limits_.target_count); }
  bool is_overflowing() const { return get_working_set_count() > get_high_watermark(get_limit_count()); }
  bool has_stalled_recently() const;
  void run_eager_pass();
  void handle_pressure();
  void request_credit_if_needed();
  uint64_t get_overflow_count() const;
  uint64_t get_excess_count() const;
  uint64_t get_pending_count() const;
  bool can_write_cold_pages() const;
  bool has_work() const;

  void release_dirty_pages(PageRun range, uint64_t dirty_count);
  /// Removes the blocks of `range` that have no dirty page from `dirty_blocks_`, one slice in each turn.
  Future<> prune_dirty_blocks(PageRun range);
  void prune_dirty_block(BlockIndex block);

  Future<> submit_batches();
  /// Requires `has_work`. Returns the number of the new batch's first slot.
  uint64_t create_batch();
  /// Assigns at most `max_count` slots, and appends their pages to `runs`.
  void assign_excess_slots(Batch& batch, uint64_t max_count, std::vector<PageRun>& runs);
  /// Gives the next slots of `batch`, which is the newest, to dirty pages that are write-protected.
  void assign_slots(Batch& batch, PageRun run, bool is_captured);
  void complete_batch(uint64_t first_slot, const wire::Location& location);

  /// Makes images of the captured pages of `range`, and returns their number. It charges no credit.
  uint64_t make_images(PageRun range);
  /// Makes whole stripes of compressed images, of the captured pages from `range` on, while those are worthwhile.
  void make_compressed_images(PageRun range);
  bool can_prepare_images(uint64_t page_count) const;
  bool has_image_backlog() const { return capture_->image_count >= pages_.mapping.get_slice_page_count(); }
  ImageStripe create_image_stripe();
  /// Releases the frames that `contents` does not need of those of the `image_count` images of a stripe.
  Future<StripeBuffer::Contents> release_saved_frames(uint64_t stripe_number, uint64_t image_count,
                                                      Future<StripeBuffer::Contents> contents);
  Future<StripeBuffer::Contents> compress_images(uint64_t stripe_number, uint64_t image_count,
                                                 Future<StripeBuffer::Contents> copies);
  /// Returns null if the stripe has entered a batch, or its capture has ended.
  ImageStripe* find_image_stripe(uint64_t stripe_number);
  void release_image_frames(uint64_t frame_count);
  /// The same as `make_images` for pages that are about to change or leave. Returns the credit that the new images
  /// take.
  uint64_t preserve_captured_pages(PageRun range);
  bool can_send_images() const;
  Batch take_image_batch();
  void complete_capture_if_durable();
  void destroy_capture();

  Clock& clock_;
  LocalPages& pages_;
  PageStore& store_;
  Function<void(PageIndex)> on_clean_;

  LruList<BlockIndex> dirty_blocks_;  ///< Also has the blocks of a deleted region, for a while.
  ColdPageDetector cold_pages_{clock_, pages_, [this] { handle_pressure(); }};
  PageSet evicted_pages_;      ///< The part of the working set that is not dirty.
  bool is_thrashing_ = false;  ///< One of `evicted_pages_` has recently been rewritten.
  Timer evicted_pages_timer_{clock_};
  uint64_t unbatched_count_ = 0;
  uint64_t written_count_ = 0;
  struct FreezeStart {
    uint64_t dirty_count;
    uint64_t written_count;
  };
  std::optional<FreezeStart> freeze_start_;
  uint64_t credit_count_ = 0;
  DirtyLimits limits_;
  uint64_t requested_count_ = 0;
  Timer eager_timer_{clock_};
  Duration eager_period_{};
  /// The pages that have become dirty while `eager_timer_` was pending.
  PageSet eagerly_dirtied_pages_;
  /// In this period: the pages that were added to those, less the pages that were among them.
  int64_t eager_progress_count_ = 0;
  Timer eager_deferral_timer_{clock_};
  Timer stall_timer_{clock_};
  Function<Future<>()> credit_requester_ = []() -> Future<> { return Ok{}; };
  bool may_request_credit_ = true;
  bool has_reported_overflow_ = false;
  bool is_requesting_credit_ = false;

  std::map<uint64_t, Batch> batches_;  ///< By the number of the first slot.
  uint64_t next_slot_ = 1;
  uint64_t batched_image_count_ = 0;
  uint64_t image_frame_count_ = 0;
  uint64_t image_stripe_count_ = 0;
  uint64_t compressing_image_count_ = 0;
  std::optional<Capture> capture_;
  Condition has_work_;
  Condition batch_completed_;
};

}  // namespace floe
