#pragma once

#include <span>

#include "base/page_set.h"

namespace floe {

/// The node's own mapping of the frames that it copies in every step of a job. A copy through it takes a quarter of the
/// time of `pread` or `pwrite`. It is empty if the kernel refuses the mapping.
class FrameView {
 public:
  /// Bounds the page tables to 32 MiB.
  static constexpr uint64_t kMaxPageCount = 8192;

  FrameView() = default;
  FrameView(const FrameView&) = delete;
  FrameView& operator=(const FrameView&) = delete;
  ~FrameView() { unmap_frames(); }

  /// Maps the frames that `run` has in `file`, which is the same in all calls until `unmap_frames`.
  void map_frames(int file, PageRun run);
  void unmap_frames();
  /// Returns the bytes of `run`, or nothing unless all were mapped. An access allocates a frame that has been freed.
  std::span<std::byte> find_bytes(PageRun run) const;

 private:
  std::byte* address_ = nullptr;  ///< Of the whole space.
  bool has_failed_ = false;
  PageSet pages_;
};

}  // namespace floe
