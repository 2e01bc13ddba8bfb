#pragma once

#include <array>

#include "coherence/page_table.h"

namespace floe {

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
  /// covered, which bounds the waste when the stream ends.
  PageRun get_read_ahead_run() const;

 private:
  struct Stream {
    PageRun run;
    Access access = Access::kRead;
    uint64_t window_page_count = 0;  ///< 0 until a second fault has confirmed the stream.
    uint64_t total_page_count = 0;
  };

  std::array<Stream, 16> streams_{};  ///< The most recently used is first.
};

}  // namespace floe
