#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "base/async_mutex.h"
#include "base/async_select.h"
#include "env/task_file_log.h"
#include "jobs/home/standby_link.h"
#include "jobs/job_cluster.h"
#include "jobs/placement/job_placer.h"
#include "jobs/record/append_file_record.h"
#include "jobs/record/output_log.h"
#include "jobs/retry.h"
#include "jobs/steps/arrival_set.h"
#include "jobs/steps/progress_table.h"
#include "jobs/steps/step_timer.h"
#include "jobs/steps/step_window.h"
#include "jobs/steps/yield_schedule.h"
#include "wire/router.h"

namespace floe {

/// The conditions that apply to all the jobs of one home.
struct HomeState {
  bool is_locked = true;
  bool is_holding = false;
  /// Unless both are empty, the hold applies only to the jobs of these names and of these groups.
  std::vector<std::string> hold_scope;
  std::vector<std::string> held_groups;
  /// Notified when the output, the state or the hosts of a job change, or it stops. Not notified at each step.
  Condition changed;
  /// Moves the job of this name to a better home, if it still has one when it can move.
  Function<void(const std::string& name)> request_hand_over;

  bool is_holding_job(const wire::RunJobRequestT& job) const {
    return is_holding && ((hold_scope.empty() && held_groups.empty()) || std::ranges::count(hold_scope, job.name) > 0 ||
                          std::ranges::count(held_groups, job.group) > 0);
  }
};

/// One job at its home: its record and output, and the root of its barrier tree.
///
/// The home releases each step, unless the job has neighbours or only one host. The tasks of such a job run by
/// themselves up to a *step limit*, which the home keeps ahead of them, and the record's `step_index` is a lower bound.
///
/// The job is *stopped* when no task runs or can run a step until this object sends a release. That happens at a step
/// boundary, by withholding the release or fixing the step limit, or when all tasks have yielded or wait for one that
/// has. Invariants:
/// - While the job is stopped, the record and the output are exact, and no task is between FLOE_STEP_DONE and its exit.
/// - Tasks are assigned to hosts only while the job is stopped, or to kill them. One assignment runs at a time.
/// - `runtime_` holds every pending intention, so another home can take the job over between assignments.
class Job : public AsyncScope {
 public:
  static constexpr Duration kReaderHeartbeatInterval = 1s;
  /// Longer than the hold of an ordinary checkpoint, so that frequent checkpoints cannot postpone a launch for ever.
  static constexpr Duration kLaunchCheckLifetime = 5s;

  /// `record` is valid. The job does nothing until `advance_job`.
  Job(wire::Messenger& messenger, Clock& clock, JobCluster& cluster, HomeState& home, wire::JobRecordT record,
      wire::JobRuntimeT runtime);

  const wire::JobRecordT& get_record() const { return record_; }
  const OutputLog& get_output() const { return output_; }
  /// The end of the output that readers may get.
  uint64_t get_readable_output_end() const { return std::min(output_.get_end_offset(), standby_.get_output_limit()); }
  /// Whether a cut can save the job as it is.
  bool is_stopped() const {
    return runtime_.is_stopped && !start_timer_.is_pending() && !callback_timer_.is_pending() && !must_close_files() &&
           !must_save_again();
  }
  /// Whether a checkpoint need not wait for the job, because it has run without reading or changing the space.
  bool can_save_as_unstarted() const;
  /// Empty unless this is an MPI job that has stopped after a save that failed.
  std::string describe_failed_save() const;
  StepTiming get_step_timing() const { return step_timer_.estimate_timing(clock_.now()); }
  bool is_assigning() const { return is_placing_ || is_assigning_; }
  /// Unlike the summary of the record, it includes the measured speed.
  wire::JobSummaryT get_summary() const;
  Future<wire::ListTasksReplyT> list_tasks() { return placer_.list_tasks(get_hosts()); }
  /// The nodes that may have a process of the job, in ascending order.
  std::vector<NodeId> get_hosts() const;
  /// The hosts with a task that has not exited.
  std::vector<NodeId> list_working_hosts() const;
  /// Gives up the idle hosts that a drop has removed from the job's location.
  void remove_lost_hosts();
  /// Whether the job has a host that is not among the ascending `nodes`.
  bool has_host_outside(const std::vector<NodeId>& nodes) const;

  /// Takes the next action that the job's state and the HomeState call for. Call it whenever the latter changes.
  void advance_job();

