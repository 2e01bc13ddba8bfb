#include "jobs/home/job.h"

#include <algorithm>
#include <functional>

#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// How long a cut waits for the cut callbacks. Steps and moves always wait, since a late discard destroys live data.
constexpr Duration kCutCallbackTimeout = 1s;
/// The least time for which a job that must stop waits at a boundary for a process to exit.
constexpr Duration kMinExitTimeout = 2s;
constexpr Duration kMaxExitTimeout = 60s;
/// How long after its launch a checkpoint waits for a job to connect or to end.
constexpr Duration kConnectionTimeout = 2s;

}  // namespace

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
      yield_schedule_(
          clock, [this](bool should_yield) { send_yield_request(should_yield); },
          [this] { return progress_.has_yielded_task(runtime_.yield_sequence); },
          [this] { return defer_yield_request(); },
          [this] { return progress_.are_all_tasks_blocked(runtime_.yield_sequence, hosts_.size()); }),
      placer_(messenger, clock, cluster, record_, runtime_, std::bind_front(&Job::request_move, this),
              [this] { request_rebalance(); }) {
  if (const auto stored = std::move(record_.output)) {
    output_ = OutputLog(*stored);
  }
  if (record_.saves) {
    load_saves();
  }
  if (std::exchange(record_.repeats_step, false) || !std::exchange(record_.interrupted_line_hashes, {}).empty()) {
    output_.flush_all_tasks();
    output_.append_notice(
        fmt::format("a cut interrupted step {}, which runs again and may repeat its lines", record_.step_index));
  }
  set_reader_connected(true);
  record_.is_file_version_stale |= !runtime_.is_stopped && !record_.saves;
  if (record_.state != JobState::kRunning && record_.state != JobState::kPaused) {
    output_.flush_all_tasks();
  }
  if (runtime_.age_seconds >= 0) {
    creation_time_ = clock_.now() - from_seconds(runtime_.age_seconds);
  }
  if (const double seconds = std::exchange(runtime_.launch_check_seconds, -1); seconds >= 0) {
    launch_check_expiry_ = clock_.now() + from_seconds(std::min(seconds, to_seconds(kLaunchCheckLifetime)));
  }
  for (const wire::HostRecord& host : std::exchange(runtime_.hosts, {})) {
    hosts_[host.node()] = host.last_report_sequence();
  }
  build_barrier_tree();
  start_round();
  for (uint32_t index = 0; index < record_.tasks.size(); ++index) {
    if (is_task_done(record_.tasks[index])) {
      record_done_task(index);
      schedule_finished_host_check();
    }
  }
}

void Job::record_done_task(uint32_t task_index) {
  if (!last_done_task_ ||
      record_.tasks[task_index].last_step_index() >= record_.tasks[*last_done_task_].last_step_index()) {
    last_done_task_ = task_index;
  }
}

void Job::advance_job() {
  notify_if_output_unblocked();
  standby_.handle_job_change();
  if (is_awaiting_program() && !is_polling_program_) {
    wait_for_program().detach();
  }
  if (!is_polling_unseen_files_ && !home_.is_locked && has_unseen_file()) {
    poll_unseen_files().detach();
  }
  if (record_.state != JobState::kRunning || is_assigning()) {
    return;
  }
  if (is_ending()) {
    yield_schedule_.reset_schedule();
    if (!hosts_.empty()) {
      assign_hosts().detach();
    } else if (runtime_.next_state < JobState::kDone) {
      enter_next_state();
    } else if (!std::exchange(is_finishing_, true)) {
      finish_job().detach();
    }
  } else if (runtime_.is_stopped) {
    advance_stopped_job();
  } else {
    advance_running_job();
  }
}

bool Job::can_save_as_unstarted() const {
  return cluster_.is_holding_for_checkpoint() && !runtime_.is_stopped && !is_ending() && !record_.has_connected &&
         record_.step_index == 0 && record_.started_tasks.empty() && record_.append_files.empty() &&
         clock_.now() - release_time_ >= kConnectionTimeout;
}

