#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <new>

#include "base/check.h"
#include "base/pages.h"

namespace floe {
namespace {

std::atomic<size_t> total_aligned_size = 0;

}  // namespace

Buffer Buffer::allocate(size_t size) {
  const std::shared_ptr<void> owner(operator new(size), [](void* data) { operator delete(data); });
  return {owner, {static_cast<std::byte*>(owner.get()), size}};
}

// Before version 2.38, glibc cannot reuse a freed aligned block for an equal one, and the heap grows severalfold.
Buffer Buffer::allocate_aligned(size_t size) {
  total_aligned_size.fetch_add(size, std::memory_order_relaxed);
  const Buffer padded = allocate(size + kPageSize - 1);
  return padded.slice(-reinterpret_cast<uintptr_t>(padded.data()) % kPageSize, size);
}

size_t Buffer::get_total_aligned_size() { return total_aligned_size; }

Buffer Buffer::allocate_huge(size_t size) {
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FLOE_CHECK(address != MAP_FAILED, "cannot map {} bytes", size);
  ::madvise(address, size, MADV_HUGEPAGE);
  const std::shared_ptr<void> owner(address, [size](void* data) { ::munmap(data, size); });
  return {owner, {static_cast<std::byte*>(address), size}};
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
