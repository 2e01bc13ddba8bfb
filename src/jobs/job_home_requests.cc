// How a home serves the requests that create, control and watch a job.
#include <algorithm>

#include "jobs/job_home.h"
#include "jobs/job_record.h"

namespace floe {
namespace {

using wire::JobState;

bool is_finished(const Job& job) {
  return job.get_record().state == JobState::kDone || job.get_record().state == JobState::kFailed;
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
                    "`floe restore --cut ID`",
                    record.request->name, record.state == JobState::kFailed ? "has failed" : "is interrupted",
                    record.reason);
}

/// Starts `action`, unless `is_started`, and returns whether it has taken effect.
Result<bool> apply_action(Job& job, wire::JobAction action, bool is_started) {
  const wire::JobRecordT& record = job.get_record();
  if (action == wire::JobAction::kCancel) {
    job.fail_job(kCancelledReason);
    return is_finished(job);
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
      job.resume_job(action == wire::JobAction::kResumeAcceptingProgram);
    }
    return !job.is_assigning();
  }
  job.request_pause();
  return record.state == JobState::kPaused;
}

}  // namespace

Result<> JobHome::check_accepting(const std::string& name) const {
  if (state_.is_locked || cluster_.get_job_home(name) != messenger_.get_self()) {
    return make_error(ErrorCode::kUnavailable, "node {} is locked, or is not the home of job '{}'",
                      messenger_.get_self(), name);
  }
  return Ok{};
}

Future<wire::JobSummaryT> JobHome::create_job(wire::CreateJobRequestT request) {
  FLOE_RETURN_IF_ERROR(validate_run_request(*request.request));
  if (Job* job = find_job_by_id(request.id)) {
    return confirm_job(*job);
  }
  FLOE_RETURN_IF_ERROR(check_accepting(request.request->name));
  FLOE_RETURN_IF_ERROR(
      validate_run_nodes(*request.request, cluster_.get_task_hosts(), cluster_.get_default_task_hosts().size()));
  FLOE_RETURN_IF_ERROR(remove_replaced_job(request.request->name));
  uint64_t creation_index = 0;
  for (const auto& [name, job] : jobs_) {
    creation_index = std::max(creation_index, job->get_record().creation_index + 1);
  }
  Job& job =
      add_job(create_record(request.id, creation_index, std::move(*request.request)), {.needs_checkpoint = true});
  return confirm_job(job);
}

Future<wire::JobSummaryT> JobHome::confirm_job(Job& job) {
  wire::JobSummaryT summary = summarize_record(job.get_record());
  const Result<> replication = co_await job.replicate_job().as_result();
  if (!replication) {
    co_return make_error(ErrorCode::kUnavailable, "job '{}' has left node {}", summary.name, messenger_.get_self());
  }
  co_return std::move(summary);
}

Result<> JobHome::remove_replaced_job(const std::string& name) {
  if (const Job* job = find_job(name)) {
    if (!is_finished(*job)) {
      return make_error(ErrorCode::kConflict,
                        "job '{0}' exists and has not finished: choose another name, or run `floe cancel {0}`", name);
    }
    jobs_.erase(name);
  } else if (jobs_.size() >= kMaxJobCount) {
    const auto oldest = std::ranges::min_element(jobs_, {}, [](const auto& entry) {
      return std::pair(!is_finished(*entry.second), entry.second->get_record().creation_index);
    });
    if (!is_finished(*oldest->second)) {
      return make_error(ErrorCode::kNoSpace, "node {} is the home of {} unfinished jobs, which is the limit",
                        messenger_.get_self(), jobs_.size());
    }
    jobs_.erase(oldest);
  }
  return Ok{};
}

Future<wire::JobSummaryT> JobHome::control_job(wire::ControlJobRequestT request) {
  const TimePoint deadline = clock_.now() + kControlWaitTimeout;
  std::optional<uint64_t> job_id;
  do {
    co_await check_accepting(request.name);
    Job* job = find_job(request.name);
    if (job == nullptr || job_id.value_or(job->get_record().id) != job->get_record().id) {
      co_return make_not_found_error(request.name);
    }
    const bool is_started = std::exchange(job_id, job->get_record().id).has_value();
    const bool has_taken_effect = co_await apply_action(*job, request.action, is_started);
    if (has_taken_effect) {
      co_return co_await confirm_job(*job);
    }
    co_await wait_for_change(deadline);
  } while (clock_.now() < deadline);
  co_return make_error(ErrorCode::kUnavailable, "job '{}' has not stopped yet", request.name);
}

Error JobHome::make_absence_error(const std::string& name) const {
  if (cluster_.get_job_home(name) != messenger_.get_self() || clock_.now() < adoption_deadline_) {
    return make_error(ErrorCode::kUnavailable, "job '{}' may be moving between homes", name);
  }
  return make_not_found_error(name);
}

Future<wire::ListTasksReplyT> JobHome::list_tasks(const std::string& name) {
  Job* job = find_job(name);
  if (job == nullptr) {
    return make_absence_error(name);
  }
  return job->list_tasks();
}

Future<wire::WatchJobReplyT> JobHome::watch_job(wire::WatchJobRequestT request) {
  const TimePoint deadline = clock_.now() + from_seconds(std::max(0.0, request.wait_seconds));
  while (true) {
    Job* job = find_job(request.name);
    if (job == nullptr) {
      co_return make_absence_error(request.name);
    }
    const OutputLog& output = job->get_output();
    const bool is_rolled_back =
        request.generation != kAnyGeneration && request.generation != messenger_.get_generation();
    request.cursor =
        std::min(request.cursor, is_rolled_back ? job->get_restored_output_offset() : output.get_end_offset());
    if (std::exchange(request.is_attached, false) && request.job_id == job->get_record().id) {
      job->advance_reader(request.cursor);
    }
    const bool has_output = request.include_output && request.cursor < output.get_end_offset();
    if (has_output || job->get_record().state != JobState::kRunning || clock_.now() >= deadline) {
      wire::WatchJobReplyT reply;
      reply.job = std::make_unique<wire::JobSummaryT>(summarize_record(job->get_record()));
      reply.next_cursor = request.cursor;
      reply.generation = messenger_.get_generation();
      if (has_output) {
        output.read_output(request.cursor, reply);
      }
      co_return reply;
    }
    co_await wait_for_change(deadline);
  }
}

}  // namespace floe
