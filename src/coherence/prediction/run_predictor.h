#pragma once

#include <array>

#include "coherence/pages/local_pages.h"

namespace floe {

/// Longer than most halos.
inline constexpr uint64_t kLongScanPageCount = 4 * kMaxRunPageCount;

/// Returns a bounded prefix of `run` inside `region`. Its end advances by whole windows, so no request is split.
PageRun get_aligned_prefetch_run(PageRun run, PageRun region);

/// Sizes the window of each fault of one thread.
///
/// A fault where an earlier window ended continues a stream, whose window doubles. That also proves that the thread
/// went through the earlier window, so its pages are linked in the page table, and a later fault takes a linked run at
/// once. A window that overshoots is not linked, so a repeated pattern converges on exactly the pages that it uses.
class RunPredictor {
 public:
  uint64_t predict_page_count(PageTable& table, PageIndex page, Access access);
  /// Records the run that the last fault got.
  void record_mapped_run(PageRun run);
  /// Returns the pages after that run that are worth requesting now. They are at most an eighth of what its stream has
  /// had to fetch, which bounds the waste when the stream ends, and keeps a scan of local pages from taking remote
  /// ones. A read of short runs, which gains more, or of 2 MiB or more, may take half.
  PageRun get_prefetch_run(PageRun region) const;
  /// The most pages for one request of that prefetch. A grant ends where the owner changes, so a scan of short runs, as
  /// in a sparsely written region, needs many small requests at once to avoid a round trip for each run.
  uint64_t get_request_page_count() const;
  /// Whether the last fault continued a stream.
  bool is_sequential() const { return streams_.front().window_page_count > 0; }
  /// The pages that the stream of the last fault has got so far.
  uint64_t get_stream_page_count() const { return streams_.front().page_count; }

 private:
  struct Stream {
    PageRun run;
    Access access = Access::kRead;
    uint64_t window_page_count = 0;  ///< 0 until a second fault has confirmed the stream.
    uint64_t page_count = 0;
    uint64_t fetched_page_count = 0;
    uint64_t short_run_count = 0;  ///< Each long run lowers it.
    bool is_fetching = false;      ///< The page of the last fault was not local.
  };

  bool has_short_runs() const;

  std::array<Stream, 16> streams_{};  ///< The most recently used is first.
};

}  // namespace floe
