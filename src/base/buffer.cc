#include "base/buffer.h"

#include <algorithm>
#include <new>

#include "base/check.h"
#include "base/pages.h"

namespace floe {

Buffer Buffer::allocate(size_t size) {
  const std::shared_ptr<void> owner(operator new(size), [](void* data) { operator delete(data); });
  return {owner, {static_cast<std::byte*>(owner.get()), size}};
}

Buffer Buffer::allocate_aligned(size_t size) {
  static constexpr std::align_val_t kAlignment{kPageSize};
  const std::shared_ptr<void> owner(operator new(size, kAlignment),
                                    [](void* data) { operator delete(data, kAlignment); });
  return {owner, {static_cast<std::byte*>(owner.get()), size}};
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  FLOE_CHECK(offset <= size_ && size <= size_ - offset, "offset {}, size {}, buffer size {}", offset, size, size_);
  return {data_, span().subspan(offset, size)};
}

}  // namespace floe
