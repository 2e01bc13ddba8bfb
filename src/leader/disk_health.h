// What the leader knows of the nodes' disks, and what it does about a failed one.
#pragma once

#include "leader/leader_context.h"

namespace floe {

/// Returns the attached nodes whose disks are known to be emptied, damaged, failed or hung.
std::vector<NodeId> list_faulty_disks(const LeaderContext& context);

/// Returns the attached nodes that still serve their fragments, from files that their next process would not find.
std::vector<NodeId> list_displaced_disks(const LeaderContext& context);

/// Returns `reason`, followed by the nodes that report a failed disk, if any, and the first one's error.
std::string add_disk_failures(const LeaderContext& context, std::string reason);

/// Keeps `Member::has_failed_disk` equal to the nodes' reports, so that the Rebalancer takes a failed disk out of the
/// placement map until it works again. Also records their damage, which a restart would forget.
/// Never completes. `scope` must not outlive `context`.
Future<> record_failed_disks(AsyncScope& scope, const LeaderContext& context);

}  // namespace floe
