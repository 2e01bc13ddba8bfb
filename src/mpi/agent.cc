#include "mpi/agent.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <climits>
#include <cmath>
#include <csignal>
#include <cstring>
#include <random>
#include <thread>

#include "client/client.h"
#include "ipc/process_tree.h"
#include "ipc/rank_directory.h"
#include "wire/task_protocol.h"

namespace floe::mpi {
namespace {

using ipc::RankControl;
using wire::SaveOutcome;

/// How often an agent looks at its processes and at the request to yield.
constexpr Duration kAgentPollPeriod = 25ms;
constexpr Duration kRoundPeriod = 250ms;
/// A wake-up that is this much early still begins the round.
constexpr Duration kClockTolerance = 1ms;
/// Until every rank has started.
constexpr Duration kStartRoundPeriod = 10ms;
/// From a request to yield until the ranks know the call at which they save.
constexpr Duration kRequestDelay = 55ms;
/// The failure of one rank makes others fail, so the agents wait this long and then name the first.
constexpr Duration kFailureDelay = 100ms;
/// With a `save_signal`, how long the other ranks may outlive one that has exited, beyond the time that it took.
constexpr Duration kRankExitTimeout = 10s;
/// How long ranks may run on after the last change of their restart files. Ranks that have acted on the signal in
/// different steps may wait for each other forever.
constexpr Duration kSignalStallTimeout = 10min;
/// A handler that the program replaces later, such as that of MPICH, may have consumed the signal.
constexpr Duration kSignalRepeatInterval = 2s;
/// How long a stop waits for a better receiver than a shell that the signal may kill.
constexpr Duration kShellSignalDelay = 5s;
/// How long a save waits for the filters of a rank that waits, and of one that has ended.
constexpr Duration kFilterIdleTimeout = 2s;
constexpr Duration kFilterExitTimeout = 3s;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

/// Each wake-up of an agent preempts its rank, which delays all ranks. So the agents of all machines wake together.
Duration get_time_to_multiple(Duration period) {
  return period - std::chrono::system_clock::now().time_since_epoch() % period;
}

uint64_t get_number_variable(const char* name) {
  uint64_t number = 0;
  const char* text = std::getenv(name);
  return text != nullptr && absl::SimpleAtoi(text, &number) ? number : 0;
}

uint64_t get_token() { return get_number_variable(kTaskTokenVariable); }

/// Takes the exit statuses of adopted processes, such as those of `system("command &")`.
void reap_orphans(std::initializer_list<pid_t> child_ids) {
  for (siginfo_t info{}; ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0 &&
                         std::ranges::count(child_ids, info.si_pid) == 0;
       info = {}) {
    ::waitpid(info.si_pid, nullptr, 0);
  }
}

double to_flag(bool value) { return value ? 1 : 0; }

}  // namespace

void kill_descendants() {
  // Stopped first, so that none reports the end of another.
  ipc::signal_descendants(::getpid(), SIGSTOP);
  do {
    ipc::signal_descendants(::getpid(), SIGKILL);
  } while (::wait(nullptr) > 0 || errno == EINTR);
}

void Agent::prepare_launch(const AgentGroup& group, uint64_t job_step) {
  const Launch& launch = launch_.emplace(group);
  const bool is_first_of_host = launch.get_host_rank() == group.get_rank();
  if (is_first_of_host) {
    ipc::remove_unused_rank_directories();
  }
  const auto fail_unless = [&](const Result<>& result) {
    failure_ = result ? "" : fmt::format("could not be started: {}", result.error().message);
    if (!group.select_text(failure_).empty()) {
      fail_job(group);
    }
  };
  fail_unless(store_.open_region(fmt::format("mpi-{}-{}", std::getenv(kJobNameVariable), std::getenv(kJobIdVariable)),
                                 job_step));
  fail_unless(create_directory(group));
  // On a thread, so that a cut need not wait for the disks.
  unpacking_ = std::async(std::launch::async, [this, is_first_of_host] {
    return store_.unpack_save(rank_.get_restart_directory(), get_shared_copy(), is_first_of_host);
  });
  call_estimator_.record_step_start(get_time());
}

Result<> Agent::create_directory(const AgentGroup& group) {
  while (true) {
    launch_->set_directory_id(get_number_variable(kJobIdVariable) + store_.get_header().directory_number);
    Result<> result = rank_.create_directory(launch_->get_directory(group.get_rank()), launch_->get_rank_variables());
    const std::string conflict =
        group.select_text(result.has_error(ErrorCode::kConflict) ? result.error().message : "");
    if (conflict.empty()) {
      return result;
    }
    std::array values{to_flag(store_.contains_text(launch_->get_directory_prefix())),
                      group.get_rank() == 0 ? static_cast<double>(std::random_device()() % UINT16_MAX) : 0};
    group.reduce_to_maximum(values);
    if (values[0] != 0) {
      return make_error(ErrorCode::kConflict, "its restart files contain the path of their directory, and {}",
                        conflict);
    }
    store_.set_directory_number(static_cast<uint16_t>(values[1]));
  }
}

std::filesystem::path Agent::get_shared_copy() const {
  return launch_->get_directory(launch_->get_host_rank()) / kSharedDirectoryName;
}

std::vector<RestartFile> Agent::list_rank_files() const {
  Result<std::vector<RestartFile>> files = list_restart_files(rank_.get_restart_directory(), get_shared_copy());
  return files ? *std::move(files) : std::vector<RestartFile>();
}

bool Agent::has_written_files() const {
  std::vector<RestartFile> files = list_rank_files();
  std::vector<RestartFile> earlier_files = files_at_signal_;
  // Through its link, a rank that saves only to files of its own also sees what the others have written.
  if (has_shared_link(rank_.get_restart_directory(), get_shared_copy()) && !store_.has_shared_files() &&
      !std::ranges::all_of(earlier_files, &RestartFile::is_shared)) {
    std::erase_if(files, std::mem_fn(&RestartFile::is_shared));
    std::erase_if(earlier_files, std::mem_fn(&RestartFile::is_shared));
  }
  return !files.empty() && files != earlier_files;
}

Result<> Agent::keep_final_files(const AgentGroup& group) const {
  const std::filesystem::path& directory = rank_.get_restart_directory();
  Result<std::vector<RestartFile>> files = list_restart_files(directory, get_shared_copy());
  if (!files) {  // The rank has removed its directory, or has left a socket there.
    return Ok{};
  }
  std::vector<RestartFile> earlier_files = files_at_start_;
  if (has_shared_link(directory, get_shared_copy()) && launch_->get_host_rank() != group.get_rank()) {
    std::erase_if(*files, std::mem_fn(&RestartFile::is_shared));
    std::erase_if(earlier_files, std::mem_fn(&RestartFile::is_shared));
  }
  const bool has_new_file = std::ranges::any_of(*files, [&](const RestartFile& file) {
    const auto earlier = std::ranges::lower_bound(earlier_files, file.path, {}, &RestartFile::path);
    return !S_ISDIR(file.mode) && (earlier == earlier_files.end() || *earlier != file);
  });
  if (!has_new_file) {
    return Ok{};
  }
  const std::string name =
      fmt::format("floe-restart-{}-{}", std::getenv(kJobNameVariable), std::getenv(kJobIdVariable));
  Result<> result = copy_restart_files(directory, *files, fmt::format("{}/{}", name, group.get_rank()));
  std::string fallback = fmt::format("/var/tmp/{}-{}-XXXXXX", name, group.get_rank());
  if (result || ::mkdtemp(fallback.data()) == nullptr) {
    return result;
  }
  if (!copy_restart_files(directory, *files, fallback)) {
    ipc::remove_tree(fallback);
    return result;
  }
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), host_name.size() - 1);
  fmt::print(stderr, "[floe: {}; the final restart files of rank {} are in {} on {}]\n", result.error().message,
             group.get_rank(), fallback, host_name.data());
  return Ok{};
}

