#include "linux/mapping/frame_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>
#include <thread>
#include <utility>

#include "base/duration.h"
#include "base/system_error.h"
#include "ipc/userfault.h"

namespace floe {
namespace {

/// A smaller operation takes less time than waking a thread.
constexpr uint64_t kMinQueuedPageCount = 64;
/// Bounds the memory of the pending writes.
constexpr uint64_t kMaxQueuedPageCount = 16384;
/// Each window covers two such strides. Its empty page tables take up to 128 KiB.
constexpr uint64_t kWindowStridePageCount = 8192;
/// One for each of 128 tasks that fill their blocks at once, and some to spare.
constexpr size_t kMaxWindowCount = 160;

/// Freeing this takes about 10 ms.
constexpr uint64_t kMaxInlineTruncationSize = uint64_t{32} << 20;

constexpr Duration kAllocationRetryDelay = 50ms;

/// The capacity of the pipe during `move_frames`. Otherwise it is one page, since it counts towards a limit of the
/// user.
constexpr size_t kMovePipeSize = size_t{1} << 20;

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

/// Copies the bytes at `offset` of the concatenation of `runs` into `destination`.
void read_runs(int file, std::span<const PageRun> runs, size_t offset, std::span<std::byte> destination) {
  for (const PageRun run : runs) {
    const size_t skipped_size = std::min(offset, run.get_byte_count());
    const size_t size = std::min(destination.size(), run.get_byte_count() - skipped_size);
    copy_frames(::pread, file, run.first * kPageSize + skipped_size, destination.first(size));
    offset -= skipped_size;
    destination = destination.subspan(size);
  }
  FLOE_CHECK(destination.empty(), "{} bytes lie past the end of {} runs", destination.size(), runs.size());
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

void populate_frames(int file, PageRun run) {
  const bool is_done = retry_while_out_of_memory([&] { return populate_small_pages(file, run); }) == 0;
  FLOE_CHECK(is_done, "{}", make_system_error("cannot populate {} pages", run.count).message);
}

/// False also for a frame from fallocate that has been neither written nor mapped.
bool has_frame(int file, PageIndex page) {
  const auto offset = static_cast<off_t>(page * kPageSize);
  return ::lseek(file, offset, SEEK_DATA) == offset;
}

void write_frames(int file, PageRun run, uint64_t offset, const Buffer& source) {
  // A huge page would take up to 512 times the memory that the node accounts for. `has_frame` must find a hidden frame.
  if (run.count > 0 && (run.first >= kSpacePageCount || uses_huge_pages(file))) {
    populate_frames(file, run);
  } else if (source.empty()) {
    call_fallocate(file, 0, run);
  }
  copy_frames(::pwrite, file, offset, source.span());
}

void write_zeros(int file, PageRun run) {
  constexpr uint64_t kZeroPageCount = 32;
  static const Buffer zeros = Buffer::copy_from(std::string(kZeroPageCount * kPageSize, '\0'));
  for (PageIndex page = run.first; page < run.end(); page += kZeroPageCount) {
    const PageRun part{page, std::min(kZeroPageCount, run.end() - page)};
    write_frames(file, part, page * kPageSize, zeros.slice(0, part.get_byte_count()));
  }
}

/// Unlike `write_zeros`, it does not hold the lock of the inode, for which other threads would spin.
void clear_through_mapping(int file, PageRun run) {
  const size_t size = run.get_byte_count();
  void* const address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, static_cast<off_t>(run.first * kPageSize));
  if (address == MAP_FAILED) {
    return write_zeros(file, run);
  }
  // A read fault maps the frames around it too, and writable. Unlike a store, it reports a failure without a signal.
  if (::madvise(address, size, MADV_NOHUGEPAGE) == 0 && ::madvise(address, size, MADV_POPULATE_READ) == 0) {
    std::memset(address, 0, size);
  } else {
    write_zeros(file, run);
  }
  ::munmap(address, size);
}

}  // namespace

/// An `access` to `runs`, which the first thread that calls `complete` executes.
class FrameFile::Operation {
 public:
  Operation(std::vector<PageRun> runs, Access access, Callback function, uint64_t buffered_page_count = 0)
      : runs_(std::move(runs)),
        access_(access),
        buffered_page_count_(buffered_page_count),
        function_(std::move(function)) {
    std::ranges::sort(runs_, {}, &PageRun::first);
  }

  bool is_complete() const { return is_complete_; }
  bool delays(PageRun run, Access access) const { return !is_complete_ && conflicts_with(run, access); }
  bool is_consuming(PageRun run) const { return is_consumer && delays(run, Access::kWrite); }
  uint64_t get_buffered_page_count() const { return buffered_page_count_; }

