#include "coherence/copy_patterns.h"

#include <gmock/gmock.h>

namespace floe {
namespace {

constexpr PageIndex kPage = 7;
constexpr ClientId kClient{3};

/// Plays the protocol for one page, and counts the messages that a task would have waited for.
class CopyPatternsTest : public testing::Test {
 protected:
  void run_phase(bool is_read, bool is_written) {
    if (is_written && std::exchange(has_copy_, false)) {
      ++invalidation_count_;
      patterns_.record_invalidation(kPage, phase_, is_writer_slower_);
    }
    if (is_read && !std::exchange(has_copy_, true)) {
      ++fault_count_;
      is_mapped_ = true;
      patterns_.record_fetch(kPage, kClient, phase_);
    }
    if (is_read && !std::exchange(is_mapped_, true)) {
      ++local_fault_count_;
      patterns_.record_fetch(kPage, kClient, phase_);
    }
    patterns_.forget_stale_patterns(phase_);
    for (const CopyPatterns::Release& release : patterns_.take_releases(phase_, [](PageIndex) { return true; })) {
      EXPECT_EQ(release.page, kPage);
      EXPECT_TRUE(is_mapped_ ? release.push_phase > phase_ : release.push_phase == 0);
      has_copy_ = false;
      push_phase_ = release.push_phase;
    }
    if (push_phase_ == phase_++ && !std::exchange(has_copy_, true)) {
      ++push_count_;
      is_mapped_ = patterns_.record_push(kPage, phase_) == kClient;
    }
  }

  /// The page is written in the last phase of each period, and read in the first if `is_read`.
  void run_periods(int period_count, int period, bool is_read = true) {
    for (int index = 0; index < period_count * period; ++index) {
      run_phase(is_read && index % period == 0, index % period == period - 1);
    }
  }

  CopyPatterns patterns_;
  uint64_t phase_ = 100;
  uint64_t push_phase_ = 0;
  bool has_copy_ = false;
  bool is_writer_slower_ = false;
  bool is_mapped_ = false;
  int fault_count_ = 0;
  int local_fault_count_ = 0;
  int invalidation_count_ = 0;
  int push_count_ = 0;
};

TEST_F(CopyPatternsTest, ReplacesTheFaultsOfADoubleBuffer) {
  run_periods(1000, 2);
  EXPECT_EQ(fault_count_, 3);
  EXPECT_LE(local_fault_count_, 7);
  EXPECT_EQ(invalidation_count_, 2);
  EXPECT_EQ(fault_count_ + push_count_, 1001);
}

TEST_F(CopyPatternsTest, PredictsAWriteThatFollowsTheLocalArrival) {
  is_writer_slower_ = true;
  run_periods(1000, 2);
  EXPECT_LE(fault_count_, 10);
}

TEST_F(CopyPatternsTest, LearnsANewPeriod) {
  run_periods(100, 2);
  fault_count_ = 0;
  run_periods(1000, 3);
  EXPECT_LE(fault_count_, 15);
}

TEST_F(CopyPatternsTest, StopsPushingAPageThatIsNoLongerRead) {
  run_periods(100, 2);
  push_count_ = 0;
  run_periods(1000, 2, false);
  EXPECT_LE(push_count_, 100);
}

TEST_F(CopyPatternsTest, PredictsNothingForIrregularReads) {
  for (int index = 0; index < 100; ++index) {
    run_periods(1, 2 + index % 3);
  }
  EXPECT_EQ(push_count_, 0);
}

TEST_F(CopyPatternsTest, KeepsACopyThatIsNeverWritten) {
  for (int index = 0; index < 200; ++index) {
    run_phase(true, false);
  }
  EXPECT_EQ(fault_count_, 1);
  EXPECT_EQ(push_count_, 0);
}

TEST_F(CopyPatternsTest, ExpectsNoReaderForAnUnknownPage) { EXPECT_EQ(patterns_.record_push(kPage, 1), std::nullopt); }

}  // namespace
}  // namespace floe
