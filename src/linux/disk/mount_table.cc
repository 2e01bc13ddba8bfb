#include "linux/disk/mount_table.h"

#include <mntent.h>

#include <algorithm>
#include <array>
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
  if (std::ranges::count(kMemoryTypes, type) != 0 ||
      (type == "overlay" &&
       (::hasmntopt(&entry, "volatile") != nullptr || ::hasmntopt(&entry, "fsync=volatile") != nullptr))) {
    return FileSystemKind::kMemory;
  }
  if (std::ranges::count(kRemoteTypes, type) != 0) {
    return FileSystemKind::kRemote;
  }
  constexpr std::string_view kDevicePrefix = "/dev/";
  return source.starts_with(kDevicePrefix) && source.rfind('/') < kDevicePrefix.size()
             ? classify_device(source.substr(kDevicePrefix.size()))
             : FileSystemKind::kLocalDisk;
}

}  // namespace

Result<std::vector<Mount>> read_mount_table(const std::filesystem::path& table_path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(table_path.c_str(), "r"), &::endmntent);
  if (!table) {
    return make_system_error("opening {}", table_path.native());
  }
  std::vector<Mount> mounts;
  std::vector<char> line(kMaxLineSize);
  for (mntent entry{}; ::getmntent_r(table.get(), &entry, line.data(), kMaxLineSize) != nullptr;) {
    mounts.push_back({entry.mnt_fsname, entry.mnt_dir, entry.mnt_type, classify_mount(entry),
                      ::hasmntopt(&entry, MNTOPT_RO) != nullptr});
    if (const char* option = ::hasmntopt(&entry, "upperdir")) {
      const std::string_view value = std::string_view(option).substr(std::string_view(option).find('=') + 1);
      mounts.back().upper_directory = value.substr(0, value.find(','));
    }
  }
  // An overlay writes to its upper directory, which is in memory on a diskless machine.
  for (Mount& mount : mounts) {
    const Mount* upper = mount.upper_directory.empty() ? nullptr : find_mount(mounts, mount.upper_directory);
    if (upper != nullptr && upper->kind != FileSystemKind::kLocalDisk) {
      mount.kind = upper->kind;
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

FileSystemKind classify_device(std::string_view name) {
  if (name.starts_with("ram") || name.starts_with("zram") || name.starts_with("nullb")) {
    return FileSystemKind::kMemory;
  }
  return name.starts_with("nbd") || name.starts_with("rbd") ? FileSystemKind::kRemote : FileSystemKind::kLocalDisk;
}

}  // namespace floe
