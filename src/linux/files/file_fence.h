#pragma once

#include <functional>

#include "base/result.h"

namespace floe {

/// A thread that rolls files back calls it just before each change. It blocks while the node has no lease, and fails
/// with kUnavailable once another rollback may have taken over the files. The thread must then change nothing more.
using FileFence = std::function<Result<>()>;

inline Result<> permit_any_change() { return Ok{}; }

}  // namespace floe
