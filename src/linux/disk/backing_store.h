// What stores a directory in the end, below its overlays, loop devices and device-mapper or RAID devices.
#pragma once

#include "linux/disk/mount_table.h"

namespace floe {

struct BackingStore {
  /// Of the least durable layer.
  FileSystemKind kind = FileSystemKind::kLocalDisk;
  /// That layer's file system type or device, unless it is a local disk.
  std::string name;
  /// The images of the loop devices among the layers.
  std::vector<std::filesystem::path> image_paths;
};

/// `directory` exists. For an overlay, this briefly creates a file in it.
Result<BackingStore> find_backing_store(const std::filesystem::path& directory);
/// The same for the block device whose directory in sysfs is `device`.
BackingStore find_device_backing_store(const std::filesystem::path& device, const std::vector<Mount>& mounts);

/// Returns why an outage may lose synced writes under `directory`, or "" if `store` is a local disk.
std::string describe_nonlocal_store(const std::filesystem::path& directory, const BackingStore& store);
/// The same for the backing store of the existing `directory`.
Result<std::string> describe_nonlocal_directory(const std::filesystem::path& directory);

}  // namespace floe