  bool conflicts_with(PageRun run, Access access) const {
    if (access == Access::kRead && access_ == Access::kRead) {
      return false;
    }
    const auto next = std::ranges::upper_bound(runs_, run.first, {}, &PageRun::end);
    return next != runs_.end() && next->first < run.end();
  }

  void complete() {
    const std::scoped_lock lock(mutex_);
    if (!is_complete_) {
      std::exchange(function_, nullptr)();
      is_complete_ = true;
    }
  }

  /// For the event loop. Notified once the compute pool has completed the operation.
  Condition completed;
  bool is_consumer = false;  ///< For the event loop.

 private:
  std::vector<PageRun> runs_;
  const Access access_;
  const uint64_t buffered_page_count_;  ///< Of a write.
  std::mutex mutex_;
  Callback function_;
  std::atomic<bool> is_complete_ = false;
};

Result<std::unique_ptr<FrameFile>> FrameFile::create(ComputePool& compute) {
  FileDescriptor file(::memfd_create("floe-frames", MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), 2 * kSpaceSize) != 0) {
    return make_system_error("cannot create a sparse memfd of {} bytes", 2 * kSpaceSize);
  }
  Result<FileDescriptor> userfault = ipc::open_userfault();
  FLOE_RETURN_IF_ERROR(userfault);
  Result<Pipe> pipe = create_pipe();
  FLOE_RETURN_IF_ERROR(pipe);
  ::fcntl(pipe->write_end.get(), F_SETPIPE_SZ, kPageSize);
  return std::make_unique<FrameFile>(std::move(file), *std::move(userfault), *std::move(pipe), compute);
}

void FrameFile::for_each_part(uint64_t offset, uint64_t size, auto visit) const {
  uint64_t index = 0;
  const auto visit_until = [&](uint64_t end_offset, uint64_t displacement) {
    if (const uint64_t end_index = std::clamp(end_offset, offset, offset + size) - offset; end_index > index) {
      visit(offset + index + displacement, index, end_index - index);
      index = end_index;
    }
  };
  for (const PageRun hidden_run : hidden_pages_.find_runs(get_covering_run(offset, size))) {
    visit_until(hidden_run.first * kPageSize, 0);
    visit_until(hidden_run.end() * kPageSize, kSpaceSize);
  }
  visit_until(offset + size, 0);
}

std::vector<PageRun> FrameFile::find_file_runs(PageRun run) const {
  std::vector<PageRun> file_runs;
  for_each_part(run.first * kPageSize, run.get_byte_count(), [&](uint64_t file_offset, size_t /*index*/, size_t size) {
    file_runs.push_back(get_covering_run(file_offset, size));
  });
  return file_runs;
}

FrameFile::~FrameFile() { complete_operations({0, 2 * kSpacePageCount}, Access::kWrite); }

void FrameFile::allocate(PageRun run) {
  for (const PageRun file_run : find_file_runs(run)) {
    submit_write(file_run, 0, {});
  }
}

void FrameFile::allocate_in_background(std::vector<PageRun> runs) {
  const PageRun span{runs.front().first, runs.back().end() - runs.front().first};
  auto window = hidden_pages_.contains_any(span) ? nullptr : obtain_window(span);
  for (const PageRun run : runs) {
    window ? complete_operations(run, Access::kWrite) : allocate(run);
  }
  if (!window) {
    return;
  }
  auto allocate_runs = [file = file_.get(), runs, window = std::move(window)] {
    for (const PageRun run : window->allocate_frames(runs)) {
      write_frames(file, run, 0, {});
    }
  };
  submit(std::make_shared<Operation>(std::move(runs), Access::kWrite, std::move(allocate_runs))).detach();
}

void FrameFile::write(uint64_t offset, Buffer source) {
  for_each_part(offset, source.size(), [&](uint64_t file_offset, size_t index, size_t size) {
    submit_write(get_covering_run(file_offset, size), file_offset, source.slice(index, size));
  });
}

void FrameFile::clear(PageRun run) {
  for (const PageRun file_run : find_file_runs(run)) {
    complete_operations(file_run, Access::kWrite);
    write_zeros(file_.get(), file_run);
  }
}

void FrameFile::clear_in_background(PageRun run) {
  if (run.count < kMinQueuedPageCount || hidden_pages_.contains_any(run)) {
    return clear(run);
  }
  complete_operations(run, Access::kWrite);
  auto clear_run = [file = file_.get(), run] { clear_through_mapping(file, run); };
  submit(std::make_shared<Operation>(std::vector{run}, Access::kWrite, std::move(clear_run))).detach();
}

