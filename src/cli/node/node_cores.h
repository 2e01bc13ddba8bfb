// Which cores a node may use, and whether it has them to itself.
#pragma once

#include "cli/cluster/cluster_directory.h"

namespace floe::cli {

/// Returns `node_count` * `cores_per_node` of the caller's cores that are not among `used_cores`, in topology order.
Result<CoreList> select_free_cores(size_t node_count, size_t cores_per_node, const CoreList& used_cores = {});
/// Returns `core_count` of the caller's cores to which no node of `cluster` is confined.
Result<CoreList> select_node_cores(const ClusterDirectory& cluster, size_t core_count);

/// Whether the node is confined to cores of its own, or no other seed is on its machine. Reads the seeds file again,
/// since a local cluster may have grown.
bool has_own_cores(const NodeConfiguration& configuration);

}  // namespace floe::cli
