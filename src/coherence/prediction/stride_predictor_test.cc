#include "coherence/prediction/stride_predictor.h"

#include <gtest/gtest.h>

#include <random>

namespace floe {
namespace {

constexpr PageRun kRegion{kChunkPageCount, 100'000};

class StrideTest : public testing::TestWithParam<int64_t> {};

TEST_P(StrideTest, PredictsExactlyTheNextPagesOfTheRegion) {
  const int64_t stride = GetParam();
  StridePredictor predictor;
  uint64_t fault_count = 0;
  uint64_t page_count = 0;
  for (PageIndex page = stride > 0 ? kRegion.first : kRegion.end() - 1; kRegion.contains(page); page += stride) {
    predictor.record_fault(page);
    ++fault_count;
    const uint64_t covered_count = ++page_count;
    for (const PageRun run : predictor.predict_runs(kRegion)) {
      ASSERT_EQ(run.end() - 1, page + stride);
      ASSERT_TRUE(kRegion.contains(run.first) && get_chunk(run.first) == get_chunk(run.end() - 1));
      predictor.record_mapped_run(run);
      page = run.first;
      page_count += run.count;
    }
    ASSERT_LE(page_count - covered_count, covered_count / 4);
  }
  EXPECT_LT(fault_count, page_count / 20);
}

INSTANTIATE_TEST_SUITE_P(Strides, StrideTest, testing::Values(-1, -7, 2, 33));

TEST(StridePredictorTest, PredictsNothingForRandomFaults) {
  StridePredictor predictor;
  std::mt19937 random(1);
  for (int index = 0; index < 1000; ++index) {
    predictor.record_fault(kRegion.first + random() % 64);
    ASSERT_TRUE(predictor.predict_runs(kRegion).empty());
  }
}

}  // namespace
}  // namespace floe