void FrameFile::read(uint64_t offset, std::span<std::byte> destination) {
  for_each_part(offset, destination.size(), [&](uint64_t file_offset, size_t index, size_t size) {
    complete_operations(get_covering_run(file_offset, size), Access::kRead);
    copy_frames(::pread, file_.get(), file_offset, destination.subspan(index, size));
  });
}

std::vector<PageRun> FrameFile::prepare_read(const std::vector<PageRun>& runs) {
  std::vector<PageRun> file_runs;
  for (const PageRun run : runs) {
    for (const PageRun file_run : find_file_runs(run)) {
      complete_operations(file_run, Access::kRead);
      file_runs.push_back(file_run);
    }
  }
  return file_runs;
}

Future<> FrameFile::copy(const std::vector<PageRun>& runs, Buffer destination) {
  std::vector<PageRun> file_runs = prepare_read(runs);
  auto copy_runs = [file = file_.get(), file_runs, destination = std::move(destination)] {
    read_runs(file, file_runs, 0, destination.span());
  };
  return submit(std::make_shared<Operation>(std::move(file_runs), Access::kRead, std::move(copy_runs)));
}

Future<> FrameFile::consume(const std::vector<PageRun>& runs, ByteConsumer consumer) {
  std::vector<PageRun> file_runs = prepare_read(runs);
  auto consume_runs = [file = file_.get(), file_runs, consumer = std::move(consumer)]() mutable {
    consumer([&](size_t offset, std::span<std::byte> destination) { read_runs(file, file_runs, offset, destination); });
  };
  auto operation = std::make_shared<Operation>(std::move(file_runs), Access::kRead, std::move(consume_runs));
  operation->is_consumer = true;
  return submit(std::move(operation));
}

void FrameFile::punch_hole(PageRun run) {
  for (const PageRun file_run : find_file_runs(run)) {
    complete_operations(file_run, Access::kWrite);
    call_fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, file_run);
  }
}

void FrameFile::hide_frames(PageRun run) {
  // An allocated frame counts as a hole until its first use, and that use must not come during the move.
  complete_operations(run, Access::kWrite);
  populate_frames(file_.get(), run);
  move_frames(run, run.first + kSpacePageCount);
  hidden_pages_.insert(run);
}

void FrameFile::reveal_frames(PageRun run) {
  for (const PageRun hidden_run : hidden_pages_.erase(run)) {
    move_frames({hidden_run.first + kSpacePageCount, hidden_run.count}, hidden_run.first);
  }
}

// A copy before the hole punch would miss the stores in between. splice puts references to the frames into the pipe,
// which keep them readable after the punch has removed them from the file and from the page tables.
void FrameFile::move_frames(PageRun run, PageIndex destination) {
  complete_operations(run, Access::kWrite);
  const Buffer contents = Buffer::allocate(std::min(run.get_byte_count(), kMovePipeSize));
  ::fcntl(pipe_.write_end.get(), F_SETPIPE_SZ, contents.size());  // After a refusal each splice moves less.
  const size_t capacity = std::min<size_t>(contents.size(), ::fcntl(pipe_.write_end.get(), F_GETPIPE_SZ));
  for (PageIndex page = run.first; page < run.end();) {
    PageRun part{page, 0};
    while (part.end() < run.end() && part.get_byte_count() < capacity && has_frame(file_.get(), part.end())) {
      ++part.count;
    }
    page += std::max<uint64_t>(part.count, 1);
    for (auto offset = static_cast<off_t>(part.first * kPageSize); std::cmp_less(offset, part.end() * kPageSize);) {
      const ssize_t size = retry_while_out_of_memory([&] {
        return ::splice(file_.get(), &offset, pipe_.write_end.get(), nullptr, part.end() * kPageSize - offset,
                        SPLICE_F_NONBLOCK);
      });
      FLOE_CHECK(size > 0, "{}", make_system_error("cannot splice the frames at offset {}", offset).message);
    }
    call_fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, part);
    const Buffer bytes = contents.slice(0, part.get_byte_count());
    const bool is_read = std::cmp_equal(::read(pipe_.read_end.get(), bytes.data(), bytes.size()), bytes.size());
    FLOE_CHECK(is_read, "{}", make_system_error("cannot read {} frames from a pipe", part.count).message);
    const PageRun target{destination + (part.first - run.first), part.count};
    write_frames(file_.get(), target, target.first * kPageSize, bytes);
  }
  ::fcntl(pipe_.write_end.get(), F_SETPIPE_SZ, kPageSize);
}

