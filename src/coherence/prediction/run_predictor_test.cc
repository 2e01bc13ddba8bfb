#include "coherence/prediction/run_predictor.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

/// Faults from `page` up to `end`, and returns the page after the last window.
PageIndex scan_pages(RunPredictor& predictor, PageTable& table, PageIndex page, PageIndex end, Access access) {
  while (page < end) {
    const PageRun run{page, predictor.predict_page_count(table, page, access)};
    predictor.record_mapped_run(run);
    page = run.end();
    EXPECT_LE(predictor.get_prefetch_run(kWholeSpace).count, page / (access == Access::kRead && page >= 512 ? 2 : 8));
  }
  return page;
}

TEST(RunPredictorTest, PrefetchesAheadOfALongScanUpToTheEndOfItsRegion) {
  for (const Access access : {Access::kRead, Access::kWrite}) {
    RunPredictor predictor;
    PageTable table;
    const PageIndex end = scan_pages(predictor, table, 0, 5000, access);
    EXPECT_EQ(predictor.get_prefetch_run({0, end + 3}), (PageRun{end, 3}));
  }
}

TEST(RunPredictorTest, PrefetchesNothingAfterAScanOfLocalPages) {
  RunPredictor predictor;
  PageTable table;
  for (PageIndex page = 0; page < 5000; ++page) {
    table.take_ownership(page, Storage::kDirty, {});
    table[page].is_resident = true;
  }
  scan_pages(predictor, table, 0, 5000, Access::kWrite);
  EXPECT_EQ(predictor.get_prefetch_run(kWholeSpace).count, 0);
}

TEST(RunPredictorTest, ConvergesOnTheLengthOfARepeatedRun) {
  RunPredictor predictor;
  PageTable table;
  for (int repetition = 0; repetition < 5; ++repetition) {
    scan_pages(predictor, table, 100, 126, Access::kRead);
  }
  EXPECT_EQ(predictor.predict_page_count(table, 100, Access::kRead), 26);
}

}  // namespace
}  // namespace floe
