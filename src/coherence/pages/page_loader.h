#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "coherence/pages/extents.h"
#include "coherence/pages/frame_cache.h"
#include "store/page_store.h"

namespace floe {

/// Gives frames to owned pages that have none: zeros, or their contents from the store.
///
/// Pages that are adjacent in a stripe are read together, wherever they are in the space. Read-ahead takes whole
/// stripes, which cost one disk read for each fragment, and no more if a fragment is lost. A stripe that has
/// lost pages is read one page at a time, so that only those pages are unreadable.
class PageLoader : public AsyncScope {
 public:
  PageLoader(Clock& clock, LocalPages& pages, FrameCache& cache, PageStore& store)
      : clock_(clock), pages_(pages), cache_(cache), store_(store) {}

  /// Starts to load the first page of `window`, which is owned, idle and not resident, and as much of the rest as fits.
  Blocker load(PageRun window);
  /// Starts to load the stored pages beyond a long `window`, which signals a sequential scan.
  void read_ahead(PageRun window);
  /// Loads all owned pages, a few stripes at a time and only while few other loads are open, and meanwhile gives frames
  /// to LocalPages::restored_zero_pages. It pauses while `may_continue` returns false, and ends early once the frames
  /// near their limit.
  Future<> preload_pages(Function<bool()> may_continue);
  /// Whether `preload_pages` runs, and at its rate so far needs `duration` or more for the rest.
  bool is_preload_longer_than(Duration duration) const;
  /// Loads the stored pages of `run` after those of the earlier calls, and before those of `preload_pages`.
  void queue_load(PageRun run);
  /// While it is paused, the queued runs are discarded.
  void set_queue_paused(bool is_paused) { is_queue_paused_ = is_paused; }
  bool is_queue_paused() const { return is_queue_paused_; }
  /// Puts the load that `page` awaits, if any, before the read-ahead. Another node's fault would otherwise wait for
  /// the whole scan that is reading ahead to this page.
  void expedite_load(PageIndex page);
  /// Whether a read from the store is open, or has begun in the last second.
  bool is_loading() const { return loading_count_ > 0 || (last_read_time_ && clock_.now() - *last_read_time_ < 1s); }

 private:
  struct Preload {
    Function<bool()> may_continue;
    /// The time and the resident pages at its start, or at the end of its last pause.
    TimePoint start_time;
    uint64_t start_page_count = 0;
  };

  /// Returns whether the miss continues a scan.
  bool record_miss(PageIndex page);
  Future<> preload_stored_pages();
  Future<> preload_zero_pages();
  /// Waits while the preload is paused. Returns whether enough frames are left for it.
  Future<bool> wait_for_preload_admission();
  Future<> load_queued_runs();
  void load_ahead(PageIndex first, uint64_t window_page_count);
  /// Also loads those of the next `overrun_count` pages that continue the last stripe.
  void load_stored_pages(PageRun range, uint64_t overrun_count, uint64_t max_page_count);
  bool loads_whole_unit(const wire::Location& location) const;
  /// Adds the pages near `page` that are in its compression unit, which its load decodes anyway.
  void add_unit_pages(PageIndex page, std::vector<wire::OwnedExtent>& extents);
  /// `extents` are adjacent in one stripe.
  Future<> read_extents(std::vector<wire::OwnedExtent> extents);
  /// Ends the load of `extent`, with no frames if `data` is an error. Returns the pages that still awaited it.
  std::vector<PageRun> install_extent(const wire::OwnedExtent& extent, const Result<Buffer>& data);
  void wake_waiters(const wire::OwnedExtent& extent, const std::vector<PageRun>& runs, bool is_unreadable);
  void adapt_read_ahead(uint64_t page_count, Duration latency);
  /// Returns the pages of `extent` that still await it. Others have left this node or were deleted.
  std::vector<PageRun> find_awaiting_runs(const wire::OwnedExtent& extent);

  Clock& clock_;
  LocalPages& pages_;
  FrameCache& cache_;
  PageStore& store_;
  std::deque<PageIndex> recent_misses_{0};
  std::deque<PageRun> queued_runs_;  ///< The first stays until its load has begun.
  bool is_queue_paused_ = false;
  uint64_t loading_count_ = 0;  ///< The pages of the open reads.
  Condition load_ended_;
  std::optional<TimePoint> last_read_time_;
  std::optional<Preload> preload_;  ///< Set while `preload_pages` runs.
  /// The number of misses in a row that each came shortly after the one before.
  uint64_t ascending_miss_count_ = 0;
  /// The number of windows that a scan reads ahead beyond the minimum. It is 0 unless loads complete quickly.
  uint64_t extra_window_count_ = 0;
  absl::flat_hash_set<uint64_t> damaged_stripes_;
};

}  // namespace floe
