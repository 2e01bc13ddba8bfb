#pragma once

#include <cstddef>
#include <mutex>
#include <span>

#include "base/buffer.h"

namespace floe {

/// Anonymous memory that the kernel may take back instead of swapping or killing a process. Thread-safe.
///
/// The memory of a destroyed object of kReusedSize is kept, discardable, for the next one. New memory costs a fault and
/// a clearing, and on a virtual machine that returns free pages to its host up to 7 s a GB.
class DiscardableMemory {
 public:
  static constexpr size_t kReusedSize = size_t{32} << 20;

  /// Memory is kept only while that and all objects of kReusedSize take at most `byte_count`, which is initially 0.
  static void set_reuse_limit(size_t byte_count);
  static size_t get_kept_size();
  /// Sets the size, initially 0, up to which `prefault_kept_memory` adds to the kept memory.
  static void set_prefault_target(size_t byte_count);
  static bool needs_prefault();
  /// If `needs_prefault`, touches every page of kReusedSize new bytes and keeps them.
  static void prefault_kept_memory();
  /// Returns kReusedSize uninitialized bytes of the kept memory, which the caller must unmap, or none.
  static std::span<std::byte> take_kept_memory();

  /// `size` is a multiple of the page size. The bytes are uninitialized, and empty if the kernel refuses the mapping.
  explicit DiscardableMemory(size_t size);
  DiscardableMemory(const DiscardableMemory&) = delete;
  DiscardableMemory& operator=(const DiscardableMemory&) = delete;
  ~DiscardableMemory();

  std::span<std::byte> get_bytes() const { return bytes_; }
  /// From now on each page may turn into zeros at any time, until it is written again.
  void allow_discard() const;

 private:
  std::span<std::byte> bytes_;
};

/// Allocates consecutive buffers from *arenas*, which are DiscardableMemory of kReusedSize. An arena is released with
/// its last buffer, so the buffers should be freed in about the order of their allocation. Thread-safe.
class ArenaAllocator {
 public:
  /// `size` is a multiple of the page size. The result is page-aligned and uninitialized.
  Buffer allocate_buffer(size_t size);

 private:
  std::mutex mutex_;
  Buffer unused_bytes_;  ///< Of the newest arena.
};

}  // namespace floe
