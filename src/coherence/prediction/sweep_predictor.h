#pragma once

#include <array>

#include "base/pages.h"

namespace floe {

/// Detects *sweeps* among one thread's faults on remote pages: faults that move through a range in roughly ascending
/// order, as when each row of an array has several fields that are read together. Their streams are each too short for
/// RunPredictor to prefetch.
class SweepPredictor {
 public:
  /// Records that a fault got `run`, and returns the pages of `region` that are worth requesting now. Only a fault that
  /// extends a long and dense sweep gets any, so a halo that is read again gets none.
  PageRun record_fault(PageRun run, PageRun region);

 private:
  struct Sweep {
    PageRun range;
    uint64_t faulted_page_count = 0;
  };

  std::array<Sweep, 16> sweeps_{};  ///< The most recently used is first.
};

}  // namespace floe