void Agent::release_rank(const Result<>& result) {
  RankControl& control = rank_.get_control();
  control.failure_code = result ? ErrorCode{} : result.error().code;
  ipc::store_message(control.save_failure, result ? "" : result.error().message);
  control.save_call = RankControl::kNoCall;
  control.release_count = control.completion_count.load();
  ipc::increment_and_wake(control.change_count);
}

void Agent::record_failure(std::string failure, bool is_own) {
  constexpr uint64_t kTimeMask = (uint64_t{1} << 36) - 1;
  if (failure_.empty() || (is_own && failure_order_ > kTimeMask)) {
    failure_ = std::move(failure);
    // The clocks of machines are usually within a few milliseconds, and only the choice of a message depends on them.
    const uint64_t milliseconds = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    failure_order_ = is_own ? milliseconds & kTimeMask : kTimeMask + 1;
  }
}

std::string Agent::find_launcher_failure() {
  if (std::string failure = rank_.find_launcher_failure(); !failure.empty()) {
    return failure;
  }
  const int status = launch_->poll_status().value_or(0);
  return status == 0 ? "" : fmt::format("ran {}, which {}", launch_->get_process_name(), describe_status(status));
}

std::vector<SignalReceiver> Agent::list_signal_receivers() const {
  return rank_.get_process_id() == 0
             ? std::vector<SignalReceiver>()
             : find_signal_receivers(rank_.get_process_id(), options_.save_signal,
                                     stop_time_ && get_time() - *stop_time_ > kShellSignalDelay);
}

