// What the node and its clients share about the node's lease.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>
#include <memory>
#include <optional>

#include "base/duration.h"
#include "base/result.h"

namespace floe::ipc {

/// Reads the offset of this process's time namespace. Call it before the functions below.
Result<> calibrate_lease_clock();

/// CLOCK_BOOTTIME of the initial time namespace, so the node and its clients agree on it. Unlike the monotonic clock it
/// runs while the machine is suspended. Async-signal-safe.
Duration read_lease_clock();

/// Converts a time on the lease clock to this process's CLOCK_BOOTTIME. The result is positive, since 0 would disarm a
/// timer. Async-signal-safe.
Duration to_local_boot_time(Duration lease_time);

/// The contents of a memfd that the node writes and every client maps.
struct SharedLease {
  std::atomic<Duration::rep> expiry;

  Duration get_expiry() const { return Duration(expiry.load()); }
  /// Async-signal-safe.
  bool is_valid() const { return read_lease_clock() < get_expiry(); }
};
static_assert(std::atomic<Duration::rep>::is_always_lock_free);

/// A timer on the lease clock that signals this process.
///
/// If it expires while the process is stopped or the machine is suspended, the kernel runs the handler before the next
/// instruction of the thread that takes the signal. A watchdog thread has no such guarantee: others can outrun it.
class SignalTimer {
 public:
  /// Any thread may take the signal if there is no `thread_id`. Fails if that thread has exited.
  static Result<std::unique_ptr<SignalTimer>> create(int signal, std::optional<pid_t> thread_id);

  explicit SignalTimer(timer_t timer) : timer_(timer) {}
  SignalTimer(const SignalTimer&) = delete;
  SignalTimer& operator=(const SignalTimer&) = delete;
  ~SignalTimer() { ::timer_delete(timer_); }

  /// Signals at `expiry` and then every `period`, unless that is 0.
  void set(Duration expiry, Duration period);

 private:
  timer_t timer_;
};

}  // namespace floe::ipc
