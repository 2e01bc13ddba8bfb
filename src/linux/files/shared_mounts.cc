#include "linux/files/shared_mounts.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "linux/disk/mount_table.h"

namespace floe {
namespace {

/// Returns 0 if `path` is absent.
uint64_t read_cached_inode(const std::string& path) {
  struct statx status {};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_INO, &status);
  return status.stx_ino;
}

bool is_system_mount(const Mount& mount) {
  constexpr auto kDirectories =
      std::to_array<std::string_view>({"/boot/", "/dev/", "/etc/", "/proc/", "/run/", "/snap/", "/sys/", "/var/lib/"});
  const std::string directory = mount.directory / "";
  return directory == "/" || mount.type == "autofs" ||
         std::ranges::any_of(kDirectories, [&](std::string_view prefix) { return directory.starts_with(prefix); });
}

}  // namespace

std::vector<JobMount> list_output_mounts() {
  const Result<std::vector<Mount>> table = read_mount_table();
  std::vector<JobMount> mounts;
  for (const Mount& mount : table ? *table : std::vector<Mount>()) {
    // The lookup of a path below another file server's mount would wait for that server.
    const Mount* const parent = find_mount(*table, mount.directory.parent_path());
    if (!mount.is_read_only && !is_system_mount(mount) &&
        (parent == nullptr || parent->kind != FileSystemKind::kRemote || parent->directory == "/")) {
      mounts.push_back({mount.directory, read_cached_inode(mount.directory), mount.kind == FileSystemKind::kRemote});
    }
  }
  return mounts;
}

bool is_on_file_server(const std::string& path) {
  const Result<std::vector<Mount>> mounts = read_mount_table();
  const Mount* const mount = mounts ? find_mount(*mounts, path) : nullptr;
  return mount != nullptr && mount->kind == FileSystemKind::kRemote;
}

std::vector<std::string> list_bare_mount_points(const std::vector<JobMount>& mounts) {
  const Result<std::vector<Mount>> table = read_mount_table();
  std::vector<std::string> paths;
  for (const JobMount& mount : mounts) {
    const Mount* const own_mount = table ? find_mount(*table, mount.path) : nullptr;
    if (own_mount == nullptr || own_mount->directory == mount.path || own_mount->kind == FileSystemKind::kRemote ||
        own_mount->type == "autofs") {
      continue;
    }
    std::error_code error;
    const uint64_t inode = read_cached_inode(mount.path);
    if (inode != mount.inode && (mount.is_remote || inode == 0 || std::filesystem::is_empty(mount.path, error))) {
      paths.push_back(mount.path);
    }
  }
  return paths;
}

}  // namespace floe
