#include "base/buffer.h"

#include <algorithm>
#include <new>

#include "base/block_cache.h"
#include "base/check.h"
#include "base/pages.h"

namespace floe {

Buffer Buffer::allocate(size_t size) {
  const std::shared_ptr<void> owner(operator new(size), [](void* data) { operator delete(data); });
  return {owner, {static_cast<std::byte*>(owner.get()), size}};
}

Buffer Buffer::allocate_aligned(size_t size) {
  if (size >= BlockCache::kMinBlockSize) {
    const std::span<std::byte> block = BlockCache::get_instance().allocate_block(size);
    const std::shared_ptr<void> owner(block.data(),
                                      [block](void* /*data*/) { BlockCache::get_instance().free_block(block); });
    return {owner, block.first(size)};
  }
  // Before version 2.38, glibc cannot reuse a freed aligned block for an equal one, and the heap grows severalfold.
  const Buffer padded = allocate(size + kPageSize - 1);
  return padded.slice(-reinterpret_cast<uintptr_t>(padded.data()) % kPageSize, size);
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  FLOE_CHECK(offset <= size_ && size <= size_ - offset, "offset {}, size {}, buffer size {}", offset, size, size_);
  return {data_, span().subspan(offset, size)};
}

}  // namespace floe
