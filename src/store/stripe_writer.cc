#include "store/stripe_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/async_select.h"
#include "base/probe.h"
#include "base/rate_limiter.h"

namespace floe::store {
namespace {

/// A full stripe takes at most this long on one disk, and on the writer's link.
constexpr double kFragmentSeconds = 0.022;
constexpr double kStripeSeconds = 0.022;
constexpr uint64_t kMinStripesPerWindow = 8;
constexpr uint32_t kMinFragmentBlockCount = 4;
constexpr uint32_t kMaxFragmentBlockCount = 128;
/// A stripe takes more pages while they compress. If the next ones do not, it is at most this many times too large.
constexpr double kMaxCapacityFactor = 2;

constexpr uint64_t kLongFlushStripeCount = 16;
/// The nodes start the flush of a cut within about this time of each other.
constexpr Duration kFlushStartSpread = 20ms;

constexpr Duration kMinLoggedFlushDuration = 1s;

constexpr Duration kMinStragglerDelay = 300ms;
/// An abandoned stripe is garbage until the next stop point, so nearly full disks wait longer for a straggler.
constexpr double kFullDiskStragglerFactor = 8;
/// A relay straggles once it has taken this many times as long as other stripes, or as the delay for its holders.
constexpr int kRelayStragglerFactor = 3;
constexpr Duration kRelayCheckInterval = 50ms;
constexpr Duration kWriteRetryDelay = 20ms;
constexpr uint32_t kMaxBackoffExponent = 5;
/// A link counts as the limit of a flush that needs this fraction of its rate.
constexpr double kLinkLimitedFraction = 0.9;

constexpr size_t kProbePeerCount = 4;
/// A verification passes at this fraction of its rate. The margin of the flush time covers the rest.
constexpr double kMinVerifiedFraction = 0.65;
constexpr double kMaxVerifiedGrowth = 8;
/// A verified node that is this many times faster alone than with all others shares a bottleneck with them.
constexpr double kMaxUnverifiedGrowth = 2;
/// A probe confirms a slow flush if it is this many times slower than the path rate, or less than that much faster
/// than the flush.
constexpr double kSlowLinkFactor = 4;
/// A flush shares a link with at most about this many others. A lower rate is that of a stall.
constexpr double kMaxLinkSharerCount = 32;
constexpr Duration kSlowdownLifetime = 1min;

uint32_t count_stripe_pages(const Buffer& pages) {
  FLOE_CHECK(pages.size() % kPageSize == 0 && !pages.empty() && pages.size() <= kMaxStripePageCount * kPageSize,
             "{} bytes", pages.size());
  return static_cast<uint32_t>(pages.size() / kPageSize);
}

}  // namespace

StripeWriter::StripeWriter(HolderClient& client, const wire::Router& router, Random& random, ComputePool& compute,
                           const Placement& placement, const FragmentStorage& storage, Generation generation)
    : client_(client),
      clock_(client.get_clock()),
      router_(router),
      random_(random),
      compute_(compute),
      placement_(placement),
      storage_(storage),
      generation_(generation),
      selector_(client, random, placement, storage),
      window_(router),
      prober_(client, window_),
      compressor_(clock_, compute) {}

std::vector<NodeId> StripeWriter::update_placement() {
  selector_.update_set_order();
  return selector_.list_own_holders();
}

void StripeWriter::set_epoch(Epoch epoch) {
  FLOE_CHECK(epoch <= kMaxEpoch && epoch >= epoch_.value_or(0), "epoch {} follows {}", epoch, epoch_.value_or(0));
  if (epoch != epoch_) {
    epoch_ = epoch;
    // A random start makes it unlikely that a node that restarts within an epoch repeats an id.
    sequence_ = random_() % (get_max_sequence(epoch) * 2 / 3);
  }
}

void StripeWriter::set_pending_page_count(uint64_t page_count) {
  const bool was_idle = window_.get_pending_bytes() == 0;
  window_.set_pending_bytes(page_count * kPageSize);
  if (trace_ && (was_idle || window_.get_pending_bytes() == 0)) {
    if (trace_->get_stripe_count() >= kLongFlushStripeCount && trace_->get_duration() >= kMinLoggedFlushDuration) {
      spdlog::info("{}", trace_->format_summary(window_.get_stall_time()));
    }
    trace_.reset();
  }
  // The first stripes may be acknowledged only after the disks have served a window of every other writer.
  if (was_idle && page_count >= kLongFlushStripeCount * get_stripe_capacity()) {
    sleep_for(clock_, kFlushStartSpread).then(guard([this](const Result<>& /*result*/) {
      ping_own_holders().detach();
    }));
  }
}

FlushTrace& StripeWriter::get_trace() {
  return trace_ ? *trace_ : trace_.emplace(clock_.now(), window_.get_stall_time());
}

Future<> StripeWriter::ping_own_holders() {
  std::vector<Future<>> pings;
  for (const NodeId holder : selector_.list_own_holders()) {
    pings.push_back(client_.ping_holder(holder));
  }
  co_await wait_for_all(std::move(pings));
  window_.set_competitors(selector_.get_competitors());
  co_return Ok{};
}

uint64_t StripeWriter::get_full_stripe_size() const {
  const uint32_t data_count = selector_.get_data_count();
  const double disk_size = selector_.get_typical_disk_rate() * kFragmentSeconds * data_count;
  const double size = std::min({disk_size, window_.get_path_rate().value_or(get_disk_rate()) * kStripeSeconds,
                                static_cast<double>(window_.get_size_limit()) / kMinStripesPerWindow});
  const double block_count =
      std::clamp<double>(size / kPageSize / data_count, kMinFragmentBlockCount, kMaxFragmentBlockCount);
  return static_cast<uint64_t>(block_count) * data_count * kPageSize;
}

uint32_t StripeWriter::get_stripe_capacity() const {
  const uint64_t full_size = get_full_stripe_size();
  const auto scaled_size =
      static_cast<uint64_t>(static_cast<double>(full_size) * std::min(compressor_.get_ratio(), kMaxCapacityFactor));
  return static_cast<uint32_t>(
      std::max(full_size, std::min(scaled_size, window_.get_size_limit() / kMinStripesPerWindow)) / kPageSize);
}

Future<wire::Location> StripeWriter::write_pages(Buffer pages) {
  const uint64_t page_count = count_stripe_pages(pages);
  if (!is_compression_enabled_) {
    get_trace().add_page_bytes(pages.size());
    co_return co_await write_page_blocks(std::move(pages));
  }
  const uint64_t full_size = get_full_stripe_size();
  const uint64_t expected_size = page_count * full_size / get_stripe_capacity();
  const StripeCompressor::Path path{get_drain_rate(), window_.get_in_flight_bytes(), !storage_.is_flush_urgent()};
  window_.add_reservation(expected_size, full_size);
  const TimePoint start = clock_.now();
  const std::optional<Buffer> blocks = co_await compressor_.compress_pages(pages, path);
  get_trace().add_compression_time(clock_.now() - start);
  window_.remove_reservation(expected_size);
  if (!blocks) {
    get_trace().add_page_bytes(pages.size());
    co_return co_await write_page_blocks(std::move(pages));
  }
  pages = Buffer();
  co_return co_await write_compressed_pages(*blocks, page_count);
}

Future<std::optional<Buffer>> StripeWriter::compress_pages(Buffer pages, std::shared_ptr<ArenaAllocator> allocator) {
  if (!is_compression_enabled_) {
    return std::optional<Buffer>();
  }
  return compressor_.compress_pages_ahead(std::move(pages), std::move(allocator));
}

Future<wire::Location> StripeWriter::write_compressed_pages(Buffer blocks, uint64_t page_count) {
  get_trace().add_page_bytes(page_count * kPageSize);
  if (blocks.empty()) {
    count_probe<"store.zero_stripe">();
    co_return wire::Location();
  }
  const wire::Location stripe = co_await write_page_blocks(std::move(blocks), page_count);
  co_return advance_location(stripe, compute_density(stripe.stripe_page_count(), page_count) * kMaxStripePageCount);
}

Future<wire::Location> StripeWriter::write_page_blocks(Buffer blocks, uint64_t raw_page_count) {
  const wire::Location stripe = co_await write_blocks(blocks, raw_page_count);
  on_written_(stripe, std::move(blocks));
  co_return stripe;
}

Future<wire::Location> StripeWriter::write_blocks(Buffer blocks, uint64_t raw_page_count) {
  const uint32_t page_count = count_stripe_pages(blocks);
  window_.add_stripe(blocks.size(), get_full_stripe_size());
  for (uint32_t attempt_index = 0;;) {
    const std::optional<wire::Location> stripe = open_stripe(page_count);
    if (!stripe) {
      co_await sleep_for(clock_, kWriteRetryDelay);
      continue;
    }
    auto completion = co_await attempt_write(*stripe, blocks, attempt_index).as_result();
    if (completion) {
      completion->page_byte_count = std::max<uint64_t>(raw_page_count, page_count) * kPageSize;
      selector_.record_disk_latency(completion->disk_latency);
      get_trace().add_stripe(clock_.now(), *completion, window_.get_in_flight_bytes());
      window_.complete_stripe(*completion);
      window_.set_competitors(selector_.get_competitors());
      stripe_latency_ = std::max(completion->latency, stripe_latency_ - stripe_latency_ / 8);
      has_abandoned_relay_ = false;
      if (window_.get_slow_rate()) {
        adopt_slow_rate().detach();
      }
      start_requested_probe();
      co_return *stripe;
    }
    count_probe<"store.rewritten_stripe">();
    close_stripe(*stripe);
    co_await sleep_for(clock_, kWriteRetryDelay * (1 << attempt_index));
    attempt_index = std::min(attempt_index + 1, kMaxBackoffExponent);
  }
}

std::optional<wire::Location> StripeWriter::open_stripe(uint32_t page_count) {
  if (!epoch_ || sequence_ == get_max_sequence(*epoch_)) {
    return std::nullopt;
  }
  const std::optional<uint32_t> group =
      selector_.choose_group(page_count, window_.get_path_rate().value_or(0), window_.get_pending_bytes());
  if (!group) {
    return std::nullopt;
  }
  const StripeId id = make_stripe_id(*epoch_, client_.get_self(), ++sequence_);
  return open_stripes_[id] = wire::Location(id, *group, static_cast<uint16_t>(page_count), 0);
}

Future<WriteWindow::Completion> StripeWriter::attempt_write(wire::Location stripe, Buffer pages,
                                                            uint32_t attempt_index) {
  const Layout& layout = placement_.sets[get_set_index(stripe)].back();
  const StripePlacement target = layout.locate_stripe(stripe);
  ScatterRequest request{.payload = pages};
  request.message.stripe = stripe;
  request.message.layout_version = layout.version;
  request.message.data_count = static_cast<uint8_t>(target.shape.data_count);
  request.message.holders = target.holders;

  const TimePoint start = clock_.now();
  const std::optional<NodeId> relay = attempt_index == 0 ? choose_relay(request) : std::nullopt;
  // Abandoning a straggler helps only if a stripe can do without it. The delay grows so that some attempt completes.
  if (std::popcount(layout.writable_slots) > static_cast<int>(kMaxParityCount + 1)) {
    request.message.straggler_seconds = get_straggler_seconds(relay.has_value()) * (1 << attempt_index);
    request.message.straggler_seconds *= selector_.is_nearly_full(target.holders) ? kFullDiskStragglerFactor : 1;
  }
  auto encode = [request, is_relayed = relay.has_value()]() -> Result<std::vector<Blocks>> {
    return make_fragments(request, is_relayed);
  };
  // Meanwhile the next stripes choose their holders.
  selector_.add_load(relay.value_or(client_.get_self()), target);
  std::vector<Blocks> fragments = co_await compute_.run_if_large<std::vector<Blocks>>(pages.size(), std::move(encode));
  selector_.remove_load(relay.value_or(client_.get_self()), target);
  const TimePoint send_time = clock_.now();
  get_trace().add_encoding_time(send_time - start);
  if (relay) {
    request.message.checksums = list_checksums(fragments);
  }
  Future<wire::ScatterReportT> pending =
      relay ? relay_stripe(*relay, target, std::move(request))
            : scatter_stripe(client_, generation_, request.message, std::move(fragments));
  const auto report = co_await pending.as_result();
  if (!report) {
    get_trace().add_attempt(relay.value_or(client_.get_self()), clock_.now() - start, relay.has_value(), false);
    co_return report.error();
  }
  WriteWindow::Completion completion{pages.size(), clock_.now() - start};
  completion.disk_latency = from_seconds(std::min(to_seconds(completion.latency), std::max(0.0, report->disk_seconds)));
  std::vector<NodeId> unsynced_holders = target.holders;
  for (const wire::FragmentOutcome& outcome : report->outcomes) {
    if (outcome.error_code() == 0) {
      std::erase(unsynced_holders, outcome.holder());
      completion.batch_duration +=
          std::chrono::milliseconds(outcome.status().batch_milliseconds()) / std::ssize(target.holders);
      completion.is_contended |= outcome.status().backlog_bytes() != 0;
    } else if (target.find_fragment_index(outcome.holder())) {
      selector_.record_failure(outcome);
    }
  }
  if (!report->outcomes.empty()) {
    get_trace().add_attempt(report->outcomes.back().holder(), completion.latency, relay.has_value(),
                            unsynced_holders.empty());
  }
  if (!unsynced_holders.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} did not sync its fragment", unsynced_holders.front());
  }
  has_waited_for_link_ = clock_.now() - send_time > 2 * completion.disk_latency;
  co_return completion;
}

