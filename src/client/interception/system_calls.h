// Intercepts this process's I/O system calls, so that the kernel's accesses to the space obey the coherence protocol.
// journal/system-calls.md compares the mechanisms.
#pragma once

#include "client/interception/machine_code.h"

namespace floe {

/// Redirects the C library's I/O functions to `run_system_call`. Later calls return the result of the first.
Result<> prepare_interception();

/// Makes `run_system_call` handle region pointers. The space must be mapped.
Result<> start_interception();

/// Makes `run_system_call` pass every call to the kernel unchanged. Async-signal-safe.
void stop_interception();

/// Like `enter_kernel`, but a call with a region pointer uses a bounce buffer or is refused.
long run_system_call(const SystemCall& call);

}  // namespace floe
