#include "sim/env/scheduler.h"

#include <algorithm>

namespace floe::sim {

TimePoint MachineClock::now() const { return scheduler_.now(); }

Clock::TimerId MachineClock::schedule(Duration delay, Callback callback) {
  return scheduler_.add_timer(delay, {std::move(callback), this});
}

void MachineClock::cancel(TimerId timer) { scheduler_.cancel(timer); }

void MachineClock::resume() {
  is_paused_ = false;
  scheduler_.timers_.merge(scheduler_.suspended_timers_);  // Those of other paused clocks are suspended again.
}

Scheduler::~Scheduler() {
  // Destroying a callback can destroy a coroutine, which may post callbacks or cancel timers.
  timers_.merge(suspended_timers_);
  while (!ready_.empty() || !timers_.empty()) {
    const std::deque<Callback> abandoned = std::exchange(ready_, {});
    if (!timers_.empty()) {
      cancel(timers_.begin()->first.second);
    }
  }
  uninstall();
}

Clock::TimerId Scheduler::schedule(Duration delay, Callback callback) {
  return add_timer(delay, {std::move(callback), nullptr});
}

Clock::TimerId Scheduler::add_timer(Duration delay, PendingTimer pending) {
  const TimerId timer{++timer_count_};
  const TimePoint expiry = now_ + std::max(delay, Duration::zero());
  timers_.emplace(std::pair(expiry, timer), std::move(pending));
  expiry_by_timer_.emplace(timer, expiry);
  return timer;
}

void Scheduler::cancel(TimerId timer) {
  if (const auto expiry = expiry_by_timer_.extract(timer)) {
    const std::pair key(expiry.mapped(), timer);
    const auto destroyed_after_removal = (suspended_timers_.contains(key) ? suspended_timers_ : timers_).extract(key);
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
  now_ = std::max(now_, timer.key().first);
  if (const MachineClock* clock = timer.mapped().clock; clock != nullptr && clock->is_paused()) {
    suspended_timers_.insert(std::move(timer));
    return true;
  }
  expiry_by_timer_.erase(timer.key().second);
  timer.mapped().callback();
  return true;
}

}  // namespace floe::sim
