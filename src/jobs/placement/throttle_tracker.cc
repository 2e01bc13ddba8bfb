#include "jobs/placement/throttle_tracker.h"

#include <algorithm>

#include "jobs/placement/throttle_relief.h"

namespace floe {
namespace {

/// From this fraction on, `floe status` also reports a node as throttled.
constexpr double kMinStallFraction = 0.05;
constexpr Duration kMaxLimitLifetime = 24h;

}  // namespace

// The tasks of a throttled host stop stalling while they wait for other tasks, so only a higher limit ends the state.
void ThrottleTracker::add_reading(NodeId node, const Reading& reading) {
  if (reading.written_page_count <= reading.max_written_page_count) {
    excesses_.erase(node);
    return;
  }
  Excess& excess = excesses_.try_emplace(node, Excess{.period_start = reading}).first->second;
  excess.min_limit_count = std::min(excess.min_limit_count, reading.max_written_page_count);
  if (const Duration period = reading.time - excess.period_start.time; period >= kMinThrottleDuration) {
    const double stall_seconds = reading.credit_stall_seconds - excess.period_start.credit_stall_seconds;
    excess.stall_fraction = std::max(excess.stall_fraction, stall_seconds / to_seconds(period));
    excess.period_start = reading;
  }
}

std::map<NodeId, double> ThrottleTracker::get_stall_fractions() const {
  std::map<NodeId, double> fractions;
  for (const auto& [node, excess] : excesses_) {
    if (excess.stall_fraction >= kMinStallFraction) {
      fractions.emplace_hint(fractions.end(), node, excess.stall_fraction);
    }
  }
  return fractions;
}

void ThrottleTracker::record_relief(NodeId node, TimePoint now) {
  const auto excess = excesses_.extract(node);
  if (!excess || excess.mapped().stall_fraction < kMinStallFraction) {
    return;
  }
  RetainedLimit& limit = retained_limits_[node];
  limit.page_count = static_cast<uint64_t>(static_cast<double>(excess.mapped().min_limit_count) / kReliefMargin);
  limit.expiry_time = now + limit.next_lifetime;
  limit.next_lifetime = std::min(2 * limit.next_lifetime, kMaxLimitLifetime);
}

uint64_t ThrottleTracker::get_page_limit(NodeId node, TimePoint now) const {
  const auto limit = retained_limits_.find(node);
  return limit != retained_limits_.end() && now < limit->second.expiry_time ? limit->second.page_count : UINT64_MAX;
}

}  // namespace floe
