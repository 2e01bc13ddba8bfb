#include "jobs/host/local_task.h"

#include <cstring>

#include "base/groups.h"
#include "base/hash.h"
#include "base/probe.h"
#include "jobs/record/job_record.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr Duration kFileEventPollInterval = 1s;
constexpr uint32_t kMaxTimeoutCount = LocalTask::kMaxFileClosingTime / LocalTask::kExitTimeout;
/// A continued rank that has printed more waits for the next step.
constexpr size_t kMaxWithheldOutputSize = size_t{1} << 20;

/// No exit closes a `gzFile`, so a program that takes FLOE_STOPPED for an error leaves its file unfinished.
bool is_gzip_file(const std::string& path) { return path.ends_with(".gz"); }

void set_variable(std::vector<std::string>& environment, std::string_view name, const auto& value) {
  const std::string prefix = fmt::format("{}=", name);
  std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
  environment.push_back(fmt::format("{}{}", prefix, value));
}

std::string describe_exit(ExitStatus status) {
  if (status.signal == 0) {
    return fmt::format("exited with status {}", status.exit_code);
  }
  const char* abbreviation = sigabbrev_np(status.signal);
  return abbreviation == nullptr ? fmt::format("was killed by signal {}", status.signal)
                                 : fmt::format("was killed by signal {} (SIG{})", status.signal, abbreviation);
}

}  // namespace

bool LocalTask::launch_process(TaskLauncher& launcher, uint64_t job_id, const wire::RunJobRequestT& request,
                               const FileObservation& files, uint32_t local_task_count, Callback on_exit) {
  TaskCommand command{request.program, request.arguments, request.environment, request.working_directory};
  command.job_id = job_id;
  command.task_index = index_;
  command.local_task_count = local_task_count;
  command.append_files = request.append_files;
  command.files = files;
  file_version_ = files.version;
  command.files.is_resumed = has_started_;
  command.files.allows_setuid = request.allows_setuid;
  command.files.undo_log_id = request.undo_log_id;
  command.files.submission_unix_seconds = request.submission_unix_seconds;
  working_directory_ = request.working_directory;
  is_restartable_ = request.is_restartable;
  flush_report_ = {};
  for (const wire::ResourceLimit& limit : request.resource_limits) {
    command.resource_limits.push_back({limit.resource(), limit.soft_limit(), limit.hard_limit()});
  }
  if (request.umask >= 0) {
    command.umask = request.umask;
  }
  set_variable(command.environment, kJobNameVariable, request.name);
  set_variable(command.environment, kJobIdVariable, job_id);
  set_variable(command.environment, kGroupVariable, format_group(request.group));
  set_variable(command.environment, kTaskIndexVariable, index_);
  set_variable(command.environment, kTaskCountVariable, request.task_count);
  set_variable(command.environment, kTaskTokenVariable, token_);
  is_rank_ = request.state_size > 0;
  if (is_rank_) {
    command.files.has_rank_steps = request.save_signal == 0;
    command.program = kRankAgentProgram;
    command.arguments.insert(
        command.arguments.begin(),
        {kRankAgentName, request.mpi_launcher, fmt::to_string(request.state_size), fmt::to_string(request.save_signal),
         request.save_check, request.replaces_processes ? "1" : "0", request.program});
  }
  TaskCallbacks callbacks;
  callbacks.on_read_start = [this] { ++segment_->get_slot(index_).output_read_count; };
  callbacks.on_output = [this](bool is_stderr, std::string_view text) { report_output(is_stderr, text); };
  callbacks.on_exit = [this, &launcher, job_id, &request, &files, local_task_count,
                       on_exit = std::move(on_exit)](ExitStatus status) mutable {
    // Only floe_run_task makes a process ignore the node's SIGTERM, and the code before it may run again.
    if (stage_ == Stage::kStarting && status.is_node_exiting && (has_started_ || request.is_restartable) &&
        !std::exchange(is_relaunched_, true)) {
      report_file_events();
      process_.reset();
      launch_process(launcher, job_id, request, files, local_task_count, std::move(on_exit));
      return;
    }
    report_exit(status);
    std::exchange(on_exit, nullptr)();
  };
  callbacks.is_retired = [this] { return stage_ == Stage::kRetired; };
  callbacks.wait_for_capacity = [this] {
    return withheld_output_ && withheld_output_->byte_count > kMaxWithheldOutputSize ? withheld_output_->released.wait()
                                                                                     : reports_.wait_for_capacity();
  };
  Result<std::unique_ptr<TaskProcess>> process = launcher.launch(command, std::move(callbacks));
  if (!process) {
    report_failure(fmt::format("could not be started ({})", process.error().message));
    return false;
  }
  process_ = *std::move(process);
  poll_file_events();
  return true;
}

