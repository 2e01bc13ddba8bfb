#include "linux/disk/disk_quota.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/dqblk_xfs.h>
#include <linux/magic.h>
#include <linux/quota.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "linux/disk/pool_devices.h"

namespace floe {
namespace {

bool is_on_btrfs(const FileDescriptor& directory) {
  struct statfs file_system {};
  return ::fstatfs(directory.get(), &file_system) == 0 && file_system.f_type == BTRFS_SUPER_MAGIC;
}

/// A `limit_bytes` of 0 is no limit.
void add_byte_limit(DiskQuota& quota, uint64_t limit_bytes, uint64_t used_bytes) {
  if (limit_bytes != 0) {
    quota.limit_bytes = std::min(quota.limit_bytes, limit_bytes);
    quota.free_bytes = std::min(quota.free_bytes, limit_bytes - std::min(limit_bytes, used_bytes));
  }
}

// Q_XGETQUOTA serves ext4 too. Unlike Q_GETQUOTA, it does not block on a frozen file system.
void add_owner_limits(DiskQuota& quota, const FileDescriptor& directory, unsigned int type, uint32_t id) {
  constexpr uint64_t kBlockSize = 512;
  const auto query = [&](unsigned int command, void* result) {
    return ::syscall(SYS_quotactl_fd, directory.get(), QCMD(command, type), id, result) == 0;
  };
  fs_disk_quota usage{};
  fs_quota_statv state{.qs_version = FS_QSTATV_VERSION1};
  const unsigned int enforcement_flag = type == USRQUOTA ? FS_QUOTA_UDQ_ENFD : FS_QUOTA_GDQ_ENFD;
  if (!query(Q_XGETQUOTA, &usage) || (query(Q_XGETQSTATV, &state) && (state.qs_flags & enforcement_flag) == 0)) {
    return;
  }
  for (const uint64_t limit : {usage.d_blk_softlimit, usage.d_blk_hardlimit}) {
    add_byte_limit(quota, limit * kBlockSize, usage.d_bcount * kBlockSize);
  }
  for (const uint64_t limit : {usage.d_ino_softlimit, usage.d_ino_hardlimit}) {
    if (limit != 0) {
      quota.free_inode_count = std::min(quota.free_inode_count, limit - std::min<uint64_t>(limit, usage.d_icount));
    }
  }
}

// Only a privileged process can list the parents of the subvolume's qgroup, so their limits are not included.
void add_subvolume_limits(DiskQuota& quota, const FileDescriptor& directory) {
  const std::optional<std::filesystem::path> file_system = find_btrfs_directory(directory);
  btrfs_ioctl_ino_lookup_args subvolume{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (!file_system || ::ioctl(directory.get(), BTRFS_IOC_INO_LOOKUP, &subvolume) != 0) {
    return;
  }
  const std::filesystem::path qgroup = *file_system / fmt::format("qgroups/0_{}", subvolume.treeid);
  const auto read_value = [&](const std::string& name) {
    uint64_t value = 0;
    std::ifstream(qgroup / name) >> value;
    return value;
  };
  for (const std::string name : {"referenced", "exclusive"}) {
    if (const uint64_t limit_bytes = read_value("max_" + name); limit_bytes != 0) {
      // New data is only reserved until its transaction commits, so this order may count it twice, but never misses it.
      // The reservations for metadata are far above its size, and Btrfs releases them before it refuses a write.
      const uint64_t reserved_bytes = read_value("rsv_data");
      add_byte_limit(quota, limit_bytes, reserved_bytes + read_value(name));
      quota.needs_commit_to_free = true;
    }
  }
}

// A write to a hole of the image needs a block of the file system below it.
void add_image_limit(DiskQuota& quota, const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(image_path, error);
  struct stat status {};
  if (!error && space.capacity > 0 && ::stat(image_path.c_str(), &status) == 0 &&
      std::cmp_greater(status.st_size - status.st_blocks * S_BLKSIZE, space.available)) {
    add_byte_limit(quota, space.capacity, space.capacity - space.available);
  }
}

// The pool's other volumes are invisible, so this is only an upper bound.
void add_pool_limit(DiskQuota& quota, const FileDescriptor& directory, uint64_t pool_bytes) {
  if (struct statfs space{}; ::fstatfs(directory.get(), &space) == 0 && space.f_blocks * space.f_frsize > pool_bytes) {
    add_byte_limit(quota, pool_bytes, (space.f_blocks - space.f_bfree) * space.f_frsize);
  }
}

}  // namespace

DiskQuota read_disk_quota(const FileDescriptor& directory, const BackingStore& store) {
  DiskQuota quota;
  for (const std::filesystem::path& image_path : store.image_paths) {
    add_image_limit(quota, image_path);
  }
  if (store.hidden_pool_bytes) {
    add_pool_limit(quota, directory, *store.hidden_pool_bytes);
  }
  struct stat status {};
  if (is_on_btrfs(directory)) {
    add_subvolume_limits(quota, directory);
  } else if (::fstat(directory.get(), &status) == 0) {
    add_owner_limits(quota, directory, USRQUOTA, ::geteuid());
    add_owner_limits(quota, directory, GRPQUOTA, (status.st_mode & S_ISGID) != 0 ? status.st_gid : ::getegid());
  }
  return quota;
}

uint64_t measure_free_bytes(const std::filesystem::path& directory) {
  std::error_code ignored;
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return std::min<uint64_t>(std::filesystem::space(directory, ignored).available,
                            read_disk_quota(descriptor).free_bytes);
}

}  // namespace floe
