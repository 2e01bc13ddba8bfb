// How a home serves the requests that create, control and watch a job.
#include <algorithm>

#include "jobs/home/job_home.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

using wire::JobState;

constexpr size_t kMaxRequestIdCount = 32;

void append_request_ids(std::vector<uint64_t>& ids, const std::vector<uint64_t>& new_ids) {
  ids.insert(ids.end(), new_ids.begin(), new_ids.end());
  ids.erase(ids.begin(), ids.end() - static_cast<ptrdiff_t>(std::min(ids.size(), kMaxRequestIdCount)));
}

/// Returns the `superseded_request_ids` of the job that replaces `job`, which may be null.
std::vector<uint64_t> list_inherited_request_ids(const Job* job) {
  std::vector<uint64_t> ids;
  if (job != nullptr) {
    append_request_ids(ids, job->get_record().superseded_request_ids);
    append_request_ids(ids, job->get_record().applied_request_ids);
    append_request_ids(ids, {job->get_record().id});
  }
  return ids;
}

Result<> check_not_superseded(const Job* job, uint64_t request_id) {
  if (job != nullptr && std::ranges::count(job->get_record().superseded_request_ids, request_id) != 0) {
    return make_error(ErrorCode::kTimeout, "the reply was lost, and a later command has resumed or replaced job '{}'",
                      job->get_record().request->name);
  }
  return Ok{};
}

bool is_finished(const Job& job) {
  return job.get_record().state == JobState::kDone || job.get_record().state == JobState::kFailed;
}

/// The lowest is replaced first. A failed job takes its restart cut with it, so those go last, by their progress.
auto get_eviction_rank(const Job& job) {
  const wire::JobRecordT& record = job.get_record();
  const bool may_be_restarted = record.state == JobState::kFailed && record.reason != kCancelledReason;
  const auto idle_seconds = static_cast<int64_t>(job.get_summary().seconds_since_step);
  return std::tuple(!is_finished(job), may_be_restarted ? record.step_index : 0, -idle_seconds, record.creation_index);
}

wire::JobSummaryT summarize_for_user(const wire::JobRecordT& record) {
  wire::JobSummaryT summary = summarize_record(record);
  summary.untruncated_files = list_inexact_files(record);
  return summary;
}

Error make_not_found_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "there is no job named '{}'", name);
}

/// Explains why a job that is done, failed or interrupted cannot be paused or resumed.
Error make_ended_error(const wire::JobRecordT& record) {
  if (record.state == JobState::kDone) {
    return make_error(ErrorCode::kConflict, "job '{}' is done", record.request->name);
  }
  return make_error(ErrorCode::kConflict,
                    "job '{}' {} ({}); to continue it, find a cut that holds it with `floe cuts`, then run "
                    "`floe restore {}--cut ID`",
                    record.request->name, record.state == JobState::kFailed ? "has failed" : "is interrupted",
                    record.reason,
                    record.request->group.empty() ? "" : fmt::format("--group {} ", record.request->group));
}