Future<> LocalTask::wait_for_start() {
  return stage_ == Stage::kStarting ? start_reply_.emplace().get_future() : Future<>(Ok{});
}

void LocalTask::drain_output() {
  if (process_) {
    process_->drain_output();
    report_file_events();
  }
}

void LocalTask::report_output(bool is_stderr, std::string_view text) {
  if (withheld_output_) {
    withheld_output_->chunks.push_back({.is_stderr = is_stderr, .text = std::string(text)});
    withheld_output_->byte_count += text.size();
  } else {
    reports_.push_event(index_, is_stderr ? wire::TaskEventKind::kStderr : wire::TaskEventKind::kStdout, text);
  }
}

void LocalTask::release_withheld_output() {
  if (std::optional<WithheldOutput> output = std::exchange(withheld_output_, std::nullopt)) {
    for (const wire::OutputChunkT& chunk : output->chunks) {
      report_output(chunk.is_stderr, chunk.text);
    }
    output->released.notify_all();
  }
}

void LocalTask::report_file_events() {
  for (const FileEvent& event : process_->take_file_events()) {
    if (event.kind == FileEventKind::kMountMissing) {
      if (stage_ <= Stage::kDone) {
        report_failure(
            fmt::format("could not write below {}, which is a mount point only on other machines,", event.path));
      }
      continue;
    }
    if (event.kind == FileEventKind::kCallRefused) {
      const bool is_in_start = stage_ == Stage::kStarting && has_started_;
      reports_.push_event(index_,
                          is_in_start ? wire::TaskEventKind::kStartCallRefused : wire::TaskEventKind::kStepCallRefused,
                          event.path);
      continue;
    }
    if (event.kind == FileEventKind::kContinuable) {
      continued_files_.insert(hash_bytes(event.path));
    }
    const int kind = static_cast<int>(wire::TaskEventKind::kFileOpened) + static_cast<int>(event.kind);
    reports_.push_new_event(index_, static_cast<wire::TaskEventKind>(kind), event.path);
  }
  if (has_open_dataset() && !std::exchange(has_reported_dataset_, true)) {
    reports_.push_event(index_, wire::TaskEventKind::kFileOpened);
  }
}

void LocalTask::poll_file_events() {
  event_timer_.start(kFileEventPollInterval, [this] {
    if (process_) {
      report_file_events();
      poll_file_events();
    }
  });
}

bool LocalTask::has_open_dataset() const { return segment_->get_slot(index_).has_open_dataset; }

void LocalTask::set_file_version(FileVersion version) {
  file_version_ = version;
  if (process_) {
    process_->set_file_version(version);
  }
  release_withheld_output();
}

bool LocalTask::has_flushed_file(const std::string& path) const {
  return std::ranges::count(flush_report_.paths, path) + std::ranges::count(flush_report_.presumed_paths, path) > 0;
}

OpenFiles LocalTask::list_open_files(bool will_end_process) const {
  if (is_rank_) {
    return {};  // A rank flushes its files at each save.
  }
  if (stage_ == Stage::kRetired) {
    return closing_files_;
  }
  if (!process_ || !has_started_ || !is_active()) {
    return {};
  }
  const TaskSegment::Slot& slot = segment_->get_slot(index_);
  const bool is_flushed = is_stepping() && slot.has_flushed_files;
  const bool has_dataset = is_flushed ? flush_report_.has_unflushed_dataset : is_stepping() && has_open_dataset();
  const bool trusts_presumed_flush = is_flushed && !will_end_process;
  std::vector<std::string> flushed_paths = is_flushed ? flush_report_.paths : std::vector<std::string>();
  if (trusts_presumed_flush) {
    std::ranges::copy(flush_report_.presumed_paths, std::back_inserter(flushed_paths));
  }
  OpenFiles files = process_->list_open_files(flushed_paths);
  // After a flush, a file is unflushed only for a reason, unless the step that is running has opened it.
  const bool is_in_step = segment_->load_position(index_).state() == wire::TaskState::kRunning;
  files.may_have_buffers |=
      ((is_flushed && !is_in_step) || (is_stepping() && slot.has_cpp_stream)) &&
      std::ranges::any_of(files.paths, [](const std::string& path) { return path != "/dev/stdout"; });
  std::ranges::copy(files.mapped_paths, std::back_inserter(trusts_presumed_flush ? files.flushed_paths : files.paths));
  if (files.paths.empty() && has_dataset) {
    files.paths.push_back(working_directory_ + "/");
  }
  files.may_have_buffers |= has_dataset;
  // A process that a move has started, and that has run no step, has not flushed for a cut.
  files.is_restart_destructive = is_admitted_ && (files.is_restart_destructive || has_dataset);
  return files;
}

