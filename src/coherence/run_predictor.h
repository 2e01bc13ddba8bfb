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
  void record_mapped_run(PageRun run) { streams_.front().run = run; }

 private:
  struct Stream {
    PageRun run;
    Access access = Access::kRead;
    uint64_t window_page_count = 0;  ///< 0 until a second fault has confirmed the stream.
  };

  std::array<Stream, 16> streams_{};  ///< The most recently used is first.
};

}  // namespace floe