bool Job::must_stop() const {
  return home_.is_holding_job(*record_.request) || runtime_.is_pause_requested || runtime_.is_rebalance_requested ||
         runtime_.is_stop_requested || get_stop_outcome() != wire::SaveOutcome::kNone ||
         (record_.request->replaces_processes && record_.step_index > release_step_index_);
}

bool Job::must_await_exit() {
  if (!must_stop() || can_stop()) {
    return false;
  }
  if (std::exchange(has_unawaited_exit_, false)) {
    exit_timeout_ =
        std::clamp(std::max(2 * exit_timeout_, get_step_timing().step_time), kMinExitTimeout, kMaxExitTimeout);
    exit_timer_.start(exit_timeout_, [this] { advance_job(); });
  }
  return exit_timer_.is_pending();
}

void Job::advance_running_job() {
  if (is_step_end_pending_) {
    return complete_step();
  }
  if (has_step_limit()) {
    update_step_limit();
    if (runtime_.is_stopped || is_ending()) {
      return;
    }
  }
  // An MPI job ends its step only when it is asked to yield.
  const bool must_move =
      runtime_.is_rebalance_requested || runtime_.is_stop_requested || (record_.saves && runtime_.is_pause_requested);
  if (home_.is_holding_job(*record_.request) || (must_move && !save_retry_timer_.is_pending())) {
    step_timer_.record_stop_request(clock_.now());
    yield_schedule_.start_schedule();
    stop_if_yielded();
  } else {
    step_timer_.cancel_stop_request();
    yield_schedule_.cancel_schedule();
  }
}

void Job::stop_job(bool is_yielded) {
  step_timer_.record_stop(clock_.now(), is_yielded);
  runtime_.is_stopped = true;
  runtime_.is_yielded = is_yielded;
  runtime_.is_in_first_step &= !is_yielded;
  runtime_.is_stop_requested = false;
  if (record_.request->replaces_processes) {  // Each assignment of such a job ends its processes.
    runtime_.needs_launch = true;
    launch_check_expiry_.reset();
  }
  exit_timer_.cancel();
  exit_timeout_ = {};
  placer_.handle_job_stop();
  yield_schedule_.reset_schedule();
  if (runtime_.has_cut_callback && !is_yielded &&
      (home_.is_holding_job(*record_.request) || runtime_.is_rebalance_requested)) {
    run_cut_callbacks(true).detach();
  }
  home_.changed.notify_all();
  advance_job();
}

Future<> Job::run_cut_callbacks(bool must_start) {
  runtime_.are_callbacks_running = is_awaiting_callbacks_ = true;
  const auto handle_change = [this] {
    home_.changed.notify_all();
    advance_job();
  };
  if (must_start) {
    callback_timer_.start(kCutCallbackTimeout, handle_change);
  }
  co_await standby_.wait_for_effect();
  const wire::RunCutCallbacksRequestT request{.job_id = record_.id, .must_start = must_start};
  std::vector<Future<>> replies;
  for (const NodeId host : get_hosts()) {
    replies.push_back(call_host(host, request));
  }
  std::ignore = co_await wait_for_all(std::move(replies)).as_result();
  runtime_.are_callbacks_running = is_awaiting_callbacks_ = false;
  callback_timer_.cancel();
  handle_change();
  co_return Ok{};
}

bool Job::is_awaiting_processes() const {
  if (is_starting_tasks_) {
    const bool must_pause = runtime_.is_pause_requested && !runtime_.is_yielded;
    return start_timer_.is_pending() ||
           !(must_pause || runtime_.is_rebalance_requested || (!record_.is_moving && has_unhosted_task()) ||
             (home_.is_holding_job(*record_.request) && must_close_files()));
  }
  // A callback's floe_discard waits for the thaw, so a detach from a frozen cluster ends its process instead.
  return runtime_.are_callbacks_running &&
         (callback_timer_.is_pending() || !runtime_.is_rebalance_requested || !cluster_.is_cluster_frozen());
}

