#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/pages.h"
#include "base/result.h"

namespace floe {

/// Returns the pages that contain the `size` bytes at `offset`.
constexpr PageRun get_covering_run(uint64_t offset, uint64_t size) {
  return {offset / kPageSize, count_pages(offset % kPageSize + size)};
}

/// The sparse memfd whose pages are the frames of one generation.
///
/// The kernel's allocation of frames is the slowest stage of a bulk transfer, so large operations may be queued
/// for a background thread, which starts at the first of them. Queued operations run one at a time, in order. Every
/// method first completes those that overlap its range, so the delay is visible only through a mapping of the file:
/// call `complete_operations` before frames are mapped. The methods are for one thread. They block while the kernel
/// refuses memory, and abort at any other failure. Frames are never allocated as huge pages.
class FrameFile {
 public:
  static Result<std::unique_ptr<FrameFile>> create();

  explicit FrameFile(FileDescriptor file) : file_(std::move(file)) {}
  /// Discards the queued operations.
  ~FrameFile();

  int get_descriptor() const { return file_.get(); }

  /// Allocates zero-filled frames for the pages of `run` that have none.
  void allocate(PageRun run);
  /// Copies `source` to byte `offset`, and allocates the frames as needed.
  void write(uint64_t offset, Buffer source);
  void read(uint64_t offset, std::span<std::byte> destination);
  /// Frees the frames of `run`, and removes them from all page tables.
  void punch_hole(PageRun run);
  /// Frees all frames, and makes every access through a mapping raise SIGBUS. Only destruction may follow.
  void truncate();
  /// Returns once every earlier operation on `run` has taken effect.
  void complete_operations(PageRun run);

 private:
  struct Operation {
    PageRun pages;
    uint64_t offset = 0;
    Buffer source;  ///< Empty for an allocation.
  };

  void submit(Operation operation);
  void execute(const Operation& operation) const;
  /// Executes the oldest operation, or waits for the thread that is executing it.
  void complete_oldest_operation(std::unique_lock<std::mutex>& lock);
  void run_operations();
  void stop_thread();

  const FileDescriptor file_;
  std::thread thread_;
  bool was_last_operation_write_ = false;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_work_;
  std::condition_variable has_completed_;
  std::deque<Operation> operations_;
  uint64_t queued_page_count_ = 0;
  uint64_t completed_count_ = 0;
  bool is_executing_ = false;  ///< Of the first of `operations_`.
  bool is_stopping_ = false;
};

}  // namespace floe
