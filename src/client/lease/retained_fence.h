// Keeps a task's suspension (task_suspension.h) in force from floe_disconnect until the process exits. The node delays
// the system calls that change a file until its lease is renewed, but it cannot delay a store to a mapped file.
#pragma once

#include <memory>

#include "client/lease/lease_fence.h"

namespace floe {

// floe_connect and floe_disconnect serialize the calls of these functions.

/// Updates `fence` in a new thread, until `release_retained_fence` or the exit of the main thread. The caller then
/// unmaps the space. If no thread can start, only the node suspends the process.
void retain_fence(std::unique_ptr<LeaseFence> fence);

/// Destroys the fence that this process has retained, if any.
void release_retained_fence();

}  // namespace floe
