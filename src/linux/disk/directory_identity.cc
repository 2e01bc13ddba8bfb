#include "linux/disk/directory_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "base/system_error.h"
#include "linux/disk/mount_table.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// Every host of a job lists its working directory, which may have millions of files.
constexpr size_t kMaxEntryCount = 10'000;

// Unlike a comparison of device numbers, this recognizes a bind mount, and not a Btrfs subvolume.
bool is_mount_point(const fs::path& path) {
  struct statx information {};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &information) == 0 &&
         (information.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

/// Also triggers the automount of `path`, and of each of its ancestors.
fs::path resolve_path(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  // weakly_canonical does not follow a link to a file that the job has yet to create.
  for (int link_count = 0; link_count < kMaxLinkCount && fs::is_symlink(path, error); ++link_count) {
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  [[maybe_unused]] const int access_result = ::access((path / ".").c_str(), F_OK);
  return fs::weakly_canonical(path, error);
}

}  // namespace

Result<DirectoryIdentity> identify_directory(const std::string& path) {
  // Looking up "." needs the permission to enter the directory, and triggers an automount.
  const fs::path directory = fs::path(path) / ".";
  struct stat information {};
  if (::stat(directory.c_str(), &information) != 0) {
    return make_system_error("entering the working directory {}", path);
  }
  std::error_code error;
  fs::path mount_point = fs::canonical(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "resolving the working directory {}: {}", path, error.message());
  }
  while (mount_point.has_relative_path() && !is_mount_point(mount_point)) {
    mount_point = mount_point.parent_path();
  }
  return DirectoryIdentity{mount_point, information.st_ino, fs::is_empty(directory, error)};
}

std::vector<std::string> resolve_paths(const std::string& working_directory, const std::vector<std::string>& paths) {
  std::vector<std::string> resolved_paths;
  resolved_paths.reserve(paths.size());
  for (const std::string& path : paths) {
    resolved_paths.push_back(resolve_path(fs::path(working_directory) / path));
  }
  return resolved_paths;
}

Result<std::vector<std::string>> list_used_mount_points(const std::string& working_directory,
                                                        const std::vector<std::string>& resolved_paths) {
  const fs::path directory = resolve_path(working_directory);
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  std::set<std::string> mount_points;
  for (const std::string& path : resolved_paths) {
    if (const Mount* mount = find_mount(*mounts, path)) {
      mount_points.insert(mount->directory);
    }
  }
  std::error_code error;
  fs::directory_iterator entry(directory, error);
  for (size_t count = 0; count < kMaxEntryCount && !error && entry != fs::directory_iterator();
       ++count, entry.increment(error)) {
    std::error_code link_error;
    const fs::path path =
        entry->is_symlink(link_error) ? directory / fs::read_symlink(*entry, link_error) : entry->path();
    if (const Mount* mount = find_mount(*mounts, path.lexically_normal());
        mount != nullptr && !mount->type.starts_with("fuse")) {
      mount_points.insert(mount->directory);
    }
  }
  return std::vector(mount_points.begin(), mount_points.end());
}

std::vector<uint64_t> list_inodes(const std::string& working_directory, const std::vector<std::string>& paths) {
  std::vector<uint64_t> inodes;
  for (const std::string& path : paths) {
    struct statx information {};
    ::statx(AT_FDCWD, (fs::path(working_directory) / path).c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_INO,
            &information);
    inodes.push_back(information.stx_ino);
  }
  return inodes;
}

}  // namespace floe
