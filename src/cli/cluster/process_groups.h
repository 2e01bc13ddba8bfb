// The process groups that the pid files of a local cluster name.
//
// A pid file may be stale and its id reused. A group counts as a node's only if it is a session, and a member is
// the node process or one of its tasks. FLOE_SOCKET alone proves neither, since users export it in their shells.
// The process that listens on a node's socket is that node, whatever the pid file says.
// A node that has lost its pid file with its directory is found by its arguments and its cluster id.
#pragma once

#include <vector>

#include "cli/cluster/cluster_directory.h"

namespace floe::cli {

/// Replaces in `environment` the entries that identify the processes of `node`.
void set_process_markers(const ClusterDirectory& cluster, NodeId node, std::vector<std::string>& environment);

/// Returns those of `nodes` whose node process exists, paused or not, and is not being killed.
std::vector<NodeId> find_running_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes);

/// Sends SIGTERM to the node processes of those of `nodes` that run, and waits up to `timeout` for them to exit.
void terminate_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes, Duration timeout);

/// Sends SIGKILL to the groups of `nodes`, waits until only zombies remain, and removes the pid files and sockets.
Result<> kill_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes);

}  // namespace floe::cli
