#include "client/interception/futex_waiters.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <string>

#include "base/duration.h"
#include "client/interception/space_pointers.h"
#include "client/lease/lease_fence.h"
#include "client/threads.h"

namespace floe {
namespace {

/// A wait tests its word after each of these doubling intervals, since a wake-up of this node may not reach it either.
constexpr Duration kMinFutexInterval = 64us;
constexpr Duration kMaxFutexInterval = 2048us;

int get_futex_command(const SystemCall& call) { return static_cast<int>(call.arguments[1]) & FUTEX_CMD_MASK; }

bool is_futex_wait_in_space(const SystemCall& call) {
  return call.number == SYS_futex && is_in_space(call.get_pointer<void>(0)) &&
         (get_futex_command(call) == FUTEX_WAIT || get_futex_command(call) == FUTEX_WAIT_BITSET);
}

timespec get_time_after(clockid_t clock, Duration delay) {
  timespec now{};
  ::clock_gettime(clock, &now);
  const Duration fraction = Duration(now.tv_nsec) + delay;
  return {.tv_sec = now.tv_sec + fraction / 1s, .tv_nsec = (fraction % 1s).count()};
}

/// Runs the wait `call`. Returns nothing if `interval` passes first.
std::optional<long> wait_for_interval(SystemCall call, Duration interval) {
  long result = 0;
  if (const auto* timeout_pointer = call.get_pointer<const timespec>(3)) {
    const timespec timeout = *timeout_pointer;
    const clockid_t clock = (call.arguments[1] & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    const timespec limit =
        get_futex_command(call) == FUTEX_WAIT ? timespec{0, interval.count()} : get_time_after(clock, interval);
    const bool is_last_interval = std::pair(timeout.tv_sec, timeout.tv_nsec) <= std::pair(limit.tv_sec, limit.tv_nsec);
    call.arguments[3] = reinterpret_cast<long>(is_last_interval ? &timeout : &limit);
    result = enter_kernel(call);
    if (is_last_interval) {
      return result;
    }
  } else {
    // Unlike SYS_futex with a timeout, this restarts after a handler with SA_RESTART, as a wait without one does.
    const futex_waitv waiter{.val = static_cast<uint32_t>(call.arguments[2]),
                             .uaddr = static_cast<uint64_t>(call.arguments[0]),
                             .flags = static_cast<uint32_t>(FUTEX_32 | (call.arguments[1] & FUTEX_PRIVATE_FLAG))};
    const timespec limit = get_time_after(CLOCK_MONOTONIC, interval);
    result = enter_kernel(
        {SYS_futex_waitv, {reinterpret_cast<long>(&waiter), 1, 0, reinterpret_cast<long>(&limit), CLOCK_MONOTONIC}});
  }
  return result == -ETIMEDOUT ? std::nullopt : std::optional(result);
}

/// Whether a signal of the program will be handled as soon as the handler of `context`, which blocks all, returns.
bool has_deliverable_signal(const ucontext_t& context) {
  uint64_t pending_mask = 0;
  uint64_t blocked_mask = 0;
  enter_kernel({SYS_rt_sigpending, {reinterpret_cast<long>(&pending_mask), sizeof(pending_mask)}});
  std::memcpy(&blocked_mask, &context.uc_sigmask, sizeof(blocked_mask));
  return (pending_mask & ~blocked_mask & ~(uint64_t{1} << (kFenceSignal - 1))) != 0;
}

}  // namespace

// The node can take the word's page away between the caller's load and the kernel's, which gives EFAULT. After EAGAIN
// the caller loads the word again. The waiters that a failed wake misses end spuriously.
long run_futex_call(const SystemCall& call) {
  if (!is_futex_wait_in_space(call)) {
    const long result = enter_kernel(call);
    return result == -EFAULT && is_in_space(call.get_pointer<void>(0)) && get_futex_command(call) == FUTEX_WAKE
               ? 0
               : result;
  }
  const bool has_relative_timeout = get_futex_command(call) == FUTEX_WAIT && call.arguments[3] != 0;
  for (Duration interval = has_relative_timeout ? kMaxFutexInterval : kMinFutexInterval; interval <= kMaxFutexInterval;
       interval *= 2) {
    if (const std::optional<long> result = wait_for_interval(call, interval)) {
      return *result == -EFAULT ? -EAGAIN : *result;
    }
  }
  return 0;
}

bool can_find_inline_futex_waits() {
  return ::faccessat(AT_FDCWD, get_call_file_path(::gettid()).c_str(), R_OK, AT_EACCESS) == 0;
}

bool is_in_inline_futex_wait(pid_t thread_id) {
  const std::optional<BlockedCall> blocked = read_blocked_call(thread_id);
  return blocked && is_futex_wait_in_space(blocked->call) && blocked->return_address != get_kernel_entry_address();
}

void send_wakeup_signal(pid_t thread_id, int signal_to_unblock) {
  siginfo_t information{};
  information.si_code = SI_QUEUE;
  information.si_value.sival_int = signal_to_unblock;
  ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), thread_id, kFenceSignal, &information);
}

void handle_wakeup_signal(int signal_to_unblock, ucontext_t& context) {
  if (signal_to_unblock != 0) {
    sigdelset(&context.uc_sigmask, signal_to_unblock);
  }
  if (!complete_interrupted_futex_call(context, is_futex_wait_in_space) && !has_deliverable_signal(context)) {
    repeat_interrupted_call(context);
  }
}

}  // namespace floe
