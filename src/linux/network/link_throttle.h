#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/rate_limiter.h"
#include "env/network.h"

namespace floe {

/// Shares the rate limit of one direction among all links. Thread-safe.
///
/// A transfer of at most one quantum starts once the limiter is out of debt, and is then charged. The links of a lane
/// take turns in a queue. The control lane may start while the debt is a little over one quantum, which is the most
/// that the bulk lane can cause: it has strict priority and does not wait for bulk transfers. The lanes for pages share
/// its queue.
///
/// While any link has bytes to transfer, time lost to a late timer or a descheduled thread stays available as credit.
/// Only an idle limiter is cut back to its small burst.
class LinkThrottle {
 public:
  /// One direction of one link. It must be released before it is destroyed.
  struct Client {
    Lane lane = Lane::kControl;
    /// Called with the throttle's lock held, on any thread, when the client reaches the head of its queue.
    Callback wake;
    // Written by the throttle, only during the client's own calls.
    bool is_backlogged = false;
    bool is_queued = false;
  };

  /// A `bytes_per_second` of 0 is unlimited.
  explicit LinkThrottle(uint64_t bytes_per_second);

  void set_rate(uint64_t bytes_per_second);

  uint64_t get_rate() const { return rate_; }
  bool is_limited() const { return rate_ != 0; }
  size_t get_quantum() const { return quantum_; }

  /// Returns `now` if `client` may transfer `byte_count` bytes, which are then charged. Otherwise returns the time at
  /// which to call again, or TimePoint::max() if the client is to call again when it is woken.
  TimePoint acquire(Client& client, TimePoint now, size_t byte_count);
  /// Records that `client` has nothing more that it can transfer.
  void release(Client& client);
  /// Charges bytes that cannot wait: handshakes and acknowledgements.
  void charge(TimePoint now, size_t byte_count);

 private:
  TimePoint reserve(TimePoint now, size_t byte_count);
  std::deque<Client*>& get_queue(const Client& client) {
    return client.lane == Lane::kBulk ? bulk_queue_ : priority_queue_;
  }
  void leave_queue(Client& client);

  std::mutex mutex_;
  RateLimiter limiter_;
  std::atomic<uint64_t> rate_ = 0;
  std::atomic<size_t> quantum_ = 0;
  Duration control_allowance_{};
  size_t backlogged_count_ = 0;
  std::deque<Client*> priority_queue_;
  std::deque<Client*> bulk_queue_;
};

}  // namespace floe
