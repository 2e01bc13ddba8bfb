#pragma once

#include <chrono>

namespace floe {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// An instant on one machine's monotonic clock. Never compared with an instant of another machine.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// A timeout that never expires. Adding it to a TimePoint does not overflow.
inline constexpr Duration kForever = std::chrono::years(100);

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Saturates at kForever and at its negative.
constexpr Duration from_seconds(double seconds) {
  if (seconds < -to_seconds(kForever)) {
    return -kForever;
  }
  return seconds < to_seconds(kForever) ? std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds))
                                        : kForever;
}

}  // namespace floe
