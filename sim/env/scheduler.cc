#include "sim/env/scheduler.h"

#include <algorithm>

namespace floe::sim {

Scheduler::~Scheduler() {
  // Destroying a callback can destroy a coroutine, which may post callbacks or cancel timers.
  while (!ready_.empty() || !timers_.empty()) {
    const std::deque<Callback> abandoned = std::exchange(ready_, {});
    if (!timers_.empty()) {
      cancel(timers_.begin()->first.second);
    }
  }
  uninstall();
}

Clock::TimerId Scheduler::schedule(Duration delay, Callback callback) {
  const TimerId timer{++timer_count_};
  const TimePoint expiry = now_ + std::max(delay, Duration::zero());
  timers_.emplace(std::pair(expiry, timer), std::move(callback));
  expiry_by_timer_.emplace(timer, expiry);
  return timer;
}

void Scheduler::cancel(TimerId timer) {
  if (const auto expiry = expiry_by_timer_.extract(timer)) {
    const auto destroyed_after_removal = timers_.extract({expiry.mapped(), timer});
  }
}

bool Scheduler::run_until(Function<bool()> predicate, Duration timeout) {
  const TimePoint limit = now_ + timeout;
  while (!predicate()) {
    if (!run_next(limit)) {
      now_ = limit;
      return false;
    }
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_next(TimePoint limit) {
  if (!ready_.empty()) {
    Callback callback = std::move(ready_.front());
    ready_.pop_front();
    callback();
    return true;
  }
  if (timers_.empty() || timers_.begin()->first.first > limit) {
    return false;
  }
  auto timer = timers_.extract(timers_.begin());
  now_ = timer.key().first;
  expiry_by_timer_.erase(timer.key().second);
  timer.mapped()();
  return true;
}

}  // namespace floe::sim
