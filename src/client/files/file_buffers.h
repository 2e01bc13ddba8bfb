#pragma once

#include <absl/functional/function_ref.h>

#include <cstdio>

#include "base/result.h"

namespace floe {

/// Holds the lock of the list of streams meanwhile.
void visit_c_streams(absl::FunctionRef<void(FILE*)> visit);

/// Writes what the C streams of regular files and of the task's output hold in their buffers. Otherwise a full buffer
/// would split a record, and another task could append its own between the two parts.
Result<> flush_c_streams();

}  // namespace floe
