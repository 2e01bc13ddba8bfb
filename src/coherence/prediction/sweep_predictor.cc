#include "coherence/prediction/sweep_predictor.h"

#include <algorithm>

#include "coherence/prediction/run_predictor.h"

namespace floe {
namespace {

/// A sweep that uses less than one page in so many is left to StridePredictor.
constexpr uint64_t kMaxSweepSparsity = 4;

}  // namespace

PageRun SweepPredictor::record_fault(PageRun run, PageRun region) {
  auto found = std::ranges::find_if(sweeps_, [run](const Sweep& sweep) {
    return sweep.range.count > 0 && run.first + kMaxRunPageCount >= sweep.range.first &&
           run.first <= sweep.range.end() + kMaxRunPageCount;
  });
  if (found == sweeps_.end()) {
    *--found = {.range = run};
  }
  std::rotate(sweeps_.begin(), found, found + 1);
  Sweep& sweep = sweeps_.front();

  if (run.first + kLongScanPageCount >= sweep.range.end()) {
    sweep.faulted_page_count += run.count;
  }
  if (run.end() <= sweep.range.end()) {
    return {};
  }
  sweep.range.count = run.end() - sweep.range.first;
  if (sweep.range.count < kLongScanPageCount || sweep.faulted_page_count * kMaxSweepSparsity < sweep.range.count) {
    return {};
  }
  return get_aligned_prefetch_run({run.end(), sweep.range.count / 2}, region);
}

}  // namespace floe
