#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace floe {

/// Returns a pidfd, which is empty on failure. Unlike a process id, it can never refer to another process later.
FileDescriptor open_process(pid_t process_id);

/// Returns false if the process of the pidfd `process` no longer exists.
bool send_signal(int process, int signal_number);

/// Kills the descendants of the process `root_id`, whose pidfd is `root`, and then that process. It must be a child
/// subreaper, so that a descendant cannot leave its tree. Blocks while it scans /proc.
void kill_process_tree(pid_t root_id, const FileDescriptor& root);

}  // namespace floe
