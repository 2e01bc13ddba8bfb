#include "sim/env/scheduler.h"

#include <algorithm>

namespace floe::sim {

TimePoint MachineClock::now() const {
  return suspension_time_ ? *suspension_time_ : get_boot_time() - suspended_duration_;
}

TimePoint MachineClock::get_boot_time() const {
  const Duration elapsed = scheduler_.now() - rate_change_time_;
  return rate_change_boot_time_ + elapsed + std::chrono::duration_cast<Duration>(elapsed * (rate_ - 1));
}

Duration MachineClock::to_virtual_delay(Duration delay) const {
  return delay + std::chrono::ceil<Duration>(delay * (1 / rate_ - 1));
}

Clock::TimerId MachineClock::schedule(Duration delay, Callback callback) {
  return scheduler_.add_timer(to_virtual_delay(delay), {std::move(callback), this, now() + delay});
}

void MachineClock::cancel(TimerId timer) { scheduler_.cancel(timer); }

void MachineClock::end_turn() {
  longest_turn_time_ = std::max(longest_turn_time_, turn_time_);
  if (const Duration turn_time = std::exchange(turn_time_, {}); turn_time >= kMinBlockingTime) {
    busy_end_time_ = scheduler_.now() + turn_time;
  }
}

void MachineClock::set_rate(double rate) {
  rate_change_boot_time_ = get_boot_time();
  rate_change_time_ = scheduler_.now();
  rate_ = rate;
}

void MachineClock::suspend() {
  pause();
  suspension_time_ = now();
}

void MachineClock::resume() {
  if (suspension_time_) {
    suspended_duration_ = get_boot_time() - *std::exchange(suspension_time_, std::nullopt);
  }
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

void Scheduler::notify_observer() {
  if (event_clock_ == nullptr) {
    return;
  }
  event_clock_->charge_processor_time(event_clock_->processor_meter_());
  if (event_clock_->event_observer_) {
    event_clock_->event_observer_();
    event_clock_->processor_meter_();  // The observer's work is not the machine's.
  }
}

bool Scheduler::run_next(TimePoint limit) {
  if (!ready_.empty()) {
    Callback callback = std::move(ready_.front());
    ready_.pop_front();
    callback();
    notify_observer();
    return true;
  }
  if (MachineClock* clock = std::exchange(event_clock_, nullptr)) {
    clock->end_turn();
  }
  if (timers_.empty() || timers_.begin()->first.first > limit) {
    return false;
  }
  auto timer = timers_.extract(timers_.begin());
  now_ = std::max(now_, timer.key().first);
  MachineClock* clock = timer.mapped().clock;
  if (clock != nullptr && clock->is_paused()) {
    suspended_timers_.insert(std::move(timer));
    return true;
  }
  // The timers of a busy machine keep their keys, and so the order of its messages.
  if (clock != nullptr && (now_ < clock->busy_end_time_ || clock->is_blocked_)) {
    if (!std::exchange(clock->is_blocked_, true)) {
      schedule(clock->busy_end_time_ - now_, [this, clock] {
        clock->is_blocked_ = false;
        timers_.merge(suspended_timers_);
      });
    }
    suspended_timers_.insert(std::move(timer));
    return true;
  }
  if (clock != nullptr && clock->now() < timer.mapped().clock_expiry) {  // The clock was suspended or has slowed.
    timer.key().first = now_ + clock->to_virtual_delay(timer.mapped().clock_expiry - clock->now());
    expiry_by_timer_[timer.key().second] = timer.key().first;
    timers_.insert(std::move(timer));
    return true;
  }
  event_clock_ = clock;
  if (clock != nullptr) {
    clock->processor_meter_();  // Since its last turn, only the test and other machines' observers have used it.
  }
  expiry_by_timer_.erase(timer.key().second);
  timer.mapped().callback();
  notify_observer();
  return true;
}

}  // namespace floe::sim
