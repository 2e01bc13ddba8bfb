#pragma once

#include "cli/cluster_client.h"

namespace floe::cli {

/// Inside an allocation of Slurm, sets the `allocation_id` of `request`, and its `nodes` unless it has some. Fails if a
/// host of the allocation has no active node.
Result<> apply_slurm_allocation(const ClusterDirectory& cluster, wire::RunJobRequestT& request);

}  // namespace floe::cli
