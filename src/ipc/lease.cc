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

Result<std::unique_ptr<ThreadTimer>> ThreadTimer::create(pid_t thread_id, int signal, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = signal;
  event._sigev_un._tid = thread_id;  // glibc has no sigev_notify_thread_id before 2.41.
  timer_t timer{};
  if (::sigaction(signal, &action, nullptr) != 0 || ::timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return make_system_error("cannot create the lease timer of thread {} (see `ulimit -i`)", thread_id);
  }
  return std::make_unique<ThreadTimer>(timer);
}

void ThreadTimer::set(Duration expiry, Duration period) {
  // A time of 0 would disarm the timer.
  const itimerspec setting{.it_interval = to_timespec(period),
                           .it_value = to_timespec(std::max<Duration>(expiry, 1ns))};
  ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace floe::ipc