// A fragment that this node sends may wait behind whole stripes for a relay, on a connection that gets only a share of
// the link. That is no fault of its holder.
double StripeWriter::get_straggler_seconds(bool is_relayed) const {
  const double queue_seconds = is_relayed || !probed_link_rate_
                                   ? 0
                                   : static_cast<double>(window_.get_in_flight_bytes()) / get_probed_link_rate();
  return std::max(to_seconds(kMinStragglerDelay), 2 * (queue_seconds + to_seconds(client_.get_round_trip())));
}

// A relay adds a hop and nearly doubles the cluster's traffic, so it is for a queue of stripes on a limiting link.
std::optional<NodeId> StripeWriter::choose_relay(const ScatterRequest& request) {
  // The path rate of a relayed flush can match the disks', although the link could not carry the parity too.
  const double amplification = static_cast<double>(request.message.holders.size()) / request.message.data_count;
  // Disks that share a device or a network are slower together than the sum of their rates, which only stripes show.
  const double rate = window_.has_sampled_path() ? *window_.get_path_rate() / kLinkLimitedFraction : get_disk_rate();
  const bool is_link_limited =
      has_waited_for_link_ || get_probed_link_rate() < amplification * std::min(rate, get_disk_rate());
  if (!is_link_limited || !router_.get_network().has_own_link() ||
      window_.get_in_flight_bytes() <= request.payload.size() || request.message.holders.size() <= kMaxParityCount) {
    return std::nullopt;
  }
  // A congested path needs smaller calls than a whole stripe.
  if (client_.get_upload_window().get_size() < 2 * request.payload.size()) {
    return std::nullopt;
  }
  return selector_.choose_relay(request.message.holders, window_.get_pending_bytes());
}

