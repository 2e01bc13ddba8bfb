#pragma once

#include "base/result.h"

namespace floe {

/// Routes system calls that bypass the C library, as those of liburing do, to `run_system_call`, by a seccomp filter
/// and SIGSYS. It traps asynchronous I/O, vectored reads, and calls whose buffer or range is in the space.
///
/// A filter survives exec, so it matches only the addresses of this process's code. Without privilege it also needs
/// no_new_privs, which disables setuid in child processes; then it is installed only for code that is found to make
/// such calls.
///
/// Covers the objects that were loaded since the last call. Thread-safe.
Result<> trap_inline_calls();

/// Traps the C library's futex calls on the space too, if the objects that `trap_inline_calls` has seen need that now
/// (see futex_waiters.h). Returns whether they are trapped. Thread-safe.
bool trap_futex_calls_if_needed();

/// For the time at which the library is loaded. If futex calls will be trapped, keeps SIGSYS out of signal masks from
/// now on, so that no thread has to be interrupted for that later.
void prepare_futex_trap();

/// For the same time. A program at fixed addresses that a client of the same program has executed is trapped by that
/// client's filters, so it needs the handler before it connects.
void handle_inherited_traps();

}  // namespace floe