/// Starts `action`, unless `is_started`, and returns whether it has taken effect.
Result<bool> apply_action(Job& job, wire::JobAction action, bool is_started) {
  const wire::JobRecordT& record = job.get_record();
  if (action == wire::JobAction::kCancel) {
    job.fail_job(kCancelledReason);
    return is_finished(job);
  }
  if (action == wire::JobAction::kRemove) {
    if (!is_finished(job)) {
      return make_error(ErrorCode::kConflict, "job '{0}' has not finished: run `floe cancel {0}` first",
                        record.request->name);
    }
    job.mark_removed();
    return true;
  }
  if (action > wire::JobAction::MAX) {
    return make_error(ErrorCode::kInvalidArgument, "unknown job action {}", static_cast<int>(action));
  }
  const bool is_resume = action != wire::JobAction::kPause;
  if (is_resume && is_started) {
    if (job.is_awaiting_program()) {
      return make_error(ErrorCode::kConflict, "job '{}' stays paused: {}", record.request->name, record.reason);
    }
    return !job.is_assigning();
  }
  if (record.state != JobState::kRunning && record.state != JobState::kPaused) {
    return make_ended_error(record);
  }
  if (is_resume) {
    if (record.state == JobState::kPaused) {
      job.detach_command();
      job.resume_job(action == wire::JobAction::kResumeAcceptingProgram);
    } else {
      job.withdraw_pause();
    }
    return !job.is_assigning();
  }
  if (is_started && record.state == JobState::kRunning && !job.is_pause_requested() && record.saves &&
      !record.saves->failure.empty()) {
    return make_error(ErrorCode::kConflict, "job '{}' runs on, since it did not save: {}", record.request->name,
                      record.saves->failure);
  }
  job.request_pause();
  if (is_started && record.state == JobState::kPaused && record.request->replaces_processes && record.saves &&
      !record.saves->failure.empty()) {
    return make_error(ErrorCode::kConflict, "job '{}' is paused, but has lost its work since its last save: {}",
                      record.request->name, record.saves->failure);
  }
  return record.state == JobState::kPaused;
}

/// Returns the offset up to which the outputs that descend from the restores `left` and `right` are the same.
uint64_t find_common_offset(const std::vector<wire::OutputRestore>& left,
                            const std::vector<wire::OutputRestore>& right) {
  const auto [left_restore, right_restore] = std::ranges::mismatch(left, right);
  return std::min(left_restore == left.end() ? UINT64_MAX : left_restore->offset(),
                  right_restore == right.end() ? UINT64_MAX : right_restore->offset());
}

}  // namespace

void Job::record_request(uint64_t request_id, bool supersedes_earlier) {
  if (supersedes_earlier) {
    append_request_ids(record_.superseded_request_ids, std::exchange(record_.applied_request_ids, {}));
  }
  if (request_id != 0) {
    append_request_ids(record_.applied_request_ids, {request_id});
  }
}

Result<> JobHome::check_accepting(const std::string& name) const {
  if (state_.is_locked || jobs_in_transit_.contains(name) || cluster_.get_job_home(name) != messenger_.get_self()) {
    return make_error(ErrorCode::kUnavailable, "node {} is locked, or is not the home of job '{}'",
                      messenger_.get_self(), name);
  }
  return Ok{};
}

Future<wire::JobSummaryT> JobHome::create_job(wire::CreateJobRequestT request) {
  co_await validate_run_request(*request.request);
  if (find_job(request.request->name) == nullptr) {
    co_await cluster_.refresh_record();  // Another node may have a job of this name.
  }
  co_await messenger_.get_requests().confirm_ticket(request.ticket);
  if (Job* job = find_job_by_id(request.id)) {
    co_return co_await confirm_job(*job);
  }
  co_await check_not_superseded(find_job(request.request->name), request.id);
  co_await check_accepting(request.request->name);
  co_await validate_run_nodes(*request.request, cluster_.get_task_hosts(), cluster_.get_default_task_hosts().size());
  if (Job* job = find_job(request.request->name);
      job != nullptr && std::ranges::count(job->get_record().applied_request_ids, request.id) > 0) {
    co_return co_await confirm_job(*job);
  } else if (job != nullptr && job->can_continue_as(*request.request)) {
    co_await job->continue_in_allocation(*request.request);
    job->record_request(request.id, false);
    co_return co_await confirm_job(*job);
  }
  if (request.request->attachment_id != 0) {
    co_return make_error(ErrorCode::kConflict, "another command has replaced or continued job '{}'",
                         request.request->name);
  }
  if (!request.request->allocation_id.empty()) {
    request.request->attachment_id = std::max<int64_t>(request.request->submission_unix_seconds, 1);
  }
  co_await cluster_.check_new_job(*request.request);
  std::vector<uint64_t> inherited_ids = list_inherited_request_ids(find_job(request.request->name));
  if (const Job* job = find_job(request.request->name); job == nullptr) {
    co_await make_room_for_job();
  } else if (!is_finished(*job)) {
    co_return make_error(ErrorCode::kConflict,
                         "job '{0}' exists and has not finished: choose another name, or run `floe cancel {0}`",
                         request.request->name);
  }
  wire::JobRecordT record = create_record(request.id, get_next_creation_index(), std::move(*request.request));
  record.superseded_request_ids = std::move(inherited_ids);
  record.rollback_version = cluster_.get_rollback_version(record.request->group);
  wire::JobRuntimeT runtime;
  runtime.needs_checkpoint = true;
  runtime.age_seconds = 0;
  Job& job = add_job(std::move(record), std::move(runtime));
  co_return co_await confirm_job(job);
}

