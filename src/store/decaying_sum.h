#pragma once

#include <cmath>

#include "base/duration.h"

namespace floe::store {

/// A sum whose terms decay exponentially. For a steady rate, it is that rate times `time_constant`.
class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  double get_value(TimePoint now) const {
    return value_ * std::exp(-to_seconds(now - time_) / to_seconds(time_constant_));
  }
  void add_term(TimePoint now, double term) {
    value_ = get_value(now) + term;
    time_ = now;
  }

 private:
  Duration time_constant_;
  double value_ = 0;
  TimePoint time_;
};

}  // namespace floe::store
