#include "coherence/prediction/stride_predictor.h"

#include <algorithm>
#include <bit>

#include "coherence/pages/local_pages.h"

namespace floe {
namespace {

/// A few halos of equally sized arrays also have a constant stride.
constexpr uint64_t kMinCoveredPageCount = 8;
constexpr uint64_t kMaxSinglePageCount = 64;
constexpr uint64_t kMaxBackwardRunCount = 4;

}  // namespace

void StridePredictor::record_fault(PageIndex page) {
  const auto stride = static_cast<int64_t>(page - std::exchange(last_page_, page));
  if (stride != 0) {
    covered_page_count_ = stride == std::exchange(stride_, stride) ? covered_page_count_ + 1 : 0;
  }
}

void StridePredictor::record_mapped_run(PageRun run) {
  last_page_ = run.first;
  covered_page_count_ += run.count;
}

std::vector<PageRun> StridePredictor::predict_runs(PageRun region) const {
  std::vector<PageRun> runs;
  if (covered_page_count_ < kMinCoveredPageCount) {
    return runs;
  }
  const uint64_t max_page_count = covered_page_count_ / 4;
  // Aligned runs keep their boundaries from one fault to the next, so each is requested whole.
  const uint64_t alignment =
      stride_ == -1 ? std::bit_floor(std::clamp<uint64_t>(max_page_count / kMaxBackwardRunCount, 1, kMaxRunPageCount))
                    : 1;
  const uint64_t max_run_count = std::min(max_page_count, stride_ == -1 ? kMaxBackwardRunCount : kMaxSinglePageCount);
  for (PageIndex page = last_page_ + stride_; runs.size() < max_run_count && region.contains(page);
       page = runs.back().first + stride_) {
    runs.push_back({page - page % alignment, page % alignment + 1});
  }
  return runs;
}

}  // namespace floe
