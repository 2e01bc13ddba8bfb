#pragma once

#include <string>

#include "env/task_launcher.h"

namespace floe {

/// Fails, naming `path`, if the directory cannot be entered. Blocks while its file system does not answer.
Result<DirectoryIdentity> identify_directory(const std::string& path);

/// Returns the mount points that hold `paths`, which may be relative to `working_directory`, and that directory's
/// entries. A job may not use the entries, so their file systems are not accessed, and those of FUSE are left out.
Result<std::vector<std::string>> list_used_mount_points(const std::string& working_directory,
                                                        const std::vector<std::string>& paths);

/// Returns the inode number of each of `paths`, or 0 if it has none. It does not contact the server of a mount point.
std::vector<uint64_t> list_inodes(const std::string& working_directory, const std::vector<std::string>& paths);

}  // namespace floe
