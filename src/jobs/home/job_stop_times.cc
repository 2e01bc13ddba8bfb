// What a job's home knows of the time that the job needs to stop. The record keeps it, so that it outlasts the hosts.
#include <algorithm>

#include "jobs/home/job.h"
#include "jobs/host/local_task.h"
#include "jobs/steps/boundary_estimator.h"

namespace floe {
namespace {

/// The next exit may have more to write than the last.
constexpr double kExitTimeMargin = 2;

}  // namespace

wire::StopEstimate Job::get_stop_estimate() const {
  std::optional<wire::StopEstimate> merged;
  for (const auto& [host, last_report_sequence] : hosts_) {
    const auto reported = stop_estimates_.find(host);
    const wire::StopEstimate& estimate = reported != stop_estimates_.end() ? reported->second : record_.stop_estimate;
    merged = merge_stop_estimates(merged.value_or(estimate), estimate);
  }
  return merged.value_or(record_.stop_estimate);
}

// A file that was open at one cut may be open again at any other, so kNeeded is final.
void Job::record_exit_need(bool needs_exit) {
  if (record_.exit_need <= wire::ExitNeed::kNone) {
    record_.exit_need = needs_exit ? wire::ExitNeed::kNeeded : wire::ExitNeed::kNone;
  } else if (!needs_exit) {
    record_.exit_need = wire::ExitNeed::kNeeded;
  }
}

void Job::add_stop_times(wire::JobSummaryT& summary) const {
  if (record_.state != wire::JobState::kRunning || is_ending() || record_.saves) {
    return;
  }
  const bool is_held =
      runtime_.is_stopped && home_.is_holding_job(*record_.request) && !cluster_.is_holding_for_checkpoint();
  summary.is_step_unmeasured = !is_held && !record_.request->is_restartable &&
                               record_.step_index == release_step_index_ && !get_stop_estimate().is_measured();
  summary.may_reload_in_step = runtime_.is_in_first_step && !runtime_.is_stopped;
  if (record_.has_files && record_.exit_need != wire::ExitNeed::kNone && !(is_held && is_stopped())) {
    const double max_seconds = to_seconds(LocalTask::kMaxFileClosingTime);
    summary.exit_need = record_.exit_need;
    summary.is_exit_measured = record_.exit_seconds >= 0;
    summary.exit_seconds =
        summary.is_exit_measured ? std::min(kExitTimeMargin * record_.exit_seconds, max_seconds) : max_seconds;
  }
}

}  // namespace floe
