#include "base/discardable_memory.h"

#include <sys/mman.h>

namespace floe {

DiscardableMemory::DiscardableMemory(size_t size) {
  if (void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      address != MAP_FAILED) {
    bytes_ = {static_cast<std::byte*>(address), size};
    ::madvise(address, size, MADV_HUGEPAGE);
    ::madvise(address, size, MADV_DONTDUMP);
    ::madvise(address, size, MADV_DONTFORK);
  }
}

DiscardableMemory::~DiscardableMemory() {
  if (!bytes_.empty()) {
    ::munmap(bytes_.data(), bytes_.size());
  }
}

void DiscardableMemory::allow_discard() const { ::madvise(bytes_.data(), bytes_.size(), MADV_FREE); }

}  // namespace floe
