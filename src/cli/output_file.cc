#include "cli/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <random>

#include "base/system_error.h"

namespace floe::cli {

Result<OutputFile> OutputFile::open(const Path& path) {
  struct stat target {};
  struct stat standard_output {};
  const bool exists = ::stat(path.c_str(), &target) == 0;
  OutputFile file;
  file.path_ = path;
  file.is_standard_output_ = exists && ::fstat(STDOUT_FILENO, &standard_output) == 0 &&
                             target.st_dev == standard_output.st_dev && target.st_ino == standard_output.st_ino;
  if (file.is_standard_output_) {
    file.descriptor_.reset(::dup(STDOUT_FILENO));
  } else if (std::error_code ignored;
             exists && S_ISREG(target.st_mode) &&
             (path == "/dev/stderr" || std::filesystem::equivalent(path.parent_path(), "/proc/self/fd", ignored))) {
    file.descriptor_.reset(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  } else if (exists && !S_ISREG(target.st_mode)) {
    file.descriptor_.reset(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  } else {
    file.path_ = std::filesystem::weakly_canonical(path);  // A symbolic link stays, and its target is replaced.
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
