// System calls whose path names or result structures lie in the space.
#pragma once

#include <optional>

#include "client/interception/machine_code.h"

namespace floe {

/// Runs `call` on private copies of its path names and result structure. Returns nothing, without running it, if it has
/// none in the space. Async-signal-safe.
std::optional<long> run_path_call(SystemCall call);

}  // namespace floe
