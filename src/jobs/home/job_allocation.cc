// How a job follows the allocations of a batch scheduler.
//
// The attached command is the authority on the allocation: a restored job waits for it, and takes its hosts and its
// environment again. `attachment_id` orders the commands, so that one of an ended allocation can do nothing.
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// A reader whose node has failed returns through another within this time.
constexpr Duration kAllocationTimeout = 5s;
constexpr std::string_view kAllocationEndedReason = "the command that ran it in an allocation has ended";

/// Slurm increments it when it runs a script again under the same job id.
std::string_view find_restart_count(const wire::RunJobRequestT& request) {
  const auto found = std::ranges::find_if(
      request.environment, [](const std::string& entry) { return entry.starts_with("SLURM_RESTART_COUNT="); });
  return found == request.environment.end() ? std::string_view() : std::string_view(*found);
}

}  // namespace

void Job::await_command(wire::JobRecordT& record) {
  if (record.state == wire::JobState::kRunning && !record.request->allocation_id.empty() &&
      record.request->is_attached) {
    record.state = wire::JobState::kPaused;
    record.reason = kAllocationEndedReason;
  }
}

void Job::pause_without_reader() {
  if (record_.request->allocation_id.empty() || !record_.request->is_attached || allocation_timer_.is_pending()) {
    return;
  }
  allocation_timer_.start(kAllocationTimeout, [this] {
    if (is_reader_connected_ || !record_.request->is_attached || record_.state != wire::JobState::kRunning) {
      return;
    }
    if (!home_.is_locked && !is_ending() && !runtime_.is_pause_requested) {
      request_pause();
      record_.reason = kAllocationEndedReason;
    }
    pause_without_reader();  // The pause of an MPI job fails with its save.
  });
}

void Job::resume_with_reader() {
  if (record_.reason != kAllocationEndedReason || home_.is_locked || is_ending()) {
    return;
  }
  record_.reason.clear();
  if (record_.state == wire::JobState::kPaused) {
    resume_job();
  } else {
    withdraw_pause();
  }
}

void Job::clear_allocation_reason() {
  if (record_.reason == kAllocationEndedReason) {
    record_.reason.clear();
  }
}

void Job::request_checkpoint_before_launch() {
  runtime_.needs_checkpoint = true;
  is_checkpoint_started_ = false;
}

void Job::detach_command() {
  if (!record_.request->allocation_id.empty() && std::exchange(record_.request->is_attached, false)) {
    request_checkpoint_before_launch();
  }
}

Result<> Job::check_attachment(uint64_t attachment_id) const {
  if (attachment_id != 0 && attachment_id < record_.request->attachment_id) {
    return make_error(ErrorCode::kConflict, "a later command has continued job '{}', in allocation {}",
                      record_.request->name, record_.request->allocation_id);
  }
  return Ok{};
}

void Job::handle_reader_request(uint64_t attachment_id, uint64_t cursor) {
  record_.is_result_reported |= !can_resume(record_.state) && cursor == output_.get_end_offset();
  if (attachment_id <= record_.request->attachment_id) {
    record_.request->is_attached |= attachment_id != 0;
    advance_reader(cursor);
  }
}

bool Job::can_continue_as(const wire::RunJobRequestT& request) const {
  const wire::RunJobRequestT& own = *record_.request;
  const auto get_command = [](const wire::RunJobRequestT& run) {
    return std::tie(run.program, run.arguments, run.working_directory, run.task_count, run.state_size, run.group);
  };
  if (request.allocation_id.empty() || own.allocation_id.empty() || get_command(request) != get_command(own) ||
      record_.is_removed) {
    return false;
  }
  if (request.attachment_id != 0) {
    return request.attachment_id >= own.attachment_id;
  }
  const bool is_same_allocation = request.allocation_id == own.allocation_id;
  if (can_resume(record_.state)) {
    return is_same_allocation || record_.state == wire::JobState::kPaused ||
           (own.is_attached && (!is_reader_connected_ || runtime_.is_pause_requested));
  }
  // A script may also run one command twice, and an earlier release did not record the report.
  const bool is_result_owed = own.is_attached && record_.reason != kCancelledReason &&
                              (is_same_allocation ? !record_.is_result_reported || record_.is_command_interrupted
                                                  : !record_.is_result_reported && own.attachment_id != 0);
  return is_result_owed || (is_same_allocation && find_restart_count(request) != find_restart_count(own));
}

Result<> Job::continue_in_allocation(wire::RunJobRequestT request) {
  if (is_ending() || is_assigning()) {
    return make_error(ErrorCode::kUnavailable, "the tasks of job '{}' are being ended or placed", request.name);
  }
  wire::RunJobRequestT& own = *record_.request;
  if (own.nodes != request.nodes) {
    record_.host_estimates.clear();  // The tasks are spread again.
  }
  own.nodes = std::move(request.nodes);
  own.environment = std::move(request.environment);
  own.allocation_id = std::move(request.allocation_id);
  own.is_attached = request.is_attached;
  // By the time, it also exceeds the ids that a rollback has removed.
  const bool is_repeat = request.attachment_id != 0;
  own.attachment_id =
      is_repeat ? request.attachment_id : std::max<uint64_t>(own.attachment_id + 1, request.submission_unix_seconds);
  record_.is_result_reported = record_.is_command_interrupted = false;
  if (own.is_attached && !is_repeat) {
    output_.set_reader_cursor(output_.get_end_offset() - output_.get_unread_size());
    set_reader_connected(true);
  }
  if (!own.is_attached && can_resume(record_.state)) {
    request_checkpoint_before_launch();
  }
  if (record_.state == wire::JobState::kPaused && !is_repeat) {
    resume_job();
  } else if (record_.state == wire::JobState::kRunning) {
    if (!is_repeat) {
      clear_allocation_reason();
      withdraw_pause();
    }
    request_rebalance();
  }
  return Ok{};
}

}  // namespace floe