Future<wire::JobSummaryT> JobHome::confirm_job(Job& job) {
  wire::JobSummaryT summary = summarize_for_user(job.get_record());
  summary.reader_cursor = job.get_output().get_end_offset() - job.get_output().get_unread_size();
  summary.attachment_id = job.get_record().request->attachment_id;
  Future<> pending_recording = job.record_state();
  const Result<> location = co_await job.record_location().as_result();
  const Result<> recording = co_await pending_recording.as_result();
  if (!location || !recording) {
    co_return make_error(ErrorCode::kDisconnected, "job '{}' has left node {}", summary.name, messenger_.get_self());
  }
  co_return std::move(summary);
}

uint64_t JobHome::get_next_creation_index() const {
  uint64_t creation_index = 0;
  for (const auto& [name, job] : jobs_) {
    creation_index = std::max(creation_index, job->get_record().creation_index + 1);
  }
  return creation_index;
}

Result<> JobHome::make_room_for_job() {
  if (jobs_.size() >= kMaxJobCount || (!jobs_.empty() && cluster_.get_job_count() >= kMaxClusterJobCount)) {
    const auto oldest =
        std::ranges::min_element(jobs_, {}, [](const auto& entry) { return get_eviction_rank(*entry.second); });
    if (is_finished(*oldest->second)) {
      remove_job(oldest->first).detach();
    } else if (jobs_.size() >= kMaxJobCount) {
      return make_error(ErrorCode::kNoSpace, "node {} is the home of {} unfinished jobs, which is the limit",
                        messenger_.get_self(), jobs_.size());
    }
  }
  return Ok{};
}

Future<> JobHome::confirm_control_request(wire::ControlJobRequestT request) {
  const Duration age = co_await messenger_.get_requests().confirm_ticket(request.ticket);
  const Job* job = find_job(request.name);
  if (const auto creation = job == nullptr ? std::nullopt : job->get_creation_time();
      creation && clock_.now() - *creation < age) {
    co_return make_error(ErrorCode::kConflict,
                         "job '{}' was started after this command; repeat it if it is still meant", request.name);
  }
  co_return Ok{};
}