// A process flushes before its cut callback, so one report serves both requests.
void LocalTask::start_flush() {
  TaskSegment::Slot& slot = segment_->get_slot(index_);
  if (is_stepping() && !join_ && !flush_deadline_ && !(is_in_cut_callback_ && slot.has_flushed_files) &&
      !list_open_files().paths.empty()) {
    flush_deadline_ = clock_.now() + kFileClosingTimeout;
    slot.must_flush_files = true;
    segment_->wake_tasks(TaskSegment::get_wake_mask(index_));
  }
}

void LocalTask::record_flush(wire::ReportFlushedFilesRequestT report) {
  if (!report.paths.empty()) {
    count_probe<"jobs.files_flushed">();
  }
  if (report.has_hidden_dataset) {
    reports_.push_new_event(index_, wire::TaskEventKind::kFileContinuable, kHiddenDatasetKey);
  }
  flush_report_ = std::move(report);
  flush_deadline_.reset();
  if (is_active()) {
    segment_->get_slot(index_).has_flushed_files = true;
  }
}

// A process that has closed its files may linger, as one does whose thread outlives floe_run_task.
void LocalTask::start_kill_timer(Duration idle_time) {
  kill_timer_.start(kExitTimeout, [this, idle_time, write_count = process_->get_file_write_count()] {
    if (!closing_files_.paths.empty() && !cluster_.has_lease()) {
      return start_kill_timer();
    }
    const Duration new_idle_time =
        process_->get_file_write_count() == write_count ? idle_time + kExitTimeout : Duration();
    if (new_idle_time > Duration() && !has_open_dataset() && process_->list_open_files({}).paths.empty()) {
      closing_files_ = {};
    }
    if (!closing_files_.paths.empty() && new_idle_time < kFileClosingTimeout && ++timeout_count_ < kMaxTimeoutCount) {
      return start_kill_timer(new_idle_time);
    }
    count_probe<"jobs.retired_process_killed">();
    process_->kill();
  });
}

void LocalTask::retire_process(bool must_kill) {
  release_withheld_output();
  if (has_callback_failed_ && stage_ == Stage::kStepping) {
    report_failure("failed in its cut callback");
  }
  // A task that returned FLOE_STEP_FAILED may still be printing why.
  if (must_kill && stage_ != Stage::kFailed) {
    process_->kill();
  } else {
    segment_->get_slot(index_).has_flushed_files = false;  // The exit may write to any file.
    closing_files_ = list_open_files();
    start_kill_timer();
  }
  stage_ = Stage::kRetired;
  if (join_ && !must_kill) {
    std::exchange(join_, {})->reply.set(stop_process());
  }
}

// The exit of a process with an unflushed C++ stream writes records, which no observer could tell from a trailer.
wire::JoinGroupReplyT LocalTask::stop_process() {
  if (process_ && !segment_->get_slot(index_).has_cpp_stream) {
    process_->mark_stopped();
  }
  wire::JoinGroupReplyT reply;
  reply.must_stop = true;
  return reply;
}

void LocalTask::report_exit(ExitStatus status) {
  release_withheld_output();
  report_file_events();
  for (const std::string& path : closing_files_.paths) {
    const bool is_flushed = has_flushed_file(path) || !is_admitted_ || path == "/dev/stdout";
    if (status.signal != 0 || status.has_killed_filter || (!status.is_success() && is_gzip_file(path) && !is_flushed)) {
      reports_.push_event(index_, is_flushed ? wire::TaskEventKind::kFileDamaged : wire::TaskEventKind::kFileUnflushed,
                          path);
    }
  }
  // The next process of a stopped task starts its helpers again, but nothing replaces the data in a filter.
  if (stage_ == Stage::kRetired ? status.has_killed_filter && status.has_killed_writer
                                : status.is_success() && (status.has_killed_filter || status.has_killed_writer)) {
    reports_.push_event(index_, wire::TaskEventKind::kWriterKilled);
  }
  if (stage_ == Stage::kRetired || stage_ == Stage::kFailed) {
    return;
  }
  if (!status.is_success()) {
    report_failure(describe_exit(status));
  } else if (stage_ == Stage::kStepping) {
    report_failure("exited with status 0 without returning FLOE_STEP_DONE");
  } else if (stage_ == Stage::kStarting && has_started_) {
    report_failure("exited with status 0 before floe_run_task could resume it");
  } else {
    reports_.push_event(index_, wire::TaskEventKind::kExited, {}, get_step_index());
    if (stage_ == Stage::kStarting) {
      mark_done();
    }
  }
}

