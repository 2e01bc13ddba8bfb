#pragma once

#include "sim/operator.h"

namespace floe::sim {

/// Runs a cluster that has no fault until every installed node serves, every command has been answered, and
/// `describe_stall` returns an empty string. Aborts if that takes too long.
///
/// It does only what `floe status` tells an operator to do: it starts stopped nodes, thaws, and restores a cluster that
/// stays degraded. A cluster that has lost no node must not need that restore.
void recover_cluster(CheckedCluster& cluster, Operator& cluster_operator, Function<std::string()> describe_stall);

}  // namespace floe::sim