void Agent::handle_rank_exit(int status) {
  const bool was_signaled = options_.save_signal != 0 && request_time_;
  if (!options_.save_check.empty()) {
    verdict_ = run_save_check(options_.save_check, rank_.get_environment(), status, was_signaled);
  } else {
    verdict_ = judge_exit(status, was_signaled, was_signaled && has_written_files());
  }
  if (verdict_->kind == Verdict::Kind::kFinished) {
    rank_.release_proxy();
  } else if (verdict_->kind == Verdict::Kind::kFailed && !was_signaled) {
    record_failure(verdict_->failure, true);
  }
}

void Agent::poll_processes() {
  if (unpacking_.valid() && unpacking_.wait_for(0s) == std::future_status::ready) {
    if (const Result<> result = unpacking_.get(); !result) {
      record_failure(fmt::format("could not get its restart files: {}", result.error().message), true);
    }
  }
  if (const Result<> result = rank_.start_if_requested(options_.program, options_.arguments); !result) {
    record_failure(fmt::format("could not be started: {}", result.error().message), true);
  }
  const std::optional<int> status = rank_.poll_status();
  // After the signal, the job returns to its last save instead.
  if (std::string failure = find_launcher_failure();
      !failure.empty() && (options_.save_signal == 0 || !request_time_)) {
    record_failure(std::move(failure), rank_.has_aborted());
  }
  if (status && !verdict_) {
    handle_rank_exit(*status);
  }
  reap_orphans({rank_.get_process_id(), launch_->get_process_id()});
  if (options_.save_signal != 0 && request_time_) {
    if (std::vector<RestartFile> files = list_rank_files(); files != polled_files_) {
      polled_files_ = std::move(files);
      file_change_time_ = get_time();
    }
  }
  if (const uint64_t call_count = get_call_count(); call_count != last_call_count_) {
    if (std::exchange(last_call_count_, call_count) > 0) {  // The start of the program is no step.
      call_estimator_.record_step_end(get_time(), call_count);
    }
    call_estimator_.record_step_start(get_time());
  }
}

bool Agent::has_completed_save() const {
  return rank_.get_control().completion_count != rank_.get_control().release_count;
}

uint64_t Agent::get_call_count() const {
  return options_.save_signal != 0 ? (can_receive_signal_ ? 1 : 0) : rank_.get_control().call_count.load();
}

