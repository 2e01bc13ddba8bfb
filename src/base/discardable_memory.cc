#include "base/discardable_memory.h"

#include <sys/mman.h>

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/background_destruction.h"

namespace floe {
namespace {

struct KeptMappingDeleter {
  void operator()(std::byte* address) const { ::munmap(address, DiscardableMemory::kReusedSize); }
};
using KeptMapping = std::unique_ptr<std::byte, KeptMappingDeleter>;

struct MappingPool {
  std::mutex mutex;  ///< Guards the members below.
  std::vector<KeptMapping> kept_mappings;
  size_t used_count = 0;
  size_t max_count = 0;
};

MappingPool& get_mapping_pool() {
  static auto* const pool = new MappingPool;  // Background threads may outlive static objects.
  return *pool;
}

}  // namespace

void DiscardableMemory::set_reuse_limit(size_t byte_count) {
  MappingPool& pool = get_mapping_pool();
  std::vector<KeptMapping> excess_mappings;
  std::unique_lock lock(pool.mutex);
  pool.max_count = byte_count / kReusedSize;
  while (!pool.kept_mappings.empty() && pool.used_count + pool.kept_mappings.size() > pool.max_count) {
    excess_mappings.push_back(std::move(pool.kept_mappings.back()));
    pool.kept_mappings.pop_back();
  }
  lock.unlock();
  const size_t excess_size = excess_mappings.size() * kReusedSize;
  destroy_in_background(std::move(excess_mappings), excess_size);
}

size_t DiscardableMemory::get_kept_size() {
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  return pool.kept_mappings.size() * kReusedSize;
}

DiscardableMemory::DiscardableMemory(size_t size) {
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  if (size == kReusedSize && !pool.kept_mappings.empty()) {
    bytes_ = {pool.kept_mappings.back().release(), size};
    pool.kept_mappings.pop_back();
  } else if (void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
             address != MAP_FAILED) {
    bytes_ = {static_cast<std::byte*>(address), size};
    ::madvise(address, size, MADV_HUGEPAGE);
    ::madvise(address, size, MADV_DONTDUMP);
    ::madvise(address, size, MADV_DONTFORK);
  }
  pool.used_count += bytes_.size() == kReusedSize ? 1 : 0;
}

DiscardableMemory::~DiscardableMemory() {
  if (bytes_.size() == kReusedSize) {
    allow_discard();
    MappingPool& pool = get_mapping_pool();
    const std::scoped_lock lock(pool.mutex);
    if (--pool.used_count + pool.kept_mappings.size() < pool.max_count) {
      pool.kept_mappings.emplace_back(std::exchange(bytes_, {}).data());
    }
  }
  if (!bytes_.empty()) {
    ::munmap(bytes_.data(), bytes_.size());
  }
}

void DiscardableMemory::allow_discard() const { ::madvise(bytes_.data(), bytes_.size(), MADV_FREE); }

Buffer ArenaAllocator::allocate_buffer(size_t size) {
  const std::scoped_lock lock(mutex_);
  if (unused_bytes_.size() < size) {
    const auto arena = std::make_shared<DiscardableMemory>(DiscardableMemory::kReusedSize);
    unused_bytes_ = Buffer(arena, arena->get_bytes());
  }
  if (unused_bytes_.size() < size) {
    return Buffer::allocate_aligned(size);
  }
  return std::exchange(unused_bytes_, unused_bytes_.slice(size, unused_bytes_.size() - size)).slice(0, size);
}

}  // namespace floe