Future<> FrameFile::truncate() {
  complete_operations({0, 2 * kSpacePageCount}, Access::kWrite);
  windows_.clear();  // munmap would wait for the truncation.
  struct stat status {};
  const uint64_t size = ::fstat(file_.get(), &status) == 0 ? status.st_blocks * uint64_t{S_BLKSIZE} : 0;
  // The deleter truncates, so that a pool that is destroyed and discards the function does so too.
  std::shared_ptr<void> truncation(
      nullptr, [file = std::make_shared<FileDescriptor>(std::move(file_))](void* /*null*/) {
        const bool is_truncated = ::ftruncate(file->get(), 0) == 0;
        FLOE_CHECK(is_truncated, "{}", make_system_error("cannot truncate the frames").message);
      });
  auto truncate_file = [truncation = std::move(truncation)]() mutable -> Result<> {
    truncation.reset();
    return Ok{};
  };
  return size <= kMaxInlineTruncationSize ? truncate_file() : compute_.run<Ok>(std::move(truncate_file));
}

void FrameFile::complete_operations(PageRun run, Access access) {
  std::erase_if(operations_, [&](const std::shared_ptr<Operation>& operation) {
    if (operation->conflicts_with(run, access)) {
      operation->complete();
    }
    return operation->is_complete();
  });
}

bool FrameFile::has_pending_operations(PageRun run, Access access) const {
  return std::ranges::any_of(operations_, [&](const auto& operation) { return operation->delays(run, access); });
}

Future<> FrameFile::wait_for_operations(auto is_awaited) {
  std::vector<Future<>> completions;
  for (const std::shared_ptr<Operation>& operation : operations_) {
    if (is_awaited(*operation)) {
      completions.push_back(operation->completed.wait());
    }
  }
  co_await wait_for_all(std::move(completions));
  co_return Ok{};
}

Future<> FrameFile::wait_for_writes(PageRun run) {
  return wait_for_operations([run](const Operation& operation) { return operation.delays(run, Access::kRead); });
}

bool FrameFile::has_pending_consumers(PageRun run) const {
  return std::ranges::any_of(operations_, [run](const auto& operation) { return operation->is_consuming(run); });
}

Future<> FrameFile::wait_for_consumers(PageRun run) {
  return wait_for_operations([run](const Operation& operation) { return operation.is_consuming(run); });
}

void FrameFile::submit_write(PageRun run, uint64_t offset, Buffer source) {
  complete_operations(run, Access::kWrite);
  // An allocation is queued only between writes, as in an import. In a first touch the caller has nothing else to do,
  // and maps frames faster if they are in the cache of its own core.
  const bool is_write = !source.empty();
  const bool follows_write = std::exchange(was_last_operation_write_, is_write);
  if (run.count < kMinQueuedPageCount || !(is_write || follows_write)) {
    return write_frames(file_.get(), run, offset, source);
  }
  uint64_t queued_page_count = 0;
  for (auto operation = operations_.rbegin(); operation != operations_.rend(); ++operation) {
    queued_page_count += (*operation)->get_buffered_page_count();
    if (queued_page_count >= kMaxQueuedPageCount) {
      (*operation)->complete();
    }
  }
  // A window takes a third more processor time, so it is only for writes that would wait for each other.
  auto window = queued_page_count > 0 && source.size() == run.get_byte_count() ? obtain_window(run) : nullptr;
  auto write_run = [file = file_.get(), run, offset, source = std::move(source), window = std::move(window)] {
    if (!window || window->fill_frames(run.first, source.span()) < source.size()) {
      write_frames(file, run, offset, source);
    }
  };
  submit(std::make_shared<Operation>(std::vector{run}, Access::kWrite, std::move(write_run), run.count)).detach();
}

std::shared_ptr<const FrameWindow> FrameFile::obtain_window(PageRun run) {
  const auto found = std::ranges::find_if(windows_, [run](const auto& window) { return window->contains(run); });
  if (found != windows_.end()) {
    return *found;
  }
  const PageRun pages{run.first - run.first % kWindowStridePageCount, 2 * kWindowStridePageCount};
  const auto window = FrameWindow::create(file_.get(), userfault_.get(), pages);
  if (!window || !(*window)->contains(run)) {
    return nullptr;
  }
  if (windows_.size() == kMaxWindowCount) {
    windows_.pop_front();
  }
  return windows_.emplace_back(*window);
}

Future<> FrameFile::submit(std::shared_ptr<Operation> operation) {
  operations_.push_back(operation);
  auto complete = [operation]() -> Result<> {
    operation->complete();
    return Ok{};
  };
  co_await compute_.run<Ok>(std::move(complete));
  operation->completed.notify_all();
  co_return Ok{};
}

}  // namespace floe
