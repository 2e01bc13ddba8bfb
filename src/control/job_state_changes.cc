#include "control/job_state_changes.h"

#include <algorithm>

namespace floe {
namespace {

constexpr size_t kMaxFailureReasonSize = 200;

const wire::JobSummaryT* find_saved_job(const ClusterRecord& record, const std::string& group, uint64_t job_id) {
  const wire::StoredCutT* cut = find_base_cut(record, group);
  if (cut == nullptr) {
    return nullptr;
  }
  const auto found = std::ranges::find(cut->jobs, job_id, &wire::JobSummaryT::id);
  return found == cut->jobs.end() ? nullptr : found->get();
}

}  // namespace

void add_job_state_change(ClusterRecord& record, const std::string& group, wire::JobStateChange change,
                          const std::string& failure_reason) {
  const MutableGroupState state = find_or_add_group(record, group);
  std::erase_if(state.job_state_changes, [&](const wire::JobStateChange& earlier) {
    return earlier.job_id() == change.job_id() || !is_after_base_cut(record, group, earlier.epoch());
  });
  // With no cut in progress, one finished job bars a rollback for as long as any number would. This bounds the record.
  if ((change.state() == wire::JobState::kDone || !failure_reason.empty()) && record.preparing_cut == kNoCut &&
      find_saved_job(record, group, change.job_id()) == nullptr) {
    change = {change.job_id(), change.program_hash(), change.epoch(), wire::JobState::kDone};
    std::erase_if(state.job_state_changes, [&](const wire::JobStateChange& earlier) {
      return earlier.state() == wire::JobState::kDone && earlier.epoch() <= change.epoch();
    });
  }
  state.job_state_changes.push_back(change);
  std::erase_if(state.job_failures, [&](const auto& failure) {
    return failure->job_id == change.job_id() ||
           std::ranges::count(state.job_state_changes, failure->job_id, &wire::JobStateChange::job_id) == 0;
  });
  if (change.state() == wire::JobState::kFailed && !failure_reason.empty()) {
    state.job_failures.push_back(std::make_unique<wire::JobFailureT>(
        wire::JobFailureT{.job_id = change.job_id(), .reason = failure_reason.substr(0, kMaxFailureReasonSize)}));
  }
}

std::optional<RecordedJobState> find_changed_job_state(const ClusterRecord& record, const std::string& group,
                                                       uint64_t job_id) {
  const GroupState state = get_group(record, group);
  const auto found = std::ranges::find(state.job_state_changes, job_id, &wire::JobStateChange::job_id);
  if (found == state.job_state_changes.end() || !is_after_base_cut(record, group, found->epoch())) {
    return std::nullopt;
  }
  const auto failure = std::ranges::find(state.job_failures, job_id, &wire::JobFailureT::job_id);
  return RecordedJobState{found->state(), found->program_hash(),
                          failure == state.job_failures.end() ? "" : (*failure)->reason};
}

bool is_job_unfinished(const ClusterRecord& record, const std::string& group, uint64_t job_id) {
  if (const std::optional<RecordedJobState> change = find_changed_job_state(record, group, job_id)) {
    return change->state < wire::JobState::kDone;
  }
  const wire::JobSummaryT* job = find_saved_job(record, group, job_id);
  return job != nullptr && job->state < wire::JobState::kDone;
}

Result<> check_jobs_survive_rollback(const ClusterRecord& record, const std::string& group) {
  const GroupState state = get_group(record, group);
  for (const wire::JobStateChange& change : state.job_state_changes) {
    const bool is_cancelled = change.state() == wire::JobState::kFailed &&
                              std::ranges::count(state.job_failures, change.job_id(), &wire::JobFailureT::job_id) == 0;
    if (!is_after_base_cut(record, group, change.epoch()) || is_cancelled) {
      continue;
    }
    const wire::JobSummaryT* job = find_saved_job(record, group, change.job_id());
    if (job == nullptr) {
      return make_error(ErrorCode::kConflict, "a job was started after the last cut");
    }
    if (change.state() == wire::JobState::kDone && job->state != wire::JobState::kDone) {
      return make_error(ErrorCode::kConflict, "job {} finished after the last cut", job->name);
    }
  }
  if (const wire::StoredCutT* cut = find_base_cut(record, group); cut && cut->generation == record.generation) {
    for (const auto& job : cut->jobs) {
      const std::optional<RecordedJobState> change = find_changed_job_state(record, group, job->id);
      if (job->is_interrupted_by_cut && (!change || change->state != wire::JobState::kFailed)) {
        return make_error(ErrorCode::kConflict, "the last cut is inside a step of job {}", job->name);
      }
    }
  }
  return Ok{};
}

bool needs_cut_for_rollback(const ClusterRecord& record, const std::string& group) {
  const GroupState state = get_group(record, group);
  const auto has_started = [&](const wire::JobStateChange& change) {
    return change.state() == wire::JobState::kRunning && is_after_base_cut(record, group, change.epoch());
  };
  const auto has_continued = [&](const auto& job) {
    return (job->state == wire::JobState::kRunning || job->is_interrupted_by_cut) &&
           !find_changed_job_state(record, group, job->id);
  };
  const wire::StoredCutT* cut = find_base_cut(record, group);
  return !check_jobs_survive_rollback(record, group) &&
         (std::ranges::any_of(state.job_state_changes, has_started) ||
          (cut != nullptr && std::ranges::any_of(cut->jobs, has_continued)));
}

}  // namespace floe
