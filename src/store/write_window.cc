#include "store/write_window.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rate_limiter.h"

namespace floe::store {
namespace {

constexpr Duration kTargetLatency = 400ms;
/// The target of a window above kLargeWindowSize, among kSaturatingWriterCount writers. If syncs are fast, a longer
/// queue adds no throughput, but each of its bytes takes new memory on the writer and on a holder.
constexpr Duration kLargeWindowTargetLatency = 50ms;
constexpr uint64_t kLargeWindowSize = uint64_t{16} << 20;
/// A disk's batches are full only if a stripe may wait for the batch before its own, and for its own.
constexpr double kTargetBatchCount = 2.5;
/// A writer that is behind its competitors has a longer target, by up to this factor, so that all finish together.
constexpr double kMaxTargetFactor = 1.2;
/// Below kTargetLatency it is longer by the cube of its weight, up to this factor. The others keep the disks' queues at
/// their own target, so a writer with a slow processor or link would otherwise have no time for its own stages.
constexpr double kMaxCatchUpFactor = 2.5;
/// One stripe for each stage: the writer's link, the relay's link and the disks.
constexpr double kPipelineStripeCount = 3;
/// The stripes that are sent before any holder has reported. Those that meet a slow disk are written twice.
constexpr double kInitialStripeCount = 2;
/// This many writers fill each other's pipelines.
constexpr size_t kSaturatingWriterCount = 8;
/// Among them, one with less than this fraction of the mean pending bytes sends one stripe at a time, if its window is
/// near the minimum.
constexpr double kMinorWriterWeight = 0.4;
constexpr Duration kIdleResetDelay = 1s;
constexpr Duration kMinSampleDuration = 800ms;
constexpr uint32_t kMinSampleStripeCount = 8;
/// A sample below this fraction of the path rate replaces it. Any other is averaged with it, as noise.
constexpr double kPathSlowdownFraction = 0.75;
/// Such a sample must last this long to replace an earlier one. A checkpoint's first seconds compete with the copies
/// and the faults of running tasks, and one node with a low dirty limit throttles a whole job.
constexpr Duration kMinSlowdownDuration = 3s;
constexpr Duration kThroughputPeriod = 2s;
/// A probe holds for this long. That doubles with each one that finds the link saturated, since it delays the stripes.
constexpr Duration kLinkRateLifetime = 5s;
constexpr uint32_t kMaxFutileProbeCount = 4;
/// A held rate ends once pages have become durable at under half of it for this long.
constexpr Duration kMaxHeldSlowdownDuration = 5s;
/// A dirty limit follows the rate only within a fifth.
constexpr double kRequiredRateMargin = 1.25;

void add_completion(WriteWindow::Completion& total, const WriteWindow::Completion& completion) {
  total.byte_count += completion.byte_count;
  total.page_byte_count += completion.page_byte_count;
  total.latency += completion.latency;
  total.disk_latency += completion.disk_latency;
  total.is_contended |= completion.is_contended;
}

bool is_limited_by_other_writers(const WriteWindow::Completion& total) {
  return total.is_contended && 2 * total.disk_latency > total.latency;
}

}  // namespace

void WriteWindow::set_size_limit(uint64_t byte_count) {
  size_limit_ = std::max<uint64_t>(byte_count, 1);
  capacity_.notify_all();
}

void WriteWindow::set_competitors(const Competitors& competitors) {
  const auto own_bytes = static_cast<double>(std::max<uint64_t>(1, get_pending_bytes()));
  const size_t writer_count = competitors.writer_count + 1;
  const double weight =
      own_bytes * static_cast<double>(writer_count) / (own_bytes + static_cast<double>(competitors.pending_bytes));
  target_factor_ = std::clamp(weight, 1 / kMaxTargetFactor, kMaxTargetFactor);
  catch_up_factor_ = std::min(weight * weight * weight, kMaxCatchUpFactor);
  is_saturated_ = writer_count >= kSaturatingWriterCount;
  min_stripe_count_ = kPipelineStripeCount * std::max(1.0, weight) - (is_saturated_ ? 1 : 0);
  if (is_saturated_ && weight < kMinorWriterWeight && stripe_count_ <= kPipelineStripeCount + 1) {
    stripe_count_ = min_stripe_count_ = 1;
  }
  capacity_.notify_all();
}

bool WriteWindow::is_warm() const { return clock_.now() - reset_time_ >= kTargetLatency; }

uint64_t WriteWindow::get_size() const {
  return std::min(size_limit_, static_cast<uint64_t>(std::max(stripe_count_, min_stripe_count_)) * stripe_size_);
}

Future<> WriteWindow::wait_for_capacity() {
  while (in_flight_bytes_ + reserved_bytes_ >= std::max<uint64_t>(1, get_size())) {
    const TimePoint start = clock_.now();
    co_await capacity_.wait();
    stall_time_ += clock_.now() - start;
  }
  co_return Ok{};
}

void WriteWindow::reset_if_idle() {
  if (in_flight_bytes_ == 0 && (stripe_count_ == 0 || clock_.now() - last_completion_time_ > kIdleResetDelay)) {
    stripe_count_ = kInitialStripeCount;
    min_stripe_count_ = 0;
    is_saturated_ = false;
    reset_time_ = link_rate_expiry_time_ = clock_.now();
    futile_probe_count_ = 0;
    if (held_rate_) {
      held_rate_->slowdown_start_time.reset();
    }
  }
}

void WriteWindow::add_reservation(uint64_t byte_count, uint64_t stripe_size) {
  reset_if_idle();
  stripe_size_ = stripe_size;
  reserved_bytes_ += byte_count;
}

void WriteWindow::remove_reservation(uint64_t byte_count) {
  reserved_bytes_ -= byte_count;
  capacity_.notify_all();
}

void WriteWindow::add_stripe(uint64_t byte_count, uint64_t stripe_size) {
  reset_if_idle();
  if (in_flight_bytes_ == 0 && clock_.now() - last_completion_time_ > 1ms) {
    sample_.reset();
    busy_period_ = {.start = clock_.now()};
  }
  if (held_rate_ && !held_rate_->slowdown_start_time) {
    held_rate_->slowdown_start_time = clock_.now();
  }
  stripe_size_ = stripe_size;
  in_flight_bytes_ += byte_count;
}

void WriteWindow::complete_stripe(const Completion& completion) {
  const bool is_window_full = capacity_.has_waiters() || in_flight_bytes_ >= get_size();
  const double step = std::min(1.0, static_cast<double>(completion.byte_count) / static_cast<double>(stripe_size_));
  const Duration min_target_latency =
      is_saturated_ && get_size() > kLargeWindowSize ? kLargeWindowTargetLatency : kTargetLatency;
  const double base_seconds =
      std::max(to_seconds(min_target_latency), kTargetBatchCount * to_seconds(completion.batch_duration));
  const double catch_up_seconds = std::min(catch_up_factor_ * base_seconds, to_seconds(kTargetLatency));
  const Duration target_latency = from_seconds(std::max(target_factor_ * base_seconds, catch_up_seconds));
  if (completion.latency > target_latency) {
    stripe_count_ = std::max(kInitialStripeCount, stripe_count_ - step / 2);
  } else if (is_window_full && get_size() < size_limit_) {
    stripe_count_ += completion.latency < target_latency * 3 / 4 ? step : step / stripe_count_;
  }
  in_flight_bytes_ -= completion.byte_count;
  last_completion_time_ = clock_.now();
  // Stripes that complete together find the window full only once, before the writer has refilled it.
  measure_path(completion, (is_window_full && reserved_bytes_ <= in_flight_bytes_) ||
                               2 * (in_flight_bytes_ + completion.byte_count) > get_size());
  measure_busy_period(completion);
  raise_path_rate_to_throughput(completion);
  check_held_rate();
  if (unconfirmed_rate_ && in_flight_bytes_ + reserved_bytes_ == 0) {
    path_rate_ = std::exchange(unconfirmed_rate_, std::nullopt);
    spdlog::info("the path to the holders has slowed to {:.2f} MB/s at the end of a flush", *path_rate_ / 1e6);
  }
  capacity_.notify_all();
}

void WriteWindow::measure_busy_period(const Completion& completion) {
  Completion& total = busy_period_.total;
  add_completion(total, completion);
  ++busy_period_.stripe_count;
  slow_rate_.reset();
  const Duration elapsed = clock_.now() - busy_period_.start;
  if (!path_rate_ || elapsed < kMinSlowdownDuration) {
    return;
  }
  // The stripes in flight may have crossed the link already.
  const double max_rate = static_cast<double>(total.byte_count + in_flight_bytes_) / to_seconds(elapsed);
  const bool has_waited_for_network =
      total.latency - total.disk_latency > std::max(total.disk_latency, kTargetLatency * busy_period_.stripe_count);
  if (!has_waited_for_network) {
    busy_period_ = {.start = clock_.now()};
  } else if (max_rate < kPathSlowdownFraction * *get_path_rate()) {
    slow_rate_ = max_rate;
  }
}

// The window grows until a queue has formed. Stripes that wait in one, or fill the largest window, show the rate
// itself.
WriteWindow::RateRange WriteWindow::get_rate_range(double stored_rate, const Completion& total,
                                                   uint32_t stripe_count) const {
  const double stored_fraction =
      static_cast<double>(total.byte_count) / static_cast<double>(std::max(total.page_byte_count, total.byte_count));
  const bool is_path_saturated =
      !is_limited_by_other_writers(total) && total.latency >= kTargetLatency * 3 / 4 * stripe_count;
  const bool has_filled_window =
      2 * stored_rate * to_seconds(total.latency) >= static_cast<double>(size_limit_ * stripe_count);
  if (stored_fraction > kPathSlowdownFraction || is_path_saturated || has_filled_window) {
    return {stored_rate, stored_rate};
  }
  return {stored_rate,
          std::max(stored_rate, std::min(stored_rate / stored_fraction, kRequiredRateMargin * required_rate_))};
}

std::optional<double> WriteWindow::choose_rate(RateRange range) {
  if (held_rate_ && !held_rate_->awaits_probe) {
    return range.low;  // The probe follows the checkpoint.
  }
  if (range.high > range.low && clock_.now() >= link_rate_expiry_time_) {
    unprobed_range_ = range;
    return std::nullopt;
  }
  return std::clamp(link_rate_, range.low, range.high);
}

void WriteWindow::set_link_rate(double bytes_per_second) {
  const bool is_futile = bytes_per_second <= std::exchange(unprobed_range_, std::nullopt).value_or(RateRange{}).low;
  link_rate_ = bytes_per_second;
  link_rate_expiry_time_ = clock_.now() + kLinkRateLifetime * (is_futile ? 1 << futile_probe_count_ : 1);
  futile_probe_count_ = is_futile ? std::min(futile_probe_count_ + 1, kMaxFutileProbeCount) : 0;
  if (held_rate_ && held_rate_->awaits_probe) {
    path_rate_ = std::max(*path_rate_, std::min({link_rate_, held_rate_->rate, held_rate_->max_page_rate}));
    held_rate_.reset();
  }
  const std::optional<RateRange> sample = std::exchange(deferred_sample_, std::nullopt);
  const std::optional<double> rate = sample ? choose_rate(*sample) : std::nullopt;
  if (!rate || *rate >= kPathSlowdownFraction * *path_rate_) {
    return;
  }
  if (in_flight_bytes_ + reserved_bytes_ == 0) {
    lower_path_rate(*rate);
  } else {
    unconfirmed_rate_ = rate;
  }
}

void WriteWindow::hold_path_rate(double bytes_per_second) {
  if (path_rate_) {
    held_rate_ = HeldRate{.rate = std::min(bytes_per_second, required_rate_)};
  }
}

void WriteWindow::release_path_rate() {
  if (held_rate_ && *path_rate_ < std::min(held_rate_->rate, held_rate_->max_page_rate)) {
    held_rate_->awaits_probe = true;
    unprobed_range_ = RateRange{*path_rate_, held_rate_->rate};
  } else {
    held_rate_.reset();
  }
}

void WriteWindow::check_held_rate() {
  if (held_rate_ && held_rate_->slowdown_start_time &&
      clock_.now() - *held_rate_->slowdown_start_time > kMaxHeldSlowdownDuration && *path_rate_ < held_rate_->rate) {
    spdlog::info("the checkpoint's pages became durable at under half of {:.2f} MB/s", held_rate_->rate / 1e6);
    held_rate_.reset();
  }
}

void WriteWindow::lower_path_rate(double bytes_per_second) {
  if (bytes_per_second < kPathSlowdownFraction * *path_rate_) {
    spdlog::info("the path to the holders has slowed to {:.2f} MB/s, as a probe confirms", bytes_per_second / 1e6);
  }
  path_rate_ = std::min(*path_rate_, bytes_per_second);
  has_sampled_path_ = true;
  slow_rate_.reset();
}

// A writer that waits for its compression never fills the window, and would otherwise keep a low rate for good.
void WriteWindow::raise_path_rate_to_throughput(const Completion& completion) {
  throughput_.byte_count += static_cast<int64_t>(completion.byte_count);
  add_completion(throughput_.total, completion);
  ++throughput_.stripe_count;
  const Duration elapsed = clock_.now() - throughput_.start;
  if (elapsed < kThroughputPeriod) {
    return;
  }
  const double rate = static_cast<double>(throughput_.byte_count) / to_seconds(elapsed);
  if (has_sampled_path_) {
    path_rate_ = std::max(*path_rate_, rate);
  }
  if (unconfirmed_rate_) {
    unconfirmed_rate_ = std::max(*unconfirmed_rate_, rate);
  }
  if (held_rate_) {
    const double page_rate = static_cast<double>(throughput_.total.page_byte_count) / to_seconds(elapsed);
    held_rate_->max_page_rate = std::max(held_rate_->max_page_rate, page_rate);
    if (2 * page_rate >= held_rate_->rate) {
      held_rate_->slowdown_start_time = clock_.now();
    }
  }
  if (const RateRange range = get_rate_range(rate, throughput_.total, throughput_.stripe_count);
      path_rate_ && range.high > std::max(range.low, *path_rate_) && choose_rate(range) > range.low) {
    path_rate_ = std::max(*path_rate_, *choose_rate(range));
    unconfirmed_rate_.reset();
  }
  throughput_ = {.start = clock_.now(), .byte_count = -static_cast<int64_t>(in_flight_bytes_)};
}

std::optional<double> WriteWindow::get_path_rate() const {
  if (!path_rate_) {
    return std::nullopt;
  }
  return apply_rate_limit(std::max(*path_rate_, held_rate_ ? held_rate_->rate : 0),
                          router_.get_network().get_rate_limit());
}

// Up to half of the bytes in flight have been sent, so a window that grows leaves a range of possible rates. Returns
// the one nearest to the path rate.
double WriteWindow::get_sample_rate() const {
  const double seconds = to_seconds(clock_.now() - sample_->start);
  const double completion_rate = static_cast<double>(sample_->total.byte_count) / seconds;
  const double growth = static_cast<double>(in_flight_bytes_) - static_cast<double>(sample_->initial_in_flight_bytes);
  const double highest_rate = completion_rate + std::max(0.0, growth) / 2 / seconds;
  return std::clamp(path_rate_.value_or(0), completion_rate, highest_rate);
}

void WriteWindow::measure_path(const Completion& completion, bool is_window_full) {
  if (!is_window_full) {
    sample_.reset();
    return;
  }
  if (!sample_ || sample_->warm_up_bytes > 0) {
    const uint64_t remaining_bytes =
        sample_ ? sample_->warm_up_bytes - std::min(sample_->warm_up_bytes, completion.byte_count) : in_flight_bytes_;
    sample_ =
        Sample{.start = clock_.now(), .warm_up_bytes = remaining_bytes, .initial_in_flight_bytes = in_flight_bytes_};
    return;
  }
  Completion& total = sample_->total;
  add_completion(total, completion);
  const Duration elapsed = clock_.now() - sample_->start;
  if (++sample_->stripe_count < kMinSampleStripeCount || elapsed < kMinSampleDuration) {
    return;
  }
  double rate = get_sample_rate();
  if (!path_rate_ || rate > *path_rate_ || !is_limited_by_other_writers(total)) {
    if (rate < path_rate_) {
      const RateRange range = get_rate_range(rate, total, sample_->stripe_count);
      const std::optional<double> chosen_rate = choose_rate(range);
      if (!chosen_rate) {
        deferred_sample_ = range;
        return;
      }
      rate = *chosen_rate;
    }
    const bool has_slowed = rate < kPathSlowdownFraction * path_rate_.value_or(rate);
    if (has_slowed && has_sampled_path_ && elapsed < kMinSlowdownDuration) {
      unconfirmed_rate_ = rate;
      return;
    }
    if (has_slowed) {
      spdlog::info(
          "the path to the holders has slowed to {:.2f} MB/s; in {:.1f} s it took {:.1f} MB as {:.1f} MB, with a mean "
          "latency of {:.0f} ms, {:.0f} at the disks",
          rate / 1e6, to_seconds(elapsed), static_cast<double>(total.page_byte_count) / 1e6,
          static_cast<double>(total.byte_count) / 1e6, 1e3 * to_seconds(total.latency) / sample_->stripe_count,
          1e3 * to_seconds(total.disk_latency) / sample_->stripe_count);
    }
    unconfirmed_rate_.reset();
    path_rate_ = has_slowed ? rate : (path_rate_.value_or(rate) + rate) / 2;
    has_sampled_path_ = true;
    busy_period_ = {.start = clock_.now()};
  }
  spdlog::debug(
      "wrote {:.2f} MB/s in {} stripes with a window of {} bytes; mean latency {:.0f} ms, {:.0f} at the disks",
      rate / 1e6, sample_->stripe_count, get_size(), 1e3 * to_seconds(total.latency) / sample_->stripe_count,
      1e3 * to_seconds(total.disk_latency) / sample_->stripe_count);
  sample_ = Sample{.start = clock_.now(), .initial_in_flight_bytes = in_flight_bytes_};
}

}  // namespace floe::store
