#pragma once

#include <algorithm>

#include "base/duration.h"

namespace floe {

/// Decides after which steps a task flushes the buffers whose flush it may defer.
///
/// The number of steps between flushes doubles while a flush is short or its duration does not grow with that number,
/// and halves otherwise. That bounds the flush for which a cut must wait.
class FlushSchedule {
 public:
  /// Counts a step that has ended at `now`, and returns whether a flush is due.
  bool record_step(TimePoint now) { return ++step_count_ >= step_interval_ || now - flush_time_ >= kMaxDeferral; }

  void record_flush(TimePoint start_time, TimePoint end_time) {
    const Duration duration = end_time - start_time;
    const bool is_cheap = duration <= std::max(kShortFlushDuration, flush_duration_ * 3 / 2);
    step_interval_ = is_cheap ? step_count_ * 2 : step_count_ / 2;
    step_count_ = 0;
    flush_time_ = end_time;
    flush_duration_ = duration;
  }

 private:
  static constexpr Duration kMaxDeferral = 2s;
  static constexpr Duration kShortFlushDuration = 100ms;

  /// Since the last flush.
  uint64_t step_count_ = 0;
  uint64_t step_interval_ = 1;
  TimePoint flush_time_;
  Duration flush_duration_{};
};

}  // namespace floe