  /// Kills the processes, then leaves the job failed. Does nothing if it has failed or is done.
  void fail_job(std::string reason);
  /// Requires a job that is done or failed.
  void mark_removed() { record_.is_removed = true; }
  void request_pause();
  bool is_pause_requested() const { return runtime_.is_pause_requested; }
  /// Whether the processes are being ended for a pause, which can then not be withdrawn.
  bool is_pausing() const { return runtime_.next_state == wire::JobState::kPaused; }
  void withdraw_pause();
  /// Requires a paused job. With `must_accept_program`, it runs whichever program files its hosts have.
  void resume_job(bool must_accept_program = false);
  /// Whether the job is paused until a node has its program. It then resumes by itself.
  bool is_awaiting_program() const {
    return record_.state == wire::JobState::kPaused && record_.blocking_node != NodeId::kNone;
  }
  void request_rebalance();

  /// Whether `request` is this job's command in a later allocation, and no other allocation still runs the job. For a
  /// job that has finished: whether it is a requeued command, or the first that can report the result.
  bool can_continue_as(const wire::RunJobRequestT& request) const;
  /// Resumes an unfinished job on the nodes of that request. Fails with kUnavailable if the caller must try again.
  Result<> continue_in_allocation(wire::RunJobRequestT request);
  /// Fails if `attachment_id` is that of a command which a later one has replaced.
  Result<> check_attachment(uint64_t attachment_id) const;
  /// Handles a request of the attached reader, which has consumed the output before `cursor`.
  void handle_reader_request(uint64_t attachment_id, uint64_t cursor);
  void mark_command_interrupted() { record_.is_command_interrupted = true; }
  /// For `floe resume`: the job no longer waits for the command of its allocation, unless that still runs.
  void detach_command();
  /// Pauses a restored job of an allocation, which may have ended since the cut, until its command confirms or replaces
  /// it.
  static void await_command(wire::JobRecordT& record);

  /// Unknown for a job that was loaded from a cut.
  const std::optional<TimePoint>& get_creation_time() const { return creation_time_; }
  /// Adds to `JobRecord.applied_request_ids`. With `supersedes_earlier`, the ids that are there become superseded.
  void record_request(uint64_t request_id, bool supersedes_earlier);

  void handle_arrival(NodeId host, wire::BarrierArrivalT arrival);
  void handle_progress(NodeId host, wire::ProgressReportT report);
  /// Completes once `report` may be acknowledged.
  Future<> handle_report(NodeId host, const wire::TaskReportT& report);

  /// Records that the attached reader is connected, and has consumed the output before `cursor`.
  void advance_reader(uint64_t cursor);
  void set_reader_connected(bool is_connected);

  /// Records the sizes of the append-only files for the `capture_record` that follows. Never fails.
  Future<> measure_files(Duration timeout);
  /// Fixes the FileVersion for that `capture_record`, or learns which files are still open. Never fails.
  Future<> prepare_file_capture(Duration timeout);
  /// Has the hosts delete the logs that no retained cut needs.
  void expire_undo_logs();
  /// The files whose buffers that capture may lack.
  std::vector<std::string> list_unflushed_files() const;
  /// Records the versions of the files that a restore will truncate. No job may start before it completes. Never fails.
  Future<> observe_restored_files();
  void apply_stop_sizes(const wire::StoreStopSizesRequestT& sizes) { raise_converted_sizes(record_, sizes); }
  /// Returns the record from which a restore continues.
  wire::JobRecordT capture_record(size_t max_output_size) const;
  /// Completes once the cluster record names the job's hosts, and shows that the job has changed.
  Future<> record_location();
  /// Completes once an automatic rollback would keep the job in its present state.
  Future<> record_state();

  // For the hand-over to another home.

  /// Requests a hand-over if the job has a better home. Call it whenever the members or the HomeState change.
  void update_home_candidates();
  /// Returns kNone if this node is among the job's best homes.
  NodeId choose_next_home();
  /// Whether a hand-over is due, and has not failed repeatedly.
  bool is_hand_over_expected() const;
  /// Each failure selects another of the best homes.
  void set_failed_hand_over_count(uint32_t count);
  bool can_export() const { return !is_assigning() && draining_hosts_.empty() && !standby_.is_active(); }
  /// Returns the request that makes `home` the job's home, unless its location changes first.
  wire::RecordJobLocationRequestT make_location_request(NodeId home);
  /// Returns the job for its next home. Requires `can_export()`. The caller then destroys this object.
  wire::AdoptJobRequestT export_job(uint64_t output_offset);
  void drop_old_output(size_t max_size) { output_.drop_old_chunks(max_size); }
  OutputLog take_output() { return std::move(output_); }
  /// Makes the hosts report to this home, and bypass the finished hosts.
  void redirect_hosts();
  /// Sends the last release again. A host that has it ignores it.
  void repeat_last_release();

