#include "client/interception/file_kinds.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <linux/major.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace floe {
namespace {

constexpr auto kCopyingFileSystems = std::to_array<uint32_t>(
    {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, TMPFS_MAGIC, RAMFS_MAGIC, SQUASHFS_MAGIC,
     EROFS_SUPER_MAGIC_V1, NFS_SUPER_MAGIC, PROC_SUPER_MAGIC, SYSFS_MAGIC, ANON_INODE_FS_MAGIC});

/// overlayfs passes a read to a layer whose type it does not reveal. It passes FIEMAP too, which disk file systems
/// have.
bool has_extent_map(int descriptor) {
  fiemap request{};
  request.fm_length = 1;
  return ::ioctl(descriptor, FS_IOC_FIEMAP, &request) == 0;
}

}  // namespace

bool is_read_by_copying(int descriptor) {
  struct statx status {};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
      (::fcntl(descriptor, F_GETFL) & O_DIRECT) != 0) {
    return false;
  }
  if (S_ISSOCK(status.stx_mode) || S_ISFIFO(status.stx_mode) || S_ISBLK(status.stx_mode)) {
    return true;
  }
  if (S_ISCHR(status.stx_mode)) {
    return status.stx_rdev_major == MEM_MAJOR || ::isatty(descriptor) == 1;
  }
  struct statfs file_system {};
  if (::fstatfs(descriptor, &file_system) != 0) {
    return false;
  }
  const auto type = static_cast<uint32_t>(file_system.f_type);
  return type == OVERLAYFS_SUPER_MAGIC ? has_extent_map(descriptor)
                                       : std::ranges::count(kCopyingFileSystems, type) != 0;
}

OutputKind classify_output(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) {
    return OutputKind::kOther;
  }
  if (S_ISREG(status.st_mode)) {
    return OutputKind::kRegularFile;
  }
  for (const int standard_descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (struct stat other{};
        ::fstat(standard_descriptor, &other) == 0 && other.st_dev == status.st_dev && other.st_ino == status.st_ino) {
      return OutputKind::kStandardStream;
    }
  }
  return OutputKind::kOther;
}

}  // namespace floe
