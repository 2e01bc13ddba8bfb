#pragma once

#include <map>
#include <string>

#include "env/clock.h"
#include "env/disk.h"

namespace floe::store {

/// Forwards to a Disk, and detects from its operations that it has failed, hangs or works again.
///
/// An I/O error starts probes, which write and remove a segment until they succeed. A healthy disk is never probed.
class MonitoredDisk final : public Disk, public AsyncScope {
 public:
  /// The disk hangs once it completes none of its pending reads, or writes, for this long, and until it catches up.
  /// The time for which an operation is queued behind older ones that complete does not count.
  static constexpr Duration kHangTimeout = 8s;

  /// `on_hang` is called once a second while `is_hung`.
  MonitoredDisk(Clock& clock, Disk& disk, Function<void()> on_hang)
      : clock_(clock), disk_(disk), on_hang_(std::move(on_hang)) {}

  /// Why the disk stores nothing. Empty unless it hangs, or several probes in a row have failed.
  std::string describe_failure() const;
  /// Whether the disk hangs, or has returned an error since the last successful probe.
  bool is_suspected() const { return is_probing_ || is_hung(); }
  bool is_hung() const { return is_overdue(writes_) || are_reads_hung(); }
  bool are_reads_hung() const { return is_overdue(reads_); }

  Future<std::vector<FileInfo>> list_files() override { return disk_.list_files(); }
  Future<> write(std::string name, uint64_t offset, std::vector<Buffer> parts) override;
  Future<> sync(std::string name) override;
  Future<Buffer> read(std::string name, uint64_t offset, size_t size) override;
  Future<> punch_hole(std::string name, uint64_t offset, uint64_t size) override;
  Future<> remove_file(std::string name) override;
  Future<> replace_file(std::string name, Buffer contents) override;
  Future<Buffer> read_file(std::string name) override;
  /// Completes at once if another check is pending or was recent, so each heartbeat may call it.
  Future<> check_writable() override;
  uint64_t get_rate_limit() const override { return disk_.get_rate_limit(); }
  uint64_t get_free_bytes() override { return disk_.get_free_bytes(); }
  std::string describe_durability_problem() const override { return disk_.describe_durability_problem(); }

 private:
  /// In values of `tick_count_`.
  struct PendingOperations {
    /// By the sequence number of the operation.
    std::map<uint64_t, int64_t> start_ticks;
    int64_t progress_tick = 0;
    /// The last completion of an operation, of either kind, that was older than all of these.
    int64_t queue_progress_tick = 0;
  };

  bool is_overdue(const PendingOperations& pending) const;
  template <typename T>
  Future<T> track_operation(PendingOperations& pending, Future<T> operation);
  void start_probes();
  Future<> count_ticks();
  Future<> run_probes();
  Future<> write_probe_segment();

  Clock& clock_;
  Disk& disk_;
  Function<void()> on_hang_;
  /// Unlike the clock, it does not advance while the process is paused.
  int64_t tick_count_ = 0;
  uint64_t operation_count_ = 0;
  PendingOperations writes_;
  PendingOperations reads_;
  bool is_counting_ticks_ = false;
  bool is_probing_ = false;
  TimePoint next_check_time_;
  std::string probe_failure_;
};

}  // namespace floe::store