Agent::Round Agent::describe_state(const floe_task& task) {
  poll_processes();
  const bool has_finished = verdict_ && verdict_->kind == Verdict::Kind::kFinished;
  const auto call_count = static_cast<double>(get_call_count());
  const uint64_t step_index =
      options_.save_signal != 0 ? store_.get_header().step_index : rank_.get_control().step_index.load();
  const bool is_unchecked_save = options_.save_signal != 0 && request_time_ && options_.save_check.empty();
  return {
      .is_stop_requested = to_flag(floe_should_yield(&task) != 0),
      .has_failed = to_flag(!failure_.empty()),
      .is_unpacking = to_flag(unpacking_.valid()),
      .has_daemon_commands = to_flag(launch_->has_daemon_commands()),
      .is_starting = to_flag(!rank_.has_started()),
      .is_running = to_flag(!verdict_ && !has_completed_save()),
      .has_completed_save = to_flag(has_completed_save()),
      .is_unfinished = to_flag(!has_finished || !launch_->poll_status()),
      .has_exited_early = to_flag(verdict_ && !has_finished),
      .has_exited = to_flag(verdict_.has_value()),
      .must_abandon_save = to_flag((exit_deadline_ && get_time() > *exit_deadline_) ||
                                   (options_.save_signal != 0 && request_time_ && !find_launcher_failure().empty())),
      .negated_min_idle_seconds = file_change_time_ ? -to_seconds(get_time() - *file_change_time_) : -HUGE_VAL,
      .has_entered_finalize = to_flag(is_unchecked_save && rank_.has_entered_finalize()),
      .has_unchanged_files = to_flag(is_unchecked_save && !has_written_files()),
      .max_call_count = call_count,
      .negated_min_call_count = -call_count,
      .negated_min_step_index = -static_cast<double>(step_index)};
}

Agent::Round Agent::wait_for_round(const floe_task& task, const Round& last_state, const Round& last_round) {
  const bool is_starting = last_round.is_starting != 0;
  const TimePoint due_time =
      get_time() + get_time_to_multiple(is_starting ? kStartRoundPeriod : kRoundPeriod) - kClockTolerance;
  if (options_.save_signal != 0 && !request_time_ && !verdict_ && (!can_receive_signal_ || stop_time_)) {
    can_receive_signal_ = !list_signal_receivers().empty();
  }
  while (true) {
    const uint32_t completion_count = rank_.get_control().completion_count;
    const Round state = describe_state(task);
    // An agent that has nothing left to wait for enters at once, so the last rank to save or exit ends the round.
    const bool is_idle = state.is_unfinished == 0 || state.has_completed_save != 0 || state.has_exited_early != 0;
    if (is_idle || state.has_failed != 0 || state.must_abandon_save != 0 ||
        state.is_stop_requested > last_state.is_stop_requested || get_time() >= due_time) {
      return state;
    }
    ipc::wait_for_increment(rank_.get_control().completion_count, completion_count,
                            get_time_to_multiple(is_starting ? kStartRoundPeriod : kAgentPollPeriod));
  }
}

void Agent::signal_rank(const AgentGroup& group, bool is_new_request) {
  // Without a check, the only evidence that the ranks agree on a step is that the others save without a signal.
  if (options_.save_check.empty() && group.get_rank() != 0) {
    return;
  }
  std::vector<SignalReceiver> receivers = list_signal_receivers();
  const bool is_repeat_due =
      !is_escalating_signal(options_.save_signal) && get_time() - signal_time_ > kSignalRepeatInterval;
  for (const SignalReceiver& receiver : receivers) {
    if (is_new_request || is_repeat_due || std::ranges::count(signaled_receivers_, receiver) == 0) {
      send_save_signal(receiver.process_id, options_.save_signal, rank_.get_process_id());
      signal_time_ = get_time();
    }
  }
  if (!receivers.empty()) {
    signaled_receivers_ = std::move(receivers);
  }
}

