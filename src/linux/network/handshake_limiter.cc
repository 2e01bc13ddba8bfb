#include "linux/network/handshake_limiter.h"

#include <algorithm>

namespace floe {
namespace {

constexpr size_t kMinSlotCount = 2;
constexpr size_t kInitialSlotCount = 8;
constexpr size_t kMaxSlotCount = 64;
constexpr Duration kQuickHandshakeTime = 500ms;
/// An overdue handshake continues without its slot, since its peer may have stopped.
constexpr Duration kMaxSlotHoldTime = 3s;
constexpr Duration kSlotLimitLifetime = 10s;

}  // namespace

class HandshakeLimiter::Slot {
 public:
  Slot(HandshakeLimiter& limiter, Priority priority, Callback on_grant)
      : limiter_(limiter), priority_(priority), on_grant_(std::move(on_grant)), hold_timer_(limiter.clock_) {}
  Slot(const Slot&) = delete;
  Slot& operator=(const Slot&) = delete;
  ~Slot() {
    limiter_.waiting_slots_.erase(priority_);
    if (hold_timer_.is_pending()) {
      limiter_.release_slot(limiter_.clock_.now() - grant_time_);
    }
  }

  void grant() {
    grant_time_ = limiter_.clock_.now();
    hold_timer_.start(kMaxSlotHoldTime, [this] { limiter_.release_slot(kMaxSlotHoldTime); });
    on_grant_();
  }

 private:
  HandshakeLimiter& limiter_;
  Priority priority_;
  Callback on_grant_;
  TimePoint grant_time_;
  Timer hold_timer_;
};

std::shared_ptr<HandshakeLimiter::Slot> HandshakeLimiter::request_slot(bool is_urgent, Callback on_grant) {
  if (granted_count_ == 0 && (limit_ == 0 || clock_.now() - release_time_ > kSlotLimitLifetime)) {
    limit_ = kInitialSlotCount;
  }
  const Priority priority(is_urgent, ++request_count_);
  auto slot = std::make_shared<Slot>(*this, priority, std::move(on_grant));
  waiting_slots_.emplace(priority, slot.get());
  grant_slots();
  return slot;
}

void HandshakeLimiter::grant_slots() {
  while (!waiting_slots_.empty() && granted_count_ < limit_) {
    ++granted_count_;
    waiting_slots_.extract(std::prev(waiting_slots_.end())).mapped()->grant();
  }
}

void HandshakeLimiter::release_slot(Duration hold_time) {
  if (hold_time >= kMaxSlotHoldTime) {
    limit_ = std::max(kMinSlotCount, limit_ - 1);
  } else if (hold_time < kQuickHandshakeTime && !waiting_slots_.empty()) {
    limit_ = std::min(kMaxSlotCount, limit_ + 1);
  }
  --granted_count_;
  release_time_ = clock_.now();
  grant_slots();
}

}  // namespace floe
