#include "store/stripe_compressor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "store/compressed_stripe.h"

namespace floe::store {
namespace {

/// The time of kThorough over that of kFast, for arrays of numbers.
constexpr double kThoroughCost = 6;
/// kThorough saves only a few percent more, so it must leave most cores to the links, and nearly all to running tasks.
constexpr double kMaxThoroughThreadFraction = 0.5;
constexpr double kMaxThoroughThreadFractionBesideTasks = 0.05;
/// The weight of a stripe in the moving averages. A stripe below kFullWeightSize has less, in proportion.
constexpr double kStripeWeight = 0.25;
constexpr double kFullWeightSize = 128 << 10;

double get_cost(CompressionEffort effort) {
  return effort == CompressionEffort::kThorough ? kThoroughCost : effort == CompressionEffort::kFast ? 1 : 0;
}

Buffer allocate_buffer(const std::shared_ptr<ArenaAllocator>& allocator, size_t size) {
  return allocator ? allocator->allocate_buffer(size) : Buffer::allocate_aligned(size);
}

std::optional<Buffer> move_to_arena(std::optional<Buffer> blocks, const std::shared_ptr<ArenaAllocator>& allocator) {
  if (allocator && blocks && !blocks->empty()) {
    const Buffer source = std::exchange(*blocks, allocator->allocate_buffer(blocks->size()));
    std::ranges::copy(source.span(), blocks->data());
  }
  return blocks;
}

}  // namespace

double StripeCompressor::estimate_seconds(double byte_count, CompressionEffort effort) const {
  return byte_count * fast_seconds_per_byte_ * get_cost(effort);
}

// If the processor is the limit, the pool's queue grows while the path drains. Raw stripes then keep the path busy.
CompressionEffort StripeCompressor::choose_effort(uint64_t byte_count, const Path& path) const {
  // Writers then wait for the processor, and a raw stripe takes more of it on the links than its compression does.
  if (pending_ahead_count_ > 0 && path.may_tasks_run) {
    return CompressionEffort::kFast;
  }
  const auto thread_count = static_cast<double>(compute_.get_thread_limit());
  const auto size = static_cast<double>(byte_count);
  const double delay_seconds = pending_seconds_ / thread_count + estimate_seconds(size, CompressionEffort::kFast);
  const double saved_bytes = size * (1 - stored_fraction_);
  const bool keeps_up_thoroughly =
      estimate_seconds(path.bytes_per_second * get_ratio(), CompressionEffort::kThorough) <=
      (path.may_tasks_run ? kMaxThoroughThreadFractionBesideTasks : kMaxThoroughThreadFraction) * thread_count;
  if (keeps_up_thoroughly) {
    return CompressionEffort::kThorough;
  }
  const bool has_idle_thread = pending_count_ < compute_.get_thread_limit();
  const bool arrives_sooner =
      delay_seconds * path.bytes_per_second <= static_cast<double>(path.in_flight_bytes) + saved_bytes;
  return has_idle_thread || arrives_sooner ? CompressionEffort::kFast : CompressionEffort::kZeroPagesOnly;
}

Future<std::optional<Buffer>> StripeCompressor::compress_pages(Buffer pages, Path path) {
  const CompressionEffort effort = choose_effort(pages.size(), path);
  return run_compression(std::move(pages), effort, nullptr);
}

Future<std::optional<Buffer>> StripeCompressor::compress_pages_ahead(Buffer pages,
                                                                     std::shared_ptr<ArenaAllocator> allocator) {
  ++pending_ahead_count_;
  std::optional<Buffer> blocks =
      co_await run_compression(std::move(pages), CompressionEffort::kFast, std::move(allocator));
  --pending_ahead_count_;
  co_return std::move(blocks);
}

Future<StripeContents> StripeCompressor::compress_source(uint64_t page_count, PageSource source,
                                                         std::shared_ptr<ArenaAllocator> allocator) {
  const size_t size = page_count * kPageSize;
  const Compression compression = begin_compression(size, CompressionEffort::kFast);
  const auto contents = std::make_shared<StripeContents>();
  ByteConsumer compress = [size, compression, contents, allocator = std::move(allocator)](RangeReader read_pages) {
    if (std::optional<Buffer> blocks = move_to_arena(
            compress_stripe(size, read_pages, compression.effort, compression.expected_fraction), allocator)) {
      *contents = {.bytes = *std::move(blocks), .is_compressed = true};
    } else {
      contents->bytes = allocate_buffer(allocator, size);
      read_pages(0, contents->bytes.span());
    }
  };
  ++pending_ahead_count_;
  co_await source(std::move(compress));
  --pending_ahead_count_;
  end_compression(compression, contents->bytes.size());
  co_return std::move(*contents);
}

Future<std::optional<Buffer>> StripeCompressor::run_compression(Buffer pages, CompressionEffort effort,
                                                                std::shared_ptr<ArenaAllocator> allocator) {
  const uint64_t byte_count = pages.size();
  const Compression compression = begin_compression(byte_count, effort);
  auto compress = [pages = std::move(pages), compression,
                   allocator = std::move(allocator)]() -> Result<std::optional<Buffer>> {
    return move_to_arena(compress_stripe(pages, compression.effort, compression.expected_fraction), allocator);
  };
  std::optional<Buffer> blocks = co_await compute_.run_if_large<std::optional<Buffer>>(byte_count, std::move(compress));
  end_compression(compression, blocks ? blocks->size() : byte_count);
  co_return std::move(blocks);
}

StripeCompressor::Compression StripeCompressor::begin_compression(uint64_t byte_count, CompressionEffort effort) {
  const auto size = static_cast<double>(byte_count);
  const double estimated_seconds = estimate_seconds(size, effort);
  pending_seconds_ += estimated_seconds;
  ++pending_count_;
  return {.byte_count = size,
          .effort = effort,
          .expected_fraction = has_sample_ ? std::optional(stored_fraction_) : std::nullopt,
          .estimated_seconds = estimated_seconds,
          .stripes_per_thread =
              std::max(1.0, static_cast<double>(pending_count_) / static_cast<double>(compute_.get_thread_limit())),
          .start_time = clock_.now()};
}

void StripeCompressor::end_compression(const Compression& compression, size_t stored_size) {
  --pending_count_;
  pending_seconds_ -= compression.estimated_seconds;
  // Zero pages take no time and no space, which says nothing of the next stripe.
  if (compression.effort == CompressionEffort::kZeroPagesOnly || stored_size == 0) {
    return;
  }
  const double size = compression.byte_count;
  const double weight = kStripeWeight * std::min(1.0, size / kFullWeightSize);
  const double seconds = to_seconds(clock_.now() - compression.start_time) / compression.stripes_per_thread;
  fast_seconds_per_byte_ = std::lerp(fast_seconds_per_byte_, seconds / get_cost(compression.effort) / size, weight);
  has_sample_ = true;
  stored_fraction_ = std::lerp(stored_fraction_, static_cast<double>(stored_size) / size, weight);
}

}  // namespace floe::store
