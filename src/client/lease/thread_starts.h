// Keeps the number of threads without a lease timer below that of the spare timers (lease_fence.h).
#pragma once

#include "base/result.h"

namespace floe {

/// Makes each thread that the C library starts call `LeaseFence::fence_current_thread` before its function. For the
/// time at which libfloe is loaded.
Result<> hook_thread_start();

/// Makes `clone` call `LeaseFence::run_with_spare_timer` for a thread. Covers the objects that were loaded since the
/// last call.
Result<> redirect_thread_creation();

}  // namespace floe
