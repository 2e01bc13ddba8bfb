#include "store/disk_rate_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "base/pages.h"
#include "base/rate_limiter.h"

namespace floe::store {
namespace {

constexpr const char* kProbeFileName = "fragments-probe";
constexpr uint64_t kMinProbeWriteSize = uint64_t{64} << 10;
constexpr uint64_t kMaxProbeWriteSize = uint64_t{4} << 20;
constexpr Duration kProbeDuration = 200ms;
/// Separates the writes, so that a throttled disk does not make up for a stall of one during the next.
constexpr Duration kProbeGap = 3ms;

constexpr double kBatchSeconds = 0.1;
/// A batch is longer, up to kMaxBatchSeconds, if its sync would take more than this fraction of it.
constexpr double kMaxSyncFraction = 1.0 / 24;
constexpr double kMaxBatchSeconds = 0.5;
/// A slower disk than this is throttled or failing, and shorter batches show a change of its rate sooner.
constexpr double kSlowDiskRate = 50e6;
constexpr double kMaxSlowDiskSyncFraction = 1.0 / 12;
/// The weight of a sync in the moving average, and the most that a stalled one counts.
constexpr double kSyncWeight = 0.25;
constexpr double kMaxSyncSeconds = 0.1;
constexpr double kMinBatchSize = 128 << 10;
/// A batch with less than this much transfer time measures only the latency.
constexpr double kMinSampleSeconds = 0.005;
/// Each sample covers at least `kBatchSeconds` of writing.
constexpr size_t kMaxSampleCount = 9;
/// Two samples below this fraction of the median show a slowdown. Any others are noise.
constexpr double kSlowdownFraction = 0.75;
/// A sample longer than this is a stall, if at least kMinRecoverySampleCount follow it and its rate is below
/// kStallRateFraction of each.
constexpr double kMinStallSeconds = 2 * kMaxBatchSeconds;
constexpr ptrdiff_t kMinRecoverySampleCount = 2;
constexpr double kStallRateFraction = 0.5;
/// Writers avoid a disk below this fraction of the usual rate.
constexpr double kCollapsedRateFraction = 0.125;
constexpr int kMaxRecheckBatchCount = 256;
/// Keeps the rates finite on a disk that takes no time.
constexpr double kMinSeconds = 1e-4;

/// Returns a page that a compressing file system cannot shrink.
Buffer make_incompressible_page() {
  Buffer page = Buffer::allocate(kPageSize);
  for (size_t index = 0; index < kPageSize; ++index) {
    page.data()[index] = static_cast<std::byte>(mix_bits(index));
  }
  return page;
}

}  // namespace

Future<> DiskRateMeter::probe_disk(Disk& disk, uint64_t size_limit) {
  probed_disk_ = &disk;
  const Result<> result = co_await time_growing_writes(disk, size_limit).as_result();
  if (!result) {
    spdlog::warn("the disk probe failed, so the write rate starts at {:.0f} B/s: {}", rate_, result.error().message);
  }
  probed_rate_ = rate_;
  samples_ = {{rate_ * to_seconds(kProbeDuration), to_seconds(kProbeDuration)}};
  static_cast<void>(co_await disk.remove_file(kProbeFileName).as_result());
  co_return Ok{};
}

bool DiskRateMeter::is_stall_unconfirmed() const {
  const auto is_stall = [](const Sample& sample) { return sample.seconds > kMinStallSeconds; };
  const auto stall = std::ranges::find_if(samples_, is_stall);
  return std::ranges::count_if(samples_, is_stall) == 1 && stall != samples_.begin() &&
         samples_.end() - (stall + 1) < kMinRecoverySampleCount &&
         rate_ < kCollapsedRateFraction * (stall - 1)->get_rate();
}

// The disk may really be that slow, so the batches start small, and grow only while they are short.
Future<> DiskRateMeter::recheck_stall(Disk& disk, uint64_t size_limit, Function<bool()> is_disk_idle) {
  const uint64_t max_size = std::min(size_limit, kMaxProbeWriteSize);
  uint64_t size = std::min(get_batch_size_limit(), kMaxProbeWriteSize) / kPageSize * kPageSize;
  for (int count = 0; count < kMaxRecheckBatchCount && size <= max_size && is_stall_unconfirmed() && is_disk_idle();
       ++count) {
    const TimePoint start = clock_.now();
    std::vector<Buffer> pages(size / kPageSize, make_incompressible_page());
    begin_batch(size);
    Result<> result = co_await disk.write(kProbeFileName, 0, std::move(pages)).as_result();
    if (result) {
      begin_sync();
      result = co_await disk.sync(kProbeFileName).as_result();
    }
    end_batch(static_cast<bool>(result));
    if (!result) {
      break;
    }
    size *= 2 * size <= max_size && 2 * to_seconds(clock_.now() - start) < kBatchSeconds ? 2 : 1;
  }
  static_cast<void>(co_await disk.remove_file(kProbeFileName).as_result());
  co_return Ok{};
}

Future<double> DiskRateMeter::time_write(Disk& disk, uint64_t offset, uint64_t size) {
  std::vector<Buffer> pages(size / kPageSize, make_incompressible_page());
  co_await sleep_for(clock_, kProbeGap);
  const TimePoint start = clock_.now();
  co_await disk.write(kProbeFileName, offset, std::move(pages));
  begin_sync();
  co_await disk.sync(kProbeFileName);
  co_return std::max(kMinSeconds, to_seconds(clock_.now() - start));
}

// The earlier writes absorb any burst allowance of the device, so only the last two count. The faster one does,
// since the other may have been delayed.
Future<> DiskRateMeter::time_growing_writes(Disk& disk, uint64_t size_limit) {
  if (size_limit < 2 * kMinProbeWriteSize) {
    co_return Ok{};
  }
  const double creation_seconds = co_await time_write(disk, 0, kPageSize);
  TimePoint deadline = clock_.now() + kProbeDuration;
  const double append_seconds = co_await time_write(disk, kPageSize, kPageSize);
  latency_seconds_ = std::min(creation_seconds, append_seconds);
  sync_seconds_ = std::min({latency_seconds_, get_sync_seconds(), kMaxSyncSeconds});
  uint64_t offset = 2 * kPageSize;
  uint64_t size = kMinProbeWriteSize;
  double previous_sample = 0;
  while (true) {
    const double seconds = co_await time_write(disk, offset, size);
    // A write is charged only its share of the sync of a full batch.
    const double excess_seconds =
        std::min(sync_seconds_, get_sync_seconds()) * std::max(0.0, 1 - seconds / get_batch_seconds());
    deadline += from_seconds(excess_seconds);
    const double sample = static_cast<double>(size) / std::max(seconds / 2, seconds - excess_seconds);
    rate_ = std::max(sample, std::exchange(previous_sample, sample));
    offset += size;
    const double remaining_seconds = std::clamp(to_seconds(deadline - clock_.now()), 0.0, kBatchSeconds);
    const uint64_t next_size =
        std::min({4 * size, kMaxProbeWriteSize, size_limit - offset, static_cast<uint64_t>(rate_ * remaining_seconds)});
    if (next_size < size + size / 2) {
      co_return Ok{};
    }
    size = next_size / kPageSize * kPageSize;
  }
}

void DiskRateMeter::begin_batch(uint64_t byte_count) {
  batch_start_ = clock_.now();
  batch_bytes_ = byte_count;
  batch_read_bytes_ = 0;
  has_batch_overlapped_compaction_ = is_compaction_reading_;
}

void DiskRateMeter::end_batch(bool has_succeeded) {
  const TimePoint start = *std::exchange(batch_start_, std::nullopt);
  const bool follows_idle_time = start - std::exchange(previous_batch_end_, clock_.now()) > 1ms;
  const double elapsed = std::max(kMinSeconds, to_seconds(clock_.now() - start));
  const auto bytes = static_cast<double>(batch_bytes_);
  if (has_succeeded) {
    spdlog::debug("wrote a batch of {} bytes in {:.1f} ms, {:.1f} of them in the sync{}", batch_bytes_, 1e3 * elapsed,
                  1e3 * get_sync_seconds(), follows_idle_time ? ", after idle time" : "");
    sync_seconds_ = std::lerp(sync_seconds_, std::min(kMaxSyncSeconds, get_sync_seconds()), kSyncWeight);
  }
  if (follows_idle_time) {
    busy_bytes_ = 0;
    unconfirmed_ = {};
  }
  const bool is_slow = bytes >= kMinBatchSize && elapsed >= kBatchSeconds;
  if (!has_succeeded || has_batch_overlapped_compaction_ || (bytes < rate_ * kMinSampleSeconds && !is_slow)) {
    return;
  }
  // A partial batch is charged only its share of the latency of a full one.
  const double unused_fraction = std::max(0.0, 1 - bytes / static_cast<double>(get_batch_size_limit()));
  const double shared_seconds = std::max(elapsed / 2, elapsed - latency_seconds_ * unused_fraction);
  // A read may be cheaper than a write, so leaving out its share can only maintain a rate that was measured before.
  const double own_seconds = shared_seconds * bytes / (bytes + static_cast<double>(batch_read_bytes_));
  const double seconds = std::min(shared_seconds, std::max(own_seconds, bytes / rate_));
  // After idle time a cache or a token bucket makes a batch faster than the disk can sustain.
  unconfirmed_ += {bytes, follows_idle_time ? std::max(seconds, bytes / std::max(rate_, probed_rate_)) : seconds};
  // A short busy period measures mostly the time to wake the disk and the threads that serve it.
  busy_bytes_ += batch_bytes_;
  if (2 * busy_bytes_ >= get_batch_size_limit() || is_slow) {
    add_batches(std::exchange(unconfirmed_, {}));
  }
}

void DiskRateMeter::add_batches(const Sample& batches) {
  open_sample_ += batches;
  if (open_sample_.seconds < kBatchSeconds) {
    return;
  }
  const double previous_rate = samples_.empty() ? rate_ : samples_.back().get_rate();
  if (samples_.size() == kMaxSampleCount) {
    samples_.erase(samples_.begin());
  }
  samples_.push_back(std::exchange(open_sample_, {}));
  const double median_rate = compute_median_rate();
  const double recent_rate = std::max(previous_rate, samples_.back().get_rate());
  rate_ = recent_rate < kSlowdownFraction * median_rate ? recent_rate : median_rate;
}

double DiskRateMeter::compute_median_rate() const {
  std::vector<Sample> samples = samples_;
  // One stall would outweigh all other samples until its eviction, which the lowered rate delays. Only the longest
  // sample is excluded, so repeated stalls keep the rate low.
  const auto longest = std::ranges::max_element(samples, {}, &Sample::seconds);
  const auto is_much_faster = [&](const Sample& sample) {
    return longest->get_rate() < kStallRateFraction * sample.get_rate();
  };
  if (longest->seconds > kMinStallSeconds && samples.end() - (longest + 1) >= kMinRecoverySampleCount &&
      std::all_of(longest + 1, samples.end(), is_much_faster)) {
    samples.erase(longest);
  }
  std::ranges::sort(samples, {}, &Sample::get_rate);
  double remaining_seconds = 0;
  for (const Sample& sample : samples) {
    remaining_seconds += sample.seconds / 2;
  }
  return std::ranges::find_if(samples, [&](const Sample& sample) { return (remaining_seconds -= sample.seconds) <= 0; })
      ->get_rate();
}

double DiskRateMeter::get_limited_rate() const {
  return probed_disk_ == nullptr ? rate_ : apply_rate_limit(rate_, probed_disk_->get_rate_limit());
}

bool DiskRateMeter::is_rate_confirmed() const {
  return samples_.size() == kMaxSampleCount || (probed_disk_ != nullptr && probed_disk_->get_rate_limit() != 0);
}

double DiskRateMeter::get_rate() const {
  if (!batch_start_) {
    return get_limited_rate();
  }
  const double elapsed = std::max(kMinSeconds, to_seconds(clock_.now() - *batch_start_));
  return std::min(get_limited_rate(),
                  (static_cast<double>(batch_bytes_ + batch_read_bytes_) + rate_ * kBatchSeconds) / elapsed);
}

double DiskRateMeter::get_efficient_batch_seconds() const {
  const double sync_fraction = rate_ < kSlowDiskRate ? kMaxSlowDiskSyncFraction : kMaxSyncFraction;
  return std::min(sync_seconds_ / sync_fraction, kMaxBatchSeconds);
}

double DiskRateMeter::get_batch_seconds() const { return std::max(get_efficient_batch_seconds(), kBatchSeconds); }

uint64_t DiskRateMeter::get_batch_size_limit() const {
  return static_cast<uint64_t>(
      std::clamp<double>(get_limited_rate() * get_batch_seconds(), kMinBatchSize, kMaxBatchSize));
}

}  // namespace floe::store
