#include "jobs/local_task.h"

#include <cstring>

#include "base/probe.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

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
                               Callback on_exit) {
  TaskCommand command{request.program, request.arguments, request.environment, request.working_directory};
  for (const wire::ResourceLimit& limit : request.resource_limits) {
    command.resource_limits.push_back({limit.resource(), limit.soft_limit(), limit.hard_limit()});
  }
  if (request.umask >= 0) {
    command.umask = request.umask;
  }
  set_variable(command.environment, kJobNameVariable, request.name);
  set_variable(command.environment, kJobIdVariable, job_id);
  set_variable(command.environment, kTaskIndexVariable, index_);
  set_variable(command.environment, kTaskCountVariable, request.task_count);
  set_variable(command.environment, kTaskTokenVariable, token_);
  TaskCallbacks callbacks;
  callbacks.on_output = [this](bool is_stderr, std::string_view text) {
    reports_.push_event(index_, is_stderr ? wire::TaskEventKind::kStderr : wire::TaskEventKind::kStdout, text);
  };
  callbacks.on_exit = [this, on_exit = std::move(on_exit)](ExitStatus status) mutable {
    report_exit(status);
    std::exchange(on_exit, nullptr)();
  };
  callbacks.wait_for_capacity = [this] { return reports_.wait_for_capacity(); };
  Result<std::unique_ptr<TaskProcess>> process = launcher.launch(command, std::move(callbacks));
  if (!process) {
    report_failure(fmt::format("could not be started ({})", process.error().message));
    return false;
  }
  process_ = *std::move(process);
  return true;
}

Future<> LocalTask::wait_for_start() {
  return phase_ == Phase::kStarting ? start_reply_.emplace().get_future() : Future<>(Ok{});
}

void LocalTask::drain_output() {
  if (process_) {
    process_->drain_output();
  }
}

void LocalTask::retire_process(bool must_kill) {
  // A task that returned FLOE_STEP_FAILED may still be printing why.
  if (must_kill && phase_ != Phase::kFailed) {
    process_->kill();
  } else {
    kill_timer_.start(kExitTimeout, [this] {
      count_probe<"jobs.retired_process_killed">();
      process_->kill();
    });
  }
  leave_steps(Phase::kRetired);
  if (step_reply_ && !must_kill) {
    std::exchange(step_reply_, {})->set(wire::StepReplyT{.must_stop = true});
  }
}

void LocalTask::leave_steps(Phase phase) {
  phase_ = phase;
  yield_reply_.reset();
}

void LocalTask::report_exit(ExitStatus status) {
  if (phase_ == Phase::kRetired || phase_ == Phase::kFailed) {
    return;
  }
  if (!status.is_success()) {
    report_failure(describe_exit(status));
  } else if (phase_ == Phase::kStepping) {
    report_failure("exited with status 0 without returning FLOE_STEP_DONE");
  } else if (phase_ == Phase::kStarting && has_started_) {
    report_failure("exited with status 0 before floe_run_task could resume it");
  } else {
    reports_.push_event(index_, wire::TaskEventKind::kExited);
  }
}

void LocalTask::report_failure(std::string_view cause) {
  const std::string reason = fmt::format("task {} on node {} {} {} step {}", index_, node_, cause,
                                         phase_ == Phase::kDone ? "after its last step," : "in", step_index_);
  if (start_reply_) {
    std::exchange(start_reply_, {})->set(Error{ErrorCode::kConflict, reason});
  } else {
    reports_.push_event(index_, wire::TaskEventKind::kFailed, reason);
  }
  leave_steps(Phase::kFailed);
}

Result<> LocalTask::check_inside_step(std::string_view function_name) const {
  if (phase_ != Phase::kStepping || step_reply_) {
    return make_error(ErrorCode::kInvalidArgument, "{}: task {} is not inside a step", function_name, index_);
  }
  if (collective_) {
    return make_error(ErrorCode::kInvalidArgument, "{}: another thread of task {} waits in a collective", function_name,
                      index_);
  }
  return Ok{};
}

Future<wire::StepReplyT> LocalTask::handle_step_request(wire::StepResult result) {
  if (result != wire::StepResult::kStart) {
    FLOE_RETURN_IF_ERROR(check_inside_step("floe_run_task"));
  } else if (phase_ == Phase::kRetired) {
    return wire::StepReplyT{.must_stop = true};
  } else if (phase_ != Phase::kStarting) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task was already called for task {}", index_);
  }
  switch (result) {
    case wire::StepResult::kStart:
      phase_ = Phase::kStepping;
      if (!std::exchange(has_started_, true)) {
        reports_.push_event(index_, wire::TaskEventKind::kStarted);
      }
      if (start_reply_) {
        std::exchange(start_reply_, {})->set(Ok{});
      } else if (!has_finished_step_) {
        return wire::StepReplyT{.step_index = step_index_};
      }
      break;
    case wire::StepResult::kNext:
      has_finished_step_ = true;
      break;
    case wire::StepResult::kYield:
      break;
    case wire::StepResult::kDone:
      reports_.push_event(index_, wire::TaskEventKind::kDone);
      leave_steps(Phase::kDone);
      return wire::StepReplyT{.must_stop = true};
    default:
      report_failure("returned FLOE_STEP_FAILED");
      return make_error(ErrorCode::kInvalidArgument, "the step function of task {} failed in step {}", index_,
                        step_index_);
  }
  return step_reply_.emplace().get_future();
}

Future<wire::CollectiveReplyT> LocalTask::handle_collective_request(wire::CollectiveRequestT request) {
  const bool is_barrier = request.signature.kind() == wire::CollectiveKind::kBarrier;
  FLOE_RETURN_IF_ERROR(check_inside_step(is_barrier ? "floe_barrier" : "floe_allreduce"));
  if (request.signature.kind() > wire::CollectiveKind::kBarrier || request.values.size() > kMaxCollectiveValueCount) {
    return make_error(ErrorCode::kInvalidArgument, "malformed collective of kind {} with {} values",
                      static_cast<int>(request.signature.kind()), request.values.size());
  }
  collective_.emplace(PendingCollective{std::move(request), {}});
  return collective_->reply.get_future();
}

Future<wire::YieldFlagT> LocalTask::watch_yield_flag(bool known_value) {
  if (!is_active()) {
    return make_error(ErrorCode::kNotFound, "task {} runs no more steps", index_);
  }
  if (known_value != should_yield_) {
    return wire::YieldFlagT{.should_yield = should_yield_};
  }
  return yield_reply_.emplace().get_future();
}

void LocalTask::set_progress(uint64_t step_index, bool has_finished_step) {
  if (is_active()) {
    step_index_ = step_index;
    has_finished_step_ = has_finished_step;
  }
}

void LocalTask::contribute_to(ArrivalSet& arrivals) {
  if (collective_) {
    arrivals.add_collective_task(index_, collective_->request.signature, std::move(collective_->request.values));
  } else if (has_finished_step_) {
    arrivals.add_finished_task(index_);
  }
}

void LocalTask::run_step() {
  if (is_runnable()) {
    std::exchange(step_reply_, {})->set(wire::StepReplyT{.step_index = step_index_});
  }
}

void LocalTask::complete_collective(const std::vector<double>& values) {
  if (collective_) {
    std::exchange(collective_, {})->reply.set(wire::CollectiveReplyT{.values = values});
  }
}

void LocalTask::set_yield_flag(bool should_yield) {
  if (std::exchange(should_yield_, should_yield) != should_yield && yield_reply_) {
    std::exchange(yield_reply_, {})->set(wire::YieldFlagT{.should_yield = should_yield});
  }
}

}  // namespace floe
