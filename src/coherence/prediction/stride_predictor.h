#pragma once

#include <cstdint>
#include <vector>

#include "base/pages.h"

namespace floe {

/// Follows the faults of one thread that are a constant number of pages apart, such as a backward scan or a walk down
/// a column. RunPredictor follows forward scans.
class StridePredictor {
 public:
  /// Records a fault that continues no forward scan.
  void record_fault(PageIndex page);
  /// Records that the first of the predicted runs was mapped, so that the thread will not fault on it.
  void record_mapped_run(PageRun run);

  /// Returns the runs that the thread is expected to access next, in that order, as far as they lie in `region`. None
  /// spans chunks. They are at most a quarter of the pages that the stride has covered.
  std::vector<PageRun> predict_runs(PageRun region) const;

 private:
  PageIndex last_page_ = 0;
  int64_t stride_ = 0;
  uint64_t covered_page_count_ = 0;
};

}  // namespace floe
