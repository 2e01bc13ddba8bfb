// `floe up` and `floe down`.
#pragma once

#include <optional>

#include "base/groups.h"
#include "cli/cluster/node_launcher.h"
#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

struct UpOptions {
  size_t node_count = 0;            ///< Nonzero: create a cluster.
  std::vector<NodeId> named_nodes;  ///< Not empty: start these in a running cluster.
  std::vector<NodeId> absent_nodes;
  size_t cores_per_node = 0;  ///< At creation. 0: the nodes share the caller's cores.
  CutId cut = kNoCut;         ///< The cut that a power-on restores. kNoCut: the last cut.
  GroupScope groups;          ///< Not empty: `cut` or `is_empty` applies only to these.
  bool is_empty = false;
  /// At creation, the defaults of all nodes. For `named_nodes`, only nonzero disk limits and `is_battery` apply.
  NodeConfiguration configuration;
  Duration timeout = 10min;
};

Result<Report> bring_cluster_up(const Path& directory, const UpOptions& options);
Result<Report> bring_cluster_down(const ClusterDirectory& cluster, bool is_forced);

// These return once the cluster serves. Its nodes outlive `launcher` only if the caller commits it.

Result<wire::StatusReplyT> create_cluster(NodeLauncher& launcher, const UpOptions& options);
Result<wire::StatusReplyT> power_on_cluster(NodeLauncher& launcher, const UpOptions& options);

}  // namespace floe::cli
