#include "ipc/rank_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <limits>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

std::filesystem::path get_rank_directory_parent() { return std::filesystem::path(kRankDirectoryPrefix).parent_path(); }

/// Returns no descriptor if `path` is absent, belongs to another account, or is locked and `lock_flags` has LOCK_NB.
FileDescriptor lock_directory(const std::filesystem::path& path, int lock_flags) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_locked = directory && ::flock(directory.get(), LOCK_EX | lock_flags) == 0 &&
                         ::fstat(directory.get(), &status) == 0 && status.st_uid == ::geteuid() && status.st_nlink > 0;
  return is_locked ? std::move(directory) : FileDescriptor();
}

}  // namespace

Result<FileDescriptor> create_rank_directory(const std::filesystem::path& path) {
  // `remove_unused_rank_directories` may remove it before it is locked.
  while (::mkdir(path.c_str(), S_IRWXU) == 0) {
    if (FileDescriptor lock = lock_directory(path, 0)) {
      return lock;
    }
  }
  return make_system_error("cannot create {}", path.native());
}

void remove_unused_rank_directories() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_rank_directory_parent(), error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().native().starts_with(kRankDirectoryPrefix)) {
      if (const FileDescriptor lock = lock_directory(entry->path(), LOCK_NB)) {
        std::error_code ignored;
        std::filesystem::remove_all(entry->path(), ignored);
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