 private:
  enum class LimitState : uint8_t {
    kUnsent,    ///< This home has sent no limit since the last stop.
    kRunning,   ///< The limit follows the slowest task.
    kProbing,   ///< No task may begin a step, until every host has reported which steps have begun.
    kStopping,  ///< The limit is the step at which the job will stop.
  };

  // job.cc: the life cycle.
  bool is_ending() const { return runtime_.next_state != wire::JobState::kRunning; }
  bool must_stop() const;
  /// A process that is exiting can be neither saved nor moved, and it may be waiting for the other tasks.
  bool can_stop() const { return !has_task_with(wire::TaskProgress::kExiting); }
  /// At a boundary: whether to withhold the next step, so that the job can stop once a process has exited. The wait is
  /// bounded, and is repeated only after another task is done.
  bool must_await_exit();
  void stop_job(bool is_yielded);
  Future<> run_cut_callbacks(bool must_start);
  void record_done_task(uint32_t task_index);
  void advance_running_job();
  void advance_stopped_job();
  void enter_next_state();
  /// Enters kDone or kFailed once that is recorded, so that no automatic rollback reruns a job whose end was reported.
  Future<> finish_job();
  /// Whether a stopped job must wait for its starting processes or its cut callbacks before its next action.
  bool is_awaiting_processes() const;
  Future<> acknowledge_report();
  void handle_event(const wire::TaskEventT& event);
  bool has_task_with(wire::TaskProgress progress) const;
  wire::JobRecordT copy_record(size_t max_output_size, uint64_t output_offset = 0) const;
  wire::AdoptJobRequestT copy_job(uint64_t output_offset) const;

  // job_location.cc: the job's entry in the cluster record.
  /// The hosts that the cluster record must name.
  std::vector<NodeId> list_needed_hosts() const;
  /// Fails with kConflict if a host is not active, or another node is the job's home.
  Future<> try_record_location();
  /// The hosts with a task whose progress is `max_progress` or an earlier one.
  std::vector<NodeId> list_task_hosts(wire::TaskProgress max_progress) const;
  /// Empty if this node is among the job's best homes.
  std::vector<NodeId> list_home_candidates() const;
  /// Whether a job without hosts defers its start and its recording, so that it never depends on this node.
  bool is_awaiting_new_home() const;

  // job_hosts.cc: idle, lost and finished hosts.
  bool is_host(NodeId node) const { return hosts_.contains(node) || std::ranges::count(draining_hosts_, node) > 0; }
  /// As `call_until_served`, but completes with an empty Reply once `host` has been lost.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call_host(NodeId host, Request request) {
    while (is_host(host)) {
      Future<Reply> call = supervise_future(*this, messenger_.call<Reply>(host, request, kForever),
                                            std::bind_front(&Job::poll_host_loss, this, host));
      Result<Reply> result = co_await call.as_result();
      if (!result.has_error(ErrorCode::kUnavailable)) {
        co_return result;
      }
      co_await sleep_for(clock_, kJobRetryDelay);
    }
    co_return Reply();
  }
  /// Fails with kUnavailable if `host` has been lost, and otherwise completes after a delay.
  Future<> poll_host_loss(NodeId host);
  /// Whether a task that is not done is placed on a lost host.
  bool has_unhosted_task() const;
  /// Succeeds once the job's location names the ascending `hosts`, and those that are not active have answered. They
  /// remain `planned_hosts_`. With `must_activate`, they are recorded as active, and the caller makes them so or not.
  Future<> record_hosts(std::vector<NodeId> hosts, bool must_activate);
  void add_active_hosts(const std::vector<NodeId>& hosts);
  /// Makes the working hosts active, for the next release.
  Future<> activate_hosts();
  void schedule_finished_host_check();
  /// Gives up the idle hosts whose tasks have all exited, also in mid-step.
  Future<> release_finished_hosts();
  /// Removes the ascending `hosts` from the present round, and from all later ones.
  void bypass_finished_hosts(const std::vector<NodeId>& hosts);

