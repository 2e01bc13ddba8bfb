#include "coherence/prediction/sweep_predictor.h"

#include <gtest/gtest.h>

#include "coherence/pages/page_table.h"

namespace floe {
namespace {

/// Returns how many faults get a prefetch, of those on every `stride`-th page of `range`.
int count_sweep_prefetches(SweepPredictor& predictor, PageRun range, uint64_t stride) {
  int prefetch_count = 0;
  for (PageIndex page = range.first; page < range.end(); page += stride) {
    prefetch_count += predictor.record_fault({page, 1}, kWholeSpace).count > 0 ? 1 : 0;
  }
  return prefetch_count;
}

TEST(SweepPredictorTest, PrefetchesOnlyInTheFirstPass) {
  SweepPredictor predictor;
  EXPECT_GT(count_sweep_prefetches(predictor, {1000, 2000}, 2), 0);
  EXPECT_EQ(count_sweep_prefetches(predictor, {1000, 2000}, 2), 0);
}

TEST(SweepPredictorTest, IgnoresRowAndColumnHalos) {
  SweepPredictor predictor;
  EXPECT_EQ(count_sweep_prefetches(predictor, {1000, 400}, 1), 0);
  EXPECT_EQ(count_sweep_prefetches(predictor, {10'000, 8000}, 8), 0);
}

}  // namespace
}  // namespace floe
