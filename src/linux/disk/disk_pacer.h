#pragma once

#include <array>
#include <deque>

#include "base/rate_limiter.h"
#include "env/clock.h"

namespace floe {

/// Models a disk that transfers a fixed number of bytes per second. Reads and writes take turns of 10 ms, and urgent
/// transfers precede both.
///
/// Time that is lost while the disk is busy, to a latency spike of the real disk or to a late timer, is made up
/// afterwards, up to 1 s. Idle time is not. From the start of a busy period, the bytes completed therefore never
/// exceed the rate.
class DiskPacer : public AsyncScope {
 public:
  enum class Queue : uint8_t { kUrgent, kRead, kWrite };

  /// A `bytes_per_second` of 0 is unlimited.
  DiskPacer(Clock& clock, uint64_t bytes_per_second) : clock_(clock), limiter_(bytes_per_second, 0ms) {}

  /// Applies to queued transfers too.
  void set_rate(uint64_t bytes_per_second);
  uint64_t get_rate() const { return limiter_.get_rate(); }

  /// The disk is busy while any operation is incomplete, whether it waits for `transfer` or for the real disk.
  void begin_busy_period();
  void end_busy_period() { idle_since_ = clock_.now(); }

  /// Completes once the modelled disk has transferred `byte_count`. Call it within a busy period.
  Future<> transfer(Queue queue, uint64_t byte_count);

 private:
  struct Transfer {
    uint64_t remaining_bytes = 0;
    Promise<> completion;
  };

  std::deque<Transfer>& get_queue(Queue queue) { return queues_[static_cast<size_t>(queue)]; }
  Future<> serve_queues();
  Future<> serve_turn(Queue queue);

  Clock& clock_;
  RateLimiter limiter_;
  std::array<std::deque<Transfer>, 3> queues_;
  TimePoint busy_since_;
  TimePoint idle_since_ = TimePoint::min();
  bool is_serving_ = false;
};

}  // namespace floe
