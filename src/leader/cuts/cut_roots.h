// The roots of a cut, which list each group's regions and the nodes' manifests.
#pragma once

#include <map>

#include "leader/cuts/cut_commit.h"
#include "leader/leader_context.h"
#include "store/store.h"

namespace floe {

/// By group.
using CutRoots = std::map<std::string, wire::CutRootT>;

/// Returns the roots of `groups`, with only their regions. The image of `image_range` has one root, with
/// the regions that begin in that range.
CutRoots make_roots(const ClusterRecord& record, const GroupScope& groups, std::optional<PageRun> image_range);

/// Adds `replies`, those of `nodes` to the flush of `epoch`, to `roots`. Returns the cut, without its id and kind, once
/// they are durable.
Future<SavedCut> write_roots(const AsyncScope& scope, const LeaderContext& context, Store& store, Epoch epoch,
                             CutRoots roots, std::vector<NodeId> nodes, std::vector<wire::FlushReplyT> replies);

}  // namespace floe
