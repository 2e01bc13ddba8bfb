// The states of jobs that users have been told since the last cut, which an automatic rollback must preserve.
#pragma once

#include <optional>

#include "base/result.h"
#include "control/cluster_record.h"
#include "jobs/job_cluster.h"

namespace floe {

/// Replaces the earlier change of the same job, and removes those that the base cut holds.
void add_job_state_change(ClusterRecord& record, const std::string& group, wire::JobStateChange change,
                          const std::string& failure_reason);
std::optional<RecordedJobState> find_changed_job_state(const ClusterRecord& record, const std::string& group,
                                                       uint64_t job_id);
/// Whether the job is running, paused or interrupted. The record forgets only jobs that have ended.
bool is_job_unfinished(const ClusterRecord& record, const std::string& group, uint64_t job_id);

/// Fails, with the reason, if a rollback to the base cut would remove, rerun or interrupt a job.
Result<> check_jobs_survive_rollback(const ClusterRecord& record, const std::string& group);
/// Whether a job is running, and only a new cut can satisfy `check_jobs_survive_rollback`.
bool needs_cut_for_rollback(const ClusterRecord& record, const std::string& group);

}  // namespace floe
