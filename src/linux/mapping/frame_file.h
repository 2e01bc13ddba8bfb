#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/page_set.h"
#include "base/pages.h"
#include "base/pipe.h"
#include "base/range_reader.h"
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

  FrameFile(FileDescriptor file, FileDescriptor userfault, Pipe pipe, ComputePool& compute)
      : file_(std::move(file)), userfault_(std::move(userfault)), pipe_(std::move(pipe)), compute_(compute) {}
  ~FrameFile();

  int get_descriptor() const { return file_.get(); }

  /// Allocates zero-filled frames for the pages of `run` that have none.
  void allocate(PageRun run);
  /// The same for `runs` of one chunk, in ascending order, on the compute pool.
  void allocate_in_background(std::vector<PageRun> runs);
  /// Copies `source` to byte `offset`, and allocates the frames as needed.
  void write(uint64_t offset, Buffer source);
  /// Fills the frames of `run` with zeros, and allocates them as needed.
  void clear(PageRun run);
  /// The same on the compute pool, unless `run` is short.
  void clear_in_background(PageRun run);
  void read(uint64_t offset, std::span<std::byte> destination);
  /// Copies the present contents of `runs` into `destination`.
  Future<> copy(const std::vector<PageRun>& runs, Buffer destination);
  /// Lets `consumer` read the concatenation of the present contents of `runs`.
  Future<> consume(const std::vector<PageRun>& runs, ByteConsumer consumer);
  /// Frees the frames of `run`, and removes them from all page tables.
  void punch_hole(PageRun run);
  /// Removes the frames of `run` from all page tables, and keeps their contents, with every store up to the removal.
  /// Takes no lock of a process that maps them.
  void unmap_frames(PageRun run) { move_frames(run, run.first); }
  /// The same, and until `reveal_frames` the pages of `run` are holes to every mapping. The other methods work as
  /// usual. `run` has frames, none of which is hidden.
  void hide_frames(PageRun run);
  void reveal_frames(PageRun run);
  /// Returns the parts of `run` that are not hidden.
  std::vector<PageRun> find_visible_runs(PageRun run) const { return hidden_pages_.find_gaps(run); }
  /// Frees all frames, and makes every access through a mapping raise SIGBUS. Only destruction may follow, and it
  /// need not wait for the result. That is ready at once unless the frames are many.
  Future<> truncate();
  /// Returns once no earlier operation conflicts with an `access` to `run`.
  void complete_operations(PageRun run, Access access);
  bool has_pending_operations(PageRun run, Access access) const;
  /// Completes once every earlier write to `run` has taken effect.
  Future<> wait_for_writes(PageRun run);
  /// These concern the earlier calls of `consume` that overlap `run`, which take longer than other operations.
  bool has_pending_consumers(PageRun run) const;
  Future<> wait_for_consumers(PageRun run);

 private:
  class Operation;

  /// Calls `void visit(uint64_t file_offset, size_t index, size_t part_size)` for consecutive parts of the `size` bytes
  /// at `offset` of the space. The other private methods take pages and offsets of the file.
  void for_each_part(uint64_t offset, uint64_t size, auto visit) const;
  std::vector<PageRun> find_file_runs(PageRun run) const;
  /// Returns the file runs of `runs`, once no earlier write to them is pending.
  std::vector<PageRun> prepare_read(const std::vector<PageRun>& runs);
  Future<> wait_for_operations(auto is_awaited);
  /// Moves the frames that `run` has to `destination`, which is `run.first` or starts a hole.
  void move_frames(PageRun run, PageIndex destination);
  /// `source` is empty for an allocation.
  void submit_write(PageRun run, uint64_t offset, Buffer source);
  Future<> submit(std::shared_ptr<Operation> operation);
  /// Returns null if there can be none.
  std::shared_ptr<const FrameWindow> obtain_window(PageRun run);

  FileDescriptor file_;
  const FileDescriptor userfault_;  ///< Of this process, for `windows_`.
  const Pipe pipe_;                 ///< Created in advance, so that `move_frames` needs no free descriptor.
  ComputePool& compute_;
  /// The frame of each lies kSpacePageCount pages further in the file, where no client maps it.
  PageSet hidden_pages_;
  std::deque<std::shared_ptr<const FrameWindow>> windows_;
  bool was_last_operation_write_ = false;
  /// No two conflict. May include complete ones.
  std::deque<std::shared_ptr<Operation>> operations_;
};

}  // namespace floe