Future<wire::ScatterReportT> StripeWriter::relay_stripe(NodeId relay, StripePlacement target, ScatterRequest request) {
  count_probe<"store.relayed_stripe">();
  selector_.add_load(relay, target);
  CongestionWindow& upload_window = client_.get_upload_window();
  const uint64_t size = request.payload.size();
  co_await upload_window.admit_call(relay, request.message.stripe.stripe(), size);
  const TimePoint start = clock_.now();
  const Duration min_delay = std::max(kMinStragglerDelay, from_seconds(request.message.straggler_seconds));
  const auto open_call = std::make_shared<Ok>();
  auto check = [this, relay, start, min_delay, weak_call = std::weak_ptr(open_call)] {
    return check_relay_progress(relay, start, min_delay, weak_call);
  };
  Future<wire::ScatterReportT> call =
      client_.call<wire::ScatterReportT>(relay, request, generation_, 2 * kWriteTimeout);
  Result<wire::ScatterReportT> report = co_await supervise_future(*this, std::move(call), std::move(check)).as_result();
  upload_window.finish_call(size, report ? std::optional(clock_.now() - start) : std::nullopt);
  selector_.remove_load(relay, target);
  if (report) {
    selector_.record_relay_latency(relay, clock_.now() - start);
    for (const wire::FragmentOutcome& outcome : report->outcomes) {
      if (outcome.error_code() == 0 && target.find_fragment_index(outcome.holder())) {
        client_.record_status(outcome.holder(), outcome.status());
      }
    }
  }
  co_return std::move(report);
}

