#pragma once

#include "base/result.h"

namespace floe {

/// Routes system calls that bypass the C library, as those of liburing do, to `run_system_call`, by a seccomp filter
/// and SIGSYS. It traps asynchronous I/O, and calls whose contiguous buffer is in the space.
///
/// A filter survives exec, so it matches only the addresses of this process's code. Without privilege it also needs
/// no_new_privs, which disables setuid in child processes; then it is installed only for code that enters an io_uring.
///
/// Covers the objects that were loaded since the last call. Thread-safe.
Result<> trap_inline_calls();

}  // namespace floe
