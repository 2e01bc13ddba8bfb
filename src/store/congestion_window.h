#pragma once

#include <deque>
#include <limits>
#include <vector>

#include "store/stripe_id.h"
#include "wire/router.h"

namespace floe::store {

/// Bounds the bytes that one node's calls to holders have in the network, so that heartbeats pass its queues in time.
///
/// The lanes share the queue of a switch. The latency of a call cannot tell that queue from a disk's, so while calls
/// are slow the window pings several of their holders on the control lane. It shrinks if most answer late, which a dead
/// or slow holder does not cause. Calls that wait here have cost the network nothing, and can still be withdrawn.
class CongestionWindow : public AsyncScope {
 public:
  static constexpr uint64_t kUnlimitedSize = std::numeric_limits<uint32_t>::max();
  /// A path with a longer round trip counts as broken.
  static constexpr Duration kMaxRoundTrip = 16s;

  CongestionWindow(wire::Router& router, uint64_t initial_size)
      : router_(router), clock_(router.get_clock()), size_(initial_size) {}

  /// Completes when a call of `byte_count` bytes may start. The caller then calls `finish_call`, even if it sends none.
  Future<> admit_call(NodeId holder, StripeId stripe_id, uint64_t byte_count);
  /// `latency` counts from the admission, and is absent unless the holder has replied.
  void finish_call(uint64_t byte_count, std::optional<Duration> latency);
  /// Moves the waiting calls for a stripe to the front.
  void expedite_calls(StripeId stripe_id);
  uint64_t get_size() const { return size_; }
  bool has_waiting_calls() const { return !waiting_calls_.empty(); }
  /// The least time that most holders need to answer a ping at present, or 0 if no call has been slow lately.
  Duration get_round_trip() const;

 private:
  struct WaitingCall {
    StripeId stripe_id = 0;
    uint64_t byte_count = 0;
    Promise<> admission;
  };
  struct RecentHolder {
    NodeId node;
    TimePoint call_time;
  };

  void record_holder(NodeId holder);
  void admit_waiting_calls();
  Future<> probe_while_busy();
  Future<Duration> measure_round_trip();
  void adjust_size(uint64_t initial_open_bytes);

  wire::Router& router_;
  Clock& clock_;
  uint64_t size_;
  uint64_t open_bytes_ = 0;
  std::deque<WaitingCall> waiting_calls_;
  std::vector<RecentHolder> recent_holders_;  ///< Distinct, the latest last.
  bool is_probing_ = false;
  /// When a call last completed quickly, or the window became busy.
  TimePoint progress_time_;
  bool has_slow_call_ = false;      ///< Since the last probe.
  bool has_admitted_call_ = false;  ///< One that had to wait, since the last probe.
  /// Of an open probe that has enough holders to tell a late path from dead holders.
  std::optional<TimePoint> probe_start_;
  TimePoint probe_end_;
  Duration round_trip_{};
  /// The part of the round trip that a smaller window does not shorten, and until when that is assumed.
  Duration base_round_trip_{};
  TimePoint base_end_time_;
  /// The last round trip that was clearly below the earlier ones while the window could not grow, and the probes since
  /// that a small window has not helped.
  Duration lowest_round_trip_ = kForever;
  int stagnant_probe_count_ = 0;
};

}  // namespace floe::store
