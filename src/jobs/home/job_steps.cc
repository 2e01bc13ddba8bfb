// How a job's home follows its tasks between releases: it limits their steps, and stops them at one step or at yields.
#include "base/probe.h"
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"

namespace floe {

void Job::handle_progress(NodeId host, wire::ProgressReportT report) {
  if (hosts_.contains(host)) {
    stop_estimates_[host] = report.stop_estimate;  // That of the last step may arrive after the stop.
  }
  if (runtime_.is_stopped || is_ending() || !hosts_.contains(host) || report.round <= runtime_.stop_round) {
    return;
  }
  for (size_t index = 0; index < std::min(report.tasks.size(), report.times.size()); ++index) {
    if (const uint32_t task_index = report.tasks[index].position().task_index(); task_index < record_.tasks.size()) {
      placer_.record_times(task_index, report.times[index]);
    }
  }
  progress_.add_report(host, std::move(report));
  advance_job();
}

void Job::advance_step_index(uint64_t step_index) {
  if (step_index > record_.step_index) {
    step_window_.record_steps(clock_.now(), step_index - record_.step_index);
    step_timer_.record_steps(clock_.now(), step_index - record_.step_index);
    record_.step_index = step_index;
    progress_time_ = clock_.now();
    record_.started_tasks.clear();
    runtime_.is_in_first_step = false;
    if (record_.saves) {
      end_save_attempt();
    }
  }
}

uint64_t Job::get_window_size() const {
  if (record_.request->replaces_processes || record_.saves) {
    return 1;
  }
  if (runtime_.has_neighbors) {
    return step_window_.get_size() + 1;  // So they never wait for the home, however long a step is.
  }
  // A mid-step cut of a restartable job must know its step, even while the link to its host is down.
  return record_.request->is_restartable && !hosts_.contains(messenger_.get_self()) ? 1 : step_window_.get_size();
}

void Job::update_step_limit() {
  const std::optional<ProgressSummary> summary = progress_.summarize_reports(hosts_.size());
  if (summary && summary->min_step_index == UINT64_MAX) {
    return;  // Every task is done, and the last exit ends the job.
  }
  if (summary) {
    advance_step_index(summary->min_step_index);
    if (fail_if_mismatched(progress_.collect_arrivals())) {
      return;
    }
  }
  if (must_stop()) {
    stop_at_common_step(summary);
    return;
  }
  const uint64_t window_size = get_window_size();
  const uint64_t step_limit = record_.step_index + window_size;
  const uint64_t change = std::max(step_limit, step_limit_) - std::min(step_limit, step_limit_);
  if (limit_state_ != LimitState::kRunning || change > window_size / 4) {
    send_step_limit(LimitState::kRunning, step_limit);
  }
}

void Job::stop_at_common_step(const std::optional<ProgressSummary>& summary) {
  if (limit_state_ == LimitState::kUnsent || limit_state_ == LimitState::kRunning) {
    return send_step_limit(LimitState::kProbing, 0);
  }
  if (limit_state_ == LimitState::kProbing) {
    if (!summary || summary->limit_sequence != runtime_.limit_sequence) {
      return;
    }
    runtime_.end_step_index =
        std::max(summary->end_step_index, last_done_task_ ? record_.tasks[*last_done_task_].last_step_index() + 1 : 0);
    // The ranks of an MPI job may be past their last save since the release, so only a step's end can stop them.
    if (record_.saves && get_stop_outcome() == wire::SaveOutcome::kNone) {
      runtime_.end_step_index = std::max(runtime_.end_step_index, record_.step_index + 1);
    }
    if (runtime_.end_step_index > record_.step_index + 1) {
      count_probe<"jobs.stop_waits_for_drift">();
    }
    send_step_limit(LimitState::kStopping, runtime_.end_step_index);
  }
  if (summary->min_step_index < step_limit_) {
    return;
  }
  if (can_stop()) {
    stop_job(false);
  } else if (!must_await_exit()) {
    send_step_limit(LimitState::kStopping, step_limit_ + 1);
  }
}

void Job::send_step_limit(LimitState state, uint64_t step_limit) {
  limit_state_ = state;
  step_limit_ = step_limit;
  runtime_.end_step_index = std::max(runtime_.end_step_index, step_limit);
  const wire::StepLimitT message{.job_id = record_.id,
                                 .round = runtime_.stop_round + 1,
                                 .sequence = ++runtime_.limit_sequence,
                                 .step_limit = step_limit,
                                 .is_stopping = state != LimitState::kRunning};
  for (const auto& [host, last_report_sequence] : hosts_) {
    send_to_host(host, message);
  }
}

void Job::send_yield_request(bool should_yield, YieldDeferral deferral) {
  if (!should_yield) {
    count_probe<"jobs.yield_withdrawn">();
  }
  const wire::YieldRequestT request{.job_id = record_.id,
                                    .round = runtime_.round,
                                    .sequence = ++runtime_.yield_sequence,
                                    .should_yield = should_yield,
                                    .may_ranks_continue = may_ranks_continue(),
                                    .deferred_step_index = deferral.step_index,
                                    .min_wait_count = deferral.min_wait_count};
  for (const auto& [host, last_report_sequence] : hosts_) {
    send_to_host(host, request);
  }
}

bool Job::defer_yield_request() {
  const std::optional<YieldDeferral> deferral = progress_.find_yield_deferral(runtime_.yield_sequence);
  if (deferral) {
    count_probe<"jobs.yield_deferred">();
    send_yield_request(true, *deferral);
  }
  return deferral.has_value();
}

void Job::stop_if_yielded() {
  if (!yield_schedule_.is_window_open() || (has_step_limit() && limit_state_ != LimitState::kStopping)) {
    return;
  }
  const std::optional<ProgressSummary> summary = progress_.summarize_reports(hosts_.size());
  if (!summary || summary->yield_sequence != runtime_.yield_sequence) {
    return;
  }
  const auto positions = progress_.find_yield_positions(runtime_.has_neighbors ? step_limit_ : record_.step_index + 1);
  if (!positions || !can_stop()) {
    return;
  }
  count_probe<"jobs.stopped_at_yield">();
  for (const wire::TaskPosition& position : *positions) {
    if (position.task_index() < record_.tasks.size() && !is_task_done(record_.tasks[position.task_index()])) {
      wire::TaskRecord& task = record_.tasks[position.task_index()];
      task = position.state() == wire::TaskState::kYielded
                 ? wire::TaskRecord(position.step_index(), task.node(), wire::TaskProgress::kPending)
                 : wire::TaskRecord(position.step_index() - 1, task.node(), wire::TaskProgress::kFinishedStep);
    }
  }
  if (get_end_step_index(record_) > record_.step_index + 1) {
    count_probe<"jobs.stopped_at_different_steps">();
  }
  add_yielded_steps(record_);
  stop_job(true);
}

}  // namespace floe
