#pragma once

#include <map>
#include <memory>

#include "env/clock.h"

namespace floe {

/// Bounds the handshakes that exchange certificates and hellos at once, about 12 KB each way. Without a bound, the
/// links that reconnect over one slow path share it so evenly that all time out, and start again.
///
/// The limit grows with each quick handshake and falls with each overdue one. The newest request is granted first,
/// since it has the most time left. Lives on the event loop, and outlives its slots.
class HandshakeLimiter {
 public:
  /// A request, which its destruction withdraws or ends.
  class Slot;

  explicit HandshakeLimiter(Clock& clock) : clock_(clock) {}

  /// Calls `on_grant` once the handshake may proceed, possibly before it returns. `on_grant` must not destroy a slot.
  /// Requests that are `is_urgent` precede all others.
  std::shared_ptr<Slot> request_slot(bool is_urgent, Callback on_grant);

 private:
  /// The urgency, and then the order of the requests.
  using Priority = std::pair<bool, uint64_t>;

  void grant_slots();
  void release_slot(Duration hold_time);

  Clock& clock_;
  std::map<Priority, Slot*> waiting_slots_;
  uint64_t request_count_ = 0;
  size_t granted_count_ = 0;
  size_t limit_ = 0;
  TimePoint release_time_;
};

}  // namespace floe