  // job_standby.cc: the copy on a host.
  StandbyLink::Hooks make_standby_hooks();
  bool can_take_over(NodeId host) const;
  NodeId select_standby() const;
  Future<> record_standby();
  wire::StoreJobCopyRequestT copy_for_standby(uint64_t output_offset) const;
  template <typename Message>
  void send_to_host(NodeId host, const Message& message) {
    if (standby_.is_active()) {
      standby_.run_effect([this, host, message] { messenger_.send(host, message); });
    } else {
      messenger_.send(host, message);
    }
  }

  // job_reader.cc: backpressure from the attached reader.
  bool is_output_blocked() const;
  void notify_if_output_unblocked();
  /// Completes once the tasks need not wait for the attached reader.
  Future<> wait_for_reader();

  // job_allocation.cc: jobs under a batch scheduler.
  /// Pauses such a job unless its attached reader returns soon.
  void pause_without_reader();
  /// Undoes that.
  void resume_with_reader();
  /// Makes that pause final.
  void clear_allocation_reason();
  /// For a change of the allocation that no command would repeat after a rollback.
  void request_checkpoint_before_launch();

  // job_barrier.cc: rounds.
  void start_round();
  void release_round(bool is_collective, std::span<const wire::NeighborEdge> neighbor_edges = {});
  /// Sends the last release directly to `host`, which ignores it if its relay has forwarded it.
  void repeat_relayed_release(NodeId host);
  void release_stopped_job();
  /// Returns whether it failed the job.
  bool fail_if_mismatched(const ArrivalSet& arrivals);
  void complete_round();
  void complete_step();

  // job_steps.cc: the step limit and yields.
  bool has_step_limit() const { return runtime_.has_neighbors || hosts_.size() + runtime_.finished_hosts.size() == 1; }
  void advance_step_index(uint64_t step_index);
  uint64_t get_window_size() const;
  void update_step_limit();
  void stop_at_common_step(const std::optional<ProgressSummary>& summary);
  void send_step_limit(LimitState state, uint64_t step_limit);
  void send_yield_request(bool should_yield, YieldDeferral deferral = {});
  /// As in YieldSchedule.
  bool defer_yield_request();
  void stop_if_yielded();

  // job_stop_times.cc: what the status must know of the time that the job needs to stop.
  /// From the last report of each host, or else from the record.
  wire::StopEstimate get_stop_estimate() const;
  void record_exit_need(bool needs_exit);
  void add_stop_times(wire::JobSummaryT& summary) const;

  // job_assignment.cc: placement.
  void set_hosts(const std::vector<NodeId>& hosts);
  void build_barrier_tree();
  /// The nodes of the planned placement, in ascending order.
  std::vector<NodeId> list_planned_hosts() const;
  /// Returns whether the cluster record names every node of the planned placement.
  Future<bool> record_planned_hosts();
  Future<> place_job();
  /// Sends the placement in the record to the old and the new hosts. An ending job has no new hosts.
  /// The processes of `closing_tasks` end, and are replaced before the next release.
  Future<> assign_hosts(std::vector<uint32_t> closing_tasks = {});
  /// Whether new processes continue tasks that have all called floe_run_task before, as after a restore or a pause.
  bool is_relaunching() const;
  /// Starts the new processes of moved or relaunched tasks while the job stays stopped, so that a freeze finds it at
  /// its boundary, and a failure to start after a move loses no work.
  Future<> start_moved_tasks();
  /// For tasks that have not moved. It has no timeout, since their start may read any number of pages from the disks.
  Future<> relaunch_tasks(NodeId host, wire::StartTasksRequestT request);
  /// Removes from `runtime_.streaming_nodes`, or else `fetching_nodes`, those that have few pages left or do not
  /// answer. A step that waits for many pages could not end in time for a freeze.
  Future<> wait_for_moved_pages();
  /// Places the tasks again, without the excluded nodes, or else pauses the job with `reason`.
  void retry_placement(const std::string& reason);

  // job_program.cc: the check that a new process runs the program that the job has run so far.
  /// Returns what `node` sees, with each digest as "SHA256 PATH".
  Future<wire::InspectFilesReplyT> inspect_files(NodeId node);
  Result<> check_files_accepted(NodeId node, const wire::InspectFilesReplyT& files) const;
  /// Starts to pause the job if a node of `hosts` cannot reach the program or has another. Never fails.
  Future<> check_program(std::vector<NodeId> hosts);
  Future<> wait_for_program();
  /// Fails if a new process could not start on one of `hosts`.
  Future<> check_hosts(std::vector<NodeId> hosts, Duration timeout);
  /// A JobPlacer::MoveRequester. A job whose program has been rebuilt keeps its processes, since a move would pause it.
  Future<> request_move(std::vector<NodeId> hosts);

