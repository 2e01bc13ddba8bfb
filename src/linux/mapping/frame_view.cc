#include "linux/mapping/frame_view.h"

#include <sys/mman.h>

namespace floe {

void FrameView::map_frames(int file, PageRun run) {
  if (has_failed_ || pages_.size() + run.count > kMaxPageCount || pages_.count(run) == run.count) {
    return;
  }
  if (address_ == nullptr) {
    void* const address = ::mmap(nullptr, kSpaceSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file, 0);
    address_ = address == MAP_FAILED ? nullptr : static_cast<std::byte*>(address);
    has_failed_ = address_ == nullptr || ::madvise(address, kSpaceSize, MADV_DONTFORK) != 0 ||
                  ::madvise(address, kSpaceSize, MADV_DONTDUMP) != 0;
    if (has_failed_) {
      return;
    }
    ::madvise(address, kSpaceSize, MADV_NOHUGEPAGE);  // Fails on a kernel without huge pages.
  }
  // A read fault would also map the frames around `run`, which could then not migrate to their task's NUMA node.
  if (::madvise(address_ + run.first * kPageSize, run.get_byte_count(), MADV_POPULATE_WRITE) == 0) {
    pages_.insert(run);
  }
}

void FrameView::unmap_frames() {
  if (address_ != nullptr) {
    ::munmap(std::exchange(address_, nullptr), kSpaceSize);
  }
  has_failed_ = false;
  pages_ = {};
}

std::span<std::byte> FrameView::find_bytes(PageRun run) const {
  return run.count > 0 && pages_.count(run) == run.count
             ? std::span(address_ + run.first * kPageSize, run.get_byte_count())
             : std::span<std::byte>();
}

}  // namespace floe
