#include "base/block_cache.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/discardable_memory.h"
#include "base/pages.h"

namespace floe {
namespace {

/// A larger block has a mapping of its own.
constexpr size_t kMaxSharedBlockSize = size_t{16} << 20;
constexpr size_t kBlockMappingSize = 4 * kMaxSharedBlockSize;
static_assert(kMaxSharedBlockSize <= DiscardableMemory::kReusedSize);
constexpr size_t kSizeClassesPerDoubling = 8;

std::span<std::byte> map_huge_pages(size_t size) {
  void* address = nullptr;
  while ((address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) == MAP_FAILED) {
    FLOE_CHECK(std::get_new_handler() != nullptr, "cannot map {} bytes for buffers", size);
    std::get_new_handler()();
  }
  ::madvise(address, size, MADV_HUGEPAGE);  // Small pages are only slower.
  return {static_cast<std::byte*>(address), size};
}

void unmap_bytes(std::span<std::byte> bytes) {
  if (!bytes.empty()) {
    ASAN_UNPOISON_MEMORY_REGION(bytes.data(), bytes.size());
    ::munmap(bytes.data(), bytes.size());
  }
}

}  // namespace

BlockCache& BlockCache::get_instance() {
  constexpr size_t kCachedSizeLimit = size_t{256} << 20;
  static auto* const instance = new BlockCache(kCachedSizeLimit);
  return *instance;
}

void BlockCache::set_total_size_limit(size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  total_size_limit_ = byte_count;
}

std::span<std::byte> BlockCache::take_cached_block(FreeList& list, size_t size) {
  std::byte* const block = list.blocks.back();
  list.blocks.pop_back();
  list.idle_count = std::min(list.idle_count, list.blocks.size());
  cached_size_ -= size;
  ASAN_UNPOISON_MEMORY_REGION(block, size);
  return {block, size};
}

// The largest blocks need the fewest system calls.
void BlockCache::evict_blocks(size_t byte_count) {
  const size_t target_size = cached_size_ - std::min(cached_size_, byte_count);
  for (auto entry = free_lists_by_size_.rbegin(); entry != free_lists_by_size_.rend(); ++entry) {
    while (cached_size_ > target_size && !entry->second.blocks.empty()) {
      unmap_bytes(take_cached_block(entry->second, entry->first));
    }
  }
}

std::span<std::byte> BlockCache::allocate_block(size_t size) {
  const size_t granularity = std::bit_floor(size) / kSizeClassesPerDoubling;
  size = divide_rounding_up(size, granularity) * granularity;
  const std::scoped_lock lock(mutex_);
  used_size_ += size;
  if (FreeList& list = free_lists_by_size_[size]; !list.blocks.empty()) {
    return take_cached_block(list, size);
  }
  // Otherwise the total would be the sum of the peaks of all size classes.
  if (used_size_ + cached_size_ > total_size_limit_) {
    evict_blocks(size);
  }
  if (size > kMaxSharedBlockSize) {
    return map_huge_pages(size);
  }
  if (remainder_.size() < size) {
    // An occasional block would take a whole kept mapping each time, which is then unmapped as idle.
    const bool is_busy = used_size_ + cached_size_ >= DiscardableMemory::kReusedSize;
    const std::span<std::byte> kept_bytes = is_busy ? DiscardableMemory::take_kept_memory() : std::span<std::byte>();
    unmap_bytes(std::exchange(remainder_, kept_bytes.empty() ? map_huge_pages(kBlockMappingSize) : kept_bytes));
  }
  return std::exchange(remainder_, remainder_.subspan(size)).first(size);
}

void BlockCache::free_block(std::span<std::byte> block) {
  std::unique_lock lock(mutex_);
  used_size_ -= block.size();
  if (cached_size_ + block.size() <= cached_size_limit_) {
    ASAN_POISON_MEMORY_REGION(block.data(), block.size());
    cached_size_ += block.size();
    free_lists_by_size_[block.size()].blocks.push_back(block.data());
    return;
  }
  lock.unlock();
  unmap_bytes(block);
}

void BlockCache::release_idle_blocks() {
  const std::scoped_lock lock(mutex_);
  for (auto& [size, list] : free_lists_by_size_) {
    for (std::byte* const block : std::span(list.blocks).first(list.idle_count)) {
      unmap_bytes({block, size});
      cached_size_ -= size;
    }
    list.blocks.erase(list.blocks.begin(), list.blocks.begin() + static_cast<ptrdiff_t>(list.idle_count));
    list.idle_count = list.blocks.size();
  }
  if (cached_size_ == 0) {
    unmap_bytes(std::exchange(remainder_, {}));
  }
}

size_t BlockCache::get_cached_size() {
  const std::scoped_lock lock(mutex_);
  return cached_size_;
}

}  // namespace floe
