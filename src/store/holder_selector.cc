#include "store/holder_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <compare>
#include <numeric>
#include <ranges>
#include <span>

#include "base/hash.h"
#include "base/probe.h"

namespace floe::store {
namespace {

/// Several hot nodes may share a set, so even a writer that one set could serve compares this many.
constexpr size_t kMinCompetingSetCount = 4;
/// While those are saturated, the writers of one set together compare this many others, in proportion to their pending
/// bytes. So a few hot nodes reach nearly every disk, and many open no more links than they would anyway.
constexpr double kMaxOverflowSetCount = 48;
/// The advantage that another set needs over the own set.
constexpr double kOtherSetPenaltySeconds = 0.06;
/// A half full disk costs as much as this many queued fragments more than an empty one. The cost is proportional to the
/// ratio of used to free space, so the disks of a set become full together and its stripes stay wide until then.
constexpr double kHalfFullDiskPenalty = 2;
/// Above this used fraction of a disk, no space is spent on avoiding a slow holder.
constexpr double kNearlyFullFraction = 0.75;
/// A migration never leaves its set, so each set keeps room for the fragments of two lost holders. Above
/// kBalancedFraction, a set costs 20 ms more for each percent that is used. Above kMaxSetFraction, every set competes.
constexpr double kBalancedFraction = 0.5;
constexpr double kFullSetPenaltySeconds = 2;
constexpr double kMaxSetFraction = 0.65;
/// A disk below this fraction of the typical rate is used only if a stripe would otherwise lose a parity.
constexpr double kSlowDiskFraction = 0.125;
constexpr double kSlowDiskPenaltySeconds = 60;
/// Narrow stripes waste space, and a disk that gets none is never measured again. So they spare a slow disk only until
/// the others are this much fuller.
constexpr double kMaxAvoidedFraction = 0.125;
/// How long a holder is not used after it has refused a fragment.
constexpr Duration kExclusionDuration = 1s;
constexpr Duration kMinHangDuration = 2s;
/// A holder that keeps straggling for this long counts as a slow disk, for a multiple of the time since it began.
constexpr Duration kMinStraggleDuration = 250ms;
constexpr int kStragglerAvoidanceFactor = 4;
constexpr Duration kMaxStragglerAvoidance = 30s;
constexpr Duration kMaxStraggleGap = 2s;
/// Only a report this recent shows that a holder is still full.
constexpr Duration kFullStatusLifetime = 50ms;
/// The holders of a set fill up, and regain space in a sweep, within this time of each other.
constexpr Duration kSpaceSettlingTime = 250ms;
/// Refusals that are closer together than this belong to one series.
constexpr Duration kMaxRefusalGap = 5s;
constexpr Duration kStatusLifetime = 1s;
/// Fragments that wait this long have found more than one batch ahead of them.
constexpr Duration kSaturatedDiskLatency = 150ms;
/// A writer opens links to another set only if one stripe's disks would need this long for its set's work.
constexpr double kMinOverflowSeconds = 1;
/// Beside a flush of this length, the time to open those links is negligible.
constexpr double kLongFlushSeconds = 4;
constexpr uint16_t kMaxOverflowLoadPercent = 35;
/// The same if the sampled holder writes nothing itself, so that the first hot writer does not keep its set from
/// others.
constexpr uint16_t kMaxSharedOverflowLoadPercent = 80;
/// A holder with less than this fraction of the writer's pending bytes has time to relay.
constexpr double kMaxRelayPendingFraction = 0.25;
constexpr Duration kMinSlowRelayLatency = 1s;
constexpr int kSlowRelayFactor = 3;
constexpr Duration kSlowRelayExclusionDuration = 1min;
/// A holder whose own flush has a higher WriterLag factor gets fewer fragments. Each unit above it costs as much as a
/// backlog of kLagPenaltySeconds, up to one unit, so its disk is idle only once the lag is well above the noise.
constexpr double kToleratedLagFactor = 1.2;
constexpr double kLagPenaltySeconds = 1;
/// The noise of a writer's submitted pages is about two stripes, which is this much time of one disk.
constexpr double kLagNoiseSeconds = 0.3;

StripeShape get_full_shape(size_t holder_count) {
  return StripeShape::fit(kMaxStripePageCount, static_cast<uint32_t>(holder_count));
}

struct Candidate {
  /// With the penalty for a lag, which ranks the holders of a set but is no reason to leave it.
  double rank_seconds = 0;
  uint32_t slot = 0;
  double cost_seconds = 0;

