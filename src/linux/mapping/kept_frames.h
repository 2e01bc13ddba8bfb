#pragma once

#include "base/page_set.h"

namespace floe {

/// Decides which frames outlast the read copy that they held, so that the next copy of the page needs no new frame.
///
/// A frame may stay only if no process maps it. The node knows the entries of its present clients. So a page is
/// *tracked* once its frame has been freed, which removes every entry, until the next client leaves.
class KeptFrames {
 public:
  /// 32 MiB, which the node's memory limit does not count.
  static constexpr uint64_t kMaxPageCount = 8192;

  /// The pages of `run` are expected to get a copy again.
  void add_recurring_pages(PageRun run) {
    if (recurring_pages_.size() < kMaxPageCount) {
      recurring_pages_.insert(run);
    }
  }

  /// No present client maps `run`. Returns whether its frames may stay, which they then do.
  bool try_keep_frames(PageRun run) {
    if (kept_pages_.size() + run.count > kMaxPageCount || tracked_pages_.count(run) < run.count) {
      return false;
    }
    kept_pages_.insert(run);
    return true;
  }

  void record_freed_frames(PageRun run) {
    kept_pages_.erase(run);
    for (const PageRun recurring_run : recurring_pages_.find_runs(run)) {
      tracked_pages_.insert(recurring_run);
    }
  }

  /// Returns the parts of `run` whose frames were kept, and no longer are. They hold old bytes.
  std::vector<PageRun> take_frames(PageRun run) { return kept_pages_.erase(run); }
  void forget_tracked_pages() { recurring_pages_ = tracked_pages_ = {}; }

 private:
  PageSet recurring_pages_;
  PageSet tracked_pages_;
  PageSet kept_pages_;
};

}  // namespace floe
