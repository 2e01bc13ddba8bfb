#pragma once

#include "control/node_options.h"
#include "node/leader_client.h"

namespace floe {

/// Implements Node::prepare_exit. It is abandoned with `scope`.
Future<> prepare_exit(const AsyncScope& scope, const NodeOptions& options, Clock& clock, Replica& replica,
                      LeaderClient& leader);

}  // namespace floe
