#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/pages.h"
#include "base/result.h"
#include "env/compute_pool.h"
#include "linux/mapping/frame_window.h"

namespace floe {

/// Returns the pages that contain the `size` bytes at `offset`.
constexpr PageRun get_covering_run(uint64_t offset, uint64_t size) {
  return {offset / kPageSize, count_pages(offset % kPageSize + size)};
}

/// The sparse memfd whose pages are the frames of one generation.
///
/// Large copies and allocations run on the compute pool, in parallel. Every method first completes the pending
/// operations that conflict with it, on the calling thread if they have not started. The delay is therefore visible
/// only through a mapping of the file: call `complete_operations` before frames are mapped. The methods are for the
/// event loop's thread. They block while the kernel refuses memory, and abort at any other failure. Frames are never
/// allocated as huge pages.
class FrameFile {
 public:
  static Result<std::unique_ptr<FrameFile>> create(ComputePool& compute);

  FrameFile(FileDescriptor file, FileDescriptor userfault, ComputePool& compute)
      : file_(std::move(file)), userfault_(std::move(userfault)), compute_(compute) {}
  ~FrameFile();

  int get_descriptor() const { return file_.get(); }

  /// Allocates zero-filled frames for the pages of `run` that have none.
  void allocate(PageRun run);
  /// Copies `source` to byte `offset`, and allocates the frames as needed.
  void write(uint64_t offset, Buffer source);
  void read(uint64_t offset, std::span<std::byte> destination);
  /// Copies the present contents of `runs` into `destination`.
  Future<> copy(std::vector<PageRun> runs, Buffer destination);
  /// Frees the frames of `run`, and removes them from all page tables.
  void punch_hole(PageRun run);
  /// Frees all frames, and makes every access through a mapping raise SIGBUS. Only destruction may follow.
  void truncate();
  /// Returns once no earlier operation conflicts with an `access` to `run`.
  void complete_operations(PageRun run, Access access);
  bool has_pending_writes(PageRun run) const;
  /// Completes once every earlier write to `run` has taken effect.
  Future<> wait_for_writes(PageRun run);

 private:
  class Operation;

  /// `source` is empty for an allocation.
  void submit_write(PageRun run, uint64_t offset, Buffer source);
  Future<> submit(std::shared_ptr<Operation> operation);
  /// Returns null if there can be none.
  std::shared_ptr<const FrameWindow> obtain_window(PageRun run);

  const FileDescriptor file_;
  const FileDescriptor userfault_;  ///< Of this process, for `windows_`.
  ComputePool& compute_;
  std::deque<std::shared_ptr<const FrameWindow>> windows_;
  bool was_last_operation_write_ = false;
  /// No two conflict. May include complete ones.
  std::deque<std::shared_ptr<Operation>> operations_;
};

}  // namespace floe
