#include "control/job_state_changes.h"

#include <algorithm>

namespace floe {
namespace {

const wire::JobSummaryT* find_saved_job(const ClusterRecord& record, uint64_t job_id) {
  const wire::StoredCutT* cut = find_cut(record, record.base_cut);
  if (cut == nullptr) {
    return nullptr;
  }
  const auto found = std::ranges::find(cut->jobs, job_id, &wire::JobSummaryT::id);
  return found == cut->jobs.end() ? nullptr : found->get();
}

}  // namespace

void add_job_state_change(ClusterRecord& record, const wire::JobStateChange& change) {
  std::erase_if(record.job_state_changes, [&](const wire::JobStateChange& earlier) {
    return earlier.job_id() == change.job_id() || !is_after_base_cut(record, earlier.epoch());
  });
  // With no cut in progress, one finished job bars a rollback for as long as any number would. This bounds the record.
  if (change.state() == wire::JobState::kDone && record.preparing_cut == kNoCut &&
      find_saved_job(record, change.job_id()) == nullptr) {
    std::erase_if(record.job_state_changes, [&](const wire::JobStateChange& earlier) {
      return earlier.state() == wire::JobState::kDone && earlier.epoch() <= change.epoch();
    });
  }
  record.job_state_changes.push_back(change);
}

std::optional<wire::JobStateChange> find_changed_job_state(const ClusterRecord& record, uint64_t job_id) {
  const auto found = std::ranges::find(record.job_state_changes, job_id, &wire::JobStateChange::job_id);
  if (found == record.job_state_changes.end() || !is_after_base_cut(record, found->epoch())) {
    return std::nullopt;
  }
  return *found;
}

Result<> check_jobs_survive_rollback(const ClusterRecord& record) {
  for (const wire::JobStateChange& change : record.job_state_changes) {
    if (!is_after_base_cut(record, change.epoch()) || change.state() == wire::JobState::kFailed) {
      continue;
    }
    const wire::JobSummaryT* job = find_saved_job(record, change.job_id());
    if (job == nullptr) {
      return make_error(ErrorCode::kConflict, "a job was started after the last cut");
    }
    if (change.state() == wire::JobState::kDone && job->state != wire::JobState::kDone) {
      return make_error(ErrorCode::kConflict, "job {} finished after the last cut", job->name);
    }
  }
  if (const wire::StoredCutT* cut = find_cut(record, record.base_cut); cut && cut->generation == record.generation) {
    for (const auto& job : cut->jobs) {
      const std::optional<wire::JobStateChange> change = find_changed_job_state(record, job->id);
      if (job->is_interrupted_by_cut && (!change || change->state() != wire::JobState::kFailed)) {
        return make_error(ErrorCode::kConflict, "the last cut is inside a step of job {}", job->name);
      }
    }
  }
  return Ok{};
}

}  // namespace floe