Future<> StripeWriter::check_relay_progress(NodeId relay, TimePoint start, Duration min_delay,
                                            std::weak_ptr<void> open_call) {
  co_await sleep_for(clock_, std::max(kRelayCheckInterval, start + kRelayStragglerFactor * min_delay - clock_.now()));
  // While the window grows, a stripe waits longer for this node's link than the completed ones have.
  const Duration max_latency = kRelayStragglerFactor * std::max(stripe_latency_, client_.get_round_trip()) +
                               from_seconds(get_straggler_seconds(false) / 2);
  if (open_call.expired() || has_abandoned_relay_ || clock_.now() - start < max_latency) {
    co_return Ok{};
  }
  count_probe<"store.straggling_relay">();
  has_abandoned_relay_ = true;
  selector_.exclude_relay(relay);
  co_return make_error(ErrorCode::kTimeout, "node {} has not relayed a stripe within {:.3g} s", relay,
                       to_seconds(clock_.now() - start));
}

Future<> StripeWriter::adopt_slow_rate() {
  double rate = *window_.get_slow_rate();
  if (clock_.now() >= slowdown_end_time_) {
    const std::vector<NodeId> peers = list_probe_peers(SIZE_MAX);
    // A freeze has no time for a probe.
    if (peers.empty() || storage_.is_flush_urgent() || std::exchange(is_confirming_slowdown_, true)) {
      co_return Ok{};
    }
    const double path_rate = *window_.get_path_rate();
    const std::optional<double> link_rate =
        co_await prober_.measure_sustained_rate(peers, count_spare_holders(), path_rate, false);
    is_confirming_slowdown_ = false;
    if (!link_rate || *link_rate > std::max(path_rate / kSlowLinkFactor, kSlowLinkFactor * rate)) {
      co_return Ok{};
    }
    rate = window_.get_slow_rate().value_or(rate);
    slow_link_rate_ = *link_rate;
    slowdown_end_time_ = clock_.now() + kSlowdownLifetime;
  }
  count_probe<"store.slow_flush_sampled">();
  window_.lower_path_rate(std::max(rate, slow_link_rate_ / kMaxLinkSharerCount));
  co_return Ok{};
}

