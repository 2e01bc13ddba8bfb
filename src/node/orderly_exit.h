#pragma once

#include "control/node_options.h"
#include "node/leader_client.h"
#include "node/safety_service.h"

namespace floe {

/// The longest that `prepare_exit` waits for a detach, and then for a freeze.
inline Duration get_exit_timeout(const NodeOptions& options) { return 2 * options.deadline; }

/// Implements Node::prepare_exit. It is abandoned with `scope`.
Future<> prepare_exit(const AsyncScope& scope, const NodeOptions& options, Clock& clock, Replica& replica,
                      SafetyService& safety, LeaderClient& leader, Duration kill_timeout);

}  // namespace floe
