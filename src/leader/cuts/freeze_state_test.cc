#include "leader/cuts/freeze_state.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

using enum FreezeEvent;

class FreezeStateTest : public testing::TestWithParam<int> {
 protected:
  FreezeState state = static_cast<FreezeState>(GetParam());
};

TEST_P(FreezeStateTest, NoRequestOrOutcomeAdmitsStoppedWrites) {
  for (const FreezeEvent event :
       {kFreezeRequested, kAlarmRaised, kAlarmWithdrawn, kCutCompleted, kCutFailed, kCutOutcomeUnknown}) {
    EXPECT_GE(keeps_writes_stopped(find_next_state(state, event).value_or(state)), keeps_writes_stopped(state));
  }
}

TEST_P(FreezeStateTest, OnlyARetryOfAnAlarmAdmitsWritesForJobs) {
  EXPECT_EQ(find_next_state(state, kJobsNeedWrites).has_value(), state == FreezeState::kAlarmRetrying);
}

TEST_P(FreezeStateTest, AnAlarmIsAlwaysAcceptedAndOutlastsAFailure) {
  const FreezeState alarmed = find_next_state(state, kAlarmRaised).value_or(FreezeState::kRunning);
  EXPECT_TRUE(alarmed == FreezeState::kFrozen || find_next_state(alarmed, kCutFailed) == FreezeState::kAlarmRetrying);
}

TEST_P(FreezeStateTest, AnAttemptHasEveryOutcomeAndExcludesAThaw) {
  for (const FreezeEvent event : {kCutCompleted, kCutFailed, kCutOutcomeUnknown}) {
    EXPECT_EQ(find_next_state(state, event).has_value(), awaits_cut(state));
  }
  EXPECT_NE(find_next_state(state, kThawCommitted).has_value(), awaits_cut(state));
}

TEST_P(FreezeStateTest, ACommitThatMayTakeEffectStopsWrites) {
  for (const FreezeEvent event : {kCutCompleted, kCutOutcomeUnknown}) {
    EXPECT_TRUE(keeps_writes_stopped(find_next_state(state, event).value_or(FreezeState::kFrozen)));
  }
}

INSTANTIATE_TEST_SUITE_P(EveryState, FreezeStateTest, testing::Range(0, static_cast<int>(FreezeState::kFrozen) + 1));

}  // namespace
}  // namespace floe
