// The descendants of a process, from /proc/PID/task/TID/children. These functions are async-signal-safe. They may miss
// a process that is created or reparented during the call.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

namespace floe::ipc {

void visit_threads(pid_t process_id, absl::FunctionRef<void(pid_t)> visit);
/// Calls `visit` for each child of the thread `thread_id`. Orphans become children of their reaper's main thread.
void visit_thread_children(pid_t thread_id, absl::FunctionRef<void(pid_t)> visit);
/// The same for every thread of `process_id`.
void visit_children(pid_t process_id, absl::FunctionRef<void(pid_t)> visit);

/// Sends `signal` to the descendants of `root_id`. SIGSTOP reaches a parent before its children, and any other signal
/// after them, so that no parent runs while its child is stopped.
void signal_descendants(pid_t root_id, int signal);
/// The same, including `root_id`.
void signal_process_tree(pid_t root_id, int signal);

}  // namespace floe::ipc
