#pragma once

#include <memory>

#include "leader/leader_context.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Describes the writers that wait because their working set exceeds the dirty bound. Returns null if none does.
std::unique_ptr<wire::ThrottleT> find_throttle(const LeaderContext& context);

}  // namespace floe