bool Agent::request_save(const AgentGroup& group) {
  if (options_.save_signal != 0) {
    std::array lacks_receiver{to_flag(list_signal_receivers().empty())};
    polled_files_ = files_at_signal_ = list_rank_files();
    closed_pipes_ = list_closed_pipes();
    rank_.clear_finalize_marker();
    group.reduce_to_maximum(lacks_receiver);  // The ranks also get it as nearly at once as possible.
    if (lacks_receiver[0] == 0) {
      request_time_ = get_time();
      signal_rank(group, true);
    }
    return true;
  }
  request_time_ = get_time();
  RankControl& control = rank_.get_control();
  control.save_call = RankControl::kUndecidedCall;
  std::array call_count{static_cast<double>(control.call_count)};
  group.reduce_to_maximum(call_count);
  if (call_count[0] == 0 && store_.get_header().save_count > 0 && !options_.replaces_processes) {
    return false;  // Until the next step, the ranks wait in their first call.
  }
  control.save_call = static_cast<uint64_t>(call_count[0]) + 1;
  ipc::increment_and_wake(control.change_count);
  return true;
}

bool Agent::is_signal_save_stalled(const Round& round) {
  // MPI_Finalize waits for all ranks, and one that has written nothing has probably not acted on the signal.
  const bool has_disagreement = round.has_entered_finalize != 0 && round.has_unchanged_files != 0;
  return std::isfinite(round.negated_min_idle_seconds) &&
         -round.negated_min_idle_seconds > to_seconds(has_disagreement ? kRankExitTimeout : kSignalStallTimeout);
}

SaveStore::Attempt Agent::describe_attempt() {
  const RankControl& control = rank_.get_control();
  const bool has_failed = verdict_ && verdict_->kind == Verdict::Kind::kFailed;
  if (std::string failure = find_launcher_failure(); !failure.empty() && !has_failed) {
    return {.failure = std::move(failure), .is_failure_secondary = !rank_.has_aborted()};
  }
  if (has_completed_save()) {
    return {ipc::load_message(control.rank_failure), control.step_index, get_time() - control.save_start_time.load(),
            may_rank_continue_};
  }
  if (!verdict_) {
    return {.failure = "did not exit in time", .is_failure_secondary = true};
  }
  if (verdict_->kind != Verdict::Kind::kSaved) {
    return {.failure = has_failed ? verdict_->failure : "finished while others saved"};
  }
  return {.step_index = verdict_->step_index.value_or(store_.get_header().step_index + 1),
          .write_time = request_time_ ? get_time() - *request_time_ : 0s};
}

void Agent::report_written_files(bool continues_ranks) {
  if (has_completed_save()) {
    closed_pipes_ = list_closed_pipes();
  }
  FilterState filters = wait_for_idle_filters(closed_pipes_, verdict_ ? kFilterExitTimeout : kFilterIdleTimeout);
  std::vector<std::string> paths = ipc::load_flushed_paths(rank_.get_control());
  std::ranges::move(filters.flushed_paths, std::back_inserter(paths));
  std::ranges::move(launch_->list_temporary_files(), std::back_inserter(paths));
  send_report({.is_written = true,
               .flushed_paths = std::move(paths),
               .continues_ranks = continues_ranks,
               .has_unflushed_filter = filters.has_unflushed_filter && !options_.replaces_processes});
}

