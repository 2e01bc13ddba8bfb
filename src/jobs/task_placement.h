// Which node hosts each task, and how the hosts form the barrier tree.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace floe {

struct PlacementConstraints {
  /// The nodes that may host tasks, in ascending order.
  std::vector<NodeId> task_hosts;
  std::vector<NodeId> default_hosts;
  /// The nodes that the job named, if any.
  std::vector<NodeId> named_nodes;
};

/// Returns a node for each task, given its `current` node or kNone.
///
/// A job that named no nodes is spread evenly over the default hosts. A job that did keeps every task that is on a task
/// host; the others go to the least loaded named hosts, or to the default hosts if none is left. As few tasks move as
/// possible, and they are dealt out in contiguous blocks. Fails with kUnavailable if there is no task host.
Result<std::vector<NodeId>> place_tasks(std::vector<NodeId> current, const PlacementConstraints& constraints);

/// The home of a job is the root of its barrier tree. Up to this many hosts are all its children.
inline constexpr size_t kMaxFlatHostCount = 32;

/// Splits `hosts` into the home's subtrees, about as many as each has hosts. The first host of a subtree is the parent
/// of the others. Subtrees are contiguous, so that the reductions of neighbouring tasks combine early.
std::vector<std::span<const NodeId>> split_into_subtrees(std::span<const NodeId> hosts);

}  // namespace floe
