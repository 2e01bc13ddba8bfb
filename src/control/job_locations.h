// The cluster record's account of where each job is. It alone decides whether jobs need a node.
#pragma once

#include "control/cluster_record.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

const wire::JobLocationT* find_job_location(const ClusterRecord& record, std::string_view name);
/// Returns the homes of the jobs of `groups`, in ascending order.
std::vector<NodeId> list_job_homes(const ClusterRecord& record, const GroupScope& groups = {});
/// Whether `node` is a host or the home of any job.
bool is_used_by_jobs(const ClusterRecord& record, NodeId node);
/// Whether `node` has progress of a job that the base cut lacks, as its home or as a host that is not idle.
bool holds_job_progress(const ClusterRecord& record, NodeId node);
/// The groups whose base cuts lack pages of `nodes`, or such progress. The nodes cannot be dropped without a rollback
/// of these groups.
std::vector<std::string> list_changed_groups(const ClusterRecord& record, const std::vector<NodeId>& nodes);

/// Whether a named group has no region, and no job but those that its base cut holds as removed.
bool is_group_empty(const ClusterRecord& record, const std::string& group);
/// Whether the home of a removed job can delete it, so that its empty group expires. No retained cut needs the job.
bool can_delete_removed_job(const ClusterRecord& record, const std::string& group, uint64_t job_id);

/// Fails with kConflict unless a new job of `group` may take `name`, which no restore gives to another group's job.
Result<> check_job_name_unclaimed(const ClusterRecord& record, const std::string& name, const std::string& group);

/// Does nothing unless the job's location has `request.expected_version`. Fails with kConflict if the request gives the
/// job a home or a host that is not active, or is being dropped.
Result<> apply_location_request(ClusterRecord& record, const wire::RecordJobLocationRequestT& request);

/// For a restore: replaces the locations of the jobs of `groups` with those of their base cuts' jobs, on `homes`.
/// A finished job gets none if another group's job has taken its name.
void reset_job_locations(ClusterRecord& record, const GroupScope& groups, std::vector<NodeId> homes, bool is_orphaned);

/// Removes `lost_nodes`, none of which has job progress, from the hosts of every job.
void remove_lost_hosts(ClusterRecord& record, const std::vector<NodeId>& lost_nodes);
/// Gives each job whose home is one of `lost_nodes`, none of which has job progress, its standby as its home. Without
/// one it gets one of `homes`, and is *orphaned* until its new home has loaded it from the base cut. It is idempotent.
void orphan_jobs(ClusterRecord& record, const std::vector<NodeId>& lost_nodes, std::vector<NodeId> homes);
std::vector<std::string> list_orphaned_jobs(const ClusterRecord& record, const std::string& group);
void clear_orphaned_jobs(ClusterRecord& record);

}  // namespace floe
