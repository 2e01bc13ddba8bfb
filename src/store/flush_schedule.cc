#include "store/flush_schedule.h"

#include <algorithm>
#include <limits>

#include "store/fragment.h"
#include "store/holder_selector.h"

namespace floe {
namespace {

/// Holders that have less than this part of their set's rate reach only this part of their own: the low credit makes
/// the stripes short, and the sweeps that the full holders cause rewrite segments on the slow ones too.
constexpr double kSlowRemainderFraction = 0.5;

double compute_page_rate(const std::vector<FlushSchedule::Holder>& holders) {
  std::vector<double> rates;
  std::ranges::transform(holders, std::back_inserter(rates), &FlushSchedule::Holder::rate);
  return store::compute_set_rate(std::move(rates));
}

}  // namespace

void FlushSchedule::add_set(std::vector<Holder> holders) {
  const size_t holder_count = holders.size();
  const size_t min_width = std::clamp<size_t>(holder_count, 1, store::kMaxParityCount + 1);
  const double initial_rate = compute_page_rate(holders);
  double seconds = 0;
  while (true) {
    std::erase_if(holders, [](const Holder& holder) { return holder.free_bytes < 1; });
    if (holders.size() < min_width) {
      return;
    }
    const double page_rate = compute_page_rate(holders);
    // A holder takes at most one fragment of each stripe.
    const double stripe_rate =
        page_rate /
        store::StripeShape::fit(store::kMaxStripePageCount, static_cast<uint32_t>(holders.size())).data_count;
    const auto get_fill_seconds = [stripe_rate](const Holder& holder) {
      return holder.free_bytes / std::min(holder.rate, stripe_rate);
    };
    const double duration_seconds = get_fill_seconds(std::ranges::min(holders, {}, get_fill_seconds));
    for (Holder& holder : holders) {
      holder.free_bytes = (get_fill_seconds(holder) - duration_seconds) * std::min(holder.rate, stripe_rate);
    }
    const double efficiency = page_rate < kSlowRemainderFraction * initial_rate ? kSlowRemainderFraction : 1;
    phases_.push_back({seconds, duration_seconds / efficiency, page_rate * efficiency, holders.size() < holder_count});
    seconds += duration_seconds / efficiency;
  }
}

double FlushSchedule::get_page_bytes(double seconds) const {
  double page_bytes = 0;
  for (const Phase& phase : phases_) {
    page_bytes += phase.page_rate * std::clamp(seconds - phase.start_seconds, 0.0, phase.duration_seconds);
  }
  return page_bytes;
}

double FlushSchedule::find_slowed_rate(double page_bytes) const {
  double low = 0;
  double high = get_end_seconds();
  while (high - low > 1e-6 + high / 1024) {
    const double middle = (low + high) / 2;
    (get_page_bytes(middle) < page_bytes ? low : high) = middle;
  }
  return is_slowed_by(high) ? get_page_bytes(high) / high : std::numeric_limits<double>::infinity();
}

bool FlushSchedule::is_slowed_by(double seconds) const {
  return std::ranges::any_of(
      phases_, [seconds](const Phase& phase) { return phase.is_slowed && phase.start_seconds < seconds; });
}

double FlushSchedule::get_end_seconds() const {
  double seconds = 0;
  for (const Phase& phase : phases_) {
    seconds = std::max(seconds, phase.start_seconds + phase.duration_seconds);
  }
  return seconds;
}

}  // namespace floe
