// Time, and waits that a signal can interrupt.
#pragma once

#include <future>
#include <thread>

#include "base/duration.h"
#include "base/executor.h"
#include "base/result.h"

namespace floe::cli {

inline constexpr Duration kPollInterval = 50ms;

inline TimePoint get_time() { return std::chrono::steady_clock::now(); }

/// Makes SIGINT, SIGTERM and SIGHUP fail the waits below instead of ending the process, and ignores SIGPIPE, for a
/// command that must clean up. Under nohup, SIGHUP stays ignored.
void catch_interrupts();
/// Fails, naming the signal, once one has been caught.
Result<> check_interrupt();
/// Lets the clean-up wait again, until the next signal.
void clear_interrupt();

Result<> sleep_for(Duration duration);

/// Runs `function` on a new thread that nothing joins, so `function` must own all that it uses.
template <typename Task>
auto start_thread(Task function) {
  std::packaged_task<decltype(function())()> task(std::move(function));
  auto future = task.get_future();
  std::thread(std::move(task)).detach();
  return future;
}

/// Returns the result of `future`. Until it is ready, calls `poll` every kPollInterval and fails if that does.
template <typename T>
Result<T> wait_for_result(std::future<Result<T>> future, Function<Result<>()> poll) {
  while (future.wait_for(kPollInterval) != std::future_status::ready) {
    FLOE_RETURN_IF_ERROR(check_interrupt());
    FLOE_RETURN_IF_ERROR(poll());
  }
  return future.get();
}

}  // namespace floe::cli
