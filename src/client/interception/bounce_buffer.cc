#include "client/interception/bounce_buffer.h"

#include <sys/mman.h>

#include <array>
#include <atomic>

namespace floe {
namespace {

/// Null in an empty slot.
std::array<std::atomic<std::byte*>, 16> free_buffers{};

}  // namespace

BounceBuffer::BounceBuffer(size_t size, bool is_reusable)
    : is_pooled_(is_reusable && size <= kPooledSize), size_(is_pooled_ ? kPooledSize : size) {
  for (size_t index = 0; is_pooled_ && data_ == nullptr && index < free_buffers.size(); ++index) {
    data_ = free_buffers[index].exchange(nullptr);
  }
  if (data_ == nullptr) {
    void* const mapping =
        ::mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    data_ = mapping != MAP_FAILED ? static_cast<std::byte*>(mapping) : nullptr;
  }
}

BounceBuffer::~BounceBuffer() {
  for (size_t index = 0; is_pooled_ && data_ != nullptr && index < free_buffers.size(); ++index) {
    data_ = free_buffers[index].exchange(data_);
  }
  if (data_ != nullptr) {
    ::munmap(data_, size_);
  }
}

}  // namespace floe