void StripeWriter::set_checkpoint_active(bool is_active) {
  if (std::exchange(is_checkpoint_active_, is_active) == is_active) {
    return;
  }
  is_active ? window_.hold_path_rate(get_drain_rate()) : window_.release_path_rate();
  start_requested_probe();
}

void StripeWriter::start_requested_probe() {
  if (window_.get_unprobed_range() && !std::exchange(is_probing_for_window_, true)) {
    probe_link_for_window().detach();
  }
}

Future<> StripeWriter::probe_link_for_window() {
  const std::vector<NodeId> peers = list_probe_peers(SIZE_MAX);
  const double amplification = get_link_amplification();
  const WriteWindow::RateRange range = *window_.get_unprobed_range();
  // One low result may be a stall of a process, so it does not lower the path rate. A freeze has no time for a probe.
  const double min_rate = kMinVerifiedFraction * std::min(range.high, *window_.get_path_rate());
  double rate = 0;
  for (int attempt = 0; attempt < 2 && rate < min_rate && !peers.empty() && !storage_.is_flush_urgent(); ++attempt) {
    const std::optional<double> sample = co_await prober_.measure_sustained_rate(
        peers, count_spare_holders(), range.high * amplification, false, range.low * amplification);
    rate = std::max(rate, sample.value_or(0) / amplification);
    spdlog::info("a probe of the link attained {:.2f} of {:.2f} MB/s", rate / 1e6, range.high / 1e6);
  }
  is_probing_for_window_ = false;
  window_.set_link_rate(rate);
  co_return Ok{};
}

