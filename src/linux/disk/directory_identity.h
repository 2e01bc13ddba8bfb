#pragma once

#include <map>
#include <string>

#include "env/task_launcher.h"

namespace floe {

/// Fails, naming `path`, if the directory cannot be entered. Blocks while its file system does not answer.
Result<DirectoryIdentity> identify_directory(const std::string& path);

/// The resolved form of each absolute, normalized path that has a symbolic link.
using LinkTargets = std::map<std::string, std::string>;

/// Returns `paths`, which may be relative to `working_directory`, as absolute paths without symbolic links.
std::vector<std::string> resolve_paths(const std::string& working_directory, const std::vector<std::string>& paths);

/// Returns the mount points that hold `resolved_paths` and the entries of `working_directory`.
/// A job may not use the entries, so their file systems are not accessed, and those of FUSE are left out.
Result<std::vector<std::string>> list_used_mount_points(const std::string& working_directory,
                                                        const std::vector<std::string>& resolved_paths);

/// Returns the inode number of each of `paths`, or 0 if it has none. It does not contact the server of a mount point.
std::vector<uint64_t> list_inodes(const std::string& working_directory, const std::vector<std::string>& paths);

}  // namespace floe
