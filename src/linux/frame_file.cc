#include "linux/frame_file.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/duration.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"

namespace floe {
namespace {

/// A smaller operation takes less time than waking a thread.
constexpr uint64_t kMinQueuedPageCount = 64;
/// Bounds the memory of the queue, and one wait for it to a few milliseconds.
constexpr uint64_t kMaxQueuedPageCount = 1024;

constexpr Duration kAllocationRetryDelay = 50ms;

/// Repeats the system call `call` while it is interrupted or the kernel refuses memory, and returns its result. To the
/// other nodes, one that waits here is paused: unlike an abort, that loses no dirty page.
template <typename Call>
auto retry_while_out_of_memory(Call call) {
  for (bool is_logged = false;; std::this_thread::sleep_for(kAllocationRetryDelay)) {
    const auto result = TEMP_FAILURE_RETRY(call());
    if (result >= 0 || (errno != ENOMEM && errno != ENOSPC)) {
      return result;
    }
    if (!std::exchange(is_logged, true)) {
      spdlog::error("{}; waiting until memory is free", make_system_error("cannot allocate page frames").message);
    }
  }
}

/// Repeats `transfer`, which is pread or pwrite, until all of `bytes` is copied.
template <typename Transfer>
void copy_frames(Transfer transfer, int file, uint64_t offset, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = retry_while_out_of_memory(
        [&] { return transfer(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)); });
    FLOE_CHECK(size > 0, "{}", make_system_error("cannot copy {} bytes at offset {}", bytes.size(), offset).message);
    bytes = bytes.subspan(static_cast<size_t>(size));
    offset += static_cast<size_t>(size);
  }
}

void call_fallocate(int file, int mode, PageRun run) {
  const auto offset = static_cast<off_t>(run.first * kPageSize);
  const auto size = static_cast<off_t>(run.get_byte_count());
  const bool is_done =
      size == 0 || retry_while_out_of_memory([&] { return ::fallocate(file, mode, offset, size); }) == 0;
  FLOE_CHECK(is_done, "{}", make_system_error("fallocate mode {} of {} pages", mode, run.count).message);
}

/// Returns whether fallocate and pwrite would allocate huge pages in `file`. An administrator can change that at any
/// time, in /sys/kernel/mm/transparent_hugepage/shmem_enabled.
bool uses_huge_pages(int file) {
  struct stat status {};
  const bool has_status = ::fstat(file, &status) == 0;
  FLOE_CHECK(has_status, "{}", make_system_error("cannot read the block size of the frames").message);
  return std::cmp_greater(status.st_blksize, kPageSize);
}

/// Allocates the missing frames of `run` by faults in a temporary mapping, which is the only way to decline huge pages.
/// Returns 0, or -1 with errno set.
int populate_small_pages(int file, PageRun run) {
  const size_t size = run.get_byte_count();
  void* const address = ::mmap(nullptr, size, PROT_WRITE, MAP_SHARED, file, static_cast<off_t>(run.first * kPageSize));
  if (address == MAP_FAILED) {
    return -1;
  }
  const bool is_populated =
      ::madvise(address, size, MADV_NOHUGEPAGE) == 0 && ::madvise(address, size, MADV_POPULATE_WRITE) == 0;
  const int error_number =
      errno == EFAULT ? ENOSPC : errno;  // A fault reports ENOSPC as SIGBUS, and madvise that as EFAULT.
  ::munmap(address, size);
  errno = error_number;
  return is_populated ? 0 : -1;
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
  // A huge page would take up to 512 times the memory that the node accounts for.
  if (operation.pages.count > 0 && uses_huge_pages(file_.get())) {
    const bool is_done =
        retry_while_out_of_memory([&] { return populate_small_pages(file_.get(), operation.pages); }) == 0;
    FLOE_CHECK(is_done, "{}", make_system_error("cannot populate {} pages", operation.pages.count).message);
  } else if (operation.source.empty()) {
    call_fallocate(file_.get(), 0, operation.pages);
  }
  copy_frames(::pwrite, file_.get(), operation.offset, operation.source.span());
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
