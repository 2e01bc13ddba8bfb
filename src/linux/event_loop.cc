#include "linux/event_loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

namespace floe {

// Destroying a callback can destroy a coroutine, whose locals may cancel timers. So the callbacks of the timers and of
// the context are destroyed while every member exists.
EventLoop::~EventLoop() {
  cancel_all_timers();
  uninstall();
  context_.shutdown();
  cancel_all_timers();
}

void EventLoop::cancel_all_timers() {
  while (!timers_.empty()) {
    EventLoop::cancel(timers_.begin()->first.second);
  }
}

void EventLoop::run() {
  const auto work = asio::make_work_guard(context_);
  context_.restart();
  const auto poll = [this] {
    set_polling(true);
    return context_.poll_one() > 0 || context_.stopped();
  };
  const auto block = [this] {
    set_polling(false);
    context_.run_one();
  };
  while (is_polling_enabled_ && !context_.stopped()) {
    poller_.wait(poll, block);
  }
  context_.run();
}

void EventLoop::set_polling(bool is_polling) {
  if (priority_) {
    priority_->set_polling(is_polling);
  }
}

void EventLoop::post(Callback callback) { asio::post(context_, std::move(callback)); }

TimePoint EventLoop::now() const { return std::chrono::steady_clock::now(); }

Clock::TimerId EventLoop::schedule(Duration delay, Callback callback) {
  const TimerId timer{++timer_count_};
  const TimePoint expiry = now() + delay;
  timers_.emplace(std::pair(expiry, timer), std::move(callback));
  expiry_by_timer_.emplace(timer, expiry);
  arm_timer();
  return timer;
}

void EventLoop::cancel(TimerId timer) {
  if (const auto expiry = expiry_by_timer_.extract(timer)) {
    const auto destroyed_after_removal = timers_.extract({expiry.mapped(), timer});
  }
}

void EventLoop::arm_timer() {
  if (timers_.empty() || timers_.begin()->first.first >= wakeup_time_) {
    return;
  }
  wakeup_time_ = timers_.begin()->first.first;
  wakeup_timer_.expires_at(wakeup_time_);
  wakeup_timer_.async_wait([this](std::error_code error) {
    if (!error) {
      run_expired_timers();
    }
  });
}

void EventLoop::run_expired_timers() {
  const TimePoint start_time = now();
  while (!timers_.empty() && timers_.begin()->first.first <= start_time) {
    auto timer = timers_.extract(timers_.begin());
    expiry_by_timer_.erase(timer.key().second);
    timer.mapped()();
  }
  wakeup_time_ = TimePoint::max();
  arm_timer();
}

}  // namespace floe
