#include "ipc/lease.h"

#include <algorithm>
#include <csignal>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

timespec to_timespec(Duration duration) { return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()}; }

}  // namespace

Duration read_lease_clock() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

Result<std::unique_ptr<SignalTimer>> SignalTimer::create(int signal, std::optional<pid_t> thread_id) {
  sigevent event{};
  event.sigev_notify = thread_id ? SIGEV_THREAD_ID : SIGEV_SIGNAL;
  event.sigev_signo = signal;
  event._sigev_un._tid = thread_id.value_or(0);  // glibc has no sigev_notify_thread_id before 2.41.
  timer_t timer{};
  if (::timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return make_system_error("cannot create a lease timer (see `ulimit -i`)");
  }
  return std::make_unique<SignalTimer>(timer);
}

void SignalTimer::set(Duration expiry, Duration period) {
  // A time of 0 would disarm the timer.
  const itimerspec setting{.it_interval = to_timespec(period),
                           .it_value = to_timespec(std::max<Duration>(expiry, 1ns))};
  ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace floe::ipc