  // job_files.cc: the files that the job has declared as append-only.
  struct FileSurvey {
    /// One for each of the `append_files`.
    std::vector<FileViews> files;
    /// Why a host gave no status, or empty.
    std::string failure;
  };
  /// The job's hosts, or else those that it last had, or else this node.
  std::vector<NodeId> list_file_hosts() const;
  enum class FileAction : uint8_t { kMeasure, kRebuild, kRebuildOrTruncate };
  Future<FileSurvey> survey_files(std::vector<NodeId> hosts, FileAction action, Duration timeout);
  /// Whether a file that must be truncated has not been reachable since the restore.
  bool has_unseen_file() const;
  Future<> observe_unseen_files(std::vector<NodeId> hosts, Duration timeout);
  Future<> poll_unseen_files();
  /// Records how the files end now that every task is done. Never fails.
  Future<> measure_final_files();
  /// For a job that is done: puts back the records that the restore of an earlier cut has removed. Never fails.
  Future<> rebuild_final_files();
  Future<> publish_restored_files();
  /// Runs `check_program`, and then the truncation that a restore calls for. Starts to pause the job if either fails.
  Future<> prepare_launch(std::vector<NodeId> hosts);

  // job_file_versions.cc: all other files that tasks write.
  /// Whether the processes that had files open have ended since tasks last ran or started.
  enum class FileClosing : uint8_t { kNotDone, kDone, kSkipped };
  FileVersion get_write_version() const;
  void handle_file_event(const wire::TaskEventT& event);
  /// Whether a cut must wait for `close_files`, or for processes that are exiting.
  bool must_close_files() const;
  Future<wire::ListOpenFilesReplyT> list_open_files(bool must_flush, Duration timeout);
  /// Ends the processes that have files open.
  Future<> close_files();
  void capture_file_version(wire::JobRecordT& record) const;

  // job_file_rollback.cc: the application of the undo logs.
  wire::RollBackFilesRequestT make_rollback_request() const;
  /// Fails, with the reason for the job's pause, if `node` does not find all of the logs.
  Future<> check_undo_logs(NodeId node);
  /// Starts to pause the job unless the rollback is exact. Never fails.
  Future<> roll_back_files_for_launch(std::vector<NodeId> hosts, bool accepts_missing_logs);
  /// It has no timeout, since a rollback that took effect after the launch would remove new records.
  Future<wire::RollBackFilesReplyT> roll_back_files(std::vector<NodeId> hosts, wire::RollBackFilesRequestT request);
  /// Returns the merged replies.
  Future<wire::RollBackFilesReplyT> apply_undo_logs(std::vector<NodeId> hosts, wire::RollBackFilesRequestT request);
  /// For a job that has ended: undoes the rollback to an earlier cut. Never fails.
  Future<> roll_back_final_files();
  /// Repeats that once the index of the undo logs is mounted. Polls while an earlier cut of the job is retained.
  Future<> wait_for_final_logs();

  // job_saves.cc: MPI jobs.
  /// The version of a cut or a rollback at this time.
  FileVersion get_file_version() const;
  wire::SaveOutcome get_stop_outcome() const;
  /// Whether the ranks have run, or have written files, since the job's last completed save.
  bool is_past_save() const;
  /// Whether a stopped job loses no work if its processes end.
  bool can_end_processes() const;
  /// As in YieldRequest.
  bool may_ranks_continue() const;
  /// Whether the job has stopped for a checkpoint, its ranks have continued, and a freeze now needs a later save.
  bool must_save_again() const;
  void handle_save_event(const wire::TaskEventT& event);
  /// Called at the end of each step.
  void end_save_attempt();
  /// Removes the output since the last save of ranks that have ended.
  void truncate_output();
  /// Adds to the last save what the filters of its ranks have written as they ended.
  void extend_saved_output();
  /// Whether the ranks must wait for `measure_saved_files`, which gives later cuts the sizes of the append-only files.
  bool must_measure_saved_files() const;
  Future<> measure_saved_files();
  void capture_saves(wire::JobRecordT& record) const;
  /// Called when the record may come from a cut.
  void load_saves();

