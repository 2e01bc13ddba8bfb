#include "linux/process/lease_watchdog.h"

#include <sys/timerfd.h>

#include <csignal>

#include "base/signal_blocker.h"
#include "ipc/process_tree.h"

namespace floe {
namespace {

/// While the lease has lapsed, how often it is read and SIGSTOP is repeated, for new or continued processes.
constexpr Duration kLeasePollInterval = 20ms;

}  // namespace

LeaseWatchdog::LeaseWatchdog(const MappingLease& lease)
    : lease_(lease), timer_(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  FLOE_CHECK(timer_.get() >= 0, "timerfd_create failed with errno {}", errno);
  const SignalBlocker signal_blocker;
  thread_ = std::thread([this] { watch_lease(); });
}

LeaseWatchdog::~LeaseWatchdog() {
  {
    const std::scoped_lock lock(mutex_);
    must_exit_ = true;
    set_timer(ipc::read_lease_clock());
  }
  thread_.join();
}

void LeaseWatchdog::add_process(pid_t process_id) {
  const std::scoped_lock lock(mutex_);
  process_ids_.insert(process_id);
  set_timer(ipc::read_lease_clock());
}

void LeaseWatchdog::remove_process(pid_t process_id) {
  const std::scoped_lock lock(mutex_);
  process_ids_.erase(process_id);
  suspended_ids_.erase(process_id);
}

void LeaseWatchdog::set_timer(Duration time) {
  const Duration boot_time = ipc::to_local_boot_time(time);
  const itimerspec setting{.it_value = {.tv_sec = boot_time / 1s, .tv_nsec = (boot_time % 1s).count()}};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void LeaseWatchdog::watch_lease() {
  uint64_t expiration_count = 0;
  while (TEMP_FAILURE_RETRY(::read(timer_.get(), &expiration_count, sizeof(expiration_count))) > 0) {
    const std::scoped_lock lock(mutex_);
    if (must_exit_) {
      return;
    }
    if (lease_.is_valid()) {
      for (const pid_t process_id : std::exchange(suspended_ids_, {})) {
        ipc::signal_process_tree(process_id, SIGCONT);
      }
      set_timer(lease_.get_expiry());
    } else if (!process_ids_.empty()) {
      for (const pid_t process_id : process_ids_) {
        ::kill(process_id, SIGSTOP);
      }
      for (const pid_t process_id : process_ids_) {
        ipc::signal_descendants(process_id, SIGSTOP);
      }
      suspended_ids_ = process_ids_;
      set_timer(ipc::read_lease_clock() + kLeasePollInterval);
    }
  }
}

}  // namespace floe
