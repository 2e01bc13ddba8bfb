#include "linux/disk/mount_table.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "base/system_error.h"

namespace floe {
namespace {

constexpr auto kMemoryTypes = std::to_array<std::string_view>(
    {"autofs",   "binfmt_misc", "bpf",        "cgroup",    "cgroup2", "configfs", "debugfs", "devpts", "devtmpfs",
     "efivarfs", "fusectl",     "hugetlbfs",  "mqueue",    "nfsd",    "nsfs",     "proc",    "pstore", "ramfs",
     "rootfs",   "rpc_pipefs",  "securityfs", "selinuxfs", "sysfs",   "tmpfs",    "tracefs"});
constexpr auto kRemoteTypes =
    std::to_array<std::string_view>({"9p", "afs", "beegfs", "ceph", "cifs", "coda", "fuse", "gfs2", "gpfs", "lustre",
                                     "nfs", "nfs4", "ocfs2", "panfs", "pvfs2", "smb3", "vboxsf", "virtiofs", "wekafs"});
constexpr size_t kMaxLineSize = 64 << 10;

FileSystemKind classify_mount(const mntent& entry) {
  const std::string_view source = entry.mnt_fsname;
  std::string_view type = entry.mnt_type;
  type = type.substr(0, type.find('.'));  // Without the subtype of "fuse.sshfs".
  // A volatile overlay ignores every sync.
  if (std::ranges::count(kMemoryTypes, type) != 0 || source.starts_with("/dev/ram") ||
      source.starts_with("/dev/zram") ||
      (type == "overlay" &&
       (::hasmntopt(&entry, "volatile") != nullptr || ::hasmntopt(&entry, "fsync=volatile") != nullptr))) {
    return FileSystemKind::kMemory;
  }
  if (std::ranges::count(kRemoteTypes, type) != 0 || source.starts_with("/dev/nbd") || source.starts_with("/dev/rbd")) {
    return FileSystemKind::kRemote;
  }
  return FileSystemKind::kLocalDisk;
}

}  // namespace

Result<std::vector<Mount>> read_mount_table(const std::filesystem::path& table_path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(table_path.c_str(), "r"), &::endmntent);
  if (!table) {
    return make_system_error("opening {}", table_path.native());
  }
  std::vector<Mount> mounts;
  std::map<size_t, std::string> upper_directory_by_index;
  std::vector<char> line(kMaxLineSize);
  for (mntent entry{}; ::getmntent_r(table.get(), &entry, line.data(), kMaxLineSize) != nullptr;) {
    if (const char* option = ::hasmntopt(&entry, "upperdir")) {
      const std::string_view value = std::string_view(option).substr(std::string_view(option).find('=') + 1);
      upper_directory_by_index[mounts.size()] = value.substr(0, value.find(','));
    }
    mounts.push_back({entry.mnt_fsname, entry.mnt_dir, entry.mnt_type, classify_mount(entry),
                      ::hasmntopt(&entry, MNTOPT_RO) != nullptr});
  }
  // An overlay writes to its upper directory, which is in memory on a diskless machine.
  for (const auto& [index, upper_directory] : upper_directory_by_index) {
    const Mount* upper = find_mount(mounts, upper_directory);
    if (upper != nullptr && upper->kind != FileSystemKind::kLocalDisk) {
      mounts[index].kind = upper->kind;
    }
  }
  return mounts;
}

const Mount* find_mount(const std::vector<Mount>& mounts, const std::filesystem::path& path) {
  const Mount* deepest = nullptr;
  for (const Mount& mount : mounts) {
    const std::filesystem::path& directory = mount.directory;
    const bool holds_path =
        std::mismatch(directory.begin(), directory.end(), path.begin(), path.end()).first == directory.end();
    if (holds_path && (deepest == nullptr || directory.native().size() >= deepest->directory.native().size())) {
      deepest = &mount;
    }
  }
  return deepest;
}

std::string get_pool_name(const Mount& mount) {
  if (mount.type == "zfs") {
    return mount.source.substr(0, mount.source.find('/'));
  }
  return mount.type == "btrfs" ? mount.source : "";
}

Result<std::string> describe_nonlocal_directory(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "resolving {}: {}", directory.native(), error.message());
  }
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  const Mount* mount = find_mount(*mounts, path);
  if (mount == nullptr || mount->kind == FileSystemKind::kLocalDisk) {
    return std::string();
  }
  return mount->kind == FileSystemKind::kMemory
             ? fmt::format("{} is in memory ({}), and an outage erases it", path.native(), mount->type)
             : fmt::format("{} is on a network or FUSE file system ({}), whose server an outage may stop first",
                           path.native(), mount->type);
}

}  // namespace floe
