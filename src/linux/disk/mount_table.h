#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe {

enum class FileSystemKind : uint8_t {
  kLocalDisk,
  kMemory,  ///< Also the kernel's own file systems, such as proc.
  kRemote,  ///< Served by another machine, or by a process through FUSE.
};

struct Mount {
  std::string source;
  std::filesystem::path directory;
  std::string type;
  FileSystemKind kind = FileSystemKind::kLocalDisk;
  bool is_read_only = false;
  std::filesystem::path upper_directory;  ///< Of a writable overlay.
};

/// Returns the mounts in the file `table_path`. It accesses none of them, so a hung file server cannot block it.
Result<std::vector<Mount>> read_mount_table(const std::filesystem::path& table_path = "/proc/self/mounts");

/// Returns the mount that holds the canonical `path`, or null.
const Mount* find_mount(const std::vector<Mount>& mounts, const std::filesystem::path& path);

/// Returns a name that is equal for the Btrfs subvolumes or ZFS datasets that share their free space, although their
/// device numbers differ. Returns "" for any other file system.
std::string get_pool_name(const Mount& mount);

/// Returns the kind of the block device that the kernel calls `name`, such as "zram0".
FileSystemKind classify_device(std::string_view name);

}  // namespace floe
