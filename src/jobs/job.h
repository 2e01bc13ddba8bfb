#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "base/async_mutex.h"
#include "jobs/append_file_record.h"
#include "jobs/arrival_set.h"
#include "jobs/job_cluster.h"
#include "jobs/job_placer.h"
#include "jobs/job_replicator.h"
#include "jobs/output_log.h"
#include "jobs/progress_table.h"
#include "jobs/step_timer.h"
#include "jobs/step_window.h"
#include "jobs/yield_schedule.h"
#include "wire/router.h"

namespace floe {

/// The conditions that apply to all the jobs of one home.
struct HomeState {
  bool is_locked = true;
  bool is_holding = false;
  /// If not empty, the hold applies only to the jobs of these names.
  std::vector<std::string> hold_scope;
  /// Notified when the output, the state or the hosts of a job change, or it stops. Not notified at each step.
  Condition changed;
  uint64_t last_replica_version = 0;

  bool is_holding_job(const std::string& name) const {
    return is_holding && (hold_scope.empty() || std::ranges::find(hold_scope, name) != hold_scope.end());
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

  /// `record` is valid. The job does nothing until `advance_job`.
  Job(wire::Messenger& messenger, Clock& clock, JobCluster& cluster, HomeState& home, wire::JobRecordT record,
      wire::JobRuntimeT runtime);

  const wire::JobRecordT& get_record() const { return record_; }
  const OutputLog& get_output() const { return output_; }
  /// Whether a cut can save the job as it is.
  bool is_stopped() const {
    return runtime_.is_stopped && !start_timer_.is_pending() && !callback_timer_.is_pending() && !must_release_host();
  }
  /// Whether a checkpoint need not wait for the job, because it has run without reading or changing the space.
  bool can_save_as_unstarted() const;
  StepTiming get_step_timing() const { return step_timer_.estimate_timing(clock_.now()); }
  bool is_assigning() const { return is_placing_ || is_assigning_; }
  /// Unlike the summary of the record, it includes the measured speed.
  wire::JobSummaryT get_summary() const;
  Future<wire::ListTasksReplyT> list_tasks() { return placer_.list_tasks(get_hosts()); }
  /// The nodes that may have a process of the job, in ascending order.
  std::vector<NodeId> get_hosts() const;
  /// Whether the job has a host that is not among the ascending `nodes`.
  bool has_host_outside(const std::vector<NodeId>& nodes) const;

  /// Takes the next action that the job's state and the HomeState call for. Call it whenever the latter changes.
  void advance_job();

  /// Kills the processes, then leaves the job failed. Does nothing if it has failed or is done.
  void fail_job(std::string reason);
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

  /// Known only on the home that created the job.
  const std::optional<TimePoint>& get_creation_time() const { return creation_time_; }
  void set_creation_time(TimePoint creation_time) { creation_time_ = creation_time; }
  /// Adds to `JobRecord.applied_request_ids`. With `supersedes_earlier`, the ids that are there become superseded.
  void record_request(uint64_t request_id, bool supersedes_earlier);

  void handle_arrival(NodeId host, wire::BarrierArrivalT arrival);
  void handle_progress(NodeId host, wire::ProgressReportT report);
  void handle_report(NodeId host, const wire::TaskReportT& report);

  /// Records that the attached reader is connected, and has consumed the output before `cursor`.
  void advance_reader(uint64_t cursor);
  void set_reader_connected(bool is_connected);
  /// Completes once the tasks need not wait for the attached reader. The reply to a TaskReport waits for this.
  Future<> wait_for_reader();
  /// The end of the output that readers may see. The next home may get what follows in another order.
  uint64_t get_replicated_output_offset() const;

  /// Records the sizes of the append-only files for the `capture_record` that follows. Never fails.
  Future<> measure_files(Duration timeout);
  /// Records the versions of the files that a restore will truncate. No job may start before it completes. Never fails.
  Future<> observe_restored_files();
  void apply_stop_sizes(const wire::StoreStopSizesRequestT& sizes) { raise_converted_sizes(record_, sizes); }
  /// Returns the record from which a restore continues.
  wire::JobRecordT capture_record(size_t max_output_size) const;
  /// Returns the job for its next home. Requires `!is_assigning()`. The caller then destroys this object.
  wire::AdoptJobRequestT export_job(uint64_t output_offset);
  /// Completes once the job, as it is now, would survive the drop of this home.
  Future<> replicate_job() { return replicator_.replicate_job(); }
  /// Completes once an automatic rollback would keep the job in its present state.
  Future<> record_state();
  /// Completes once no node that is leaving has the job's only replica.
  Future<> replace_leaving_backup() { return replicator_.needs_new_backup() ? replicate_job() : Ok{}; }
  /// Completes once the reports so far may be acknowledged.
  Future<> settle_reports();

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
  void handle_event(const wire::TaskEventT& event);
  bool has_task_with(wire::TaskProgress progress) const;
  wire::JobRecordT copy_record(size_t max_output_size, uint64_t output_offset = 0) const;
  wire::AdoptJobRequestT copy_job(uint64_t output_offset) const;
  std::vector<NodeId> list_expected_hosts() const;

  // job_repeated_output.cc: the lines that a step prints again after a restore.
  void append_task_output(const wire::TaskEventT& event);
  /// `record` repeats its step.
  void add_interrupted_lines(wire::JobRecordT& record) const;

  // job_reader.cc: backpressure from the attached reader.
  bool is_output_blocked() const;
  void notify_if_output_unblocked();

  // job_barrier.cc: rounds.
  void start_round();
  void release_round(bool is_collective, std::span<const wire::NeighborEdge> neighbor_edges = {});
  void release_stopped_job();
  /// Returns whether it failed the job.
  bool fail_if_mismatched(const ArrivalSet& arrivals);
  void complete_round();
  void complete_step();

  // job_steps.cc: the step limit and yields.
  bool has_step_limit() const { return runtime_.has_neighbors || hosts_.size() == 1; }
  void advance_step_index(uint64_t step_index);
  uint64_t get_window_size() const;
  void update_step_limit();
  void stop_at_common_step(const std::optional<ProgressSummary>& summary);
  void send_step_limit(LimitState state, uint64_t step_limit);
  void send_yield_request(bool should_yield);
  void stop_if_yielded();

  // job_assignment.cc: placement.
  void set_hosts(const std::vector<NodeId>& hosts);
  /// Whether all tasks of a host are done. The stopped job then gives that host up, so that it can be dropped.
  bool must_release_host() const;
  /// Updates `has_idle_host_` shortly, once for all the tasks that exit together.
  void schedule_idle_host_check();
  /// Returns whether each node of the planned placement answers.
  Future<bool> probe_expected_hosts();
  Future<> place_job();
  /// Sends the placement in the record to the old and the new hosts. An ending job has no new hosts.
  Future<> assign_hosts();
  /// Starts the new processes of moved tasks while the job stays stopped, so that a failure to start loses no work.
  Future<> start_moved_tasks();
  /// Removes from `runtime_.streaming_nodes` those that have few pages left to send, or do not answer. A step that
  /// waits for many pages could not end in time for a freeze.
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
  /// A JobPlacer::MoveRequester. A job whose program has been rebuilt keeps its processes, since a move would pause it.
  Future<> request_move(std::vector<NodeId> hosts);

  // job_files.cc: the files that tasks append to.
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
  /// Adds to the record's `untruncated_files` for as long as the job has hosts.
  Future<> poll_appended_files();

  wire::Messenger& messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  HomeState& home_;
  /// Its `output` is null.
  std::optional<TimePoint> creation_time_;
  wire::JobRecordT record_;
  OutputLog output_;
  /// The first lines that the tasks have printed in step `output_step_index_` since the last stop.
  std::vector<uint64_t> step_line_hashes_;
  uint64_t output_step_index_ = 0;
  /// Its `hosts` are empty.
  wire::JobRuntimeT runtime_;
  /// The sequence of the last TaskReport from each host.
  absl::btree_map<NodeId, uint64_t> hosts_;
  /// Whether `place_job` waits for the survey that precedes an assignment.
  bool is_placing_ = false;
  bool is_assigning_ = false;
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
  /// Valid while `replicator_` has a pending update.
  uint64_t replicated_output_offset_ = 0;
  bool is_reader_connected_ = false;
  Timer reader_timer_;
  Condition output_unblocked_;
  bool is_checkpoint_started_ = false;
  bool is_polling_program_ = false;
  uint64_t measurement_count_ = 0;
  bool is_polling_unseen_files_ = false;
  bool is_polling_files_ = false;
  /// The task that was done in the highest step. No collective of that step may wait for it.
  std::optional<uint32_t> last_done_task_;
  bool is_awaiting_callbacks_ = false;
  /// Pending while a cut waits for the cut callbacks.
  Timer callback_timer_{clock_};
  Timer exit_timer_{clock_};
  /// The length of the last wait of `must_await_exit` since the job was stopped.
  Duration exit_timeout_{};
  bool has_unawaited_exit_ = true;
  /// `must_release_host` has held, so the job stops at its next boundary.
  bool has_idle_host_ = false;
  Timer idle_host_timer_{clock_};
  /// All tasks have ended the step, and `complete_step` waits for `must_await_exit`.
  bool is_step_end_pending_ = false;

  /// The last host of each child's subtree, which is a range of the ascending hosts.
  absl::btree_map<NodeId, NodeId> last_host_by_child_;
  /// In the order of their arrivals in the last round.
  std::vector<NodeId> children_;
  absl::btree_set<NodeId> awaited_children_;
  ArrivalSet arrivals_;

  TimePoint release_time_ = clock_.now();
  StepTimer step_timer_;
  YieldSchedule yield_schedule_;
  ProgressTable progress_;
  JobPlacer placer_;
  StepWindow step_window_;
  LimitState limit_state_ = LimitState::kUnsent;
  uint64_t step_limit_ = 0;
  JobReplicator replicator_{messenger_,
                            clock_,
                            cluster_,
                            home_.last_replica_version,
                            record_.request->name,
                            runtime_.backup,
                            {[this] { return list_expected_hosts(); },
                             [this](uint64_t output_offset) { return copy_job(output_offset); }, record_.id, output_}};
};

}  // namespace floe
