#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/duration.h"
#include "base/future.h"

namespace floe {

/// Monotonic time and timers. It outlives every callback that it is given.
class Clock {
 public:
  enum class TimerId : uint64_t {};

  virtual ~Clock() = default;

  virtual TimePoint now() const = 0;
  /// The wall-clock time, which may jump, and so is only for reports. A virtual clock starts at the Unix epoch.
  virtual Duration get_unix_time() const { return now().time_since_epoch(); }
  /// Runs `callback` once on the event loop, after at least `delay`.
  virtual TimerId schedule(Duration delay, Callback callback) = 0;
  /// Destroys the callback without running it. Does nothing if it has run.
  virtual void cancel(TimerId timer) = 0;
};

/// A restartable one-shot timer that its destructor cancels.
class Timer {
 public:
  explicit Timer(Clock& clock) : clock_(clock) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  bool is_pending() const { return id_.has_value(); }
  /// Replaces any pending callback.
  void start(Duration delay, Callback callback);
  void cancel();

 private:
  Clock& clock_;
  std::optional<Clock::TimerId> id_;
};

Future<> sleep_for(Clock& clock, Duration delay);

/// Completes as `future` does, or with kTimeout after `timeout`. The underlying operation is not cancelled.
template <typename T>
Future<T> with_timeout(Clock& clock, Future<T> future, Duration timeout) {
  if (future.is_ready() || timeout >= kForever) {
    return future;
  }
  auto promise = std::make_shared<Promise<T>>();
  const Clock::TimerId timer = clock.schedule(timeout, [promise, timeout] {
    promise->set(make_error(ErrorCode::kTimeout, "no answer within {:.3g} s", to_seconds(timeout)));
  });
  future.then([&clock, promise, timer](Result<T> result) {
    promise->set(std::move(result));
    clock.cancel(timer);
  });
  return promise->get_future();
}

}  // namespace floe
