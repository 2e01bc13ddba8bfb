#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "env/clock.h"

namespace floe::sim {

class Scheduler;

/// One machine's view of virtual time. Every event reaches a machine through a timer of its clock, so pausing the
/// clock suspends the machine.
class MachineClock : public Clock {
 public:
  explicit MachineClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  TimePoint now() const override;
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId timer) override;

  bool is_paused() const { return is_paused_; }
  /// Time still advances, but no timer runs until `resume`, which runs the expired ones in order.
  void pause() { is_paused_ = true; }
  /// Like `pause`, but `now` stands still, as CLOCK_MONOTONIC does in a suspended machine.
  void suspend();
  void resume();
  /// From now on this clock advances `rate` seconds in each second of virtual time.
  void set_rate(double rate);
  /// Like `now`, but includes the time spent suspended, as CLOCK_BOOTTIME does.
  TimePoint get_boot_time() const;
  /// `observer` is called after each timer of this clock, and after each callback that follows from that timer.
  void set_event_observer(Callback observer) { event_observer_ = std::move(observer); }

  /// Charges processor time to the current *turn*: a timer of this clock, with the callbacks that follow from it. After
  /// a turn of at least kMinBlockingTime, no timer of this clock runs for that long.
  void charge_processor_time(Duration duration) { turn_time_ += duration; }
  /// `meter` returns the processor time that has been used, but not charged, since its previous call.
  void set_processor_meter(Function<Duration()> meter) { processor_meter_ = std::move(meter); }
  /// Returns the processor time of the longest turn since the previous call.
  Duration take_longest_turn() { return std::exchange(longest_turn_time_, {}); }

 private:
  friend class Scheduler;

  /// Returns the virtual time after which this clock has advanced by at least `delay`.
  Duration to_virtual_delay(Duration delay) const;

  /// A shorter turn is within the jitter of the devices.
  static constexpr Duration kMinBlockingTime = 1ms;

  void end_turn();

  Scheduler& scheduler_;
  Callback event_observer_;
  Function<Duration()> processor_meter_ = [] { return Duration(); };
  Duration turn_time_{};
  Duration longest_turn_time_{};
  TimePoint busy_end_time_;  ///< In virtual time.
  bool is_blocked_ = false;  ///< Expired timers wait for `busy_end_time_`.
  bool is_paused_ = false;
  double rate_ = 1;
  TimePoint rate_change_time_;       ///< In virtual time.
  TimePoint rate_change_boot_time_;  ///< The same instant, on this clock.
  std::optional<TimePoint> suspension_time_;
  Duration suspended_duration_{};
};

/// Virtual time and the deterministic run queue of a simulation. It is the Executor of the constructing thread.
/// Posted callbacks take no virtual time; the clock jumps to the next timer when none is left.
class Scheduler : public Executor, public Clock {
 public:
  ~Scheduler() override;

  void post(Callback callback) override { ready_.push_back(std::move(callback)); }
  TimePoint now() const override { return now_; }
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId timer) override;

  /// The clock belongs to the scheduler, so it outlives every callback.
  MachineClock& create_machine_clock() { return machine_clocks_.emplace_back(*this); }

  /// Runs callbacks until `predicate` holds, and returns false if it does not within `timeout` of virtual time.
  bool run_until(Function<bool()> predicate, Duration timeout);
  void run_for(Duration duration);

  /// Runs callbacks until `future` is ready. Returns kTimeout after `timeout` of virtual time.
  template <typename T>
  Result<T> run_until_ready(Future<T> future, Duration timeout = 1h) {
    if (!run_until([&] { return future.is_ready(); }, timeout)) {
      return make_error(ErrorCode::kTimeout, "not ready after {} s of virtual time", to_seconds(timeout));
    }
    return future.take_result();
  }

 private:
  friend class MachineClock;

  struct PendingTimer {
    Callback callback;
    MachineClock* clock;  ///< Null for a timer of the scheduler itself.
    TimePoint clock_expiry;
  };
  using TimerQueue = std::map<std::pair<TimePoint, TimerId>, PendingTimer>;

  TimerId add_timer(Duration delay, PendingTimer pending);
  void notify_observer();
  /// Runs one callback that is due by `limit`, if there is one.
  bool run_next(TimePoint limit);

  TimePoint now_{1h};
  std::deque<Callback> ready_;
  TimerQueue timers_;
  TimerQueue suspended_timers_;  ///< Expired while their clock was paused or busy.
  absl::flat_hash_map<TimerId, TimePoint> expiry_by_timer_;
  std::deque<MachineClock> machine_clocks_;
  uint64_t timer_count_ = 0;
  MachineClock* event_clock_ = nullptr;  ///< The clock whose timer began the current event.
};

}  // namespace floe::sim
