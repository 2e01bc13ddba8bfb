// A task's stdout or stderr may be a pipe to a filter, as in `program | tee log`. The SIGTERM of a shutdown ends that
// filter while the task still has a step to finish.
#pragma once

#include <sys/types.h>

namespace floe {

/// Opens the node's pipe for each of stdout and stderr that is another pipe. Not thread-safe.
void open_node_output_pipes();
/// Returns the inode of the pipe at `path`, or 0 if it is one of the node's or no pipe.
ino_t find_filter_pipe(const char* path);
/// Whether `descriptor` is one that `open_node_output_pipes` has opened.
bool is_node_output_pipe(int descriptor);
/// Waits up to 1 s for the readers of those other pipes to exit. Then replaces each pipe that has no reader by the
/// node's, and copies its unread bytes there, and says so on the job's stderr. Async-signal-safe.
void bypass_exited_output_filters();

}  // namespace floe
