#include "linux/disk/posix_shared_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <future>

#include "base/file_descriptor.h"
#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "linux/files/undo_log.h"
#include "linux/isolated_thread.h"

namespace floe {
namespace {

/// Bounds the threads and the buffers that the cancelled backups on a hung file server leave behind.
constexpr size_t kMaxSharedFileThreadCount = 64;
constexpr Duration kMaxSharedFilePollPeriod = 20ms;

/// Some file servers cannot sync a directory, and make each change of one durable at once.
Result<> sync_shared_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory ? ::fsync(directory.get()) != 0 && errno != EINVAL : errno != EACCES) {
    return make_system_error("cannot sync {}", path.native());
  }
  return Ok{};
}

Result<> create_synced_directory(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) == 0) {
    return Ok{};
  }
  if (errno == ENOENT && path.has_relative_path()) {
    FLOE_RETURN_IF_ERROR(create_synced_directory(path.parent_path()));
  }
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error("cannot create the directory {}", path.native());
  }
  return sync_shared_directory(path.parent_path());
}

Result<> write_synced_file(const std::string& path, int flags, const std::vector<Buffer>& parts) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC | flags, 0600));
  if (!file) {
    return make_system_error("cannot create {}", path);
  }
  for (uint64_t offset = 0; const Buffer& part : parts) {
    if (!write_file_range(file.get(), std::exchange(offset, offset + part.size()), part.as_text())) {
      return make_system_error("cannot write {}", path);
    }
  }
  if (::fsync(file.get()) != 0) {
    return make_system_error("cannot sync {}", path);
  }
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // A backup must not displace the files of the jobs.
  if (::close(file.release()) != 0) {
    return make_system_error("cannot write {}", path);
  }
  return Ok{};
}

}  // namespace

Result<Buffer> read_whole_file(const std::string& path, uint64_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) {
    return make_system_error("cannot open {}", path);
  }
  const auto size = static_cast<uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size > max_size) {
    return make_error(ErrorCode::kSystem, "{} is not a regular file of at most {} bytes", path, max_size);
  }
  const Buffer bytes = Buffer::allocate_aligned(size);
  size_t offset = 0;
  for (ssize_t count = 1; count > 0 && offset < size; offset += count) {
    count = ::read(file.get(), bytes.data() + offset, size - offset);
    if (count < 0) {
      return make_system_error("cannot read {}", path);
    }
  }
  return bytes.slice(0, offset);
}

// The thread may outlive the event loop, so it is polled and posts nothing.
template <typename T>
Future<T> PosixSharedFiles::run_on_thread(Function<Result<T>()> operation) {
  while (thread_count_ == kMaxSharedFileThreadCount) {
    co_await sleep_for(clock_, kMaxSharedFilePollPeriod);
  }
  std::packaged_task<Result<T>()> task([operation = std::move(operation)]() mutable -> Result<T> {
    FLOE_RETURN_IF_ERROR(isolate_thread(kBackupThreadName, -1));
    return operation();
  });
  std::future<Result<T>> result = task.get_future();
  {
    const SignalBlocker signal_blocker;
    create_thread(std::move(task)).detach();
  }
  ++thread_count_;
  for (const TimePoint start_time = clock_.now(); result.wait_for(0s) != std::future_status::ready;) {
    co_await sleep_for(clock_, std::min<Duration>(200us + (clock_.now() - start_time) / 16, kMaxSharedFilePollPeriod));
  }
  --thread_count_;
  co_return result.get();
}

Future<> PosixSharedFiles::create_directory(std::string path) {
  return run_on_thread<Ok>([path] {
    // The files are private in any case, so the directory may be another account's.
    if (std::error_code ignored;
        std::filesystem::is_directory(path, ignored) && std::filesystem::is_empty(path, ignored)) {
      std::filesystem::permissions(path, std::filesystem::perms::owner_all, ignored);
    }
    return create_synced_directory(path);
  });
}

Future<std::vector<std::string>> PosixSharedFiles::list_names(std::string directory) {
  return run_on_thread<std::vector<std::string>>([directory]() -> Result<std::vector<std::string>> {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      errno = error.value();
      return make_system_error("cannot list {}", directory);
    }
    return names;
  });
}

Future<> PosixSharedFiles::create_file(std::string path, std::vector<Buffer> parts) {
  return run_on_thread<Ok>([path, parts] { return write_synced_file(path, O_CREAT | O_EXCL, parts); });
}

Future<> PosixSharedFiles::publish_file(std::string path, std::vector<Buffer> parts, std::string new_path) {
  return run_on_thread<Ok>([path, parts, new_path]() -> Result<> {
    const std::filesystem::path directory = std::filesystem::path(path).parent_path();
    FLOE_RETURN_IF_ERROR(write_synced_file(path, 0, parts));
    FLOE_RETURN_IF_ERROR(sync_shared_directory(directory));
    if (::rename(path.c_str(), new_path.c_str()) != 0) {
      return make_system_error("cannot rename {} to {}", path, new_path);
    }
    return sync_shared_directory(directory);
  });
}

Future<> PosixSharedFiles::check_file_exists(std::string path) {
  return run_on_thread<Ok>([path]() -> Result<> {
    // NFS asks its server at an open, but not always at a stat.
    if (!FileDescriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC))) {
      errno = errno == ESTALE ? ENOENT : errno;
      return make_system_error("cannot open {}", path);
    }
    return Ok{};
  });
}

Future<Buffer> PosixSharedFiles::read_file(std::string path, uint64_t max_size) {
  return run_on_thread<Buffer>([path, max_size] { return read_whole_file(path, max_size); });
}

Future<> PosixSharedFiles::remove_files(std::vector<std::string> paths) {
  return run_on_thread<Ok>([paths = std::move(paths)]() -> Result<> {
    for (const std::string& path : paths) {
      if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
        return make_system_error("cannot remove {}", path);
      }
    }
    return Ok{};
  });
}

}  // namespace floe
