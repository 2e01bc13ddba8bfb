#pragma once

#include "leader/leader_context.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Sets the `wait` of each running job of `status` that waits for a silent node or for its pages.
void add_job_waits(const LeaderContext& context, wire::StatusReplyT& status);

}  // namespace floe
