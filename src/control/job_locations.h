// The cluster record's account of where each job is. It alone decides whether jobs need a node.
#pragma once

#include "control/cluster_record.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

const wire::JobLocationT* find_job_location(const ClusterRecord& record, std::string_view name);
/// Returns the homes of all jobs, in ascending order.
std::vector<NodeId> list_job_homes(const ClusterRecord& record);
/// Whether `node` is a host or the home of any job.
bool is_used_by_jobs(const ClusterRecord& record, NodeId node);
/// Whether `node` is a host that is not idle, or the home of a job that differs from the base cut. It then cannot be
/// dropped.
bool has_job_progress(const ClusterRecord& record, NodeId node);

/// Does nothing unless the job's location has `request.expected_version`. Fails with kConflict if the request gives the
/// job a home or a host that is not active, or is being dropped.
Result<> apply_location_request(ClusterRecord& record, const wire::RecordJobLocationRequestT& request);

/// For a restore: gives each job of the base cut one of `record.homes`.
void reset_job_locations(ClusterRecord& record);
/// Removes `lost_nodes`, none of which has job progress, from the hosts of every job.
void remove_lost_hosts(ClusterRecord& record, const std::vector<NodeId>& lost_nodes);
/// Gives each job whose home is one of `lost_nodes`, none of which has job progress, one of `homes`. The job is
/// *orphaned* until its new home has loaded it from the base cut. It is idempotent.
void orphan_jobs(ClusterRecord& record, const std::vector<NodeId>& lost_nodes, std::vector<NodeId> homes);
std::vector<std::string> list_orphaned_jobs(const ClusterRecord& record);
void clear_orphaned_jobs(ClusterRecord& record);

}  // namespace floe
