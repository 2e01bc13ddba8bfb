#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "env/clock.h"
#include "env/disk.h"

namespace floe::store {

inline constexpr uint64_t kMaxBatchSize = uint64_t{64} << 20;

/// Estimates the rate at which a disk writes and syncs full batches, from a probe and from every batch since.
///
/// It is the median of the recent samples, weighted by their duration, so that a short stall of the disk or of this
/// process does not change it. It falls at once to two successive samples that are much slower. Batches too small to
/// show the disk's bandwidth do not affect it.
class DiskRateMeter : public AsyncScope {
 public:
  explicit DiskRateMeter(Clock& clock) : clock_(clock) {}

  /// Times a few writes of at most `size_limit` bytes in all to a temporary file. A full disk keeps a low default.
  Future<> probe_disk(Disk& disk, uint64_t size_limit);

  /// Whether the rate has collapsed with one stall, of the disk or of this process, that too few samples have followed.
  /// Writers avoid such a disk, so no batch may come to correct the rate.
  bool is_stall_unconfirmed() const;
  /// Supplies those samples with batches of at most `size_limit` bytes to a temporary file, while `is_disk_idle`.
  Future<> recheck_stall(Disk& disk, uint64_t size_limit, Function<bool()> is_disk_idle);

  /// One batch runs at a time.
  void begin_batch(uint64_t byte_count);
  void begin_sync() { sync_start_ = clock_.now(); }
  void end_batch(bool has_succeeded);
  /// One such read runs at a time. A batch that overlaps it is no sample, because compaction yields to a freeze.
  void begin_compaction_read() { is_compaction_reading_ = has_batch_overlapped_compaction_ = true; }
  void end_compaction_read() { is_compaction_reading_ = false; }

  /// A read has completed. It took a share of the disk from the running batch, which it would not in a freeze.
  void record_read(uint64_t byte_count) { batch_read_bytes_ += byte_count; }
  /// Whether the rate is a configured limit, or comes from batches. A probe does not show how other nodes that use the
  /// same device slow it down.
  bool is_rate_confirmed() const;

  /// Bytes per second, within the probed disk's rate limit, and lowered while the current batch is overdue.
  double get_rate() const;
  /// Long enough to amortize a sync, and short enough not to delay other users of the disk for long.
  double get_batch_seconds() const;
  /// The time of the shortest batch beside which a sync is negligible.
  double get_efficient_batch_seconds() const;
  uint64_t get_batch_size_limit() const;

 private:
  struct Sample {
    double byte_count = 0;
    double seconds = 0;

    double get_rate() const { return byte_count / seconds; }
    void operator+=(const Sample& other) { *this = {byte_count + other.byte_count, seconds + other.seconds}; }
  };

  Future<double> time_write(Disk& disk, uint64_t offset, uint64_t size);
  Future<> time_growing_writes(Disk& disk, uint64_t size_limit);
  /// The time since `begin_sync`.
  double get_sync_seconds() const { return to_seconds(clock_.now() - sync_start_); }
  void add_batches(const Sample& batches);
  double compute_median_rate() const;
  double get_limited_rate() const;

  Clock& clock_;
  const Disk* probed_disk_ = nullptr;
  double rate_ = 1e6;
  double probed_rate_ = 1e6;
  /// The time to write and sync one page.
  double latency_seconds_ = 0;
  /// A moving average of the syncs of batches. It is long on a disk that limits its operations a second.
  double sync_seconds_ = 0;

  std::optional<TimePoint> batch_start_;
  TimePoint sync_start_;
  uint64_t batch_bytes_ = 0;
  uint64_t batch_read_bytes_ = 0;
  TimePoint previous_batch_end_;
  bool is_compaction_reading_ = false;
  bool has_batch_overlapped_compaction_ = false;

  /// Since the disk was last idle: all bytes, and the batches that count only if it stays busy.
  uint64_t busy_bytes_ = 0;
  Sample unconfirmed_;
  Sample open_sample_;
  /// The newest is last.
  std::vector<Sample> samples_;
};

}  // namespace floe::store
