// glibc identifies the owner of a recursive or error-checking mutex, and of a read-write lock, by its thread id. A
// thread on another machine can have the same id, so for such a lock in the space libfloe also records the owner's
// machine.
#pragma once

#include "base/result.h"

namespace floe {

/// Redirects the lock calls of the objects that open regions or create process-shared locks. Thread-safe.
Result<> redirect_lock_calls();

/// For each connection, since a forked child may have another PID namespace.
void update_thread_id_scope();

}  // namespace floe
