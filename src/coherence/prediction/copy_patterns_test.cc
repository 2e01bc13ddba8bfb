#include "coherence/prediction/copy_patterns.h"

#include <gmock/gmock.h>

#include <random>
#include <string>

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
      is_mapped_ = patterns_.record_push(kPage, phase_).has_value();
    }
  }

  /// The page is written in the last phase of each period, and read in the first if `is_read`.
  void run_periods(int period_count, int period, bool is_read = true) {
    for (int index = 0; index < period_count * period; ++index) {
      run_phase(is_read && index % period == 0, index % period == period - 1);
    }
  }

  /// Each letter of `cycle` is a phase in which the page is read (r), written (w) or neither.
  /// Returns the faults and invalidations that take messages.
  int run_cycles(int cycle_count, const std::string& cycle) {
    fault_count_ = invalidation_count_ = 0;
    for (int index = 0; index < cycle_count; ++index) {
      for (const char letter : cycle) {
        run_phase(letter == 'r', letter == 'w');
      }
    }
    return fault_count_ + invalidation_count_;
  }

  static std::string repeat_text(int count, const std::string& text) {
    return count == 0 ? "" : text + repeat_text(count - 1, text);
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

TEST_F(CopyPatternsTest, LearnsACycleOfAnyLengthAndIntervals) {
  for (const std::string& cycle :
       {"r" + std::string(50, '.') + "w" + std::string(50, '.'), "rw" + std::string(5000, '.'),
        std::string("rwr.wr..w"), std::string("rrw..r.wrwrrrrw."), "." + repeat_text(25, "rw"),
        "." + repeat_text(25, "wr"), "..." + repeat_text(18, "rw") + "r..." + repeat_text(18, "wr") + "w",
        repeat_text(200, "rw") + "."}) {
    patterns_ = {};
    run_cycles(6, cycle);
    EXPECT_EQ(run_cycles(50, cycle), 0) << cycle.substr(0, 80);
  }
}

TEST_F(CopyPatternsTest, LearnsRandomCycles) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  int learned_count = 0;
  for (int index = 0; index < 300; ++index) {
    std::string cycle(4 + random() % 150, '.');
    std::ranges::generate(cycle, [&] { return "rw."[random() % 3]; });
    patterns_ = {};
    run_cycles(10, cycle);
    learned_count += run_cycles(20, cycle) == 0 ? 1 : 0;
  }
  // The others keep a needless push, and relearn a part of their cycle when it is the one that stays unmapped.
  EXPECT_GE(learned_count, 290);
}

TEST_F(CopyPatternsTest, PredictsTheInsideOfLoopsOfVaryingLengths) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  int message_count = 0;
  for (int index = 0; index < 100; ++index) {
    message_count += run_cycles(1, "." + repeat_text(40 + static_cast<int>(random() % 20), "rw"));
  }
  EXPECT_LT(message_count, 100 * 10);
}

TEST_F(CopyPatternsTest, RarelyPushesAPageWithRandomIntervals) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  for (int index = 0; index < 1000; ++index) {
    run_periods(1, 2 + static_cast<int>(random() % 20));
  }
  EXPECT_LT(push_count_, 100);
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
