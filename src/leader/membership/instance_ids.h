#pragma once

#include "leader/leader_context.h"

namespace floe {

/// Records the instance id of each node that the running generation has admitted, so that a formation counts that
/// installation of the node and no other. Never completes. `context` outlives `scope`.
Future<> record_instance_ids(AsyncScope& scope, const LeaderContext& context);

}  // namespace floe
