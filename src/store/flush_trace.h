#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "store/write_window.h"

namespace floe::store {

/// Statistics of the stripes that one node writes between two idle periods. They show why a node ends a cut late.
class FlushTrace {
 public:
  /// `initial_stall_time` is WriteWindow::get_stall_time at `start`.
  FlushTrace(TimePoint start, Duration initial_stall_time) : start_(start), initial_stall_time_(initial_stall_time) {}

  /// Until the last durable stripe.
  Duration get_duration() const { return duration_; }
  uint32_t get_stripe_count() const { return stripe_count_; }

  void add_page_bytes(uint64_t byte_count) { page_bytes_ += byte_count; }
  /// Both times include the wait for the compute pool.
  void add_compression_time(Duration time) { compression_time_ += time; }
  void add_encoding_time(Duration time) { encoding_time_ += time; }
  /// `last_holder` answered last, or failed the attempt if `is_durable` is false.
  void add_attempt(NodeId last_holder, Duration latency, bool is_relayed, bool is_durable);
  void add_stripe(TimePoint now, const WriteWindow::Completion& completion, uint64_t in_flight_bytes);

  std::string format_summary(Duration stall_time) const;

 private:
  struct HolderDelay {
    uint32_t attempt_count = 0;
    Duration latency{};
  };

  TimePoint start_;
  Duration duration_{};
  Duration initial_stall_time_;
  uint64_t page_bytes_ = 0;
  Duration compression_time_{};
  Duration encoding_time_{};
  uint32_t stripe_count_ = 0;
  uint32_t relayed_count_ = 0;
  uint32_t rewritten_count_ = 0;
  WriteWindow::Completion total_;
  uint64_t in_flight_byte_sum_ = 0;
  /// The stored bytes that became durable in each `period_`, which doubles as the flush grows longer.
  std::vector<uint64_t> bytes_by_period_;
  Duration period_ = 1s;
  absl::btree_map<NodeId, HolderDelay> delay_by_last_holder_;
};

}  // namespace floe::store
