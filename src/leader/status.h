#pragma once

#include "leader/leader_context.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Returns what `record` alone says of the cluster.
wire::StatusReplyT describe_record(const ClusterRecord& record, const NodeOptions& options);

/// Adds the nodes' reports.
void add_reports(const LeaderContext& context, wire::StatusReplyT& status);

wire::ListCutsReplyT list_cuts(const ClusterRecord& record);

}  // namespace floe
