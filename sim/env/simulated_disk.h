#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <string>

#include "env/clock.h"
#include "env/disk.h"
#include "env/random.h"

namespace floe::sim {

struct DiskOptions {
  uint64_t bytes_per_second = 150'000'000;  ///< Shared by reads and writes. 0: unlimited.
  Duration sync_latency = 8ms;
  Duration read_latency = 0ms;  ///< The seek time of each `read`.
  uint64_t capacity = uint64_t{1} << 40;
  uint64_t file_system_id = 0;       ///< Only reported: disks with one id share neither their space nor their rate.
  std::vector<uint64_t> device_ids;  ///< Likewise.
  double write_failure_probability = 0;
  double sync_failure_probability = 0;  ///< Also of `replace_file`. A failed sync drops or tears what it covered.
  double read_failure_probability = 0;  ///< Also of `read_file`.
};

struct DiskCounters {
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t sync_count = 0;
};

/// An in-memory Disk that serves one operation at a time. It shares the storage of the buffers that it is given.
class SimulatedDisk : public Disk {
 public:
  /// The contents of a file. Absent pages read as zeros.
  struct Image {
    uint64_t size = 0;
    absl::btree_map<uint64_t, Buffer> pages;
  };
  using Snapshot = std::map<std::string, Image>;

  SimulatedDisk(Clock& clock, uint64_t seed, DiskOptions options = {});

  Future<std::vector<FileInfo>> list_files() override;
  Future<> write(std::string name, uint64_t offset, std::vector<Buffer> parts) override;
  Future<> sync(std::string name) override;
  Future<Buffer> read(std::string name, uint64_t offset, size_t size) override;
  Future<> punch_hole(std::string name, uint64_t offset, uint64_t size) override;
  Future<> remove_file(std::string name) override;
  Future<> replace_file(std::string name, Buffer contents) override;
  Future<Buffer> read_file(std::string name) override;
  uint64_t get_file_system_id() const override { return options_.file_system_id; }
  std::vector<uint64_t> get_device_ids() const override { return options_.device_ids; }
  uint64_t get_free_bytes() override;

  /// Changes take effect for later operations.
  DiskOptions& get_options() { return options_; }
  const DiskCounters& get_counters() const { return counters_; }
  uint64_t get_used_bytes() const;
  std::vector<FileInfo> get_files() const;

  /// Models a crash of the process: operations in progress never complete, and unsynced writes stay unsynced.
  void abandon_operations();
  /// Abandons operations, and keeps, drops or tears each unsynced write.
  void cut_power();
  void wipe() { restore_snapshot({}); }
  /// Returns the synced contents.
  Snapshot take_snapshot() const;
  void restore_snapshot(const Snapshot& snapshot);
  /// Inverts the byte at `offset` of an existing file.
  void corrupt(const std::string& name, uint64_t offset);
  /// Shortens an existing file to at most `size` bytes.
  void truncate(const std::string& name, uint64_t size);

 private:
  /// An unsynced write or hole.
  struct Change {
    uint64_t sequence = 0;
    uint64_t first_page = 0;
    uint64_t page_count = 0;
    std::vector<Buffer> pages;  ///< Empty for a hole.
  };
  struct File {
    Image current;
    std::optional<Image> durable;  ///< Absent until the file's existence is durable.
    std::deque<Change> unsynced;
  };

  static void apply_change(const Change& change, Image& image);
  void add_change(File& file, Change change);
  /// Makes the changes up to `sequence` durable: all of them or, with `is_lossy`, a random part of them.
  void settle_changes(File& file, uint64_t sequence, bool is_lossy);
  void tear_change(const Change& change, Image& image);
  Result<Buffer> read_bytes(const std::string& name, uint64_t offset, uint64_t size);

  /// Appends an operation to the disk's queue, and returns the time at which it ends.
  TimePoint reserve_queue(uint64_t byte_count, Duration latency);
  /// Completes with the result of `finish()`, which runs at `time` unless the operation is abandoned.
  template <typename T, typename Finish>
  Future<T> finish_at(TimePoint time, Finish finish);
  template <typename T>
  Future<T> complete_at(TimePoint time, Result<T> result);

  Clock& clock_;
  Random random_;
  DiskOptions options_;
  DiskCounters counters_;
  std::map<std::string, File> files_;
  TimePoint queue_end_;
  TimePoint small_file_queue_end_;
  uint64_t last_sequence_ = 0;
  uint64_t abandon_count_ = 0;
};

}  // namespace floe::sim