std::vector<wire::Location> StripeWriter::get_open_stripes() const {
  std::vector<wire::Location> stripes;
  for (const auto& [id, stripe] : open_stripes_) {
    stripes.push_back(stripe);
  }
  return stripes;
}

double StripeWriter::get_disk_rate() const {
  return selector_.get_total_disk_rate(window_.get_path_rate().value_or(0));
}

double StripeWriter::get_probed_link_rate() const {
  return apply_rate_limit(probed_link_rate_.value_or(0), router_.get_network().get_rate_limit());
}

double StripeWriter::get_drain_rate() const {
  // Until the link is measured, it is assumed to be no faster than one disk.
  const double rate = std::min(get_disk_rate(), window_.get_path_rate().value_or(selector_.get_typical_disk_rate()));
  if (window_.has_sampled_path() || !probed_link_rate_ || is_holder() || selector_.get_data_count() == kMaxDataCount) {
    return rate;
  }
  // Only stripes can show that relays relieve the link, and a battery node may have to flush before they do. The margin
  // of the flush time covers the parity of full stripes, but not that of narrow ones.
  return std::min(rate, get_probed_link_rate() / get_link_amplification());
}

bool StripeWriter::is_holder() const {
  return std::ranges::count(selector_.list_own_holders(), client_.get_self()) != 0;
}

// The fragments on this node's own disk do not cross the link.
double StripeWriter::get_link_amplification() const {
  const size_t holder_count = selector_.list_own_holders().size();
  const StripeShape shape = StripeShape::fit(kMaxStripePageCount, static_cast<uint32_t>(holder_count));
  const double local_fraction = is_holder() ? 1 / static_cast<double>(holder_count) : 0;
  return static_cast<double>(shape.get_width()) / shape.data_count * (1 - local_fraction);
}

double StripeWriter::get_shared_drain_rate() const {
  const size_t holder_count = selector_.list_own_holders().size();
  if (!shared_link_rate_ || holder_count < 2) {
    return get_drain_rate();
  }
  const double link_rate = std::max(*shared_link_rate_, window_.has_sampled_path() ? *window_.get_path_rate() : 0);
  return std::min(get_drain_rate(),
                  apply_rate_limit(link_rate, router_.get_network().get_rate_limit()) / get_link_amplification());
}

// Each node sends to its successors in the set, so simultaneous probes load every link equally.
std::vector<NodeId> StripeWriter::list_probe_peers(size_t max_count) {
  std::vector<NodeId> peers = selector_.list_own_holders();
  std::erase_if(peers, [this](NodeId peer) { return peer == client_.get_self() || client_.is_suspected(peer); });
  peers.resize(std::min(peers.size(), max_count));
  return peers;
}

size_t StripeWriter::count_spare_holders() const {
  const size_t holder_count = selector_.list_own_holders().size();
  if (holder_count >= kMaxDataCount + 2 * kMaxParityCount) {
    return kMaxParityCount;
  }
  return holder_count > kMaxParityCount + 1 ? 1 : 0;
}

Future<> StripeWriter::probe_drain_rate() {
  co_await ping_own_holders();
  const std::optional<double> rate = co_await prober_.measure_rate(list_probe_peers(kProbePeerCount));
  if (rate) {
    window_.set_path_rate(*rate);
    probed_link_rate_ = shared_link_rate_ = rate;
  }
  co_return Ok{};
}

