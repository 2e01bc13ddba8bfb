#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/lru_list.h"
#include "coherence/extents.h"
#include "coherence/local_pages.h"
#include "store/page_store.h"

namespace floe {

/// The owned pages of a node at one instant, all durable.
struct FlushedPages {
  std::vector<wire::OwnedExtent> extents;
  /// The pages that were not yet durable at that instant.
  uint64_t flushed_page_count = 0;
};

struct DirtyLimits {
  /// The credit rises to this at once. It falls to it as pages are written back, with writers slowed to half speed.
  uint64_t target_count = 0;
  /// The credit falls to this at once, and writers stall until the excess is written back.
  uint64_t max_count = 0;
  /// The limit on the sum of the dirty pages and the written count, which the disks have room for.
  uint64_t max_written_count = 0;
  /// The same for compaction, which needs room to free room.
  uint64_t max_compacted_count = 0;
};

/// Tracks dirty pages, writes them to the store, and captures the owner table for a cut.
///
/// A page is copied into a numbered slot of a batch, and a batch becomes one stripe. A slot takes over the page's dirty
/// credit until it is durable. It then cleans the page only if the page still refers to that slot, so a late stripe
/// never cleans a newer version. Copy-on-write is the same copy, made early.
class Writeback : public AsyncScope {
 public:
  /// `on_clean` is called for each resident page that becomes clean.
  Writeback(Clock& clock, LocalPages& pages, PageStore& store, Function<void(PageIndex)> on_clean);

  /// Whether making the page writable takes one page of dirty credit.
  static bool needs_credit(const PageEntry& entry) { return entry.storage != Storage::kDirty || entry.is_captured; }
  /// Records that the owned, resident page is about to change, or arrived dirty, and charges any credit it needs.
  void mark_dirty(PageIndex page);
  /// Ends the tracking of an owned, write-protected page that is about to leave this node or to be deleted.
  void forget(PageIndex page);

  /// The dirty pages that are in no batch.
  uint64_t get_unbatched_count() const { return unbatched_count_; }
  /// The pages made durable so far.
  uint64_t get_written_count() const { return written_count_; }

  void set_limits(const DirtyLimits& limits);
  /// Returns whether the disks have room for compaction to dirty a page. If writers have none, it makes up to
  /// `page_count` pages of credit available, which the caller takes at once.
  bool make_room_for_compaction(uint64_t page_count);
  /// The most pages that may be dirty.
  uint64_t get_credit_count() const { return credit_count_; }
  /// Returns the most pages that have been dirty at once since the previous call.
  uint64_t take_peak_count() { return pages_.dirty.take_peak(); }
  /// `requester` is called when the dirty pages reach half the credit. Until its result is ready, they are not written
  /// back for lack of credit.
  void set_credit_requester(Function<Future<>()> requester) { credit_requester_ = std::move(requester); }

  /// Starts to write back the least recently dirtied pages until `page_count` of the current ones are left.
  void reduce_to(uint64_t page_count);
  /// While eager, every dirty page is written back after a short delay.
  void set_eager(bool is_eager);
  /// Completes when nothing is dirty. The caller keeps new writes out.
  Future<> flush_all();

  /// Captures the owned pages of `range`, none of them writable, in place of any earlier capture.
  Future<FlushedPages> capture(PageRun range);
  void abandon_capture();

 private:
  struct Slot {
    PageIndex page;
    bool is_captured;
  };
  struct Batch {
    Buffer data;
    std::vector<Slot> slots;
    uint64_t copy_on_write_count = 0;
  };
  struct Capture {
    FlushedPages result;
    std::deque<PageRun> uncopied_runs;
    uint64_t remaining_count = 0;
    Promise<FlushedPages> promise;
  };

  void set_credit_count(uint64_t credit_count);
  void handle_pressure();
  void request_credit_if_needed();
  bool has_stalled_recently() const;
  uint64_t get_excess_count() const;
  uint64_t get_pending_count() const;
  bool has_work() const;
  Future<> submit_batches();
  void fill_batch();
  uint64_t get_free_slot_count() const;
  Batch& get_open_batch();
  /// Copies dirty pages into batches.
  void copy_to_batches(PageRun run);
  void copy_on_write(PageIndex page);
  void complete_batch(uint64_t first_slot, const wire::Location& location);
  void complete_capture_if_durable();

  Clock& clock_;
  LocalPages& pages_;
  PageStore& store_;
  Function<void(PageIndex)> on_clean_;

  LruList<BlockIndex> dirty_blocks_;  ///< May include blocks whose dirty pages have gone.
  uint64_t unbatched_count_ = 0;
  uint64_t written_count_ = 0;
  uint64_t credit_count_ = 0;
  DirtyLimits limits_;
  uint64_t requested_count_ = 0;
  Timer eager_timer_{clock_};
  std::optional<TimePoint> last_stall_time_;
  Function<Future<>()> credit_requester_ = []() -> Future<> { return Ok{}; };
  bool may_request_credit_ = true;
  bool is_requesting_credit_ = false;

  std::map<uint64_t, Batch> batches_;  ///< By the number of the first slot.
  uint64_t next_slot_ = 1;
  uint64_t first_unsubmitted_slot_ = 1;
  std::optional<Capture> capture_;
  Condition has_work_;
  Condition batch_completed_;
};

}  // namespace floe