void LocalTask::report_failure(std::string_view cause) {
  const std::string reason =
      is_rank_ ? fmt::format("rank {} on node {} {}", index_, node_, cause)
               : fmt::format("task {} on node {} {} {} step {}", index_, node_, cause,
                             stage_ == Stage::kDone ? "after its last step," : "in", get_step_index());
  if (start_reply_) {
    std::exchange(start_reply_, {})->set(Error{ErrorCode::kConflict, reason});
  } else {
    reports_.push_event(index_, wire::TaskEventKind::kFailed, reason, get_step_index());
  }
  stage_ = Stage::kFailed;
}

uint64_t LocalTask::get_step_index() const {
  const wire::TaskPosition position = segment_->load_position(index_);
  const bool has_ended_step =
      position.state() == wire::TaskState::kWaiting || position.state() == wire::TaskState::kDone;
  return std::max(position.step_index(), assignment_.step_index() + (has_ended_step ? 1 : 0)) -
         (has_ended_step ? 1 : 0);
}

void LocalTask::mark_done() {
  segment_->store_position(advance_step(segment_->load_position(index_), wire::TaskState::kDone));
  segment_->wake_tasks();
}

void LocalTask::assign_slot(std::shared_ptr<const TaskSegment> segment, const wire::AssignedTask& task) {
  const bool had_open_dataset = segment_ && has_open_dataset();
  const bool had_cpp_stream = segment_ && segment_->get_slot(index_).has_cpp_stream;
  const bool had_flushed_files = segment_ && segment_->get_slot(index_).has_flushed_files;
  flush_deadline_.reset();
  const std::shared_ptr<const TaskSegment> previous_segment = std::exchange(segment_, std::move(segment));
  segment_->get_slot(index_).has_flushed_files = had_flushed_files;
  segment_->get_slot(index_).has_cpp_stream = had_cpp_stream;
  segment_->get_slot(index_).has_open_dataset = had_open_dataset;
  assignment_ = task;
  // Neighbours that were stopped in different steps have nothing but the end of a step between them.
  segment_->get_slot(index_).phase = task.step_index() + (task.has_finished_step() ? 2 : 1);
  segment_->store_position({task.step_index(), index_, wire::TaskState::kJoining, 0});
  update_step_reader();
  if (join_) {
    mark_joined();
  }
}

void LocalTask::update_step_reader() {
  if (process_ && !is_rank_) {
    process_->set_step_reader(
        [segment = segment_.get(), index = index_] { return segment->load_position(index).step_index(); });
  }
}

void LocalTask::mark_joined() {
  if (join_->request.has_neighbors) {
    segment_->enter_collective(index_, wire::CollectiveKind::kSetNeighbors, 0, {});
  }
  const wire::TaskPosition running(assignment_.step_index(), index_, wire::TaskState::kRunning, 0);
  segment_->store_position(assignment_.has_finished_step() ? advance_step(running, wire::TaskState::kWaiting)
                                                           : running);
}

Future<wire::JoinGroupReplyT> LocalTask::handle_join_request(ClientId client, wire::JoinGroupRequestT request) {
  if (process_) {
    report_file_events();
  }
  if (stage_ == Stage::kRetired) {
    if (process_) {
      process_->list_open_files({});  // It reports the files that a filter has opened since the retirement.
    }
    return stop_process();
  }
  if (stage_ != (request.is_rejoining ? Stage::kStepping : Stage::kStarting) || join_ ||
      segment_->load_position(index_).state() != wire::TaskState::kJoining) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task was already called for task {}", index_);
  }
  flush_deadline_.reset();
  stage_ = Stage::kStepping;
  client_ = client;
  if (process_) {
    update_step_reader();
    process_->mark_started();
  }
  if (!std::exchange(has_started_, true)) {
    reports_.push_event(index_, wire::TaskEventKind::kStarted);
  }
  if (request.has_cut_callback && !std::exchange(has_cut_callback_, true)) {
    reports_.push_event(index_, wire::TaskEventKind::kHasCutCallback);
  }
  if (start_reply_) {
    std::exchange(start_reply_, {})->set(Ok{});
  }
  join_.emplace(PendingJoin{std::move(request), {}});
  mark_joined();
  return join_->reply.get_future();
}

