#pragma once

#include "leader/capacity/capacity.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Returns what `record` alone says of the cluster.
wire::StatusReplyT describe_record(const ClusterRecord& record, const NodeOptions& options);

/// Adds the nodes' reports. See `predict_flush_time` for `added_credit`.
void add_reports(const LeaderContext& context, const PageCounts& added_credit, wire::StatusReplyT& status);

/// Adds to `status` the jobs that it lacks because their homes are silent or changing. It takes them from
/// `reported_jobs`, which has the copies of other nodes, or else from the last cut.
void add_missing_jobs(const ClusterRecord& record, const Monitor::Jobs& reported_jobs, wire::StatusReplyT& status);

/// Adds to the prediction what the `jobs` of `status` need besides a step: the reload of pages, and the exit that
/// closes files. Sets `may_cut_mid_step`.
void add_stop_times(const LeaderContext& context, wire::StatusReplyT& status);

/// Allows in `reply` for the disks that are silent, or have been emptied or found damaged since its cut was saved.
void limit_redundancy(const LeaderContext& context, wire::CutReplyT& reply);

wire::ListCutsReplyT list_cuts(const ClusterRecord& record, const wire::ListCutsRequestT& request, CutId pending_cut);

}  // namespace floe
