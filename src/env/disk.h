#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/future.h"

namespace floe {

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

/// The node's data disk: a flat directory of files.
///
/// Operations start in the order of their calls and complete on the event loop. Offsets and sizes of `write`, `read`
/// and `punch_hole` are multiples of kPageSize. A power cut may drop or tear any write that no `sync` has covered.
/// Errors are kNotFound for a missing file, kNoSpace for a full file system, and otherwise kSystem.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Future<std::vector<FileInfo>> list_files() = 0;

  /// Writes the concatenation of `parts`, bypassing the page cache, and creates the file if it is absent.
  /// The parts may have any size and alignment; only their total is a multiple of kPageSize.
  virtual Future<> write(std::string name, uint64_t offset, std::vector<Buffer> parts) = 0;

  /// Makes the file's existence and all its earlier writes durable. After an error their state is unknown for good.
  virtual Future<> sync(std::string name) = 0;

  /// Returns fewer than `size` bytes if the file ends first.
  virtual Future<Buffer> read(std::string name, uint64_t offset, size_t size) = 0;

  /// Frees the range, which then reads as zeros.
  virtual Future<> punch_hole(std::string name, uint64_t offset, uint64_t size) = 0;

  virtual Future<> remove_file(std::string name) = 0;

  /// Atomically and durably replaces a small file of any size. It does not wait behind queued `write` or `read` calls.
  virtual Future<> replace_file(std::string name, Buffer contents) = 0;
  virtual Future<Buffer> read_file(std::string name) = 0;

  /// Fails with kSystem if the file system has become read-only or was shut down. It writes nothing.
  virtual Future<> check_writable() { return Ok{}; }

  /// The configured limit in bytes per second, or 0 for none. It may change at any time.
  virtual uint64_t get_rate_limit() const { return 0; }

  /// The bytes that the file system can still allocate, within any quota.
  virtual uint64_t get_free_bytes() = 0;
  /// How many of those the next power-on needs, if `node_count` nodes have their disks on this file system. All of them
  /// if the file system can create no more files.
  virtual uint64_t get_power_on_reserve_bytes(uint32_t /*node_count*/) { return 0; }
  /// Equal for disks that share their free bytes. 0 if no other disk can share them.
  virtual uint64_t get_file_system_id() const { return 0; }
  /// One for each physical disk below the file system. Disks with an id in common share their rate.
  virtual std::vector<uint64_t> get_device_ids() const { return {}; }
  /// Whether the file system is on a thin volume, whose pool may lack the bytes of `get_free_bytes`.
  virtual bool has_hidden_pool() const { return false; }

  /// Why an outage may lose even synced writes, as in memory or on a file server. Empty for a local disk.
  virtual std::string describe_durability_problem() const { return {}; }
  /// Whether files that are in use were deleted, moved or hidden, so that the next process would not find them.
  virtual bool has_displaced_files() const { return false; }
};

}  // namespace floe
