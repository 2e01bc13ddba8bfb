#include "control/dirty_credit.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/pages.h"

namespace floe {
namespace {

constexpr double kFlushFractionOfDeadline = 0.36;
/// Above kPredictionMargin, so that the credit falls before the prediction ends the wait.
constexpr double kWaitingFlushFactor = 1.125 * kPredictionMargin;
constexpr double kExhaustedTolerance = 1.03;

// Raises `shares` toward `ceilings` by equal amounts, and returns what is left of `pool`.
uint64_t distribute(uint64_t pool, std::vector<uint64_t>& shares, const std::vector<uint64_t>& ceilings) {
  const auto get_room = [&](size_t index) { return ceilings[index] - std::min(ceilings[index], shares[index]); };
  std::vector<size_t> order(shares.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, get_room);
  for (size_t position = 0; position < order.size(); ++position) {
    const uint64_t amount = std::min(get_room(order[position]), pool / (order.size() - position));
    shares[order[position]] += amount;
    pool -= amount;
  }
  return pool;
}

template <typename Projection>
std::vector<uint64_t> project(std::span<const CreditDemand> demands, Projection projection) {
  std::vector<uint64_t> values;
  values.reserve(demands.size());
  std::ranges::transform(demands, std::back_inserter(values), projection);
  return values;
}

}  // namespace

Duration get_flush_time_budget(Duration deadline) {
  return from_seconds(to_seconds(deadline) * kFlushFractionOfDeadline);
}

Duration get_max_flush_time(Duration remaining_time, Duration margin) {
  const Duration predictable_time = from_seconds(to_seconds(remaining_time - margin) / kWaitingFlushFactor);
  return std::max<Duration>(std::min(predictable_time, remaining_time / 2), 1ms);
}

uint64_t get_max_credit(double drain_rate, Duration flush_time, uint64_t manifest_size) {
  const auto byte_count = static_cast<uint64_t>(std::min(drain_rate * to_seconds(flush_time), double{kSpaceSize}));
  // A manifest does not shrink by writeback, so it must leave the writers some credit.
  return std::max(kMinCreditPageCount, (byte_count - std::min(manifest_size, byte_count / 2)) / kPageSize);
}

bool StableLimit::update(uint64_t estimate, bool is_exhausted) {
  const double tolerance = is_exhausted && estimate > value_ ? kExhaustedTolerance : kTolerance;
  const auto [low, high] = std::minmax(value_, estimate);
  const bool has_changed = static_cast<double>(high) > tolerance * static_cast<double>(low);
  value_ = has_changed ? estimate : value_;
  return has_changed;
}

void DirtyPeaks::end_period(uint64_t peak_count, uint64_t dirty_count, uint64_t limit_count) {
  overrun_count_ = std::max(overrun_count_, peak_count - std::min(peak_count, allowed_count_));
  lifetime_peak_count_ = std::max(lifetime_peak_count_, peak_count);
  peak_count_ = std::max(peak_count_, peak_count);
  peak_count_ = peak_count_ > limit_count ? dirty_count : peak_count_;
  allowed_count_ = std::max(limit_count, dirty_count);
}

double RecentRate::update(TimePoint now, uint64_t count, Duration window) {
  if (now - newer_.time >= window) {
    older_ = std::exchange(newer_, {now, count});
  }
  return static_cast<double>(count - std::min(count, older_.count)) / to_seconds(std::max(now - older_.time, window));
}

std::vector<uint64_t> allocate_credit(std::span<const CreditDemand> demands, uint64_t total_count) {
  std::vector<uint64_t> targets(demands.size());
  uint64_t pool = total_count;
  const auto distribute_up_to = [&](auto get_ceiling) {
    pool = distribute(pool, targets, project(demands, [&](const CreditDemand& demand) {
                        return std::min<uint64_t>(get_ceiling(demand), demand.max_credit);
                      }));
  };
  // An idle node keeps a small reserve, so that its first writes need not wait for a grant.
  const uint64_t reserve_count =
      std::max(kMinCreditPageCount, total_count / (16 * std::max<size_t>(demands.size(), 1)));
  distribute_up_to([&](const CreditDemand& /*demand*/) { return reserve_count; });
  // The working set of a writer that has just started to stall is not yet known.
  distribute_up_to([&](const CreditDemand& demand) {
    return std::max(get_required_credit(demand.working_set_count), demand.is_short ? 8 * reserve_count : 0);
  });
  distribute_up_to([](const CreditDemand& demand) {
    const bool is_growing = demand.is_short || get_required_credit(demand.working_set_count) > demand.previous_grant;
    return is_growing ? 2 * demand.working_set_count : 0;
  });
  distribute_up_to([](const CreditDemand& demand) {
    const bool is_hot = demand.is_short || 2 * demand.dirty_count >= demand.previous_grant;
    return is_hot ? demand.max_credit : 3 * demand.dirty_count;
  });
  distribute_up_to([](const CreditDemand& demand) { return demand.previous_grant; });
  distribute_up_to([](const CreditDemand& demand) { return demand.max_credit; });

  std::vector<uint64_t> grants =
      project(demands, [](const CreditDemand& demand) { return std::max(demand.held_count, demand.dirty_count); });
  const uint64_t held_count = std::reduce(grants.begin(), grants.end());
  distribute(total_count - std::min(total_count, held_count), grants, targets);
  std::ranges::transform(grants, targets, grants.begin(), std::ranges::min);
  return grants;
}

double predict_drain_seconds(std::vector<FlushLoad> loads, double cluster_rate) {
  std::ranges::sort(loads, {}, &FlushLoad::byte_count);
  double longest_seconds = 0;
  for (size_t index = 0; index < loads.size(); ++index) {
    // In each phase the node with the next fewest bytes finishes.
    double seconds = loads[index].latency_seconds;
    for (size_t phase = 0; phase <= index; ++phase) {
      const size_t writer_count = loads.size() - phase;
      const double rate =
          std::min(has_relays(writer_count, loads.size()) ? loads[index].drain_rate : loads[index].shared_drain_rate,
                   cluster_rate / static_cast<double>(writer_count));
      seconds += (loads[phase].byte_count - (phase == 0 ? 0 : loads[phase - 1].byte_count)) / rate;
    }
    longest_seconds = std::max(longest_seconds, seconds);
  }
  return longest_seconds;
}

}  // namespace floe
