// What `floe up` reads from the seals of a local cluster before it starts any node.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "control/cluster_record.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Fails if a power-on of `nodes` would wait indefinitely, because their seals are all lost or too many are unreadable.
Result<> check_stored_state_exists(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes);

/// Fails if a power-on would wait indefinitely for `unstartable_nodes`, which cannot start.
Result<> check_quorum_without(const ClusterDirectory& cluster, const std::vector<NodeId>& unstartable_nodes,
                              const std::vector<NodeId>& absent_nodes);

/// Returns the record of the newest seal on the cluster's disks, except those of `ignored_nodes`, or an empty one.
ClusterRecord read_newest_record(const ClusterDirectory& cluster, const std::vector<NodeId>& ignored_nodes = {});

/// Describes the last cut of the newest seal, which has one. The disks of members without a seal count as lost.
wire::CutReplyT describe_sealed_cut(const ClusterDirectory& cluster);

/// Returns the nodes that left cleanly according to the newest seal on the cluster's disks. A node may have left on
/// SIGTERM or on a low battery, with no command to record that.
std::vector<NodeId> list_sealed_detached_nodes(const ClusterDirectory& cluster);

/// Returns the nodes with an absence marker, except those that have joined since, which no command may have recorded.
/// The marker of an invited machine does not show that it is off, so such a node is returned only if it is revoked.
/// `omitted_nodes` are those that the operator has given up.
std::vector<NodeId> list_absent_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& omitted_nodes);

/// Removes from the seeds of a local cluster the invited machines that are revoked, or that have never joined according
/// to the newest seal. A power-on of one or two members would wait for them.
Result<> remove_unused_seeds(const ClusterDirectory& cluster);

}  // namespace floe::cli
