// Checks of the records that come from a disk, a peer or etcd. The rest of the code relies on what they establish.
#pragma once

#include "control/cluster_record.h"

namespace floe {

/// Fails with kInvalidArgument unless the parts of `record` are in range and refer only to its members.
Result<> validate_record(const ClusterRecord& record);

/// Fails with kInvalidArgument unless each region is aligned to a chunk and lies inside the space.
Result<> validate_regions(const std::vector<std::unique_ptr<wire::RegionT>>& regions);
Result<> validate_homes(const std::vector<NodeId>& homes);

}  // namespace floe