void Job::advance_stopped_job() {
  if (runtime_.are_callbacks_running && !is_awaiting_callbacks_) {
    run_cut_callbacks(false).detach();
  }
  // A cut omits a job that has no location.
  if (runtime_.needs_checkpoint && !is_awaiting_new_home() &&
      cluster_.find_job_location(record_.request->name) != nullptr && !std::exchange(is_checkpoint_started_, true)) {
    // Posted, because the checkpoint calls back into this home.
    post(guard([this] {
      cluster_.checkpoint_new_job(record_.request->group).then(guard([this](const Result<>& /*result*/) {
        runtime_.needs_checkpoint = false;
        advance_job();
      }));
    }));
  }
  if (is_awaiting_processes()) {
    // A process flushes its files before its callback, for which a cut waits only until the timer expires.
    if (!is_starting_tasks_ && !callback_timer_.is_pending() && home_.is_holding_job(*record_.request) &&
        must_close_files() && !is_listing_files_) {
      close_files().detach();
    }
    return;
  }
  if (runtime_.is_pause_requested && !runtime_.is_yielded && can_end_processes()) {
    runtime_.next_state = JobState::kPaused;
    advance_job();
  } else if (hosts_.empty() ? !home_.is_locked && !is_awaiting_new_home()
                            : (runtime_.is_rebalance_requested && can_end_processes()) || has_unhosted_task()) {
    place_job().detach();
  } else if (home_.is_holding_job(*record_.request) && must_close_files()) {
    if (!is_listing_files_) {
      close_files().detach();
    }
  } else if ((home_.is_holding_job(*record_.request) && !must_save_again()) ||
             (home_.is_locked && runtime_.needs_launch)) {
    if (!cluster_.is_holding_for_checkpoint()) {
      launch_check_expiry_.reset();
    }
  } else if (!hosts_.empty() && !runtime_.needs_checkpoint) {
    if (runtime_.needs_launch && (!launch_check_expiry_ || clock_.now() > *launch_check_expiry_)) {
      return assign_hosts().detach();
    }
    if (record_.is_moving || is_relaunching()) {
      start_moved_tasks().detach();
    } else if (must_measure_saved_files()) {
      if (!is_measuring_save_) {
        measure_saved_files().detach();
      }
    } else if (runtime_.streaming_nodes.empty() && runtime_.fetching_nodes.empty()) {
      std::ranges::includes(runtime_.active_hosts, list_working_hosts()) ? release_stopped_job()
                                                                         : activate_hosts().detach();
    } else if (!is_awaiting_pages_) {
      wait_for_moved_pages().detach();
    }
  }
}

Future<> Job::record_state() {
  const AsyncMutex::Lock lock = co_await state_recording_mutex_.lock();
  while (true) {
    RecordedJobState recorded;
    recorded.state = is_finishing_ && is_ending() ? runtime_.next_state
                     : is_awaiting_program()      ? JobState::kRunning
                                                  : record_.state;
    recorded.program_hash =
        record_.pending_program_hash != 0 ? record_.pending_program_hash : hash_program_files(record_.accepted_files);
    if (recorded.state == JobState::kFailed && record_.reason != kCancelledReason) {
      recorded.failure_reason = record_.reason;
    }
    Future<> recording = cluster_.record_job_state(record_.request->group, record_.id, recorded);
    const Result<> result = co_await recording.as_result();
    if (result) {
      co_return Ok{};
    }
    co_await sleep_for(clock_, kJobRetryDelay);
  }
}

Future<> Job::finish_job() {
  co_await record_state();
  enter_next_state();
  co_return Ok{};
}

