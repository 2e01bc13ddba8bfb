// The lease of an export outlives the membership of its node for a bounded time, in which its client can resume it.
#pragma once

#include "leader/disks/reclaimer.h"
#include "wire/backup.fbs.h"
#include "wire/export_lease.fbs.h"

namespace floe {

/// The `node` of a lease whose node has left.
inline constexpr NodeId kOrphanedLeaseNode{to_index(NodeId::kNone) - 1};

void orphan_export_leases(ClusterRecord& record, NodeId node);

Future<wire::LeaseCutReplyT> lease_cut(const AsyncScope& scope, const LeaderContext& context, NodeId node,
                                       wire::LeaseCutRequestT request);

/// Moves the lease to `node`. Fails with kRolledBack if it has ended.
Future<> resume_export_lease(const AsyncScope& scope, const LeaderContext& context, NodeId node,
                             const wire::ResumeExportRequestT& request);

/// Ends each orphaned lease after an hour, or as soon as the disks are short of space. Never completes.
Future<> expire_orphaned_leases(AsyncScope& scope, const LeaderContext& context, Reclaimer& reclaimer);

/// Returns the part of `request.cut`, or of the last cuts, that holds the region. If there is none, it returns another.
Future<wire::StoredCutT> select_exported_part(const AsyncScope& scope, const LeaderContext& context, Store& store,
                                              wire::LeaseExportRequestT request);

}  // namespace floe
