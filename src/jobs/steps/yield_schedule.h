#pragma once

#include <algorithm>

#include "env/clock.h"

namespace floe {

/// Decides when the tasks of a job that must stop are asked to yield.
///
/// A task that has yielded may block another that spins on it or waits in a collective, so a request is withdrawn
/// after a window, and the job runs on towards its boundary for twice as long. Each window is twice the last, so that
/// tasks that check the flag rarely are caught too. Until a task has yielded none is blocked, so the request stays in
/// force. Tasks that save their state first yield at different times, so the others then get half as long again.
///
/// If tasks wait in a collective or an exchange that a yielded task has not reached, the request is *deferred* instead
/// of withdrawn: it applies to each task only once that has entered the call. So all of them yield just after it.
/// Tasks that make unequal numbers of exchanges may block each other before that, and the request is then withdrawn.
class YieldSchedule {
 public:
  /// A job with shorter steps stops at its boundary with no extra message.
  static constexpr Duration kInitialDelay = 10ms;
  static constexpr Duration kFirstWindow = 200ms;
  static constexpr Duration kMaxWindow = 60s;
  /// The length of a deferral in windows. The slowest task may be several iterations behind the fastest.
  static constexpr int kDeferralWindowCount = 25;

  /// `set_flag` sends the request to yield, or its withdrawal. `has_yielded_task` concerns the last request.
  /// `defer_request` sends a deferred request, or returns false if no yielded task is behind a running one.
  /// `are_tasks_blocked` returns whether no task computes under the last request.
  YieldSchedule(Clock& clock, Function<void(bool should_yield)> set_flag, Function<bool()> has_yielded_task,
                Function<bool()> defer_request, Function<bool()> are_tasks_blocked)
      : timer_(clock),
        set_flag_(std::move(set_flag)),
        has_yielded_task_(std::move(has_yielded_task)),
        defer_request_(std::move(defer_request)),
        are_tasks_blocked_(std::move(are_tasks_blocked)) {}

  bool is_window_open() const { return is_window_open_; }

  /// Does nothing if the schedule has started.
  void start_schedule() {
    if (!timer_.is_pending()) {
      timer_.start(kInitialDelay, [this] { open_window(kFirstWindow); });
    }
  }

  /// Withdraws an open request.
  void cancel_schedule() {
    if (is_window_open_) {
      set_flag_(false);
    }
    reset_schedule();
  }

  /// Leaves an open request in force: the job has stopped, or a release has superseded it.
  void reset_schedule() {
    timer_.cancel();
    is_window_open_ = false;
  }

 private:
  void open_window(Duration window) {
    is_window_open_ = true;
    set_flag_(true);
    timer_.start(window, [this, window] { has_yielded_task_() ? close_window(window) : extend_window(window); });
  }

  /// No task has yielded in `elapsed_time`.
  void extend_window(Duration elapsed_time) {
    timer_.start(kFirstWindow, [this, elapsed_time] {
      if (!has_yielded_task_()) {
        return extend_window(elapsed_time + kFirstWindow);
      }
      const Duration window = std::min(elapsed_time / 2, kMaxWindow);
      timer_.start(window, [this, window] { close_window(std::max(window, kFirstWindow)); });
    });
  }

  void close_window(Duration window) {
    defer_request_() ? await_deferred_tasks(window, std::min(kDeferralWindowCount * window, kMaxWindow))
                     : withdraw_request(window);
  }

  /// A deferred task may never reach the call, so `timeout` bounds the wait.
  void await_deferred_tasks(Duration window, Duration timeout) {
    timer_.start(kFirstWindow, [this, window, timeout] {
      // A task may not have polled before its next call, so the request may need another deferral.
      if (timeout <= kFirstWindow || (!defer_request_() && are_tasks_blocked_())) {
        return withdraw_request(window);
      }
      await_deferred_tasks(window, timeout - kFirstWindow);
    });
  }

  void withdraw_request(Duration window) {
    cancel_schedule();
    timer_.start(2 * window, [this, window] { open_window(std::min(2 * window, kMaxWindow)); });
  }

  Timer timer_;
  Function<void(bool should_yield)> set_flag_;
  Function<bool()> has_yielded_task_;
  Function<bool()> defer_request_;
  Function<bool()> are_tasks_blocked_;
  bool is_window_open_ = false;
};

}  // namespace floe
