#include "linux/files/pinned_path.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include "base/system_error.h"
#include "linux/files/caller_path.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// The last component of `path` is no symbolic link. `name` is for messages.
Result<FileDescriptor> open_last_component(const fs::path& path, const fs::path& name, CreationMode mode,
                                           mode_t permissions) {
  const auto open_path = [&] {
    return FileDescriptor(::open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  };
  FileDescriptor directory = open_path();
  if (!directory && (errno == ENOENT || errno == ESTALE)) {
    revalidate_directory(path.parent_path());
    directory = open_path();
  }
  if (!directory && errno == ENOENT && mode == CreationMode::kCreateMissing) {
    if ((::mkdir(path.c_str(), permissions) != 0 && errno != EEXIST) || !sync_directory(path.parent_path())) {
      return make_system_error("cannot create the directory {}", name.native());
    }
    directory = open_path();
  }
  if (directory) {
    return directory;
  }
  if (errno == ENOTDIR || errno == ELOOP) {
    return make_error(ErrorCode::kConflict, "{} is a symbolic link or a file, and not a directory", name.native());
  }
  return make_system_error("cannot open the directory {}", name.native());
}

}  // namespace

Result<PinnedDirectory> PinnedDirectory::open_canonical(const fs::path& path, CreationMode mode) {
  const fs::path absolute_path = "/" / path.relative_path();
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  if (FileDescriptor directory{
          static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, absolute_path.c_str(), &how, sizeof(how)))}) {
    return PinnedDirectory(absolute_path, std::move(directory));
  }
  // This revalidates, creates or names the component that has failed.
  Result<FileDescriptor> root = open_last_component("/", "/", CreationMode::kOpenExisting, 0);
  FLOE_RETURN_IF_ERROR(root);
  return PinnedDirectory("/", *std::move(root)).open_below(path.relative_path(), mode);
}

Result<PinnedDirectory> PinnedDirectory::open_below(const fs::path& relative_path, CreationMode mode) const {
  PinnedDirectory directory(path_, FileDescriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)));
  for (const fs::path& component : relative_path) {
    fs::path path = directory.path_ / component;
    Result<FileDescriptor> child = open_last_component(directory.get_entry_path(component), path, mode, ACCESSPERMS);
    FLOE_RETURN_IF_ERROR(child);
    directory = PinnedDirectory(std::move(path), *std::move(child));
  }
  return directory;
}

Result<PinnedDirectory> PinnedDirectory::open_owned(const fs::path& path, CreationMode mode) {
  Result<FileDescriptor> directory = open_last_component(path, path, mode, S_IRWXU);
  FLOE_RETURN_IF_ERROR(directory);
  struct stat status {};
  if (::fstat(directory->get(), &status) != 0) {
    return make_system_error("cannot examine the directory {}", path.native());
  }
  if (status.st_uid != ::geteuid()) {
    return make_error(ErrorCode::kConflict, "{} belongs to user {}, and not to the cluster's account", path.native(),
                      status.st_uid);
  }
  return PinnedDirectory(path, *std::move(directory));
}

std::string PinnedDirectory::get_entry_path(const fs::path& name) const {
  return fmt::format("{}/{}", get_own_link(descriptor_), name.native());
}

Result<PinnedPath> PinnedPath::open_canonical(const fs::path& path, CreationMode mode) {
  Result<PinnedDirectory> parent = PinnedDirectory::open_canonical(path.parent_path(), mode);
  FLOE_RETURN_IF_ERROR(parent);
  return PinnedPath(*std::move(parent), path.filename());
}

bool PinnedPath::sync_parent() const { return sync_directory(parent_.get_entry_path()); }

Result<> check_private_file(int descriptor, const fs::path& path) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) {
    return make_system_error("cannot examine {}", path.native());
  }
  if (status.st_uid != ::geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::kConflict, "another account can write {}, which has owner {} and mode {:o}",
                      path.native(), status.st_uid, status.st_mode & ALLPERMS);
  }
  return Ok{};
}

void revalidate_directory(const fs::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace floe
