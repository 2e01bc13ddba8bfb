#pragma once

#include "base/result.h"

namespace floe {

/// Makes each thread that `pthread_create` starts call `LeaseFence::fence_current_thread` first. Covers the objects
/// that were loaded since the last call.
Result<> redirect_thread_creation();

}  // namespace floe