// Stripes measure the whole path, so a probe never overrides them.
Future<> StripeWriter::refine_drain_rate(bool is_simultaneous) {
  if (window_.has_sampled_path() && !is_simultaneous) {
    co_return Ok{};
  }
  const double known_rate = (is_simultaneous ? shared_link_rate_ : probed_link_rate_).value_or(0);
  // A probe waits for its slowest peer, so a node that probes alone takes other peers each time.
  std::vector<NodeId> peers = list_probe_peers(SIZE_MAX);
  if (!is_simultaneous && !peers.empty()) {
    std::ranges::rotate(peers,
                        peers.begin() + static_cast<ptrdiff_t>(kProbePeerCount * ++lone_probe_count_ % peers.size()));
  }
  peers.resize(std::min(peers.size(), kProbePeerCount));
  const std::optional<double> rate = co_await prober_.find_higher_rate(std::move(peers), known_rate);
  if (rate && is_simultaneous) {
    shared_link_rate_ = rate;
  }
  if (rate > probed_link_rate_ && !window_.has_sampled_path()) {
    count_probe<"store.link_rate_raised">();
    if (sustained_link_rate_ > 0 && *rate > kMaxUnverifiedGrowth * shared_link_rate_.value_or(*rate)) {
      is_path_shared_ = true;
    }
    if (!is_path_shared_) {
      window_.set_path_rate(*rate);
    }
    probed_link_rate_ = rate;
  }
  co_return Ok{};
}

Future<> StripeWriter::verify_drain_rate(double required_rate, bool is_retry) {
  const std::vector<NodeId> peers = list_probe_peers(SIZE_MAX);
  if (peers.empty() || !probed_link_rate_ || !(required_rate > 0)) {
    co_return Ok{};
  }
  const size_t spare_count = count_spare_holders();
  const double amplification = get_link_amplification();
  const double path_rate = *window_.get_path_rate();
  const double link_rate = std::max(path_rate, is_path_shared_ ? get_probed_link_rate() : 0);
  required_rate = std::max(required_rate, is_path_shared_ ? kMaxVerifiedGrowth * path_rate : 0);
  window_.set_required_rate(required_rate);
  const double expected_rate = std::min(link_rate, amplification * std::min(required_rate, get_disk_rate()));
  const double min_rate = kMinVerifiedFraction * expected_rate;
  const bool is_lowered = is_path_shared_ && path_rate * amplification < kLinkLimitedFraction * expected_rate;
  // A low limit keeps the window too empty for stripes to raise the rate, so such a node probes beside them.
  const bool has_stripes = window_.get_in_flight_bytes() != 0;
  if ((is_retry || has_stripes) && !is_lowered) {
    co_return Ok{};
  }
  const bool may_lower = !is_retry && !has_stripes;
  double rate = 0;
  // One low result may be a stall of a process.
  for (int attempt = 0; attempt < (may_lower ? 2 : 1) && rate < min_rate; ++attempt) {
    const TimePoint start = clock_.now();
    const uint64_t initial_priority_bytes = router_.get_priority_byte_count();
    const std::optional<double> sample = co_await prober_.measure_sustained_rate(
        peers, spare_count, expected_rate, may_lower, is_retry ? path_rate * amplification : 0);
    if (!sample) {
      co_return Ok{};
    }
    // Page transfers may not cross a shared link, so they only keep a rate that a probe has attained before.
    const auto priority_bytes = static_cast<double>(router_.get_priority_byte_count() - initial_priority_bytes);
    const double total_rate = *sample + priority_bytes / to_seconds(clock_.now() - start + 1ms);
    sustained_link_rate_ = std::max(*sample, is_path_shared_ ? 0 : sustained_link_rate_);
    rate = std::clamp(std::min(total_rate, sustained_link_rate_), rate, expected_rate);
  }
  if ((may_lower && rate < min_rate) || (is_path_shared_ && rate / amplification > *window_.get_path_rate())) {
    spdlog::info("a verification of the link attained {:.2f} of {:.2f} MB/s", rate / 1e6, expected_rate / 1e6);
    is_path_shared_ = true;
    window_.set_path_rate(rate / amplification);
  }
  co_return Ok{};
}

}  // namespace floe::store
