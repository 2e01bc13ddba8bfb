#include "ipc/lease.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

/// The kernel's PROC_TIME_INIT_INO.
constexpr std::string_view kInitialTimeNamespace = "time:[4026531834]";

/// This process's CLOCK_BOOTTIME minus the lease clock.
std::atomic<Duration> boot_time_offset;

timespec to_timespec(Duration duration) { return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()}; }

}  // namespace

Result<> calibrate_lease_clock() {
  std::error_code error;  // A kernel without time namespaces has no such link.
  const std::string time_namespace = std::filesystem::read_symlink("/proc/thread-self/ns/time", error);
  if (error || time_namespace == kInitialTimeNamespace) {
    boot_time_offset = 0s;
    return Ok{};
  }
  // timens_offsets describes the namespace of this process's future children.
  if (std::filesystem::read_symlink("/proc/self/ns/time_for_children", error) == time_namespace) {
    std::ifstream offsets("/proc/self/timens_offsets");
    std::string clock_name;
    for (int64_t seconds = 0, nanoseconds = 0; offsets >> clock_name >> seconds >> nanoseconds;) {
      if (clock_name == "boottime") {
        boot_time_offset = std::chrono::seconds(seconds) + Duration(nanoseconds);
        return Ok{};
      }
    }
  }
  return make_error(ErrorCode::kSystem,
                    "/proc/self/timens_offsets does not give the boot time offset of {}: after unshare(CLONE_NEWTIME), "
                    "use Floe in a child process",
                    time_namespace);
}

Duration to_local_boot_time(Duration lease_time) {
  return std::max<Duration>(lease_time + boot_time_offset.load(), 1ns);
}

Duration read_lease_clock() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec) - boot_time_offset.load();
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
  const itimerspec setting{.it_interval = to_timespec(period), .it_value = to_timespec(to_local_boot_time(expiry))};
  ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace floe::ipc
