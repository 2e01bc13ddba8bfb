#pragma once

#include <memory>

#include "env/clock.h"

namespace floe {

/// Measures the time during which at least one writer of this node is stalled.
class StallMeter : public AsyncScope {
 public:
  /// A stall ends when the last copy of its handle is destroyed, which may be after the meter.
  using Stall = std::shared_ptr<void>;

  explicit StallMeter(const Clock& clock) : clock_(clock) {}

  Stall begin_stall() {
    accumulate_time();
    ++stall_count_;
    return {this, guard([this](void* /*meter*/) {
              accumulate_time();
              --stall_count_;
            })};
  }

  /// Time does not count while the meter is paused.
  void set_paused(bool is_paused) {
    accumulate_time();
    is_paused_ = is_paused;
  }

  Duration get_total_time() const {
    return stall_count_ > 0 && !is_paused_ ? total_time_ + (clock_.now() - update_time_) : total_time_;
  }

 private:
  void accumulate_time() {
    total_time_ = get_total_time();
    update_time_ = clock_.now();
  }

  const Clock& clock_;
  uint64_t stall_count_ = 0;
  bool is_paused_ = false;
  Duration total_time_{};  ///< Until `update_time_`.
  TimePoint update_time_;
};

}  // namespace floe
