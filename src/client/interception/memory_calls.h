#pragma once

#include "client/interception/machine_code.h"

namespace floe {

/// Whether `call` is a memory system call that would bypass the node: one that frees frames, maps them without the
/// userfaultfd or at other addresses, puts other memory into the space, or prevents its revocation. Async-signal-safe.
bool is_forbidden_memory_call(const SystemCall& call);

}  // namespace floe
