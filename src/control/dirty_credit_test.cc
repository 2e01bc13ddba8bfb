#include "control/dirty_credit.h"

#include <gmock/gmock.h>

#include "base/pages.h"
#include "env/random.h"

namespace floe {
namespace {

using testing::Each;
using testing::ElementsAre;

/// Runs heartbeats until the grants are stable. Each node takes its grant at once and keeps its dirty pages.
std::vector<uint64_t> converge_grants(std::vector<CreditDemand>& demands, uint64_t total_count) {
  std::vector<uint64_t> grants;
  for (int round = 0; round < 4; ++round) {
    grants = allocate_credit(demands, total_count);
    for (size_t index = 0; index < demands.size(); ++index) {
      demands[index].held_count = demands[index].previous_grant = grants[index];
    }
  }
  return grants;
}

TEST(DirtyCreditTest, FlushTimeLeavesRoomForHalvedRates) { EXPECT_EQ(get_flush_time_budget(100s), 36s); }

TEST(DirtyCreditTest, FlushOfAWaitingFreezeFitsAtHalfSpeedAndLeavesTheMargin) {
  for (Duration remaining_time = 21s; remaining_time <= 100s; remaining_time += 1s) {
    const Duration flush_time = get_max_flush_time(remaining_time, 20s);
    EXPECT_LE(2 * flush_time, remaining_time);
    EXPECT_LT(kPredictionMargin * to_seconds(flush_time), to_seconds(remaining_time - 20s));
  }
  EXPECT_GE(get_max_flush_time(75s, 20s), get_flush_time_budget(100s));
  EXPECT_EQ(get_max_flush_time(-1s, 20s), 1ms);
}

TEST(DirtyCreditTest, MaxCreditDeductsTheManifestAndHasAMinimum) {
  EXPECT_EQ(get_max_credit(1000 * kPageSize, 2s, 100 * kPageSize), 1900);
  EXPECT_EQ(get_max_credit(1000 * kPageSize, 2s, UINT64_MAX), 1000);
  EXPECT_EQ(get_max_credit(0, 2s, 0), kMinCreditPageCount);
}

TEST(DirtyCreditTest, StableLimitIgnoresJitterAndFollowsASlowdownAtOnce) {
  StableLimit limit;
  EXPECT_TRUE(limit.update(1000));
  for (const uint64_t estimate : {900, 1100, 850, 1200}) {
    EXPECT_FALSE(limit.update(estimate));
  }
  EXPECT_EQ(limit.get_value(), 1000);
  EXPECT_TRUE(limit.update(667));
  EXPECT_EQ(limit.get_value(), 667);
}

TEST(DirtyCreditTest, PeakRestartsOnlyWhenTheLimitFallsBelowIt) {
  DirtyPeaks peaks;
  peaks.end_period(0, 0, 1000);
  peaks.end_period(800, 100, 900);
  EXPECT_EQ(peaks.get_peak_count(), 800);
  peaks.end_period(700, 700, 400);  // A slowdown leaves more pages than the new limit.
  EXPECT_EQ(peaks.get_peak_count(), 700);
  peaks.end_period(700, 300, 400);
  peaks.end_period(350, 0, 400);
  EXPECT_EQ(peaks.get_peak_count(), 350);
  EXPECT_EQ(peaks.get_lifetime_peak_count(), 800);
  EXPECT_EQ(peaks.get_overrun_count(), 0);
}

TEST(DirtyCreditTest, OverrunIsNeverForgotten) {
  DirtyPeaks peaks;
  peaks.end_period(0, 0, 1000);
  peaks.end_period(1001, 0, 500);
  peaks.end_period(0, 0, 100);
  EXPECT_EQ(peaks.get_peak_count(), 1001);
  EXPECT_EQ(peaks.get_overrun_count(), 1);
}

TEST(DirtyCreditTest, RecentRateIsNotSkewedByCloseReadings) {
  RecentRate rate;
  const TimePoint start(1h);
  rate.update(start, 0, 100ms);
  EXPECT_DOUBLE_EQ(rate.update(start + 200ms, 200, 100ms), 1000);
  EXPECT_DOUBLE_EQ(rate.update(start + 201ms, 201, 100ms), 1000);
  EXPECT_DOUBLE_EQ(rate.update(start + 400ms, 200, 100ms), 0);
}

TEST(DirtyCreditTest, CreditMovesToHotNodesAndStaysWhenTheyStop) {
  std::vector<CreditDemand> demands(4, {.max_credit = 6000});
  EXPECT_THAT(converge_grants(demands, 8000), Each(2000));
  demands[0].dirty_count = 1000;
  EXPECT_GE(converge_grants(demands, 8000)[0], 3000);
  demands[0].is_short = true;
  const std::vector<uint64_t> grants = converge_grants(demands, 8000);
  EXPECT_EQ(grants[0], 6000);
  demands[0].dirty_count = 0;
  demands[0].is_short = false;
  EXPECT_EQ(converge_grants(demands, 8000), grants);
  demands[1].is_short = demands[2].is_short = true;
  EXPECT_THAT(converge_grants(demands, 8000), ElementsAre(125, 3875, 3875, 125));
}

TEST(DirtyCreditTest, UnequalWorkingSetsAreCoveredIfTheirSumFits) {
  std::vector<CreditDemand> demands(11, {.dirty_count = 15'600, .max_credit = 200'000, .working_set_count = 15'600});
  demands[0].working_set_count = demands[1].working_set_count = 23'400;
  demands[0].is_short = demands[1].is_short = true;
  const std::vector<uint64_t> grants = converge_grants(demands, 205'000);
  for (size_t index = 0; index < demands.size(); ++index) {
    EXPECT_GE(grants[index], get_required_credit(demands[index].working_set_count)) << index;
  }
}

TEST(DirtyCreditTest, StreamingWriterLeavesOtherWorkingSetsCovered) {
  std::vector<CreditDemand> demands(4, {.dirty_count = 1800, .max_credit = 8000, .working_set_count = 1800});
  demands[0] = {.max_credit = 8000, .is_short = true, .working_set_count = 1'000'000};
  EXPECT_THAT(converge_grants(demands, 8000), ElementsAre(2150, 1950, 1950, 1950));
}

TEST(DirtyCreditTest, NoCreditIsGrantedTwice) {
  constexpr uint64_t kTotalCount = 100'000;
  Random random(1);
  std::vector<CreditDemand> demands(16);
  for (int round = 0; round < 2000; ++round) {
    const std::vector<uint64_t> grants = allocate_credit(demands, kTotalCount);
    uint64_t held_count = 0;
    for (size_t index = 0; index < demands.size(); ++index) {
      CreditDemand& demand = demands[index];
      ASSERT_LE(grants[index], demand.max_credit);
      const bool confirms_grant = random() % 2 == 0;
      demand.held_count = std::max(grants[index], confirms_grant ? demand.dirty_count : demand.held_count);
      demand.previous_grant = grants[index];
      demand.dirty_count = random() % (demand.held_count + 1);
      demand.max_credit = random() % kTotalCount;
      demand.is_short = random() % 4 == 0;
      demand.working_set_count = random() % (2 * demand.dirty_count + 1);
      held_count += demand.held_count;
    }
    ASSERT_LE(held_count, kTotalCount);
  }
}

TEST(DirtyCreditTest, PredictionFollowsTheBottleneckOfEachPhase) {
  std::vector<FlushLoad> loads(10, {.drain_rate = 50, .shared_drain_rate = 40});
  loads[0].byte_count = 1000;
  EXPECT_DOUBLE_EQ(predict_drain_seconds(loads, 100), 1000.0 / 50);
  for (FlushLoad& load : std::span(loads).subspan(1)) {
    load.byte_count = 100;
  }
  EXPECT_DOUBLE_EQ(predict_drain_seconds(loads, 100), 100.0 / 10 + 900.0 / 50);
  EXPECT_DOUBLE_EQ(predict_drain_seconds(loads, 1e6), 100.0 / 40 + 900.0 / 50);
}

}  // namespace
}  // namespace floe