  auto operator<=>(const Candidate&) const = default;
};

double get_used_fraction(const wire::HolderStatus& status) {
  return 1 - static_cast<double>(status.free_bytes()) / std::max(1.0, static_cast<double>(status.capacity_bytes()));
}

}  // namespace

double compute_set_rate(std::vector<double> rates) {
  if (rates.empty()) {
    return 0;
  }
  const StripeShape shape = get_full_shape(rates.size());
  std::ranges::sort(rates, std::greater());
  double remaining_rate = std::accumulate(rates.begin(), rates.end(), 0.0);
  double fragment_rate = remaining_rate;
  for (uint32_t index = 0; index < shape.get_width(); ++index) {
    fragment_rate = std::min(fragment_rate, remaining_rate / (shape.get_width() - index));
    remaining_rate -= rates[index];
  }
  return fragment_rate * shape.data_count;
}

void HolderSelector::update_set_order() {
  set_order_.clear();
  std::optional<size_t> own_position;
  size_t own_slot = to_index(client_.get_self());
  for (uint32_t set_index = 0; set_index < placement_.sets.size(); ++set_index) {
    const Layout& layout = get_layout(set_index);
    if (const auto slot = layout.find_slot(client_.get_self()); slot && layout.is_writable(*slot)) {
      own_position = set_order_.size();
      own_slot = *slot;
    }
    if (layout.writable_slots != 0) {
      set_order_.push_back(set_index);
    }
  }
  if (set_order_.size() > 1) {
    // The nodes of a set overflow into different sets, and each set receives the overflow of equally many nodes.
    const auto count = std::ssize(set_order_);
    std::ranges::rotate(set_order_,
                        set_order_.begin() + static_cast<ptrdiff_t>(own_position.value_or(own_slot)) % count);
    const auto offset = static_cast<ptrdiff_t>(own_slot * (kMinCompetingSetCount - 1)) % (count - 1);
    std::rotate(set_order_.begin() + 1, set_order_.begin() + 1 + offset, set_order_.end());
    // Writers that share their first sets continue in different ones.
    std::ranges::sort(std::views::drop(set_order_, kMinCompetingSetCount), {}, [this](uint32_t set_index) {
      return mix_bits(mix_bits(to_index(client_.get_self())) + set_index);
    });
  }
}

std::vector<NodeId> HolderSelector::list_own_holders() const {
  if (set_order_.empty()) {
    return {};
  }
  std::vector<NodeId> holders = get_layout(set_order_.front()).get_writable_nodes();
  if (const auto self = std::ranges::find(holders, client_.get_self()); self != holders.end()) {
    std::ranges::rotate(holders, self + 1);
  }
  return holders;
}

size_t HolderSelector::count_competing_sets(double drain_rate) const {
  const double set_rate = get_typical_disk_rate() * kMaxDataCount;
  const double count = std::max<double>(kMinCompetingSetCount, std::ceil(drain_rate / set_rate));
  return static_cast<size_t>(std::min(count, static_cast<double>(set_order_.size())));
}

size_t HolderSelector::count_overflow_sets(uint64_t pending_bytes) const {
  const auto set_bytes = static_cast<double>(1 + pending_bytes + get_competitors().pending_bytes);
  return static_cast<size_t>(kMaxOverflowSetCount * static_cast<double>(pending_bytes) / set_bytes);
}

std::optional<uint32_t> HolderSelector::choose_group(uint32_t page_count, double drain_rate, uint64_t pending_bytes) {
  const double default_rate = get_typical_disk_rate();
  const uint32_t full_width = StripeShape::fit(page_count, std::max<size_t>(1, list_own_holders().size())).get_width();
  auto remaining_set_count = static_cast<ptrdiff_t>(count_competing_sets(drain_rate));
  const size_t overflow_set_count = are_disks_saturated() ? count_overflow_sets(pending_bytes) : 0;
  std::optional<Choice> best;
  for (size_t rank = 0; rank < set_order_.size(); ++rank) {
    const bool has_room = best && best->used_fraction <= kMaxSetFraction;
    if (has_room && remaining_set_count <= 0 &&
        (rank > overflow_set_count || best->cost_seconds < to_seconds(kSaturatedDiskLatency))) {
      break;
    }
    if (has_room && best->width >= full_width && !poll_overflow_set(set_order_[rank], pending_bytes, drain_rate)) {
      count_probe<"store.busy_set_skipped">();
      --remaining_set_count;
      continue;
    }
    std::optional<Choice> choice = choose_in_set(set_order_[rank], page_count, default_rate);
    if (!choice) {
      continue;
    }
    choice->cost_seconds += rank == 0 ? 0 : kOtherSetPenaltySeconds;
    choice->cost_seconds += kFullSetPenaltySeconds * std::max(0.0, choice->used_fraction - kBalancedFraction);
    remaining_set_count -= choice->width >= full_width ? 1 : 0;
    if (!best || choice->width > best->width ||
        (choice->width == best->width && choice->cost_seconds < best->cost_seconds)) {
      best = choice;
    }
  }
  if (!best) {
    return std::nullopt;
  }
  if (best->width < full_width) {
    count_probe<"store.narrowed_stripe">();
  }
  client_.get_submitted_pages().add_term(client_.get_clock().now(), page_count);
  return best->group;
}

std::optional<wire::HolderStatus> HolderSelector::find_recent_status(NodeId holder) const {
  const auto report = client_.find_report(holder);
  if (holder == client_.get_self() || !report || client_.get_clock().now() - report->time >= kStatusLifetime) {
    return std::nullopt;
  }
  return report->status;
}

WriterLag HolderSelector::compare_writers(const std::vector<NodeId>& holders, double disk_rate) const {
  std::vector<wire::HolderStatus> statuses;
  for (const NodeId holder : holders) {
    if (const auto status = find_recent_status(holder)) {
      statuses.push_back(*status);
    }
  }
  return {statuses, kLagNoiseSeconds * disk_rate / kPageSize};
}

// This node has no recent status, and so no penalty: a fragment for its own disk does not cross its link.
double HolderSelector::get_lag_penalty_seconds(NodeId holder, const WriterLag& lag) {
  const std::optional<wire::HolderStatus> status = find_recent_status(holder);
  const double excess = status ? lag.get_factor(*status) - kToleratedLagFactor : 0;
  if (excess <= 0) {
    return 0;
  }
  count_probe<"store.lagging_holder">();
  client_.ping_holder(holder).detach();  // It sends no replies while it gets no fragments.
  return kLagPenaltySeconds * std::min(1.0, excess);
}

WriteWindow::Competitors HolderSelector::sum_writers(const std::vector<NodeId>& holders) const {
  WriteWindow::Competitors writers;
  for (const NodeId holder : holders) {
    if (const auto status = find_recent_status(holder); status && status->is_writing()) {
      ++writers.writer_count;
      writers.pending_bytes += uint64_t{status->pending_page_count()} * kPageSize;
    }
  }
  return writers;
}

bool HolderSelector::are_disks_saturated() const {
  return disk_latency_ >= kSaturatedDiskLatency && client_.get_clock().now() - disk_latency_time_ < kStatusLifetime;
}

bool HolderSelector::needs_other_sets(uint64_t pending_bytes, double drain_rate) const {
  // The holders' links may be the limit, which their disks do not show.
  if (drain_rate > 0 && static_cast<double>(pending_bytes) >= kLongFlushSeconds * drain_rate) {
    return true;
  }
  const auto set_bytes = static_cast<double>(pending_bytes + get_competitors().pending_bytes);
  if (are_disks_saturated() && set_bytes >= kMinOverflowSeconds * get_typical_disk_rate() * kMaxDataCount) {
    return true;
  }
  return get_highest_used_fraction(list_own_holders()) > 0.5;
}

// One small disk that is full leaves the set its space.
bool HolderSelector::is_nearly_full(const std::vector<NodeId>& holders) const {
  const auto is_holder_full = [this](NodeId holder) {
    return get_highest_used_fraction({holder}) >= kNearlyFullFraction;
  };
  return 2 * std::ranges::count_if(holders, is_holder_full) > std::ssize(holders);
}

double HolderSelector::get_highest_used_fraction(const std::vector<NodeId>& holders) const {
  double fraction = 0;
  for (const NodeId holder : holders) {
    if (const auto report = client_.find_report(holder)) {
      fraction = std::max(fraction, get_used_fraction(report->status));
    }
  }
  return fraction;
}

double HolderSelector::get_total_used_fraction(const std::vector<NodeId>& holders) const {
  double used_bytes = 0;
  double capacity_bytes = 1;
  for (const NodeId holder : holders) {
    if (const auto report = client_.find_report(holder)) {
      capacity_bytes += static_cast<double>(report->status.capacity_bytes());
      used_bytes += get_used_fraction(report->status) * static_cast<double>(report->status.capacity_bytes());
    }
  }
  return used_bytes / capacity_bytes;
}

// Another set costs two TLS handshakes with each of its nodes, and delays its own writers if it is as busy as this one.
bool HolderSelector::poll_overflow_set(uint32_t set_index, uint64_t pending_bytes, double drain_rate) {
  const TimePoint now = client_.get_clock().now();
  const auto admitted = overflow_times_.find(set_index);
  const bool is_admitted = admitted != overflow_times_.end() && now - admitted->second < kStatusLifetime;
  if (!is_admitted && !needs_other_sets(pending_bytes, drain_rate)) {
    return false;
  }
  const std::vector<NodeId> holders = get_layout(set_index).get_writable_nodes();
  if (2 * sum_writers(holders).pending_bytes > pending_bytes + get_competitors().pending_bytes) {
    return false;
  }
  if (!is_admitted) {
    const NodeId sampled_holder = holders[mix_bits(to_index(client_.get_self())) % holders.size()];
    client_.ping_holder(sampled_holder).detach();
    const std::optional<wire::HolderStatus> status = find_recent_status(sampled_holder);
    if (!status ||
        status->load_percent() > (status->is_writing() ? kMaxOverflowLoadPercent : kMaxSharedOverflowLoadPercent)) {
      return false;
    }
  }
  overflow_times_[set_index] = now;
  return true;
}

void HolderSelector::record_disk_latency(Duration latency) {
  disk_latency_ = latency;
  disk_latency_time_ = client_.get_clock().now();
}

HolderSelector::Space HolderSelector::check_space(NodeId holder, uint64_t size) {
  const TimePoint now = client_.get_clock().now();
  Load& load = loads_[holder];
  const auto report = client_.find_report(holder);
  if (load.last_refusal_time && (!report || report->time <= *load.last_refusal_time)) {
    return Space::kUncertain;
  }
  if (!report) {
    return Space::kSufficient;
  }
  const uint64_t free_bytes = report->status.free_bytes();
  if (load.free_bytes_when_full ? free_bytes > *load.free_bytes_when_full + size : free_bytes < size) {
    load.free_bytes_when_full = load.free_bytes_when_full ? std::nullopt : std::optional(free_bytes);
    space_change_time_ = now;
  }
  // A refusal would leave the other fragments of the stripe as garbage.
  if (free_bytes >= size + load.relayed_bytes + client_.get_open_writes(holder).byte_count) {
    return Space::kSufficient;
  }
  const bool is_settled = report->time >= space_change_time_ + kSpaceSettlingTime &&
                          now - report->time <= kFullStatusLifetime && !report->status.is_reclaiming();
  return free_bytes < size && is_settled ? Space::kFull : Space::kUncertain;
}

bool HolderSelector::is_excluded(NodeId holder) {
  return client_.is_suspected(holder) || client_.get_clock().now() < loads_[holder].excluded_until;
}

bool HolderSelector::poll_full_holders(std::vector<NodeId> holders, uint64_t size) {
  std::erase_if(holders,
                [&](NodeId holder) { return is_excluded(holder) || check_space(holder, size) != Space::kUncertain; });
  for (const NodeId holder : holders) {
    client_.refresh_status(holder);
  }
  return !holders.empty();
}

std::optional<HolderSelector::Choice> HolderSelector::choose_in_set(uint32_t set_index, uint32_t page_count,
                                                                    double default_rate) {
  const Layout& layout = get_layout(set_index);
  const uint32_t min_width = std::min(kMaxParityCount + 1, layout.get_node_count());
  const double highest_used_fraction = get_highest_used_fraction(layout.get_writable_nodes());
  const WriterLag lag = compare_writers(layout.get_writable_nodes(), default_rate);
  // A narrower stripe has larger fragments, for which fewer holders may have space.
  for (uint32_t width = std::popcount(layout.writable_slots); width >= min_width;) {
    const StripeShape shape = StripeShape::fit(page_count, width);
    std::vector<Candidate> candidates;
    const uint64_t size = shape.get_full_block_count() * kPageSize;
    uint32_t usable_count = 0;
    for (SlotMask slots = layout.writable_slots; slots != 0; slots &= slots - 1) {
      const uint32_t slot = std::countr_zero(slots);
      if (const auto cost = estimate_cost_seconds(layout.members[slot], size, default_rate)) {
        const auto report = client_.find_report(layout.members[slot]);
        const bool is_slow = report && (report->status.write_rate() < kSlowDiskFraction * default_rate ||
                                        is_straggling(layout.members[slot]));
        const bool is_avoidable = report && highest_used_fraction < kNearlyFullFraction &&
                                  get_used_fraction(report->status) > highest_used_fraction - kMaxAvoidedFraction;
        const double cost_seconds = *cost + (is_slow ? kSlowDiskPenaltySeconds : 0);
        candidates.push_back({cost_seconds + (is_avoidable ? get_lag_penalty_seconds(layout.members[slot], lag) : 0),
                              slot, cost_seconds});
        usable_count += is_slow && is_avoidable ? 0 : 1;
      }
    }
    width = std::max(usable_count, std::min(min_width, static_cast<uint32_t>(candidates.size())));
    if (width >= shape.get_width()) {
      std::ranges::sort(candidates);
      SlotMask chosen_slots = 0;
      double cost_seconds = 0;
      for (const Candidate& candidate : std::span(candidates).first(shape.get_width())) {
        chosen_slots |= to_mask(candidate.slot);
        cost_seconds = std::max(cost_seconds, candidate.cost_seconds);
      }
      return Choice{make_group(set_index, chosen_slots), shape.get_width(), cost_seconds,
                    get_total_used_fraction(layout.get_writable_nodes())};
    }
    if (poll_full_holders(layout.get_writable_nodes(), size)) {
      count_probe<"store.stripe_awaits_space">();
      break;
    }
  }
  return std::nullopt;
}

std::optional<double> HolderSelector::estimate_cost_seconds(NodeId holder, uint64_t size, double default_rate) {
  const TimePoint now = client_.get_clock().now();
  const Load load = loads_[holder];
  if (is_excluded(holder)) {
    return std::nullopt;
  }
  // A holder that is not chosen sends no replies, so its recovery must be polled.
  if (check_space(holder, size) != Space::kSufficient) {
    client_.ping_holder(holder).detach();
    return std::nullopt;
  }
  // The random part breaks ties, so that writers with equal knowledge do not choose the same holders.
  const double fragment_count = 1 + static_cast<double>(random_() % 1024) / 2048;
  // A slow holder has not replied lately, so only the wait for it shows its backlog.
  const HolderClient::OpenWrites writes = client_.get_open_writes(holder);
  const double bytes =
      static_cast<double>(load.relayed_bytes + writes.byte_count) + fragment_count * static_cast<double>(size);
  const std::optional<HolderClient::Report> report = client_.find_report(holder);
  if (!report) {
    return to_seconds(writes.longest_wait) + bytes / default_rate;
  }
  const wire::HolderStatus& status = report->status;
  const double age_seconds = to_seconds(now - report->time);
  if (status.write_rate() < default_rate / 2 && age_seconds > 1) {
    client_.ping_holder(holder).detach();
  }
  // The other writers probably refill their backlog, so it is assumed to drain at half the disk's rate.
  const double backlog_seconds = static_cast<double>(status.backlog_bytes()) / status.write_rate() - age_seconds / 2;
  const double used_ratio = get_used_fraction(status) / std::max(1 - get_used_fraction(status), 1e-3);
  return std::max(to_seconds(writes.longest_wait), backlog_seconds) +
         (bytes + kHalfFullDiskPenalty * used_ratio * static_cast<double>(size)) / status.write_rate();
}

std::optional<NodeId> HolderSelector::choose_relay(const std::vector<NodeId>& holders, uint64_t pending_bytes) {
  std::vector<NodeId> idle_holders;
  size_t writing_count = 0;
  for (const NodeId holder : holders) {
    const std::optional<wire::HolderStatus> status = find_recent_status(holder);
    if (!status) {
      continue;
    }
    if (static_cast<double>(status->pending_page_count()) * kPageSize >=
        kMaxRelayPendingFraction * static_cast<double>(pending_bytes)) {
      ++writing_count;
    } else if (client_.get_clock().now() >= loads_[holder].next_relay_time) {
      idle_holders.push_back(holder);
    }
  }
  // With fewer than two idle nodes for each writer, the relays' links would be a narrower limit than the writers'.
  if (idle_holders.empty() || idle_holders.size() < 2 * writing_count) {
    return std::nullopt;
  }
  std::ranges::rotate(idle_holders, idle_holders.begin() + static_cast<ptrdiff_t>(random_() % idle_holders.size()));
  // Only several writers together can overload the link of a relay.
  if (writing_count == 0) {
    return idle_holders.front();
  }
  return std::ranges::min(idle_holders, {}, [this](NodeId holder) { return loads_[holder].relaying_count; });
}

void HolderSelector::add_load(NodeId relay, const StripePlacement& stripe) {
  ++loads_[relay].relaying_count;
  for (const NodeId holder : stripe.holders) {
    loads_[holder].relayed_bytes += stripe.shape.get_full_block_count() * kPageSize;
  }
}

void HolderSelector::remove_load(NodeId relay, const StripePlacement& stripe) {
  --loads_[relay].relaying_count;
  for (const NodeId holder : stripe.holders) {
    loads_[holder].relayed_bytes -= stripe.shape.get_full_block_count() * kPageSize;
  }
}

void HolderSelector::record_relay_latency(NodeId relay, Duration latency) {
  if (latency >= kMinSlowRelayLatency && latency / kSlowRelayFactor >= relay_latency_) {
    exclude_relay(relay);
  } else {
    relay_latency_ = latency;
  }
}

void HolderSelector::exclude_relay(NodeId relay) {
  loads_[relay].next_relay_time = client_.get_clock().now() + kSlowRelayExclusionDuration;
}

// A holder with a slow link answers pings and reports a fast disk, so only its stripes show the fault.
void HolderSelector::record_straggler(NodeId holder) {
  const TimePoint now = client_.get_clock().now();
  Load& load = loads_[holder];
  if (!load.first_straggle_time || now - load.straggling_end_time > kMaxStraggleGap) {
    load.first_straggle_time = now;
  }
  const Duration duration = now - *load.first_straggle_time;
  load.straggling_end_time =
      now +
      (duration < kMinStraggleDuration ? 0s : std::min(kMaxStragglerAvoidance, kStragglerAvoidanceFactor * duration));
}

bool HolderSelector::is_straggling(NodeId holder) {
  return client_.get_clock().now() < loads_[holder].straggling_end_time;
}

void HolderSelector::record_failure(const wire::FragmentOutcome& outcome) {
  const auto code = static_cast<ErrorCode>(outcome.error_code());
  const TimePoint now = client_.get_clock().now();
  if (code == ErrorCode::kTimeout) {
    // A holder whose disk hangs still answers pings, which end a suspicion, so it is excluded for as long as it has
    // hung.
    if (const Duration wait = client_.get_open_writes(outcome.holder()).longest_wait; wait >= kMinHangDuration) {
      loads_[outcome.holder()].excluded_until = now + wait;
    }
    client_.suspect_holder(outcome.holder());
    record_straggler(outcome.holder());
    return;
  }
  Load& load = loads_[outcome.holder()];
  bool is_faulty = code != ErrorCode::kConflict;  // A conflict is this node's old map.
  if (code == ErrorCode::kNoSpace) {
    if (!load.last_refusal_time || now - *load.last_refusal_time > kMaxRefusalGap) {
      load.first_refusal_time = now;
    }
    load.last_refusal_time = now;
    is_faulty = now - load.first_refusal_time > kExclusionDuration;  // It keeps reporting space that it lacks.
  }
  if (is_faulty) {
    load.excluded_until = now + kExclusionDuration;
  }
}

double HolderSelector::get_typical_disk_rate() const {
  std::vector<double> rates;
  for (const NodeId holder : list_own_holders()) {
    if (const auto report = client_.find_report(holder)) {
      rates.push_back(report->status.write_rate());
    }
  }
  if (rates.empty()) {
    return storage_.get_write_rate();
  }
  std::ranges::sort(rates);
  return std::min(rates[rates.size() / 2], std::reduce(rates.begin(), rates.end()) / static_cast<double>(rates.size()));
}

double HolderSelector::get_total_disk_rate(double drain_rate) const {
  const double default_rate = get_typical_disk_rate();
  double total_rate = 0;
  for (const uint32_t set_index : std::span(set_order_).first(count_competing_sets(drain_rate))) {
    std::vector<double> rates;
    for (const NodeId holder : get_layout(set_index).get_writable_nodes()) {
      const auto report = client_.find_report(holder);
      if (holder == client_.get_self()) {
        rates.push_back(storage_.get_write_rate());
      } else if (!client_.is_suspected(holder)) {
        rates.push_back(report ? report->status.write_rate() : default_rate);
      }
    }
    total_rate += compute_set_rate(std::move(rates));
  }
  return total_rate > 0 ? total_rate : default_rate;
}

uint32_t HolderSelector::get_data_count() const {
  return get_full_shape(std::max<size_t>(1, list_own_holders().size())).data_count;
}

}  // namespace floe::store
