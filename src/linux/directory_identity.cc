#include "linux/directory_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/system_error.h"

namespace floe {
namespace {

// Unlike a comparison of device numbers, this recognizes a bind mount, and not a Btrfs subvolume.
bool is_mount_point(const std::filesystem::path& path) {
  struct statx information {};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &information) == 0 &&
         (information.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

Result<DirectoryIdentity> identify_directory(const std::string& path) {
  // Looking up "." needs the permission to enter the directory, and triggers an automount.
  const std::filesystem::path directory = std::filesystem::path(path) / ".";
  struct stat information {};
  if (::stat(directory.c_str(), &information) != 0) {
    return make_system_error("entering the working directory {}", path);
  }
  std::error_code error;
  std::filesystem::path mount_point = std::filesystem::canonical(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "resolving the working directory {}: {}", path, error.message());
  }
  while (mount_point.has_relative_path() && !is_mount_point(mount_point)) {
    mount_point = mount_point.parent_path();
  }
  return DirectoryIdentity{mount_point, information.st_ino, std::filesystem::is_empty(directory, error)};
}

}  // namespace floe