void Job::enter_next_state() {
  record_.state = runtime_.next_state;
  const wire::JobRuntimeT previous = std::exchange(runtime_, {});
  runtime_.round = previous.round;
  runtime_.yield_sequence = previous.yield_sequence;
  runtime_.limit_sequence = previous.limit_sequence;
  if (record_.state != JobState::kPaused) {
    output_.flush_all_tasks();
  }
  record_location().detach();
  update_home_candidates();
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
  clear_allocation_reason();
  if (std::exchange(record_.blocking_node, NodeId::kNone) != NodeId::kNone &&
      runtime_.next_state != JobState::kFailed) {
    record_.reason.clear();
  }
  runtime_.is_pause_requested = record_.state == JobState::kRunning;
  advance_job();
}

void Job::withdraw_pause() {
  runtime_.is_pause_requested = false;
  home_.changed.notify_all();
  advance_job();
}

void Job::resume_job(bool must_accept_program) {
  record_.must_accept_program = must_accept_program;
  record_.blocking_node = NodeId::kNone;
  record_.reason.clear();
  record_.state = JobState::kRunning;
  update_home_candidates();
  home_.changed.notify_all();
  advance_job();
}

Future<> Job::handle_report(NodeId host, const wire::TaskReportT& report) {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || report.sequence <= found->second) {
    return acknowledge_report();
  }
  found->second = report.sequence;
  for (const auto& event : report.events) {
    if (event->kind == wire::TaskEventKind::kHostFinished) {
      std::erase(runtime_.active_hosts, host);
      schedule_finished_host_check();
    } else if (event->task_index < record_.tasks.size()) {
      handle_event(*event);
    }
  }
  home_.changed.notify_all();
  advance_job();
  return acknowledge_report();
}

Future<> Job::acknowledge_report() {
  co_await standby_.wait_for_effect();
  co_return co_await wait_for_reader();
}

