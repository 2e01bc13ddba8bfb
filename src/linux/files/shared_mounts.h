// Recognizes a directory that is a mount point on a job's other machines, and only an empty placeholder on this one.
#pragma once

#include <string>
#include <vector>

#include "env/task_file_log.h"

namespace floe {

/// Returns this machine's mounts that may hold the output of jobs. A hung file server cannot block it.
std::vector<JobMount> list_output_mounts();

/// Whether this machine reaches the canonical `path` through a file server.
bool is_on_file_server(const std::string& path);

/// Returns the mount points of `mounts` below which this machine must not write. It is no mount point here, this
/// machine is not its file server, and the directory is empty or should be that of a file server.
std::vector<std::string> list_bare_mount_points(const std::vector<JobMount>& mounts);

}  // namespace floe
