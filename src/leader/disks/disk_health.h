// What the leader knows of the nodes' disks, and what it does about a failed one.
#pragma once

#include "leader/leader_context.h"

namespace floe {

class Reclaimer;

/// Returns the nodes whose disks are unreliable by the record, or by a report that it does not reflect yet.
std::vector<NodeId> list_faulty_disks(const LeaderContext& context);

/// Returns the attached nodes that still serve their fragments, from files that their next process would not find.
std::vector<NodeId> list_displaced_disks(const LeaderContext& context);

/// Returns `reason`, followed by the nodes that report a failed disk, if any, and the first one's error.
std::string add_disk_failures(const LeaderContext& context, std::string reason);

/// Commits and publishes the disks' states that the last reports show, if the record has others. The Rebalancer takes
/// a failed disk out of the placement map until it works again. `scope` must not outlive `context`.
Future<> record_disk_states(AsyncScope& scope, const LeaderContext& context);
/// Does so after each heartbeat, and requests the sweeps that the nodes' stores need. Never completes.
Future<> watch_disk_states(AsyncScope& scope, const LeaderContext& context, Reclaimer& reclaimer);

}  // namespace floe