Future<wire::JobSummaryT> JobHome::control_job(wire::ControlJobRequestT request) {
  const TimePoint deadline = clock_.now() + kControlWaitTimeout;
  const auto is_recorded = [id = request.ticket.id()](const Job* job) {
    return job != nullptr && std::ranges::count(job->get_record().applied_request_ids, id) != 0;
  };
  if (find_job(request.name) == nullptr) {
    co_await explain_absence(request.name);
  }
  co_await check_not_superseded(find_job(request.name), request.ticket.id());
  if (!is_recorded(find_job(request.name))) {
    co_await confirm_control_request(request);
  }
  std::optional<uint64_t> job_id;
  do {
    if (const Result<> acceptance = check_accepting(request.name); !acceptance) {
      co_return Error{job_id ? ErrorCode::kDisconnected : ErrorCode::kUnavailable, acceptance.error().message};
    }
    Job* job = find_job(request.name);
    co_await check_not_superseded(job, request.ticket.id());
    if (job == nullptr || job_id.value_or(job->get_record().id) != job->get_record().id ||
        (job->get_record().is_removed && !is_recorded(job))) {
      co_return make_not_found_error(request.name);
    }
    co_await job->check_attachment(request.attachment_id);
    if (request.attachment_id != 0) {
      job->mark_command_interrupted();
    }
    const bool is_resume =
        request.action == wire::JobAction::kResume || request.action == wire::JobAction::kResumeAcceptingProgram;
    if (is_resume && !job_id && !is_recorded(job) && job->is_pausing()) {
      co_await wait_for_change(deadline);
      continue;
    }
    const bool is_started = std::exchange(job_id, job->get_record().id).has_value() || is_recorded(job);
    if (!is_started && (request.action == wire::JobAction::kCancel || request.action == wire::JobAction::kRemove ||
                        job->get_record().state <= JobState::kPaused)) {
      job->record_request(request.ticket.id(),
                          is_resume && (job->get_record().state == JobState::kPaused || job->is_pause_requested()));
    }
    const bool has_taken_effect = co_await apply_action(*job, request.action, is_started);
    if (has_taken_effect) {
      co_return co_await confirm_job(*job);
    }
    co_await wait_for_change(deadline);
  } while (clock_.now() < deadline);
  co_return make_error(ErrorCode::kDisconnected, "job '{}' has not stopped yet", request.name);
}

Future<> JobHome::explain_absence(std::string name) {
  if (cluster_.find_job_location(name) == nullptr) {
    co_await cluster_.refresh_record();
  }
  if (cluster_.find_job_location(name) != nullptr || jobs_in_transit_.contains(name)) {
    co_return make_error(ErrorCode::kUnavailable, "job '{}' is moving between homes, or has moved", name);
  }
  co_return make_not_found_error(name);
}

Future<wire::ListTasksReplyT> JobHome::list_tasks(std::string name) {
  if (find_job(name) == nullptr) {
    co_await explain_absence(name);
  }
  Job* job = find_job(name);
  if (job->get_record().is_removed) {
    co_return make_not_found_error(name);
  }
  co_return co_await job->list_tasks();
}

Future<wire::WatchJobReplyT> JobHome::watch_job(wire::WatchJobRequestT request) {
  const TimePoint deadline = clock_.now() + from_seconds(std::max(0.0, request.wait_seconds));
  while (true) {
    if (find_job(request.name) == nullptr) {
      co_await explain_absence(request.name);
    }
    Job* job = find_job(request.name);
    if (job->get_record().is_removed) {
      co_return make_not_found_error(request.name);
    }
    const OutputLog& output = job->get_output();
    const std::vector<wire::OutputRestore>& restores = job->get_record().output_restores;
    request.cursor = std::min({request.cursor, output.get_end_offset(),
                               request.has_restores ? find_common_offset(request.restores, restores) : UINT64_MAX});
    const bool is_same_job = request.job_id == job->get_record().id;
    co_await job->check_attachment(is_same_job ? request.attachment_id : 0);
    if (std::exchange(request.is_attached, false) && is_same_job) {
      job->handle_reader_request(request.attachment_id, request.cursor);
    }
    const bool has_output = request.include_output && request.cursor < job->get_readable_output_end();
    if (has_output || job->get_record().state != JobState::kRunning || clock_.now() >= deadline) {
      wire::WatchJobReplyT reply;
      reply.job = std::make_unique<wire::JobSummaryT>(summarize_for_user(job->get_record()));
      reply.next_cursor = request.cursor;
      reply.restores = restores;
      reply.must_repeat_run = is_same_job && request.attachment_id > job->get_record().request->attachment_id;
      if (has_output) {
        output.read_output(request.cursor, reply, job->get_readable_output_end());
      }
      co_return reply;
    }
    co_await wait_for_change(deadline);
  }
}

}  // namespace floe
