#pragma once

#include <memory>
#include <optional>

#include "env/task_launcher.h"
#include "jobs/arrival_set.h"
#include "jobs/report_queue.h"

namespace floe {

/// One task on its host: its process, and the request in which that process waits.
class LocalTask {
 public:
  /// How long a process that was told to stop may take to exit before it is killed.
  static constexpr Duration kExitTimeout = 2s;

  /// `token` identifies the process in its requests. `reports` outlives this object.
  LocalTask(Clock& clock, ReportQueue& reports, NodeId node, const wire::AssignedTask& task, uint64_t token)
      : reports_(reports),
        kill_timer_(clock),
        node_(node),
        index_(task.index()),
        token_(token),
        has_started_(task.has_started()) {}

  uint32_t get_index() const { return index_; }
  uint64_t get_token() const { return token_; }

  /// Starts the process. `on_exit` runs once it has exited and that is reported, and may destroy this object.
  /// Returns false, after reporting the failure, if it cannot be started.
  bool launch_process(TaskLauncher& launcher, uint64_t job_id, const wire::RunJobRequestT& request, Callback on_exit);
  /// Completes once the process has called floe_run_task, where it then waits for `run_step`. If it fails before that,
  /// so does the future, with kConflict, and the home gets no report. Call it before `launch_process`.
  Future<> wait_for_start();
  bool is_launched() const { return process_ != nullptr; }
  /// Whether the process is inside floe_run_task.
  bool is_stepping() const { return phase_ == Phase::kStepping; }
  void drain_output();
  /// Ends the process because the task leaves this node. Its exit status is ignored.
  void retire_process(bool must_kill);

  Future<wire::StepReplyT> handle_step_request(wire::StepResult result);
  Future<wire::CollectiveReplyT> handle_collective_request(wire::CollectiveRequestT request);
  Future<wire::YieldFlagT> watch_yield_flag(bool known_value);

  void set_progress(uint64_t step_index, bool has_finished_step);
  bool has_finished_step() const { return has_finished_step_; }
  /// Whether the task waits for a step, or will run none again.
  bool is_idle() const { return step_reply_ || !is_active(); }
  /// Whether the task waits for the step that it has not finished: it has yielded, or has not begun.
  bool is_runnable() const { return step_reply_ && !has_finished_step_; }
  /// Whether the barrier need not wait for the task.
  bool has_arrived() const { return collective_ || (is_idle() && !is_runnable()); }
  /// Requires `has_arrived`. Call once in a round.
  void contribute_to(ArrivalSet& arrivals);

  /// Each does nothing unless the task waits for it.
  void run_step();
  void complete_collective(const std::vector<double>& values);
  void set_yield_flag(bool should_yield);

 private:
  enum class Phase : uint8_t { kStarting, kStepping, kDone, kFailed, kRetired };
  struct PendingCollective {
    wire::CollectiveRequestT request;
    Promise<wire::CollectiveReplyT> reply;
  };

  bool is_active() const { return phase_ == Phase::kStarting || phase_ == Phase::kStepping; }
  Result<> check_inside_step(std::string_view function_name) const;
  void leave_steps(Phase phase);
  void report_exit(ExitStatus status);
  void report_failure(std::string_view cause);

  ReportQueue& reports_;
  Timer kill_timer_;
  NodeId node_;
  uint32_t index_;
  uint64_t token_;
  /// Whether any process of the task has called floe_run_task.
  bool has_started_;
  Phase phase_ = Phase::kStarting;
  uint64_t step_index_ = 0;
  bool has_finished_step_ = false;
  bool should_yield_ = false;
  std::optional<Promise<>> start_reply_;
  std::optional<Promise<wire::StepReplyT>> step_reply_;
  std::optional<PendingCollective> collective_;
  std::optional<Promise<wire::YieldFlagT>> yield_reply_;
  std::unique_ptr<TaskProcess> process_;
};

}  // namespace floe
