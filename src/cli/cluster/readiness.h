#pragma once

#include "base/groups.h"
#include "cli/cluster/node_launcher.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

struct ReadinessOptions {
  /// The nodes join a running cluster, which need not be in the state `running`.
  bool is_joining = false;
  /// If set, this cut is restored unless the power-on has used it.
  CutId cut = kNoCut;
  /// If not empty, only these groups are restored to `cut`, or to an empty state, once the power-on has ended or
  /// failed.
  GroupScope groups;
  bool is_empty = false;
  std::vector<NodeId> absent_nodes;
  Duration timeout{};
};

/// Waits, with progress, until the cluster runs and every node of `launcher` is active and accepts clients.
/// Fails if a node process exits, if the restore fails, on a signal, or after the timeout.
Result<wire::StatusReplyT> wait_until_serving(const NodeLauncher& launcher, ReadinessOptions options);

}  // namespace floe::cli
