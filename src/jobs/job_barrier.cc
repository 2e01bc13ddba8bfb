// The root of a job's barrier tree, where the decision to stop is made.
#include <ranges>

#include "base/probe.h"
#include "jobs/job.h"
#include "jobs/job_record.h"

namespace floe {

using wire::TaskProgress;

void Job::start_round() {
  awaited_children_ = {children_.begin(), children_.end()};
  arrivals_ = {};
}

void Job::release_round(bool is_collective) {
  const std::vector<NodeId> move_targets = arrivals_.take_move_targets();
  wire::BarrierReleaseT release{.job_id = record_.id,
                                .round = ++runtime_.round,
                                .step_index = record_.step_index,
                                .is_collective = is_collective};
  if (is_collective) {
    release.values = std::move(arrivals_).take_reduction();
  }
  // The last child to arrive is the likeliest to delay the next round too.
  for (const NodeId child : std::views::reverse(children_)) {
    release.move_targets = select_move_targets(move_targets, child, last_host_by_child_.at(child));
    messenger_.send(child, release);
  }
  start_round();
}

void Job::release_stopped_job() {
  runtime_.is_stopped = false;
  runtime_.is_yielded = false;
  runtime_.needs_launch = false;
  arrivals_ = {};  // Their moves are long past, and their targets may have new tasks.
  // Until the next stop, only the hosts know which tasks have finished the step.
  for (wire::TaskRecord& task : record_.tasks) {
    if (task.progress() == TaskProgress::kFinishedStep) {
      set_task_progress(task, TaskProgress::kPending);
    }
  }
  release_round(false);
}

void Job::handle_arrival(NodeId host, wire::BarrierArrivalT arrival) {
  if (runtime_.is_stopped || is_ending() || arrival.round != runtime_.round || awaited_children_.erase(host) == 0) {
    return;
  }
  std::erase(children_, host);
  children_.push_back(host);
  arrivals_.add_arrival(std::move(arrival));
  if (arrivals_.has_collective_task() && task_done_in_step_) {
    arrivals_.add_finished_task(*task_done_in_step_);
  }
  if (const std::string mismatch = arrivals_.describe_mismatch(); !mismatch.empty()) {
    fail_job(fmt::format("in step {}, {}", record_.step_index, mismatch));
  } else if (awaited_children_.empty()) {
    complete_round();
  }
}

void Job::complete_round() {
  if (arrivals_.has_collective_task()) {
    release_round(true);
  } else if (arrivals_.has_finished_task()) {
    complete_step();
  }
  // Otherwise every task is done, and the last exit ends the job.
}

void Job::complete_step() {
  ++record_.step_index;
  record_.started_tasks.clear();
  task_done_in_step_.reset();
  const bool must_stop =
      home_.is_holding_job(record_.request->name) || runtime_.is_pause_requested || runtime_.is_rebalance_requested;
  // A process that is exiting can be neither saved nor moved, and it may be waiting for the other tasks.
  if (must_stop && !has_task_with(TaskProgress::kExiting)) {
    stop_job(false);
    return;
  }
  release_round(false);
  yield_schedule_.reset_schedule();
  advance_job();
}

void Job::send_yield_request(bool should_yield) {
  if (!should_yield) {
    count_probe<"jobs.yield_withdrawn">();
  }
  yielded_hosts_.clear();
  tasks_finished_at_yield_.clear();
  const wire::YieldRequestT request{.job_id = record_.id,
                                    .round = runtime_.round,
                                    .sequence = ++runtime_.yield_sequence,
                                    .should_yield = should_yield};
  for (const auto& [host, last_report_sequence] : hosts_) {
    messenger_.send(host, request);
  }
}

void Job::handle_tasks_yielded(NodeId host, const wire::TasksYieldedT& message) {
  if (yield_schedule_.is_window_open() && message.sequence == runtime_.yield_sequence && hosts_.contains(host)) {
    yielded_hosts_.insert(host);
    tasks_finished_at_yield_.insert(message.finished_tasks.begin(), message.finished_tasks.end());
    advance_job();
  }
}

void Job::stop_if_yielded() {
  if (!yield_schedule_.is_window_open() || yielded_hosts_.size() < hosts_.size() ||
      has_task_with(TaskProgress::kExiting)) {
    return;
  }
  std::vector<wire::TaskRecord> tasks = record_.tasks;
  for (const uint32_t index : tasks_finished_at_yield_) {
    if (index < tasks.size() && !is_task_done(tasks[index])) {
      set_task_progress(tasks[index], TaskProgress::kFinishedStep);
    }
  }
  // If no task has yielded, the arrivals that complete the step are on their way.
  if (std::ranges::find(tasks, TaskProgress::kPending, &wire::TaskRecord::progress) != tasks.end()) {
    count_probe<"jobs.stopped_at_yield">();
    record_.tasks = std::move(tasks);
    stop_job(true);
  }
}

void Job::stop_job(bool is_yielded) {
  runtime_.is_stopped = true;
  runtime_.is_yielded = is_yielded;
  yield_schedule_.reset_schedule();
  home_.changed.notify_all();
  advance_job();
}

}  // namespace floe
