#pragma once

#include <algorithm>
#include <cstdint>

#include "base/duration.h"

namespace floe {

/// Returns the lesser of a measured `rate` and `rate_limit`, of which 0 is unlimited.
inline double apply_rate_limit(double rate, uint64_t rate_limit) {
  return rate_limit == 0 ? rate : std::min(rate, static_cast<double>(rate_limit));
}

/// A token bucket. Not thread-safe.
class RateLimiter {
 public:
  /// A `bytes_per_second` of 0 is unlimited. An idle limiter accumulates at most `burst` of transfer time.
  RateLimiter(uint64_t bytes_per_second, Duration burst) : bytes_per_second_(bytes_per_second), burst_(burst) {}

  uint64_t get_rate() const { return bytes_per_second_; }
  void set_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  /// Charges `byte_count` and returns the earliest time, not before `now`, at which their transfer may complete.
  TimePoint reserve(TimePoint now, uint64_t byte_count) {
    if (bytes_per_second_ == 0) {
      return now;
    }
    busy_until_ = std::max(busy_until_, now - burst_) +
                  from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second_));
    return std::max(now, busy_until_);
  }

 private:
  uint64_t bytes_per_second_;
  Duration burst_;
  TimePoint busy_until_;
};

}  // namespace floe