  wire::Messenger& messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  HomeState& home_;
  /// Its `output` is null.
  std::optional<TimePoint> creation_time_;
  wire::JobRecordT record_;
  OutputLog output_;
  /// Its `hosts` are empty.
  wire::JobRuntimeT runtime_;
  /// The sequence of the last TaskReport from each host.
  absl::btree_map<NodeId, uint64_t> hosts_;
  /// Whether `place_job` waits for the survey that precedes an assignment, or `activate_hosts` runs.
  bool is_placing_ = false;
  bool is_assigning_ = false;
  /// That assignment changes no host and no file, so another home can begin it again.
  bool is_assignment_repeatable_ = false;
  uint64_t assignment_count_ = 0;
  /// Until then the processes may start without another `prepare_launch`. A freeze resets it.
  std::optional<TimePoint> launch_check_expiry_;
  /// Whether `start_moved_tasks` runs for the latest assignment.
  bool is_starting_tasks_ = false;
  /// Pending while a cut, a pause or another move waits for `start_moved_tasks`.
  Timer start_timer_{clock_};
  bool is_awaiting_pages_ = false;
  bool is_finishing_ = false;
  AsyncMutex state_recording_mutex_;
  AsyncMutex location_mutex_;
  uint32_t pending_recording_count_ = 0;
  /// The hosts of the placement that is being recorded or assigned.
  std::vector<NodeId> planned_hosts_;
  /// Whether `planned_hosts_` are being recorded as active.
  bool is_activating_ = false;
  /// The hosts that `release_finished_hosts` is giving up.
  std::vector<NodeId> draining_hosts_;
  /// Held by an assignment and by `release_finished_hosts`.
  AsyncMutex host_mutex_;
  Timer finished_host_timer_{clock_};
  std::vector<NodeId> home_candidates_;
  uint32_t failed_hand_over_count_ = 0;
  bool is_reader_connected_ = false;
  Timer reader_timer_;
  Timer allocation_timer_{clock_};
  Condition output_unblocked_;
  bool is_checkpoint_started_ = false;
  bool is_polling_program_ = false;
  uint64_t measurement_count_ = 0;
  bool is_polling_unseen_files_ = false;
  FileClosing file_closing_ = FileClosing::kNotDone;
  bool is_listing_files_ = false;
  /// The files of the processes that were killed in this stop, and those that were open at the last capture.
  std::vector<std::string> unflushed_files_;
  std::vector<std::string> open_files_;
  /// As in OpenFiles, at the last capture.
  bool may_have_buffers_ = false;
  /// The `first_version` and `is_final` of the last ExpireUndoLogsRequest.
  std::pair<FileVersion, bool> last_log_expiry_;
  /// The task that was done in the highest step. No collective of that step may wait for it.
  std::optional<uint32_t> last_done_task_;
  bool is_awaiting_callbacks_ = false;
  /// Pending while a cut waits for the cut callbacks.
  Timer callback_timer_{clock_};
  Timer exit_timer_{clock_};
  /// The length of the last wait of `must_await_exit` since the job was stopped.
  Duration exit_timeout_{};
  bool has_unawaited_exit_ = true;
  /// All tasks have ended the step, and `complete_step` waits for `must_await_exit`.
  bool is_step_end_pending_ = false;

  /// Pending while a move or a pause must not ask for another save.
  Timer save_retry_timer_{clock_};
  bool is_first_save_requested_ = false;
  bool is_measuring_save_ = false;
  std::optional<uint64_t> measured_save_round_;
  /// In steps per second, between the last two reports.
  double rank_step_rate_ = 0;

  /// The last host of each child's subtree, which is a range of the ascending hosts.
  absl::btree_map<NodeId, NodeId> last_host_by_child_;
  /// In the order of their arrivals in the last round.
  std::vector<NodeId> children_;
  absl::btree_set<NodeId> awaited_children_;
  ArrivalSet arrivals_;

  TimePoint release_time_ = clock_.now();
  /// When this home got the job, or last learned that a step had ended.
  TimePoint progress_time_ = clock_.now();
  uint64_t release_step_index_ = record_.step_index;
  StepTimer step_timer_;
  /// Those that the hosts have reported since the last assignment.
  absl::btree_map<NodeId, wire::StopEstimate> stop_estimates_;
  YieldSchedule yield_schedule_;
  ProgressTable progress_;
  JobPlacer placer_;
  StepWindow step_window_;
  LimitState limit_state_ = LimitState::kUnsent;
  uint64_t step_limit_ = 0;
  StandbyLink standby_{messenger_, clock_, make_standby_hooks()};
};

}  // namespace floe
