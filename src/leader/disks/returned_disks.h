// The placement map counts the disk of a dropped or late node as lost until its set has migrated, also after the node
// has rejoined. That disk may be intact, wiped or an old copy, so it counts again only once its fragments were found.
#pragma once

#include "leader/leader_context.h"

namespace floe {

class Store;

/// Like `predict_redundancy`, but counts the disks of returned nodes as far as `verify_returned_disks` has confirmed
/// them. With `is_prediction`, a verification that has not ended is assumed to succeed.
int predict_verified_redundancy(const LeaderContext& context, const std::vector<NodeId>& missing_nodes,
                                bool is_prediction = false);

/// While a participant's disk counts as lost, looks up every live stripe in the indexes of the holders that answer,
/// and again whenever those change. Never completes. `scope` must not outlive `context` or `store`.
Future<> verify_returned_disks(AsyncScope& scope, const LeaderContext& context, Store& store);

}  // namespace floe