void LocalTask::admit_process(std::span<const uint32_t> neighbors, bool has_remote_neighbor,
                              const std::vector<uint32_t>& leader_tasks) {
  wire::JoinGroupReplyT reply;
  reply.memory_id = segment_->get_memory().get_id();
  reply.layout = std::make_unique<wire::SegmentLayoutT>(segment_->get_layout());
  reply.neighbors.assign(neighbors.begin(), neighbors.end());
  reply.has_remote_neighbor = has_remote_neighbor;
  reply.has_neighbors = join_->request.has_neighbors;
  reply.leader_tasks = leader_tasks;
  reply.is_restartable = is_restartable_;
  is_admitted_ = true;
  std::exchange(join_, {})->reply.set(std::move(reply));
}

Future<> LocalTask::handle_end_request(const std::string& failure_cause) {
  if (stage_ != Stage::kStepping || join_) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task: task {} is not inside a step", index_);
  }
  if (!failure_cause.empty()) {
    report_failure(failure_cause);
    return make_error(ErrorCode::kInvalidArgument, "the step function of task {} failed: it {} in step {}", index_,
                      failure_cause, get_step_index());
  }
  drain_output();
  reports_.push_event(index_, wire::TaskEventKind::kDone, {}, get_step_index());
  stage_ = Stage::kDone;
  done_time_ = clock_.now();
  mark_done();
  return Ok{};
}

Future<> LocalTask::handle_drain_request(bool must_reach_home) {
  drain_output();
  return must_reach_home ? reports_.flush_events() : reports_.wait_for_capacity();
}

Future<> LocalTask::report_connection() {
  if (assignment_.has_started()) {
    return Ok{};
  }
  reports_.push_event(index_, wire::TaskEventKind::kConnected);
  return reports_.flush_events();
}

Future<wire::ReportRanksReplyT> LocalTask::handle_rank_report(const wire::ReportRanksRequestT& report,
                                                              bool may_ranks_continue) {
  if (stage_ != Stage::kStepping || !process_ || report.outcome > wire::SaveOutcome::MAX ||
      !(report.save_seconds >= 0)) {
    return make_error(ErrorCode::kInvalidArgument, "task {} is not inside a step, or its report is invalid", index_);
  }
  save_delay_ = from_seconds(std::min(report.save_seconds, to_seconds(24h)));
  save_bytes_ = report.save_bytes;
  drain_output();
  if (report.is_written) {
    for (const std::string& path : process_->list_open_files(report.flushed_paths).paths) {
      if (path != "/dev/stdout") {
        reports_.push_new_event(index_, wire::TaskEventKind::kFileDamaged, path);
      }
    }
    if (report.has_unflushed_filter) {
      reports_.push_new_event(index_, wire::TaskEventKind::kFileDamaged, "/dev/stdout");
    }
  }
  if (report.continues_ranks && !withheld_output_) {
    withheld_output_ = WithheldOutput();
    process_->set_file_version(file_version_ + 2);
    if (index_ == 0) {
      reports_.push_event(index_, wire::TaskEventKind::kRanksContinued, {}, file_version_ + 1);
    }
  }
  if (index_ == 0 && report.outcome != wire::SaveOutcome::kNone) {
    const int kind = static_cast<int>(wire::TaskEventKind::kRanksAdvanced) + static_cast<int>(report.outcome);
    reports_.push_event(index_, static_cast<wire::TaskEventKind>(kind), report.failure, report.step_index);
  } else if (index_ == 0 && report.has_step &&
             std::exchange(reported_rank_step_, report.step_index) != report.step_index) {
    reports_.push_event(index_, wire::TaskEventKind::kRanksAdvanced, {}, report.step_index);
  }
  return wire::ReportRanksReplyT{.may_ranks_continue = may_ranks_continue};
}

void LocalTask::start_cut_callback() {
  if (has_cut_callback_ && stage_ == Stage::kStepping && !join_ &&
      segment_->load_position(index_).state() != wire::TaskState::kJoining &&
      !std::exchange(is_in_cut_callback_, true)) {
    segment_->get_slot(index_).has_flushed_files = false;
    segment_->get_slot(index_).must_run_callback = true;
    segment_->wake_tasks(TaskSegment::get_wake_mask(index_));
  }
}

}  // namespace floe
