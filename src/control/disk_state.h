// The state of each member's disk in the cluster record: `Member::disk_state` and `Member::disk_suspect_version`.
//
// Invariant: a disk on which any node has found damage is suspect until its own node reports a repair of that version
// or a later one, or until the placement map no longer refers to it. No restart, migration or new leader clears it.
#pragma once

#include "control/cluster_record.h"

namespace floe {

inline bool is_disk_suspect(const wire::MemberT& member) { return member.disk_suspect_version != 0; }
inline bool has_failed_disk(const wire::MemberT& member) { return member.disk_state == wire::DiskState::kFailed; }
inline bool is_disk_excluded(const wire::MemberT& member) { return member.disk_state == wire::DiskState::kExcluded; }

/// Returns the members whose disks are suspect or have failed. Each counts as lost for the redundancy.
std::vector<NodeId> list_unreliable_disks(const ClusterRecord& record);

/// Makes the disk of `node` suspect as of the next version of `record`, unless it holds no fragments.
void mark_disk_suspect(ClusterRecord& record, NodeId node);

/// Converts the `legacy_` fields, in which earlier releases recorded the disks' states, and clears them.
void upgrade_disk_states(ClusterRecord& record);

}  // namespace floe
