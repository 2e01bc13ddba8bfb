#include "cli/cuts/output_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <random>

#include "base/system_error.h"

namespace floe::cli {
namespace {

namespace fs = std::filesystem;

bool is_descriptor_link(const Path& path) {
  struct statfs information {};
  std::error_code ignored;
  return fs::is_symlink(path, ignored) && ::statfs((path.parent_path() / ".").c_str(), &information) == 0 &&
         information.f_type == PROC_SUPER_MAGIC;
}

/// Follows the symbolic links of the last component, also to an absent file. Stops at the link of a descriptor.
Path follow_links(Path path) {
  std::error_code ignored;
  for (int count = 0; count < MAXSYMLINKS && fs::is_symlink(path, ignored) && !is_descriptor_link(path); ++count) {
    path = path.parent_path() / fs::read_symlink(path, ignored);
  }
  return path;
}

/// A descriptor of this process is duplicated, so that the caller's offset advances. Another's file is appended to.
int open_descriptor_link(const Path& link) {
  std::error_code ignored;
  const Path directory = link.parent_path() / ".";
  if (fs::equivalent(directory, "/proc/self/fd", ignored) ||
      fs::equivalent(directory, "/proc/thread-self/fd", ignored)) {
    return ::fcntl(std::stoi(link.filename()), F_DUPFD_CLOEXEC, 0);
  }
  return ::open(link.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
}

}  // namespace

Result<OutputFile> OutputFile::open(const Path& path) {
  struct stat target {};
  struct stat standard_output {};
  const bool exists = ::stat(path.c_str(), &target) == 0;
  if (!exists && errno != ENOENT) {
    return make_system_error("create {}", path.native());
  }
  const Path target_path = follow_links(path);
  OutputFile file;
  file.path_ = path;
  file.is_standard_output_ = exists && ::fstat(STDOUT_FILENO, &standard_output) == 0 &&
                             target.st_dev == standard_output.st_dev && target.st_ino == standard_output.st_ino;
  if (file.is_standard_output_) {
    file.descriptor_.reset(::dup(STDOUT_FILENO));
  } else if (exists && !S_ISREG(target.st_mode)) {
    file.descriptor_.reset(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  } else if (is_descriptor_link(target_path)) {
    file.descriptor_.reset(open_descriptor_link(target_path));
  } else {
    file.path_ = fs::weakly_canonical(target_path);  // A symbolic link stays, and its target is replaced.
    // Random, because a killed export leaves its file, and process ids repeat after a boot.
    file.temporary_path_ = file.path_.parent_path() / fmt::format(".floe-export-{:08x}", std::random_device()());
    const mode_t mode = exists ? target.st_mode & ACCESSPERMS : DEFFILEMODE;
    file.descriptor_.reset(::open(file.temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  }
  if (!file.descriptor_) {
    return make_system_error("create {}", path.native());
  }
  return file;
}

OutputFile::~OutputFile() {
  if (descriptor_ && !temporary_path_.empty()) {
    ::unlink(temporary_path_.c_str());
  }
}

Result<> OutputFile::truncate() {
  if (::ftruncate(descriptor_.get(), 0) != 0 || ::lseek(descriptor_.get(), 0, SEEK_SET) != 0) {
    return make_system_error("write {}", path_.native());
  }
  return Ok{};
}

Result<> OutputFile::commit() {
  if (::fsync(descriptor_.get()) != 0 && errno != EINVAL) {  // EINVAL: a pipe or a terminal.
    return make_system_error("write {}", path_.native());
  }
  if (!temporary_path_.empty()) {
    const FileDescriptor directory(::open((temporary_path_.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
    // A directory without read permission cannot be opened for fsync.
    if (::rename(temporary_path_.c_str(), path_.c_str()) != 0 ||
        (directory ? ::fsync(directory.get()) : ::syncfs(descriptor_.get())) != 0) {
      return make_system_error("write {}", path_.native());
    }
  }
  descriptor_.reset();
  return Ok{};
}

}  // namespace floe::cli
