// How a job follows the allocations of a batch scheduler.
#include "jobs/home/job.h"

namespace floe {
namespace {

/// A reader whose node has failed returns through another within this time.
constexpr Duration kAllocationTimeout = 5s;
constexpr std::string_view kAllocationEndedReason = "the command that ran it in an allocation has ended";

}  // namespace

void Job::pause_without_reader() {
  if (record_.request->allocation_id.empty() || !record_.request->is_attached || allocation_timer_.is_pending()) {
    return;
  }
  allocation_timer_.start(kAllocationTimeout, [this] {
    if (is_reader_connected_ || record_.state != wire::JobState::kRunning) {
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

bool Job::can_continue_as(const wire::RunJobRequestT& request) const {
  const wire::RunJobRequestT& own = *record_.request;
  const auto get_command = [](const wire::RunJobRequestT& run) {
    return std::tie(run.program, run.arguments, run.working_directory, run.task_count, run.state_size, run.group);
  };
  return !request.allocation_id.empty() && !own.allocation_id.empty() && can_resume(record_.state) &&
         get_command(request) == get_command(own) &&
         (request.allocation_id == own.allocation_id || record_.state == wire::JobState::kPaused ||
          (own.is_attached && (!is_reader_connected_ || runtime_.is_pause_requested)));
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
  if (own.is_attached) {
    output_.set_reader_cursor(output_.get_end_offset() - output_.get_unread_size());
    set_reader_connected(true);
  }
  if (record_.state == wire::JobState::kPaused) {
    resume_job();
  } else {
    clear_allocation_reason();
    withdraw_pause();
    request_rebalance();
  }
  return Ok{};
}

}  // namespace floe
