#pragma once

#include "client/interception/machine_code.h"

namespace floe {

/// Whether `call`, which has failed with EINTR, was only waiting for the node that observes the task's files. Programs
/// do not expect EINTR from such a call, so it must be repeated. Async-signal-safe.
bool is_uninterruptible_file_call(const SystemCall& call);

}  // namespace floe
