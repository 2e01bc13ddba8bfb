#pragma once

#include <deque>
#include <map>
#include <utility>

#include "env/clock.h"

namespace floe::sim {

/// Virtual time and the deterministic run queue of a simulation. It is the Executor of the constructing thread.
/// Posted callbacks take no time; the clock jumps to the next timer when none is left.
class Scheduler : public Executor, public Clock {
 public:
  ~Scheduler() override;

  void post(Callback callback) override { ready_.push_back(std::move(callback)); }
  TimePoint now() const override { return now_; }
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId timer) override;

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
  /// Runs one callback that is due by `limit`, if there is one.
  bool run_next(TimePoint limit);

  TimePoint now_{1h};
  std::deque<Callback> ready_;
  std::map<std::pair<TimePoint, TimerId>, Callback> timers_;
  std::map<TimerId, TimePoint> expiry_by_timer_;
  uint64_t timer_count_ = 0;
};

}  // namespace floe::sim
