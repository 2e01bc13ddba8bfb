#include "store/congestion_window.h"

#include <algorithm>

#include "base/probe.h"
#include "store/fragment.h"
#include "wire/store.fbs.h"

namespace floe::store {
namespace {

constexpr uint64_t kMinWindowSize = uint64_t{32} << 10;
constexpr uint64_t kSmallWindowSize = uint64_t{128} << 10;
/// The window shrinks above this queueing delay, which is a quarter of the shortest election timeout.
constexpr Duration kMaxQueueDelay = 250ms;
/// Below this one it grows, by kGrowthFactor for each probe.
constexpr Duration kShortQueueDelay = 100ms;
constexpr double kGrowthFactor = 1.5;
/// A delay that this many probes in a row have not seen fall is due to the distance or to other traffic. The window may
/// then grow again, so that the node does not starve, and tests that conclusion after kBaseLifetime.
constexpr int kMaxStagnantProbeCount = 5;
constexpr Duration kBaseLifetime = 1min;
constexpr size_t kProbedHolderCount = 7;
constexpr Duration kHolderLifetime = 2s;
constexpr Duration kProbeInterval = 100ms;
/// The interval while the window limits nothing.
constexpr Duration kIdleProbeInterval = 400ms;
/// For a probe of so few holders that all may be dead.
constexpr Duration kSmallProbeTimeout = 2s;
constexpr Duration kRoundTripLifetime = 5s;

}  // namespace

Future<> CongestionWindow::admit_call(NodeId holder, StripeId stripe_id, uint64_t byte_count) {
  record_holder(holder);
  if (open_bytes_ == 0) {
    progress_time_ = clock_.now();
  }
  if (!waiting_calls_.empty() || open_bytes_ >= size_) {
    waiting_calls_.push_back({stripe_id, byte_count, {}});
    return waiting_calls_.back().admission.get_future();
  }
  open_bytes_ += byte_count;
  if (!is_probing_) {
    probe_while_busy().detach();
  }
  return Ok{};
}

void CongestionWindow::finish_call(uint64_t byte_count, std::optional<Duration> latency) {
  open_bytes_ -= byte_count;
  if (latency && *latency < kShortQueueDelay) {
    progress_time_ = clock_.now();
    size_ =
        std::min(kUnlimitedSize, size_ + (has_waiting_calls() && get_round_trip() < kShortQueueDelay ? byte_count : 0));
  }
  has_slow_call_ = has_slow_call_ || latency > kMaxQueueDelay;
  admit_waiting_calls();
}

void CongestionWindow::expedite_calls(StripeId stripe_id) {
  std::ranges::stable_partition(waiting_calls_, [&](const WaitingCall& call) { return call.stripe_id == stripe_id; });
}

Duration CongestionWindow::get_round_trip() const {
  const TimePoint now = clock_.now();
  return std::max(now - probe_end_ < kRoundTripLifetime || probe_start_ ? round_trip_ : 0s,
                  now - probe_start_.value_or(now));
}

void CongestionWindow::record_holder(NodeId holder) {
  const TimePoint now = clock_.now();
  std::erase_if(recent_holders_, [&](const RecentHolder& recent) {
    return recent.node == holder || now - recent.call_time > kHolderLifetime + round_trip_;
  });
  if (recent_holders_.size() == kProbedHolderCount) {
    recent_holders_.erase(recent_holders_.begin());
  }
  recent_holders_.push_back({holder, now});
}

void CongestionWindow::admit_waiting_calls() {
  for (; !waiting_calls_.empty() && open_bytes_ < size_; waiting_calls_.pop_front()) {
    open_bytes_ += waiting_calls_.front().byte_count;
    has_admitted_call_ = true;
    waiting_calls_.front().admission.set(Ok{});
  }
}

Future<> CongestionWindow::probe_while_busy() {
  is_probing_ = true;
  while (open_bytes_ > 0) {
    co_await sleep_for(clock_, kProbeInterval);
    const TimePoint start = clock_.now();
    const bool has_slow_calls = has_slow_call_ || start - progress_time_ > kMaxQueueDelay;
    if (open_bytes_ == 0 || !(has_waiting_calls() || (has_slow_calls && start - probe_end_ >= kIdleProbeInterval))) {
      continue;
    }
    has_slow_call_ = false;
    const uint64_t initial_open_bytes = open_bytes_;
    const Result<Duration> round_trip = co_await measure_round_trip().as_result();
    probe_start_.reset();
    probe_end_ = clock_.now();
    round_trip_ = round_trip ? *round_trip : 0s;
    if (round_trip) {
      adjust_size(initial_open_bytes);
    }
  }
  is_probing_ = false;
  co_return Ok{};
}

// The median, unless the holders are so few that a stripe could do without half of them.
Future<Duration> CongestionWindow::measure_round_trip() {
  struct Probe {
    size_t missing_count = 0;
    Promise<Duration> round_trip;
  };
  const size_t holder_count = recent_holders_.size();
  const bool is_small = holder_count <= kMaxParityCount;
  const auto probe = std::make_shared<Probe>();
  probe->missing_count = is_small ? 1 : std::min((holder_count + 1) / 2, holder_count - kMaxParityCount);
  const TimePoint start = clock_.now();
  probe_start_ = is_small ? std::nullopt : std::optional(start);
  for (const RecentHolder& holder : recent_holders_) {
    router_
        .call(holder.node, Lane::kControl, wire::encode(wire::PingHolderRequestT{}), kAnyGeneration,
              is_small ? kSmallProbeTimeout : kMaxRoundTrip)
        .then([probe, start, &clock = clock_](const Result<Packet>& reply) {
          if (!reply) {
            probe->round_trip.set(reply.error());
          } else if (--probe->missing_count == 0) {
            probe->round_trip.set(clock.now() - start);
          }
        });
  }
  return probe->round_trip.get_future();
}

void CongestionWindow::adjust_size(uint64_t initial_open_bytes) {
  const bool has_base = probe_end_ < base_end_time_;
  base_round_trip_ = has_base ? base_round_trip_ : 0s;
  const Duration queue_delay = round_trip_ - base_round_trip_;
  base_round_trip_ += std::min<Duration>(queue_delay, 0s) / 4;
  // While calls from before a reduction are open, a probe says nothing about its effect.
  const bool is_small = std::exchange(has_admitted_call_, false) && size_ <= kSmallWindowSize;
  // The margins grow with the base, as its noise does.
  if (queue_delay < kShortQueueDelay + base_round_trip_ / 8) {
    lowest_round_trip_ = kForever;
    if (has_waiting_calls()) {
      size_ = std::min(kUnlimitedSize, static_cast<uint64_t>(kGrowthFactor * static_cast<double>(size_)));
      admit_waiting_calls();
    }
    return;
  }
  if (round_trip_ < lowest_round_trip_ / 4 * 3) {
    lowest_round_trip_ = round_trip_;
    stagnant_probe_count_ = 0;
  } else if (is_small && !has_base && ++stagnant_probe_count_ >= kMaxStagnantProbeCount) {
    count_probe<"store.foreign_delay">();
    base_round_trip_ = round_trip_;
    base_end_time_ = probe_end_ + kBaseLifetime;
    return;
  }
  if (queue_delay > kMaxQueueDelay + base_round_trip_ / 2) {
    count_probe<"store.congested_path">();
    const auto used_size = static_cast<double>(std::min(size_, std::max(initial_open_bytes, open_bytes_)));
    const double factor =
        std::clamp(to_seconds(kMaxQueueDelay + base_round_trip_) / to_seconds(round_trip_), 0.25, 0.8);
    size_ = std::max(kMinWindowSize, static_cast<uint64_t>(factor * used_size));
  }
}

}  // namespace floe::store
