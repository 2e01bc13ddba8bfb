#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/duration.h"

namespace floe {

/// Decides how many steps beyond its slowest task a job may begin without its home: as many as that task has ended in
/// the last kDuration. The size doubles while the window is what limits the job.
class StepWindow {
 public:
  static constexpr Duration kDuration = 250ms;
  static constexpr uint64_t kMaxSize = uint64_t{1} << 16;

  /// The least time between two routine ProgressReports of one host. It bounds the home's load.
  static Duration get_report_interval(size_t host_count) {
    return std::max<Duration>(25ms, static_cast<int64_t>(host_count) * 100us);
  }

  /// The slowest task has ended `step_count` more steps.
  void record_steps(TimePoint now, uint64_t step_count) {
    samples_.push_back({now, step_count});
    step_count_ += step_count;
    for (; samples_.front().time + kDuration <= now; samples_.pop_front()) {
      step_count_ -= samples_.front().step_count;
    }
  }

  uint64_t get_size() const { return std::clamp<uint64_t>(step_count_, 1, kMaxSize); }

 private:
  struct Sample {
    TimePoint time;
    uint64_t step_count;
  };

  std::deque<Sample> samples_;
  uint64_t step_count_ = 0;
};

}  // namespace floe