void Job::handle_event(const wire::TaskEventT& event) {
  wire::TaskRecord& task = record_.tasks[event.task_index];
  switch (event.kind) {
    case wire::TaskEventKind::kStdout:
    case wire::TaskEventKind::kStderr:
      output_.append_output(event.task_index, event.kind == wire::TaskEventKind::kStderr, event.text);
      break;
    case wire::TaskEventKind::kWriterKilled:
      record_.has_killed_writer = true;
      output_.flush_task(event.task_index);
      output_.append_notice(fmt::format(
          "a child of task {} outlived it and was killed, so its output may be incomplete", event.task_index));
      break;
    case wire::TaskEventKind::kStarted:
      record_.startup_seconds = std::max(record_.startup_seconds, to_seconds(clock_.now() - release_time_));
      if (!has_task_started(record_, event.task_index)) {
        record_.started_tasks.insert(std::ranges::lower_bound(record_.started_tasks, event.task_index),
                                     event.task_index);
      }
      break;
    case wire::TaskEventKind::kFileOpened:
    case wire::TaskEventKind::kFileContinuable:
    case wire::TaskEventKind::kFileDamaged:
    case wire::TaskEventKind::kFileUnlogged:
    case wire::TaskEventKind::kFileLogged:
    case wire::TaskEventKind::kCodeLoaded:
    case wire::TaskEventKind::kFileUnflushed:
    case wire::TaskEventKind::kStartCallRefused:
    case wire::TaskEventKind::kStepCallRefused:
      handle_file_event(event);
      break;
    case wire::TaskEventKind::kRanksAdvanced:
    case wire::TaskEventKind::kRanksContinued:
    case wire::TaskEventKind::kSaveCompleted:
    case wire::TaskEventKind::kSaveUnchanged:
    case wire::TaskEventKind::kSaveFailed:
      handle_save_event(event);
      break;
    case wire::TaskEventKind::kConnected:
      record_.has_connected = true;
      break;
    case wire::TaskEventKind::kHasCutCallback:
      runtime_.has_cut_callback = true;
      break;
    case wire::TaskEventKind::kDone:
    case wire::TaskEventKind::kExited:
      if (!is_task_done(task)) {
        task = {event.step_index, task.node(), TaskProgress::kExiting};
        record_done_task(event.task_index);
        has_unawaited_exit_ = true;
        schedule_finished_host_check();
        if (!runtime_.has_neighbors) {
          advance_step_index(event.step_index);
        } else if (std::ranges::all_of(record_.tasks, is_task_done)) {
          advance_step_index(get_end_step_index(record_) - 1);
        }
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
      if (!is_ending()) {
        advance_step_index(event.step_index);
      }
      fail_job(event.text);
  }
}

bool Job::has_task_with(TaskProgress progress) const {
  return std::ranges::find(record_.tasks, progress, &wire::TaskRecord::progress) != record_.tasks.end();
}

wire::JobSummaryT Job::get_summary() const {
  wire::JobSummaryT summary = summarize_record(record_);
  if (!record_.saves) {
    placer_.add_speed(summary);
  } else if (!runtime_.is_stopped) {
    // The rate of a job that is stuck falls towards 0.
    constexpr Duration kMaxRankReportDelay = 1s;
    const double step_seconds = to_seconds(clock_.now() - progress_time_ - kMaxRankReportDelay);
    summary.steps_per_second = step_seconds > 0 ? std::min(rank_step_rate_, 1 / step_seconds) : rank_step_rate_;
  }
  summary.seconds_since_step = to_seconds(clock_.now() - progress_time_);
  add_stop_times(summary);
  if (is_awaiting_pages_ && !(runtime_.is_in_first_step && runtime_.streaming_nodes.empty())) {
    summary.wait_cause = wire::JobWaitCause::kMovedPages;
    summary.awaited_nodes = runtime_.streaming_nodes.empty() ? runtime_.fetching_nodes : runtime_.streaming_nodes;
  }
  summary.untruncated_files = list_inexact_files(record_);
  return summary;
}

wire::JobRecordT Job::copy_record(size_t max_output_size, uint64_t output_offset) const {
  wire::JobRecordT record = record_;
  record.stop_estimate = get_stop_estimate();
  record.output = std::make_unique<wire::StoredOutputT>(output_.to_stored(max_output_size, output_offset));
  return record;
}

wire::JobRecordT Job::capture_record(size_t max_output_size) const {
  wire::JobRecordT record = copy_record(record_.is_removed ? 0 : max_output_size);
  record.generation = messenger_.get_generation();
  if (is_ending()) {
    record.state = runtime_.next_state;
  } else if (can_save_as_unstarted()) {
    for (wire::TaskRecord& task : record.tasks) {
      set_task_progress(task, TaskProgress::kPending);
    }
    *record.output = {};
    record.output->reader_cursor = output_.has_reader() ? 0 : -1;
  } else if (!runtime_.is_stopped) {
    const bool are_all_done = std::ranges::all_of(record.tasks, is_task_done);
    interrupt_step(record, std::max(get_end_step_index(record), are_all_done ? 0 : runtime_.end_step_index));
    record.repeats_step = record.state == JobState::kRunning;
  }
  capture_file_version(record);
  capture_saves(record);
  return record;
}

wire::AdoptJobRequestT Job::export_job(uint64_t output_offset) {
  FLOE_CHECK(can_export());
  yield_schedule_.cancel_schedule();
  wire::AdoptJobRequestT request = copy_job(output_offset);
  // Another assignment would replace the processes that are starting.
  if (is_starting_tasks_ || launch_check_expiry_) {
    request.runtime->launch_check_seconds =
        to_seconds(is_starting_tasks_ ? kLaunchCheckLifetime : *launch_check_expiry_ - clock_.now());
  }
  return request;
}

wire::AdoptJobRequestT Job::copy_job(uint64_t output_offset) const {
  wire::AdoptJobRequestT request;
  request.record = std::make_unique<wire::JobRecordT>(copy_record(OutputLog::kMaxSpoolSize, output_offset));
  request.runtime = std::make_unique<wire::JobRuntimeT>(runtime_);
  request.runtime->age_seconds = creation_time_ ? to_seconds(clock_.now() - *creation_time_) : -1;
  for (const auto& [host, last_report_sequence] : hosts_) {
    request.runtime->hosts.emplace_back(last_report_sequence, host);
  }
  return request;
}

}  // namespace floe
