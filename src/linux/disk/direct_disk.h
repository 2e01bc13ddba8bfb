#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "env/disk.h"
#include "linux/disk/disk_directory.h"
#include "linux/disk/disk_pacer.h"
#include "linux/disk/space_reserve.h"
#include "linux/worker_pool.h"

namespace floe {

/// The Disk of a real node: O_DIRECT and fdatasync on worker threads, at no more than a configured rate.
///
/// An operation waits only for the earlier ones whose effects it must see or must not disturb, so results are those
/// of sequential execution, yet a read does not queue behind unrelated writes. Bytes are paced before they are written
/// and after they are read, so the real I/O of one operation overlaps the pacing of the next.
///
/// A name that is empty, contains a slash or starts with a dot is kInvalidArgument, as is an unaligned range.
/// Destruction waits for running system calls, and pending operations complete with kDisconnected.
class DirectDisk final : public Disk, public AsyncScope {
 public:
  /// Creates `directory` if it is absent. Fails with kUnavailable if another DirectDisk has it open.
  /// A `bytes_per_second` of 0 is unlimited.
  static Result<std::unique_ptr<DirectDisk>> open(EventLoop& loop, std::filesystem::path directory,
                                                  uint64_t bytes_per_second);
  DirectDisk(EventLoop& loop, std::unique_ptr<DiskDirectory> directory, uint64_t bytes_per_second);

  void set_rate(uint64_t bytes_per_second) { pacer_.set_rate(bytes_per_second); }
  uint64_t get_rate_limit() const override { return pacer_.get_rate(); }

  Future<std::vector<FileInfo>> list_files() override;
  Future<> write(std::string name, uint64_t offset, std::vector<Buffer> parts) override;
  Future<> sync(std::string name) override;
  Future<Buffer> read(std::string name, uint64_t offset, size_t size) override;
  Future<> punch_hole(std::string name, uint64_t offset, uint64_t size) override;
  Future<> remove_file(std::string name) override;
  Future<> replace_file(std::string name, Buffer contents) override;
  Future<Buffer> read_file(std::string name) override;
  Future<> check_writable() override;
  uint64_t get_free_bytes() override { return directory_->get_free_bytes(); }
  uint64_t get_power_on_reserve_bytes(uint32_t node_count) override {
    return directory_->get_power_on_reserve_bytes(node_count);
  }
  uint64_t get_file_system_id() const override { return directory_->get_file_system_id(); }
  std::vector<uint64_t> get_device_ids() const override { return directory_->get_device_ids(); }
  bool has_hidden_pool() const override { return directory_->has_hidden_pool(); }
  std::string describe_durability_problem() const override { return directory_->describe_durability_problem(); }
  bool has_displaced_files() const override { return !directory_->describe_displaced_files().empty(); }

 private:
  struct Operation {
    enum class Kind : uint8_t { kRead, kModify, kSync, kUnlink, kList };

    Kind kind;
    std::string name;
    uint64_t offset = 0;
    uint64_t size = uint64_t{1} << 62;  ///< By default, the whole file.

    Result<> validate() const;
    bool must_follow(const Operation& earlier) const;
  };
  struct PendingOperation {
    Operation operation;
    Condition completion;
  };

  /// Calls `start` once the operations that `operation` must follow are complete.
  template <typename T>
  Future<T> run_in_order(Operation operation, Function<Future<T>()> start);
  Future<> wait_for_predecessors(const Operation& operation);
  Future<> pace_and_write(DiskPacer::Queue queue, uint64_t byte_count, Function<Result<>()> write_bytes);
  Future<Buffer> read_and_pace(DiskPacer::Queue queue, Function<Result<Buffer>()> read_bytes);
  WorkerPool& get_workers(DiskPacer::Queue queue);

  const std::unique_ptr<DiskDirectory> directory_;
  const SpaceReserve reserve_;  ///< For the one thread of `urgent_workers_`.
  DiskPacer pacer_;
  std::list<PendingOperation> pending_operations_;
  // Separate pools keep a slow kind of system call from delaying the others.
  WorkerPool urgent_workers_;
  WorkerPool read_workers_;
  WorkerPool write_workers_;
  WorkerPool metadata_workers_;
  WorkerPool commit_workers_;  ///< No operation waits for it.
};

}  // namespace floe
