#include "ipc/rank_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <limits>
#include <sstream>
#include <thread>

#include "base/system_error.h"
#include "ipc/process_tree.h"

namespace floe::ipc {
namespace {

constexpr const char* kOwnerFileName = "owner";
constexpr Duration kLockPollInterval = 5ms;

std::filesystem::path get_rank_directory_parent() { return std::filesystem::path(kRankDirectoryPrefix).parent_path(); }

/// Returns no descriptor if `path` is absent, belongs to another account, or is locked and `lock_flags` has LOCK_NB.
FileDescriptor lock_directory(const std::filesystem::path& path, int lock_flags) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_locked = directory && ::flock(directory.get(), LOCK_EX | lock_flags) == 0 &&
                         ::fstat(directory.get(), &status) == 0 && status.st_uid == ::geteuid() && status.st_nlink > 0;
  return is_locked ? std::move(directory) : FileDescriptor();
}

/// Whether the process, or one of its nearest `ancestor_count` ancestors, is stopped.
bool is_process_suspended(pid_t process_id, int ancestor_count) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  char state = 0;
  pid_t parent_id = 0;
  std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent_id;
  return state == 'T' || (ancestor_count > 0 && is_process_suspended(parent_id, ancestor_count - 1));
}

/// Its rank could otherwise continue for a moment, and change the files of the next.
void kill_suspended_holder(const std::filesystem::path& path) {
  const FileDescriptor file(::open((path / kOwnerFileName).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct flock lock = {.l_type = F_RDLCK};
  struct stat status {};
  if (::fstat(file.get(), &status) == 0 && status.st_uid == ::geteuid() && ::fcntl(file.get(), F_GETLK, &lock) == 0 &&
      lock.l_type != F_UNLCK && lock.l_pid > 0 && is_process_suspended(lock.l_pid, 1)) {
    signal_process_tree(lock.l_pid, SIGKILL);
  }
}

}  // namespace

Result<RankDirectoryLock> create_rank_directory(const std::filesystem::path& path, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  do {
    const bool is_new = ::mkdir(path.c_str(), S_IRWXU) == 0;
    if (!is_new && errno != EEXIST) {
      return make_system_error("cannot create {}", path.native());
    }
    // `remove_unused_rank_directories` may remove it before it is locked.
    FileDescriptor directory = lock_directory(path, LOCK_NB);
    if (!directory) {
      kill_suspended_holder(path);
      std::this_thread::sleep_for(kLockPollInterval);
    } else if (!is_new) {
      remove_tree(path);
    } else {
      FileDescriptor file(::open((path / kOwnerFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
      if (struct flock lock = {.l_type = F_WRLCK}; !file || ::fcntl(file.get(), F_SETLK, &lock) != 0) {
        return make_system_error("cannot lock {}", path.native());
      }
      return RankDirectoryLock{std::move(directory), std::move(file)};
    }
  } while (std::chrono::steady_clock::now() < deadline);
  return make_error(ErrorCode::kConflict, "another process uses {}", path.native());
}

void make_directories_writable(const std::filesystem::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) {
    return;
  }
  if ((status.st_mode & S_IRWXU) != S_IRWXU) {
    ::chmod(path.c_str(), (status.st_mode & ALLPERMS) | S_IRWXU);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
    make_directories_writable(entry->path());
  }
}

void remove_tree(const std::filesystem::path& path) {
  make_directories_writable(path);
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

void remove_unused_rank_directories() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_rank_directory_parent(), error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().native().starts_with(kRankDirectoryPrefix)) {
      if (const FileDescriptor lock = lock_directory(entry->path(), LOCK_NB)) {
        remove_tree(entry->path());
      }
    }
  }
}

uint64_t measure_rank_directory_space() {
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(get_rank_directory_parent(), error).available;
  std::ifstream fields("/proc/meminfo");
  std::string name;
  for (uint64_t kibibytes = 0; !error && fields >> name >> kibibytes;) {
    if (name == "MemAvailable:") {
      return std::min(available_bytes, kibibytes << 10);
    }
    fields.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return 0;
}

}  // namespace floe::ipc
