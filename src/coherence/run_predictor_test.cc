#include "coherence/run_predictor.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

/// Faults from `page` up to `end`, and returns the page after the last window.
PageIndex scan_pages(RunPredictor& predictor, PageTable& table, PageIndex page, PageIndex end, Access access) {
  while (page < end) {
    const PageRun run{page, predictor.predict_page_count(table, page, access)};
    predictor.record_mapped_run(run);
    page = run.end();
    EXPECT_LE(predictor.get_read_ahead_run().count, access == Access::kRead ? page / 8 : 0);
  }
  return page;
}

TEST(RunPredictorTest, ReadsAheadOfALongReadOnly) {
  RunPredictor predictor;
  PageTable table;
  const PageIndex end = scan_pages(predictor, table, 0, 5000, Access::kRead);
  EXPECT_EQ(predictor.get_read_ahead_run().first, end);
  EXPECT_GT(predictor.get_read_ahead_run().count, 0);
  scan_pages(predictor, table, 10000, 15000, Access::kWrite);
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
