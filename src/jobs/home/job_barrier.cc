// The root of a job's barrier tree.
#include <ranges>

#include "jobs/home/job.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/steps/neighbor_graph.h"

namespace floe {

using wire::TaskProgress;

void Job::start_round() {
  awaited_children_ = {children_.begin(), children_.end()};
  arrivals_ = {};
}

void Job::release_round(bool is_collective, std::span<const wire::NeighborEdge> neighbor_edges) {
  const std::vector<NodeId> move_targets = arrivals_.take_move_targets();
  wire::BarrierReleaseT release{.job_id = record_.id,
                                .round = ++runtime_.round,
                                .step_index = record_.step_index,
                                .is_collective = is_collective,
                                .has_neighbors = arrivals_.is_setting_neighbors()};
  if (!is_collective && runtime_.round == runtime_.stop_round + 1) {
    release.file_version = get_write_version();
    release.mounts = encode_mounts(record_);
  }
  if (is_collective) {
    release.values = std::move(arrivals_).take_reduction();
  }
  // The last child to arrive is the likeliest to delay the next round too.
  for (const NodeId child : std::views::reverse(children_)) {
    release.move_targets = select_move_targets(move_targets, child, last_host_by_child_.at(child));
    release.neighbor_edges = select_neighbor_edges(neighbor_edges, child, last_host_by_child_.at(child));
    send_to_host(child, release);
  }
  runtime_.last_release.reset();
  if (children_.size() < hosts_.size() || !hosts_.contains(messenger_.get_self())) {
    release.move_targets.clear();
    release.neighbor_edges.assign(neighbor_edges.begin(), neighbor_edges.end());
    runtime_.last_release = std::make_unique<wire::BarrierReleaseT>(std::move(release));
  }
  start_round();
}

void Job::repeat_relayed_release(NodeId host) {
  if (runtime_.last_release && !runtime_.is_stopped) {
    wire::BarrierReleaseT release = *runtime_.last_release;
    release.neighbor_edges = select_neighbor_edges(runtime_.last_release->neighbor_edges, host, host);
    send_to_host(host, release);
  }
}

void Job::release_stopped_job() {
  step_timer_.record_release(clock_.now());
  release_time_ = clock_.now();
  release_step_index_ = record_.step_index;
  record_.is_file_version_stale = !record_.saves;
  if (record_.saves) {
    extend_saved_output();
    record_.saves->stop_outcome = wire::SaveOutcome::kNone;
    record_.saves->continued_version = 0;
  }
  file_closing_ = FileClosing::kNotDone;
  unflushed_files_.clear();
  runtime_.is_stopped = false;
  runtime_.is_yielded = false;
  runtime_.needs_launch = false;
  runtime_.stop_round = runtime_.round;
  runtime_.end_step_index = 0;
  limit_state_ = LimitState::kUnsent;
  progress_ = {};
  arrivals_ = {};  // Their moves are long past, and their targets may have new tasks.
  // Until the next stop, only the hosts know which tasks have finished the step.
  for (wire::TaskRecord& task : record_.tasks) {
    if (task.progress() == TaskProgress::kFinishedStep) {
      set_task_progress(task, TaskProgress::kPending);
    }
  }
  release_round(false);
  advance_running_job();
}

void Job::handle_arrival(NodeId host, wire::BarrierArrivalT arrival) {
  if (runtime_.is_stopped || is_ending() || arrival.round != runtime_.round || awaited_children_.erase(host) == 0) {
    return;
  }
  std::erase(children_, host);
  children_.push_back(host);
  arrivals_.add_arrival(std::move(arrival));
  if (arrivals_.has_collective_task() && !arrivals_.is_setting_neighbors() && last_done_task_ &&
      record_.tasks[*last_done_task_].last_step_index() >= arrivals_.get_signature().step_index()) {
    arrivals_.add_finished_task(*last_done_task_);
  }
  if (!fail_if_mismatched(arrivals_) && awaited_children_.empty()) {
    complete_round();
  }
}

bool Job::fail_if_mismatched(const ArrivalSet& arrivals) {
  const std::string mismatch = arrivals.describe_mismatch();
  if (!mismatch.empty()) {
    advance_step_index(arrivals.get_signature().step_index());
    fail_job(fmt::format("in step {}, {}", record_.step_index, mismatch));
  }
  return !mismatch.empty();
}

void Job::complete_round() {
  if (arrivals_.is_setting_neighbors()) {
    const auto edges = build_neighbor_edges(arrivals_.get_neighbor_pairs(), record_.tasks);
    if (!edges) {
      return fail_job(edges.error().message);
    }
    runtime_.has_neighbors = true;
    release_round(true, *edges);
    advance_job();
  } else if (arrivals_.has_collective_task()) {
    release_round(true);
  } else if (arrivals_.has_finished_task()) {
    complete_step();
  }
  // Otherwise every task is done, and the last exit ends the job.
}

void Job::complete_step() {
  is_step_end_pending_ = must_await_exit();
  if (is_step_end_pending_) {
    return;
  }
  advance_step_index(record_.step_index + 1);
  if (must_stop() && can_stop()) {
    stop_job(false);
    return;
  }
  release_round(false);
  yield_schedule_.reset_schedule();
  advance_job();
}

}  // namespace floe
