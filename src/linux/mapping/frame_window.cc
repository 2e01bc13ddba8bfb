#include "linux/mapping/frame_window.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/system_error.h"

namespace floe {

Result<std::shared_ptr<const FrameWindow>> FrameWindow::create(int file, int userfault, PageRun pages) {
  const size_t size = pages.get_byte_count();
  void* const address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, static_cast<off_t>(pages.first * kPageSize));
  if (address == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of frames", size);
  }
  auto window = std::make_shared<const FrameWindow>(userfault, pages, static_cast<std::byte*>(address));
  uffdio_register registration{.range = {reinterpret_cast<uintptr_t>(address), size},
                               .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (::madvise(address, size, MADV_NOHUGEPAGE) != 0 || ::madvise(address, size, MADV_DONTDUMP) != 0 ||
      ::ioctl(userfault, UFFDIO_REGISTER, &registration) != 0) {
    return make_system_error("cannot register a mapping of {} bytes of frames", size);
  }
  return window;
}

FrameWindow::~FrameWindow() { ::munmap(address_, pages_.get_byte_count()); }

size_t FrameWindow::fill_frames(PageIndex first_page, std::span<const std::byte> source) const {
  std::byte* const destination = address_ + (first_page - pages_.first) * kPageSize;
  uffdio_copy copy{.dst = reinterpret_cast<uintptr_t>(destination),
                   .src = reinterpret_cast<uintptr_t>(source.data()),
                   .len = source.size(),
                   .mode = UFFDIO_COPY_MODE_DONTWAKE};
  ::ioctl(userfault_, UFFDIO_COPY, &copy);
  ::madvise(destination, source.size(), MADV_DONTNEED);
  return static_cast<size_t>(std::max<int64_t>(copy.copy, 0));
}

std::vector<PageRun> FrameWindow::allocate_frames(std::span<const PageRun> runs) const {
  const auto get_address = [this](PageIndex page) { return address_ + (page - pages_.first) * kPageSize; };
  std::vector<PageRun> incomplete_runs;
  for (const PageRun run : runs) {
    uffdio_zeropage request{.range = {reinterpret_cast<uintptr_t>(get_address(run.first)), run.get_byte_count()},
                            .mode = UFFDIO_ZEROPAGE_MODE_DONTWAKE};
    if (::ioctl(userfault_, UFFDIO_ZEROPAGE, &request) != 0) {
      incomplete_runs.push_back(run);
    }
  }
  ::madvise(get_address(runs.front().first), (runs.back().end() - runs.front().first) * kPageSize, MADV_DONTNEED);
  return incomplete_runs;
}

}  // namespace floe
