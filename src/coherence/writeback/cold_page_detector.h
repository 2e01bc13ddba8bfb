#pragma once

#include <deque>

#include "base/page_set.h"
#include "coherence/pages/local_pages.h"

namespace floe {

/// Finds the dirty pages that are no longer being written.
///
/// The node does not see stores to a writable page, so once in each period it write-protects a cohort of dirty pages.
/// Those with no write fault in the next kCohortCount periods are cold. A fault costs a hot page's writer time, so a
/// cohort is only a small sample at first. It is a sweep of all writable pages while a quarter of every recent cohort
/// is unwritten. A set that is rewritten all the time therefore pays for one sample in kCohortCount periods.
class ColdPageDetector : public AsyncScope {
 public:
  /// `on_cold` is called after pages have become cold.
  ColdPageDetector(Clock& clock, LocalPages& pages, Callback on_cold);

  /// A period is no shorter than a step of this node's tasks, so that what they write every few steps is never cold.
  void set_step_time(Duration step_time) { step_time_ = step_time; }

  /// `run` is about to become writable, or has arrived dirty.
  void record_write(PageRun run);
  /// `run` is no longer dirty, and has not changed.
  void record_flush(PageRun run);
  /// `run` leaves this node, or is deleted.
  void forget(PageRun run);

  bool has_dirty_page(PageRun run) const {
    return unwatched_pages_.contains_any(run) || watched_pages_.contains_any(run) || cold_pages_.contains_any(run);
  }
  uint64_t get_cold_count() const { return cold_pages_.size(); }
  /// Removes up to `max_count` cold pages, and returns them. They are dirty and write-protected.
  std::vector<PageRun> take_cold_runs(uint64_t max_count) { return cold_pages_.erase_first(max_count); }

 private:
  static constexpr size_t kCohortCount = 5;

  struct Cohort {
    PageSet unwritten_pages;
    uint64_t initial_count = 0;
    /// It is a sweep, or one has followed it. The few unwritten pages of any other sample are not worth a write.
    bool is_confirmed = false;
  };

  Future<> run_periods();
  Future<> expire_oldest_cohort();
  void protect_sample();
  Future<> protect_all_pages();
  /// Adds `runs`, which are in ascending order, to the newest cohort. No page between them is writable.
  void protect_runs(const std::vector<PageRun>& runs);

  Clock& clock_;
  LocalPages& pages_;
  Callback on_cold_;
  Duration step_time_{};
  std::deque<Cohort> cohorts_;  ///< One for each recent period, the oldest first.

  // Each dirty page is in one of these. A watched page is also in a cohort.
  PageSet unwatched_pages_;
  PageSet watched_pages_;
  PageSet cold_pages_;
};

}  // namespace floe
