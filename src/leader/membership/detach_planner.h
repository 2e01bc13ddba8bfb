// Whether nodes can leave and how long that takes, from the nodes' last reports.
#pragma once

#include <map>
#include <string>

#include "leader/leader_context.h"

namespace floe {

struct DetachPlan {
  /// Why each node that cannot leave cannot.
  std::map<NodeId, std::string> refusals;
  /// The infrastructure nodes once the others have left.
  std::vector<NodeId> holders;
};

Error make_last_node_error();

/// Admits as many of `nodes`, which are members, as the disks that stay have room for. Battery nodes come first.
DetachPlan plan_detach(const LeaderContext& context, std::vector<NodeId> nodes);

/// The dirty bytes of `nodes`.
double sum_dirty_bytes(const LeaderContext& context, const std::vector<NodeId>& nodes);

/// The time until `node` is detached, if `nodes` begin to leave now as `plan` admits.
Duration predict_detach_time(const LeaderContext& context, const DetachPlan& plan, const std::vector<NodeId>& nodes,
                             NodeId node);

/// False if the node reports a lost disk directory, or one that is no local disk.
bool has_durable_disk(const LeaderContext& context, NodeId node);

/// Fails with kNoSpace unless `holders` have room for the regions, and for the fragments of all other nodes.
Result<> check_disk_space(const LeaderContext& context, const std::vector<NodeId>& holders);

}  // namespace floe
