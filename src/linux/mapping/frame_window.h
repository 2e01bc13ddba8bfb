#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/pages.h"
#include "base/result.h"

namespace floe {

/// Fills absent frames in a part of the frame file, from many threads at once.
///
/// `pwrite` holds the lock of the file's inode while it allocates, which limits all threads together to the rate of
/// one. UFFDIO_COPY does not, but needs a mapping. The mapping is never accessed, and keeps no page table entry.
class FrameWindow {
 public:
  /// `userfault` outlives the window.
  static Result<std::shared_ptr<const FrameWindow>> create(int file, int userfault, PageRun pages);

  FrameWindow(int userfault, PageRun pages, std::byte* address)
      : userfault_(userfault), pages_(pages), address_(address) {}
  FrameWindow(const FrameWindow&) = delete;
  FrameWindow& operator=(const FrameWindow&) = delete;
  ~FrameWindow();

  bool contains(PageRun run) const { return pages_.first <= run.first && run.end() <= pages_.end(); }
  /// Copies the whole pages of `source` to new frames from `first_page` on, and returns the number of bytes copied.
  /// It stops at a page that has a frame, or if the kernel refuses memory.
  size_t fill_frames(PageIndex first_page, std::span<const std::byte> source) const;
  /// Allocates zero-filled frames for `runs`, which ascend. Returns those in which it stopped, as `fill_frames` does.
  std::vector<PageRun> allocate_frames(std::span<const PageRun> runs) const;

 private:
  const int userfault_;
  const PageRun pages_;
  std::byte* const address_;
};

}  // namespace floe
