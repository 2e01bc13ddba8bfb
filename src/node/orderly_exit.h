#pragma once

#include "control/node_options.h"
#include "node/leader_client.h"
#include "node/safety_service.h"

namespace floe {

/// Implements Node::prepare_exit. It is abandoned with `scope`.
Future<> prepare_exit(const AsyncScope& scope, const NodeOptions& options, Clock& clock, Replica& replica,
                      SafetyService& safety, LeaderClient& leader);

}  // namespace floe
