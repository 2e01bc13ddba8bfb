#include "jobs/job.h"

#include <algorithm>

#include "jobs/job_record.h"

namespace floe {

using wire::JobState;
using wire::TaskProgress;

Job::Job(wire::Messenger& messenger, Clock& clock, JobCluster& cluster, HomeState& home, wire::JobRecordT record,
         wire::JobRuntimeT runtime)
    : messenger_(messenger),
      clock_(clock),
      cluster_(cluster),
      home_(home),
      record_(std::move(record)),
      runtime_(std::move(runtime)),
      reader_timer_(clock),
      yield_schedule_(clock, [this](bool should_yield) { send_yield_request(should_yield); }) {
  if (const auto stored = std::move(record_.output)) {
    output_ = OutputLog(std::move(*stored));
  }
  set_reader_connected(true);
  if (record_.state != JobState::kRunning && record_.state != JobState::kPaused) {
    output_.flush_all_tasks();
  }
  for (const wire::HostRecord& host : std::exchange(runtime_.hosts, {})) {
    hosts_[host.node()] = host.last_report_sequence();
  }
  set_hosts(get_hosts());
  start_round();
  for (uint32_t index = 0; index < record_.tasks.size(); ++index) {
    if (is_task_done(record_.tasks[index]) && record_.tasks[index].last_step_index() == record_.step_index) {
      task_done_in_step_ = index;
    }
  }
}

void Job::advance_job() {
  notify_if_output_unblocked();
  if (is_awaiting_program() && !is_polling_program_) {
    wait_for_program().detach();
  }
  if (record_.state != JobState::kRunning || is_assigning_) {
    return;
  }
  if (is_ending()) {
    yield_schedule_.reset_schedule();
    if (hosts_.empty()) {
      enter_next_state();
    } else {
      assign_hosts().detach();
    }
  } else if (runtime_.is_stopped) {
    advance_stopped_job();
  } else {
    advance_running_job();
  }
}

void Job::advance_running_job() {
  if (home_.is_holding_job(record_.request->name) || runtime_.is_rebalance_requested) {
    yield_schedule_.start_schedule();
    stop_if_yielded();
  } else {
    yield_schedule_.cancel_schedule();
  }
}

void Job::advance_stopped_job() {
  if (runtime_.needs_checkpoint && !std::exchange(is_checkpoint_started_, true)) {
    // Posted, because the checkpoint calls back into this home.
    post(guard([this] {
      cluster_.checkpoint_new_job().then(guard([this](const Result<>& /*result*/) {
        runtime_.needs_checkpoint = false;
        advance_job();
      }));
    }));
  }
  if (is_starting_tasks_) {
    return;
  }
  if (runtime_.is_pause_requested && !runtime_.is_yielded) {
    runtime_.next_state = JobState::kPaused;
    advance_job();
  } else if (hosts_.empty() ? !home_.is_locked : runtime_.is_rebalance_requested) {
    place_job();
  } else if (!hosts_.empty() && !home_.is_holding_job(record_.request->name) && !runtime_.needs_checkpoint &&
             !(home_.is_locked && runtime_.needs_launch)) {
    if (!record_.is_moving) {
      release_stopped_job();
    } else {
      start_moved_tasks().detach();
    }
  }
}

void Job::enter_next_state() {
  record_.state = runtime_.next_state;
  runtime_ = {.round = runtime_.round, .yield_sequence = runtime_.yield_sequence};
  if (record_.state != JobState::kPaused) {
    output_.flush_all_tasks();
  }
  home_.changed.notify_all();
  advance_job();
}

void Job::fail_job(std::string reason) {
  const JobState state = is_ending() ? runtime_.next_state : record_.state;
  if (state == JobState::kFailed || state == JobState::kDone) {
    return;
  }
  record_.reason = std::move(reason);
  runtime_.next_state = JobState::kFailed;
  if (record_.state == JobState::kRunning) {
    advance_job();
  } else {
    enter_next_state();
  }
}

void Job::request_pause() {
  if (std::exchange(record_.blocking_node, NodeId::kNone) != NodeId::kNone &&
      runtime_.next_state != JobState::kFailed) {
    record_.reason.clear();
  }
  runtime_.is_pause_requested = record_.state == JobState::kRunning;
  advance_job();
}

void Job::resume_job(bool must_accept_program) {
  record_.must_accept_program = must_accept_program;
  record_.blocking_node = NodeId::kNone;
  record_.reason.clear();
  record_.state = JobState::kRunning;
  home_.changed.notify_all();
  advance_job();
}

void Job::handle_report(NodeId host, const wire::TaskReportT& report) {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || report.sequence <= found->second) {
    return;
  }
  found->second = report.sequence;
  for (const auto& event : report.events) {
    if (event->task_index < record_.tasks.size()) {
      handle_event(*event);
    }
  }
  home_.changed.notify_all();
  advance_job();
}

void Job::handle_event(const wire::TaskEventT& event) {
  wire::TaskRecord& task = record_.tasks[event.task_index];
  switch (event.kind) {
    case wire::TaskEventKind::kStdout:
    case wire::TaskEventKind::kStderr:
      output_.append_output(event.task_index, event.kind == wire::TaskEventKind::kStderr, event.text);
      break;
    case wire::TaskEventKind::kStarted:
      if (!has_task_started(record_, event.task_index)) {
        record_.started_tasks.insert(std::ranges::lower_bound(record_.started_tasks, event.task_index),
                                     event.task_index);
      }
      break;
    case wire::TaskEventKind::kDone:
    case wire::TaskEventKind::kExited:
      if (!is_task_done(task)) {
        task = {record_.step_index, task.node(), TaskProgress::kExiting};
        task_done_in_step_ = event.task_index;
      }
      if (event.kind == wire::TaskEventKind::kExited) {
        set_task_progress(task, TaskProgress::kExited);
        output_.flush_task(event.task_index);
        if (!is_ending() && std::ranges::all_of(record_.tasks, [](const wire::TaskRecord& other) {
              return other.progress() == TaskProgress::kExited;
            })) {
          runtime_.next_state = JobState::kDone;
        }
      }
      break;
    default:
      fail_job(event.text);
  }
}

bool Job::has_task_with(TaskProgress progress) const {
  return std::ranges::find(record_.tasks, progress, &wire::TaskRecord::progress) != record_.tasks.end();
}

wire::JobRecordT Job::copy_record(size_t max_output_size) const {
  wire::JobRecordT record = record_;
  record.output = std::make_unique<wire::StoredOutputT>(output_.to_stored(max_output_size));
  return record;
}

wire::JobRecordT Job::capture_record() const {
  wire::JobRecordT record = copy_record(OutputLog::kMaxRetainedSize);
  if (is_ending()) {
    record.state = runtime_.next_state;
  } else if (!runtime_.is_stopped) {
    interrupt_step(record);
  }
  return record;
}

wire::AdoptJobRequestT Job::export_job() {
  FLOE_CHECK(!is_assigning_);
  yield_schedule_.cancel_schedule();
  wire::AdoptJobRequestT request;
  request.record = std::make_unique<wire::JobRecordT>(copy_record(OutputLog::kMaxSpoolSize));
  request.runtime = std::make_unique<wire::JobRuntimeT>(runtime_);
  for (const auto& [host, last_report_sequence] : hosts_) {
    request.runtime->hosts.emplace_back(last_report_sequence, host);
  }
  return request;
}

}  // namespace floe
