// The devices of the file systems that span several.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace floe {

/// Returns the sysfs directory of the Btrfs that holds `directory`, or nothing on another file system.
std::optional<std::filesystem::path> find_btrfs_directory(const FileDescriptor& directory);

/// Returns the sysfs directories of the devices of the Btrfs that holds `directory`.
std::vector<std::filesystem::path> list_btrfs_devices(const std::filesystem::path& directory);

/// Returns the device files and images that store the data or the log of a ZFS pool. Only the program `zpool` lists
/// them, so the result is empty where it cannot run, as in a container.
std::vector<std::filesystem::path> list_zfs_devices(const std::string& pool_name);

}  // namespace floe
