// Suspends a task's process, and its descendants, while the node's lease has lapsed. The node does so too
// (LeaseWatchdog), but it may be stopped, and after a stop of the whole machine the task could write a file first.
#pragma once

#include "ipc/lease.h"

namespace floe {

/// Does nothing unless this process belongs to a task. `node_socket` stays open until `disable_task_suspension`.
void enable_task_suspension(int node_socket);
void disable_task_suspension();
/// If enabled, watches the node's process instead of its socket, which may then be closed.
void watch_node_process();

/// If enabled, blocks until `lease` is valid, and kills the process tree if the node closes the socket or exits
/// first. LeaseFence calls it in the signal handler of every thread.
void suspend_task_until_renewal(const ipc::SharedLease& lease);

}  // namespace floe
