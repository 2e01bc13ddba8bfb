#pragma once

#include <algorithm>
#include <thread>

#include "base/duration.h"
#include "base/result.h"

namespace floe {

/// Long enough for a leader election or the start of a node.
inline constexpr Duration kRetryTimeout = 10s;

/// Repeats `Result<T> attempt()` while it fails with kUnavailable, for at most kRetryTimeout. Returns the last result.
template <typename Attempt>
auto retry_while_unavailable(Attempt attempt) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  for (Duration delay = 5ms;; delay = std::min<Duration>(delay * 2, 250ms)) {
    auto result = attempt();
    if (!result.has_error(ErrorCode::kUnavailable) || std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace floe
