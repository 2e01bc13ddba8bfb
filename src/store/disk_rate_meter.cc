#include "store/disk_rate_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "base/pages.h"

namespace floe::store {
namespace {

constexpr const char* kProbeFileName = "fragments-probe";
constexpr uint64_t kMinProbeWriteSize = uint64_t{64} << 10;
constexpr uint64_t kMaxProbeWriteSize = uint64_t{4} << 20;
constexpr Duration kProbeDuration = 200ms;
/// Separates the writes, so that a throttled disk does not make up for a stall of one during the next.
constexpr Duration kProbeGap = 3ms;

constexpr double kBatchSeconds = 0.1;
constexpr double kMinBatchSize = 128 << 10;
constexpr double kMaxBatchSize = 8 << 20;
/// A batch with less than this much transfer time measures only the latency.
constexpr double kMinSampleSeconds = 0.005;
/// The weight of the earlier samples in the mean, which limits how fast the estimate rises.
constexpr double kHistoryWeight = 0.7;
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
  const Result<> result = co_await time_growing_writes(disk, size_limit).as_result();
  if (!result) {
    spdlog::warn("the disk probe failed, so the write rate starts at {:.0f} B/s: {}", rate_, result.error().message);
  }
  probed_rate_ = previous_sample_ = rate_;
  history_seconds_ = kProbeDuration / 1.0s;
  history_bytes_ = rate_ * history_seconds_;
  static_cast<void>(co_await disk.remove_file(kProbeFileName).as_result());
  co_return Ok{};
}

Future<double> DiskRateMeter::time_write(Disk& disk, uint64_t offset, uint64_t size) {
  std::vector<Buffer> pages(size / kPageSize, make_incompressible_page());
  co_await sleep_for(clock_, kProbeGap);
  const TimePoint start = clock_.now();
  co_await disk.write(kProbeFileName, offset, std::move(pages));
  co_await disk.sync(kProbeFileName);
  co_return std::max(kMinSeconds, to_seconds(clock_.now() - start));
}

// The earlier writes absorb any burst allowance of the device, so only the last one is a sample.
Future<> DiskRateMeter::time_growing_writes(Disk& disk, uint64_t size_limit) {
  if (size_limit < 2 * kMinProbeWriteSize) {
    co_return Ok{};
  }
  const double creation_seconds = co_await time_write(disk, 0, kPageSize);
  const TimePoint deadline = clock_.now() + kProbeDuration;
  const double append_seconds = co_await time_write(disk, kPageSize, kPageSize);
  latency_seconds_ = std::min(creation_seconds, append_seconds);
  uint64_t offset = 2 * kPageSize;
  uint64_t size = kMinProbeWriteSize;
  while (true) {
    const double seconds = co_await time_write(disk, offset, size);
    rate_ = static_cast<double>(size) / seconds;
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
}

void DiskRateMeter::end_batch(bool has_succeeded) {
  const TimePoint start = *std::exchange(batch_start_, std::nullopt);
  const bool follows_idle_time = start - std::exchange(previous_batch_end_, clock_.now()) > 1ms;
  const double elapsed = std::max(kMinSeconds, to_seconds(clock_.now() - start));
  const auto bytes = static_cast<double>(batch_bytes_);
  const bool is_large = bytes >= rate_ * kMinSampleSeconds || (bytes >= kMinBatchSize && elapsed >= kBatchSeconds);
  if (!has_succeeded || !is_large) {
    return;
  }
  // A partial batch is charged only its share of the latency of a full one.
  const double unused_fraction = std::max(0.0, 1 - bytes / static_cast<double>(get_batch_size_limit()));
  const double seconds = std::max(elapsed / 2, elapsed - latency_seconds_ * unused_fraction);
  // After idle time a cache or a token bucket makes a batch faster than the disk can sustain.
  add_sample(bytes, follows_idle_time ? std::max(seconds, bytes / std::max(rate_, probed_rate_)) : seconds);
}

void DiskRateMeter::add_sample(double byte_count, double seconds) {
  sampled_bytes_ += byte_count;
  sampled_seconds_ += seconds;
  if (sampled_seconds_ >= kBatchSeconds) {
    history_bytes_ = kHistoryWeight * history_bytes_ + sampled_bytes_;
    history_seconds_ = kHistoryWeight * history_seconds_ + sampled_seconds_;
    const double sample = std::exchange(sampled_bytes_, 0) / std::exchange(sampled_seconds_, 0);
    // One slow sample is more often a descheduled process than a slower disk.
    rate_ = std::min(std::max(sample, std::exchange(previous_sample_, sample)), history_bytes_ / history_seconds_);
  }
}

double DiskRateMeter::get_rate() const {
  if (!batch_start_) {
    return rate_;
  }
  const double elapsed = std::max(kMinSeconds, to_seconds(clock_.now() - *batch_start_));
  return std::min(rate_, (static_cast<double>(batch_bytes_) + rate_ * kBatchSeconds) / elapsed);
}

uint64_t DiskRateMeter::get_batch_size_limit() const {
  return static_cast<uint64_t>(std::clamp(rate_ * kBatchSeconds, kMinBatchSize, kMaxBatchSize));
}

}  // namespace floe::store
