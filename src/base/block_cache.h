#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

namespace floe {

/// Large page-aligned blocks of memory in transparent huge pages, which are kept for reuse. Thread-safe.
///
/// A request to a disk has a limited number of physically contiguous parts, so direct I/O from huge pages takes fewer
/// requests. It also pins them in half the time.
class BlockCache {
 public:
  static constexpr size_t kMinBlockSize = size_t{256} << 10;

  /// The cache behind Buffer::allocate_aligned. It is never destroyed.
  static BlockCache& get_instance();

  explicit BlockCache(size_t cached_size_limit) : cached_size_limit_(cached_size_limit) {}

  /// Once the used and the cached blocks total `byte_count`, a new block replaces cached ones of other sizes.
  void set_total_size_limit(size_t byte_count);
  /// Returns at least `size` bytes, and under an eighth more. `size` is at least kMinBlockSize.
  std::span<std::byte> allocate_block(size_t size);
  void free_block(std::span<std::byte> block);
  /// Unmaps the memory that has not been needed since the previous call.
  void release_idle_blocks();
  size_t get_cached_size();

 private:
  struct FreeList {
    std::vector<std::byte*> blocks;
    size_t idle_count = 0;  ///< Of the first blocks, which have been free since `release_idle_blocks`.
  };

  /// These require a lock on `mutex_`. `list` is not empty, and its blocks have `size` bytes.
  std::span<std::byte> take_cached_block(FreeList& list, size_t size);
  void evict_blocks(size_t byte_count);

  const size_t cached_size_limit_;
  std::mutex mutex_;  // Guards the members below.
  std::map<size_t, FreeList> free_lists_by_size_;
  size_t cached_size_ = 0;
  size_t used_size_ = 0;
  size_t total_size_limit_ = SIZE_MAX;
  /// The part of the newest mapping that no block has used.
  std::span<std::byte> remainder_;
};

}  // namespace floe
