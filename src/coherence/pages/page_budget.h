#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "env/clock.h"

namespace floe {

/// A limit on a number of pages: the dirty credit, or the frames.
class PageBudget : public AsyncScope {
 public:
  PageBudget(Clock& clock, uint64_t limit) : clock_(clock), pacing_timer_(clock), limit_(limit) {}

  uint64_t get_limit() const { return limit_; }
  uint64_t get_used() const { return used_; }
  /// Returns the highest use since the previous call.
  uint64_t take_peak() { return std::exchange(peak_, used_); }
  /// The time since the last `charge`, or 0 while an operation waits.
  Duration get_idle_time() const { return has_waiters() ? 0s : clock_.now() - last_charge_time_; }
  uint64_t get_withheld() const { return withheld_; }
  uint64_t get_available() const { return limit_ - std::min(limit_, used_ + withheld_); }
  bool has_waiters() const { return !waiters_.empty(); }
  /// The total time during which some operation waited.
  Duration get_stall_time() const;

  /// The limit may fall below the use.
  void set_limit(uint64_t limit);
  /// `handler` is called whenever the use grows, the limit changes or an operation starts to wait.
  void set_pressure_handler(Callback handler) { pressure_handler_ = std::move(handler); }

  /// Does not check the limit: callers size their runs by `get_available`.
  void charge(uint64_t page_count);
  /// Waiters are posted, so the caller may charge the pages again before any of them runs.
  void release(uint64_t page_count);
  /// Like `release`, but the pages become available a few at a time, which turns bursts of releases into a steady rate.
  void release_gradually(uint64_t page_count);
  /// Posts `retry` once a page is available.
  void wait(Callback retry);

 private:
  void wake_waiters_if_available();
  void release_withheld_pages();

  Clock& clock_;
  Timer pacing_timer_;
  uint64_t limit_;
  uint64_t used_ = 0;
  uint64_t peak_ = 0;
  uint64_t withheld_ = 0;  ///< Released, but not yet available. At most a quarter of the limit.
  std::vector<Callback> waiters_;
  Callback pressure_handler_ = [] {};
  TimePoint last_charge_time_;
  TimePoint stall_start_time_;
  Duration stall_time_{};
};

}  // namespace floe
