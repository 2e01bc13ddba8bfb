#pragma once

#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/discardable_memory.h"
#include "env/clock.h"
#include "env/compute_pool.h"
#include "store/page_store.h"
#include "store/unit_codec.h"

namespace floe::store {

/// Compresses stripes on the compute pool, each with as much effort as does not delay it.
class StripeCompressor : public AsyncScope {
 public:
  /// The path to the disks, in stored bytes.
  struct Path {
    double bytes_per_second = 0;
    uint64_t in_flight_bytes = 0;
    bool may_tasks_run = false;
  };

  StripeCompressor(Clock& clock, ComputePool& compute) : clock_(clock), compute_(compute) {}

  /// The page bytes for each stored byte, in recent stripes.
  double get_ratio() const { return 1 / stored_fraction_; }
  CompressionEffort choose_effort(uint64_t byte_count, const Path& path) const;
  /// Returns the result of `compress_stripe`.
  Future<std::optional<Buffer>> compress_pages(Buffer pages, Path path);
  /// The same for a stripe that will be written later, in memory from `allocator` unless that is null.
  Future<std::optional<Buffer>> compress_pages_ahead(Buffer pages, std::shared_ptr<ArenaAllocator> allocator);
  /// See PageStore::compress_source.
  Future<StripeContents> compress_source(uint64_t page_count, PageSource source,
                                         std::shared_ptr<ArenaAllocator> allocator);

 private:
  /// A stripe on the compute pool.
  struct Compression {
    double byte_count = 0;
    CompressionEffort effort = CompressionEffort::kFast;
    std::optional<double> expected_fraction;
    double estimated_seconds = 0;
    double stripes_per_thread = 1;
    TimePoint start_time;
  };

  Compression begin_compression(uint64_t byte_count, CompressionEffort effort);
  /// `stored_size` is that of the blocks, or of the pages if they did not compress.
  void end_compression(const Compression& compression, size_t stored_size);
  Future<std::optional<Buffer>> run_compression(Buffer pages, CompressionEffort effort,
                                                std::shared_ptr<ArenaAllocator> allocator);
  /// The time that one thread needs.
  double estimate_seconds(double byte_count, CompressionEffort effort) const;

  Clock& clock_;
  ComputePool& compute_;
  // Moving averages over recent bytes.
  bool has_sample_ = false;
  double stored_fraction_ = 1;
  double fast_seconds_per_byte_ = 0.25e-9;
  // The stripes on the compute pool, and the sum of their estimated times.
  size_t pending_count_ = 0;
  double pending_seconds_ = 0;
  size_t pending_ahead_count_ = 0;  ///< The part of `pending_count_` that will be written later.
};

}  // namespace floe::store
