#include "base/discardable_memory.h"

#include <sys/mman.h>

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/background_destruction.h"
#include "base/pages.h"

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
  size_t prefault_target_count = 0;
};

MappingPool& get_mapping_pool() {
  static auto* const pool = new MappingPool;  // Background threads may outlive static objects.
  return *pool;
}

/// Returns no bytes if the kernel refuses the mapping.
std::span<std::byte> map_anonymous_memory(size_t size) {
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return {};
  }
  ::madvise(address, size, MADV_HUGEPAGE);
  ::madvise(address, size, MADV_DONTDUMP);
  ::madvise(address, size, MADV_DONTFORK);
  return {static_cast<std::byte*>(address), size};
}

/// Keeps or unmaps `bytes`, which have kReusedSize.
void release_mapping(std::span<std::byte> bytes, bool was_used) {
  KeptMapping mapping(bytes.data());
  ::madvise(bytes.data(), bytes.size(), MADV_FREE);
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.used_count -= was_used ? 1 : 0;
  if (pool.used_count + pool.kept_mappings.size() < pool.max_count) {
    pool.kept_mappings.push_back(std::move(mapping));
  }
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

void DiscardableMemory::set_prefault_target(size_t byte_count) {
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.prefault_target_count = byte_count / kReusedSize;
}

bool DiscardableMemory::needs_prefault() {
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  const size_t kept_count = pool.kept_mappings.size();
  // The limit follows the frames. Without a margin, each small rise and fall would unmap and touch a mapping again.
  const size_t margin_count = 1 + pool.max_count / 8;
  return kept_count < pool.prefault_target_count && pool.used_count + kept_count + margin_count < pool.max_count;
}

// MADV_POPULATE_WRITE would hold the lock of the address space throughout, and so block every mmap of other threads.
void DiscardableMemory::prefault_kept_memory() {
  const std::span<std::byte> bytes = needs_prefault() ? map_anonymous_memory(kReusedSize) : std::span<std::byte>();
  if (bytes.empty()) {
    return;
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
    bytes[offset] = std::byte{1};
  }
  release_mapping(bytes, false);
}

std::span<std::byte> DiscardableMemory::take_kept_memory() {
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  if (pool.kept_mappings.empty()) {
    return {};
  }
  const std::span bytes(pool.kept_mappings.back().release(), kReusedSize);
  pool.kept_mappings.pop_back();
  return bytes;
}

DiscardableMemory::DiscardableMemory(size_t size) {
  bytes_ = size == kReusedSize ? take_kept_memory() : bytes_;
  bytes_ = bytes_.empty() ? map_anonymous_memory(size) : bytes_;
  MappingPool& pool = get_mapping_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.used_count += bytes_.size() == kReusedSize ? 1 : 0;
}

DiscardableMemory::~DiscardableMemory() {
  if (bytes_.size() == kReusedSize) {
    release_mapping(bytes_, true);
  } else if (!bytes_.empty()) {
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