Result<> Agent::store_save(const AgentGroup& group) {
  const std::filesystem::path rank_directory = launch_->get_directory(group.get_rank());
  const std::filesystem::path directory = rank_directory / "saved";
  const TimePoint start_time = get_time();
  SaveStore::Attempt attempt = describe_attempt();
  if (has_shared_link(rank_.get_restart_directory(), get_shared_copy())) {
    attempt.linked_host_rank = launch_->get_host_rank();
  }
  Result<std::vector<RestartFile>> files = list_restart_files(rank_.get_restart_directory(), get_shared_copy());
  if (const Result<> moved = files ? move_restart_files(rank_.get_restart_directory(), directory) : files.error();
      moved) {
    attempt.files = *std::move(files);
  } else {
    attempt.failure = attempt.failure.empty() ? moved.error().message : attempt.failure;
    std::ignore = ipc::empty_directory(rank_.get_restart_directory());
  }
  Result<SaveStore::Plan> plan = store_.plan_save(group, directory, std::move(attempt));
  if (plan) {
    report_written_files(plan->can_continue);
  }
  if (plan && plan->can_continue) {
    release_rank(Ok{});
    save_result_.reset();
  }
  // Where the preloaded library cannot see an abort, as in a static program, only the end of the proxies shows it.
  const auto find_late_failure = [&]() -> std::string {
    if (options_.save_signal == 0) {
      return "";
    }
    std::this_thread::sleep_until(start_time + kFailureDelay);
    return find_launcher_failure();
  };
  Result<> result = plan ? store_.store_save(group, directory, *std::move(plan), find_late_failure) : plan.error();
  ipc::remove_tree(directory);
  ipc::remove_tree(rank_directory / kSharedDirectoryName);
  if (result.has_error(ErrorCode::kInvalidArgument) && options_.save_signal != 0 && options_.save_check.empty() &&
      group.get_rank_count() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} (without --save-check only rank 0 gets the signal, and the others must save with it)",
                      result.error().message);
  }
  return result;
}

floe_step_result Agent::end_step(const floe_task& task, SaveOutcome outcome, const Result<>& result) {
  if (options_.replaces_processes) {
    kill_all_but_filters(closed_pipes_);
    if (!wait_for_filter_exits(closed_pipes_, kFilterExitTimeout)) {
      fmt::print(stderr,
                 "[floe: a process of rank {} that reads a pipe did not exit in {} s and was killed, so its output may "
                 "be incomplete]\n",
                 task.task_index, to_seconds(kFilterExitTimeout));
    }
    kill_descendants();  // The home may roll their files back once the step has ended.
  }
  if (save_result_) {
    save_result_ = result;
    // If the job then moves or pauses, no process notices that those of other tasks are killed first.
    ipc::signal_descendants(::getpid(), SIGSTOP);
  }
  store_.write_directory(task.step_index);
  send_report({.step_index = store_.get_header().step_index,
               .outcome = outcome,
               .failure = result ? "" : result.error().message});
  return FLOE_STEP_NEXT;
}

void Agent::fail_job(const AgentGroup& group) {
  std::this_thread::sleep_for(kFailureDelay);
  if (is_launched_) {
    poll_processes();
  }
  uint32_t rank = 0;
  const std::string failure = group.select_text(failure_, failure_order_, &rank);
  kill_descendants();
  if (rank == group.get_rank()) {
    std::ignore = client_->connection->call(wire::EndTaskRequestT{.token = get_token(), .failure_cause = failure});
  } else {
    group.reduce_to_maximum({});  // It waits until the job's home has this process killed.
  }
  std::_Exit(EXIT_FAILURE);
}

void Agent::update_save_time(const Round& round) {
  const double call_count = -round.negated_min_call_count;
  if (call_count > round_call_count_) {
    const double call_seconds =
        round_call_count_ == 0 ? 0 : to_seconds(get_time() - round_time_) / (call_count - round_call_count_);
    drift_time_ = from_seconds((round.max_call_count - call_count) * call_seconds);
    round_call_count_ = call_count;
    round_time_ = get_time();
  }
}

void Agent::send_report(wire::ReportRanksRequestT report) {
  const SaveHeader& header = store_.get_header();
  const bool awaits_call =
      options_.save_signal != 0 ? !can_receive_signal_ : last_call_count_ > 0 || header.save_count == 0;
  const Duration reach_time =
      awaits_call && !has_completed_save() ? call_estimator_.get_delay(get_time()) + drift_time_ : 0s;
  report.token = get_token();
  report.save_seconds = to_seconds(kRequestDelay + reach_time) + header.write_seconds;
  report.save_bytes = store_.get_expected_size();
  const auto reply = client_->connection->call<wire::ReportRanksReplyT>(report);
  may_rank_continue_ = reply && reply->may_ranks_continue;  // If the node is gone, so is the next round.
}

