// The states of jobs that users have been told since the last cut, which an automatic rollback must preserve.
#pragma once

#include <optional>

#include "base/result.h"
#include "control/cluster_record.h"

namespace floe {

/// Replaces the earlier change of the same job, and removes those that the base cut holds.
void add_job_state_change(ClusterRecord& record, const wire::JobStateChange& change);
std::optional<wire::JobStateChange> find_changed_job_state(const ClusterRecord& record, uint64_t job_id);

/// Fails, with the reason, if a rollback to the base cut would remove, rerun or interrupt a job.
Result<> check_jobs_survive_rollback(const ClusterRecord& record);

}  // namespace floe
