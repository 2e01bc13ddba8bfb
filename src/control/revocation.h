#pragma once

#include "control/cluster_record.h"
#include "env/network.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Fails with kConflict if `record` needs the memory or the disk of one of `nodes`.
Result<> check_revocable(const ClusterRecord& record, const std::vector<NodeId>& nodes);

/// Gives the list of `request` to `network` and `record`, unless that would withdraw a revocation or shut out a node
/// that is needed.
Result<> apply_revocation(const wire::RevokeRequestT& request, Network& network, ClusterRecord& record);

}  // namespace floe
