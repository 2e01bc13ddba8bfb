#pragma once

#include <string>

#include "base/result.h"

namespace floe {

/// Runs the etcd in PATH, and returns its version. Fails if it is missing or refuses a flag that members use.
/// It blocks, and runs an event loop of its own.
Result<std::string> check_etcd_program();

}  // namespace floe