floe_step_result Agent::run_step(const floe_task& task) {
  const AgentGroup group(task);
  if (!launch_) {
    prepare_launch(group, task.step_index);
  } else {
    if (save_result_) {
      ipc::signal_descendants(::getpid(), SIGCONT);
      release_rank(*save_result_);
    }
    request_time_.reset();
    stop_time_.reset();
    last_call_count_ = get_call_count();
    call_estimator_.record_step_start(get_time());
    store_.discard_previous_save();
  }
  save_result_ = Result<>(Ok{});
  round_call_count_ = 0;
  Round state{};
  Round round{.is_starting = to_flag(!rank_.has_started())};
  while (true) {
    round = state = wait_for_round(task, state, round);
    group.reduce_to_maximum({reinterpret_cast<double*>(&round), sizeof(Round) / sizeof(double)});
    if (round.has_failed != 0) {
      fail_job(group);
    }
    const bool has_step = round.negated_min_call_count < 0;
    update_save_time(round);
    send_report({.has_step = has_step, .step_index = static_cast<uint64_t>(-round.negated_min_step_index)});
    if (round.is_unfinished == 0) {
      if (const Result<> kept = keep_final_files(group); !kept) {
        record_failure(fmt::format("finished, but its restart files cannot be kept: {}", kept.error().message), true);
      }
      if (!group.select_text(failure_).empty()) {
        fail_job(group);
      }
      return FLOE_STEP_DONE;
    }
    if (round.is_starting == 0) {
      launch_->release_shells();
    }
    const bool is_new_stop = round.is_stop_requested != 0 && !stop_time_;
    stop_time_ = round.is_stop_requested != 0 ? std::optional(stop_time_.value_or(get_time())) : std::nullopt;

    Result<> start = Ok{};
    if (round.is_unpacking == 0 && !std::exchange(is_launched_, true)) {
      files_at_start_ = list_rank_files();
      start = group.get_rank() == 0 ? launch_->start_launcher(options_.launcher) : Ok{};
    }
    if (round.has_daemon_commands != 0) {
      start = launch_->start_daemons(group);
    }
    if (!start) {
      record_failure(fmt::format("could not start {}: {}", launch_->get_process_name(), start.error().message), true);
    }

    if (round.has_exited_early != 0 && !exit_deadline_) {
      exit_deadline_ = get_time() + kRankExitTimeout + (request_time_ ? get_time() - *request_time_ : 0s);
    }
    // If every rank has finished, only mpirun is left to wait for.
    const bool has_unfinished_rank = round.has_exited_early != 0 || round.has_completed_save != 0;
    if ((round.is_running == 0 && has_unfinished_rank) || round.must_abandon_save != 0 ||
        is_signal_save_stalled(round)) {
      const Result<> result = store_save(group);
      if (!result && !request_time_) {  // Another start would end in the same way.
        record_failure(fmt::format("belongs to a program that exited without a save: {}", result.error().message),
                       true);
        fail_job(group);
      }
      return end_step(task, result ? SaveOutcome::kSaved : SaveOutcome::kFailed, result);
    }
    const bool has_reacted = round.has_exited != 0 || std::isfinite(round.negated_min_idle_seconds);
    if (options_.save_signal != 0 && request_time_ && stop_time_ && !has_reacted) {
      request_time_ = is_new_stop ? get_time() : *request_time_;
      signal_rank(group, is_new_stop);
    }
    const bool can_save = options_.save_signal == 0 || (has_step && round.has_exited == 0);
    if (round.is_stop_requested != 0 && !request_time_ && can_save && !request_save(group)) {
      return end_step(task, SaveOutcome::kUnchanged, Ok{});
    }
  }
}

}  // namespace floe::mpi
