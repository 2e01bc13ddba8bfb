#include "linux/frame_file.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/signal_blocker.h"
#include "base/system_error.h"

namespace floe {
namespace {

/// A smaller operation takes less time than waking a thread.
constexpr uint64_t kMinQueuedPageCount = 64;
/// Bounds the memory of the queue, and one wait for it to a few milliseconds.
constexpr uint64_t kMaxQueuedPageCount = 1024;

/// Repeats `transfer`, which is pread or pwrite, until all of `bytes` is copied.
template <typename Transfer>
void copy_frames(Transfer transfer, int file, uint64_t offset, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(transfer(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    FLOE_CHECK(size > 0, "{}", make_system_error("cannot copy {} bytes at offset {}", bytes.size(), offset).message);
    bytes = bytes.subspan(static_cast<size_t>(size));
    offset += static_cast<size_t>(size);
  }
}

void call_fallocate(int file, int mode, PageRun run) {
  const auto offset = static_cast<off_t>(run.first * kPageSize);
  const auto size = static_cast<off_t>(run.get_byte_count());
  const bool is_done = size == 0 || TEMP_FAILURE_RETRY(::fallocate(file, mode, offset, size)) == 0;
  FLOE_CHECK(is_done, "{}", make_system_error("fallocate mode {} of {} pages", mode, run.count).message);
}

}  // namespace

Result<std::unique_ptr<FrameFile>> FrameFile::create() {
  FileDescriptor file(::memfd_create("floe-frames", MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), kSpaceSize) != 0) {
    return make_system_error("cannot create a sparse memfd of {} bytes", kSpaceSize);
  }
  return std::make_unique<FrameFile>(std::move(file));
}

FrameFile::~FrameFile() { stop_thread(); }

void FrameFile::allocate(PageRun run) { submit({.pages = run}); }

void FrameFile::write(uint64_t offset, Buffer source) {
  if (!source.empty()) {
    submit({get_covering_run(offset, source.size()), offset, std::move(source)});
  }
}

void FrameFile::read(uint64_t offset, std::span<std::byte> destination) {
  complete_operations(get_covering_run(offset, destination.size()));
  copy_frames(::pread, file_.get(), offset, destination);
}

void FrameFile::punch_hole(PageRun run) {
  complete_operations(run);
  call_fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, run);
}

void FrameFile::truncate() {
  stop_thread();  // A later write would extend the file again.
  const bool is_truncated = ::ftruncate(file_.get(), 0) == 0;
  FLOE_CHECK(is_truncated, "{}", make_system_error("cannot truncate the frames").message);
}

void FrameFile::complete_operations(PageRun run) {
  const auto overlaps = [run](const Operation& operation) {
    return operation.pages.first < run.end() && run.first < operation.pages.end();
  };
  std::unique_lock lock(mutex_);
  while (std::ranges::any_of(operations_, overlaps)) {
    complete_oldest_operation(lock);
  }
  if (!operations_.empty() && !is_executing_) {
    has_work_.notify_one();
  }
}

void FrameFile::submit(Operation operation) {
  // An allocation is queued only between writes, as in an import. In a first touch the caller has nothing else to do,
  // and maps frames faster if they are in the cache of its own core.
  const bool is_write = !operation.source.empty();
  const bool follows_write = std::exchange(was_last_operation_write_, is_write);
  if (operation.pages.count < kMinQueuedPageCount || !(is_write || follows_write)) {
    complete_operations(operation.pages);
    return execute(operation);
  }
  if (!thread_.joinable()) {
    const SignalBlocker signal_blocker;  // The new thread inherits the mask.
    thread_ = std::thread(&FrameFile::run_operations, this);
    ::pthread_setname_np(thread_.native_handle(), "floe-frames");
  }
  std::unique_lock lock(mutex_);
  while (queued_page_count_ >= kMaxQueuedPageCount) {
    complete_oldest_operation(lock);
  }
  queued_page_count_ += operation.pages.count;
  operations_.push_back(std::move(operation));
  lock.unlock();
  has_work_.notify_one();
}

void FrameFile::execute(const Operation& operation) const {
  if (operation.source.empty()) {
    call_fallocate(file_.get(), 0, operation.pages);
  } else {
    copy_frames(::pwrite, file_.get(), operation.offset, operation.source.span());
  }
}

void FrameFile::complete_oldest_operation(std::unique_lock<std::mutex>& lock) {
  if (is_executing_) {
    return has_completed_.wait(lock, [this, count = completed_count_] { return completed_count_ != count; });
  }
  is_executing_ = true;
  const Operation& operation = operations_.front();  // Appending to a deque moves no element.
  lock.unlock();
  execute(operation);
  lock.lock();
  queued_page_count_ -= operation.pages.count;
  operations_.pop_front();
  is_executing_ = false;
  ++completed_count_;
  has_completed_.notify_one();
}

void FrameFile::run_operations() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return is_stopping_ || (!operations_.empty() && !is_executing_); });
    if (is_stopping_) {
      return;
    }
    complete_oldest_operation(lock);
  }
}

void FrameFile::stop_thread() {
  if (!thread_.joinable()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

}  // namespace floe
