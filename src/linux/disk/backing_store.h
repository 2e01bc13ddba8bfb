// What stores a directory in the end, below its overlays, pools, loop devices and device-mapper or RAID devices.
#pragma once

#include <optional>
#include <set>

#include "linux/disk/mount_table.h"

namespace floe {

struct BackingStore {
  /// Of the least durable layer.
  FileSystemKind kind = FileSystemKind::kLocalDisk;
  /// That layer's file system type or device, unless it is a local disk.
  std::string name;
  /// The images of the loop devices among the layers.
  std::vector<std::filesystem::path> image_paths;
  /// The size of a thin pool among the layers whose free space this process cannot read, or UINT64_MAX if that size is
  /// unknown too. The file system then reports free blocks that the pool may lack.
  std::optional<uint64_t> hidden_pool_bytes;
  /// The sysfs directories of the physical disks at the bottom. Partitions and NVMe namespaces of one disk have the
  /// same.
  std::set<std::filesystem::path> disks;
};

/// `directory` exists. For an overlay, this briefly creates a file in it.
Result<BackingStore> find_backing_store(const std::filesystem::path& directory);
/// The same for the canonical `path`, with the mount table `mounts`.
BackingStore find_path_backing_store(const std::filesystem::path& path, const std::vector<Mount>& mounts);
/// The same for the block device whose directory in sysfs is `device`.
BackingStore find_device_backing_store(const std::filesystem::path& device, const std::vector<Mount>& mounts);

/// Returns why an outage may lose synced writes under `directory`, or "" if `store` is a local disk.
std::string describe_nonlocal_store(const std::filesystem::path& directory, const BackingStore& store);
/// The same for the backing store of the existing `directory`.
Result<std::string> describe_nonlocal_directory(const std::filesystem::path& directory);

}  // namespace floe
