#pragma once

#include <memory>
#include <optional>
#include <set>

#include "env/task_launcher.h"
#include "jobs/host/report_queue.h"
#include "jobs/job_cluster.h"
#include "sync/task_segment.h"

namespace floe {

/// One task on its host: its process, and the requests of that process.
class LocalTask {
 public:
  /// How long a process that was told to stop may take to exit before it is killed.
  static constexpr Duration kExitTimeout = 2s;
  /// The same for one that has files open, from its last write to a file.
  static constexpr Duration kFileClosingTimeout = 10s;
  /// Bounds the exit of a process whose threads never stop writing.
  static constexpr Duration kMaxFileClosingTime = 60s;

  /// `token` identifies the process in its requests. `cluster` and `reports` outlive this object.
  LocalTask(Clock& clock, const JobCluster& cluster, ReportQueue& reports, NodeId node, const wire::AssignedTask& task,
            uint64_t token)
      : clock_(clock),
        cluster_(cluster),
        reports_(reports),
        kill_timer_(clock),
        event_timer_(clock),
        node_(node),
        index_(task.index()),
        token_(token),
        has_started_(task.has_started()) {}

  uint32_t get_index() const { return index_; }
  uint64_t get_token() const { return token_; }

  /// Starts the process. `on_exit` runs once it has exited and that is reported, and may destroy this object.
  /// Returns false, after reporting the failure, if it cannot be started. `request` and `files` outlive this object.
  bool launch_process(TaskLauncher& launcher, uint64_t job_id, const wire::RunJobRequestT& request,
                      const FileObservation& files, uint32_t local_task_count, Callback on_exit);
  /// Completes once the process has called floe_run_task, where it then waits for `admit_process`. If it fails before
  /// that, so does the future, with kConflict, and the home gets no report. Call it before `launch_process`.
  Future<> wait_for_start();
  bool is_launched() const { return process_ != nullptr; }
  /// Whether the process is inside floe_run_task.
  bool is_stepping() const { return stage_ == Stage::kStepping; }
  /// Reports the output and the FileEvents so far.
  void drain_output();
  /// The `hash_bytes` of the path of each kContinuable event that it has reported.
  const std::set<uint64_t>& get_continued_files() const { return continued_files_; }
  /// Also ends the withholding of a continued rank's output.
  void set_file_version(FileVersion version);
  /// Empty unless the task has begun its steps and may run another. `will_end_process`: the caller ends the process
  /// for any unflushed file, so a presumed flush does not count.
  OpenFiles list_open_files(bool will_end_process = false) const;
  /// Asks the process, which is between two steps, to flush its open files.
  void start_flush();
  void record_flush(wire::ReportFlushedFilesRequestT report);
  /// False after kFileClosingTimeout.
  bool is_flushing() const { return flush_deadline_ && clock_.now() < *flush_deadline_ && is_stepping() && !join_; }
  /// Ends the process because the task leaves this node. Its exit status is ignored.
  void retire_process(bool must_kill);

  /// Gives the task its slot in the segment of a new assignment.
  void assign_slot(std::shared_ptr<const TaskSegment> segment, const wire::AssignedTask& task);
  Future<wire::JoinGroupReplyT> handle_join_request(ClientId client, wire::JoinGroupRequestT request);
  /// The request whose reply the process waits for, or null.
  const wire::JoinGroupRequestT* find_join_request() const { return join_ ? &join_->request : nullptr; }
  /// Replies to that request, which lets the process run.
  void admit_process(std::span<const uint32_t> neighbors, bool has_remote_neighbor,
                     const std::vector<uint32_t>& leader_tasks);
  /// The connection on which the process has joined.
  std::optional<ClientId> get_client() const { return client_; }
  Future<> handle_end_request(const std::string& failure_cause);
  Future<> handle_drain_request(bool must_reach_home);
  Future<> report_connection();
  Future<wire::ReportRanksReplyT> handle_rank_report(const wire::ReportRanksRequestT& report, bool may_ranks_continue);
  // As in the last such report.
  Duration get_save_delay() const { return save_delay_; }
  std::optional<uint64_t> get_save_bytes() const { return save_bytes_; }

  /// Does nothing if the process has set no cut callback.
  void start_cut_callback();
  void end_cut_callback(bool has_failed) {
    is_in_cut_callback_ = false;
    has_callback_failed_ = has_failed;
  }
  bool is_in_cut_callback() const { return is_in_cut_callback_; }

  /// Whether the task may run another step.
  bool is_active() const { return stage_ == Stage::kStarting || stage_ == Stage::kStepping; }
  /// How long the process has run since its last step. Its job cannot stop until it exits.
  Duration get_exit_delay() const { return stage_ == Stage::kDone ? clock_.now() - done_time_ : Duration(); }

 private:
  enum class Stage : uint8_t { kStarting, kStepping, kDone, kFailed, kRetired };
  struct PendingJoin {
    wire::JoinGroupRequestT request;
    Promise<wire::JoinGroupReplyT> reply;
  };

  struct WithheldOutput {
    std::vector<wire::OutputChunkT> chunks;
    size_t byte_count = 0;
    Condition released;
  };

  /// The last step that the task has begun, or its assigned step.
  uint64_t get_step_index() const;
  void mark_joined();
  void mark_done();
  bool has_open_dataset() const;
  /// Whether the last report of the process has `path` as flushed or presumably flushed.
  bool has_flushed_file(const std::string& path) const;
  wire::JoinGroupReplyT stop_process();
  /// `idle_time` has passed since the last write to a file.
  void start_kill_timer(Duration idle_time = {});
  void report_output(bool is_stderr, std::string_view text);
  void release_withheld_output();
  void report_file_events();
  /// A process whose call is refused reaches no step boundary, at which its events would be reported.
  void poll_file_events();
  void report_exit(ExitStatus status);
  void report_failure(std::string_view cause);
  /// Lets the observer of the process's files read the step index in `segment_`.
  void update_step_reader();

  Clock& clock_;
  const JobCluster& cluster_;
  ReportQueue& reports_;
  Timer kill_timer_;
  Timer event_timer_;
  NodeId node_;
  uint32_t index_;
  uint64_t token_;
  /// Whether any process of the task has called floe_run_task.
  bool has_started_;
  bool is_relaunched_ = false;
  Stage stage_ = Stage::kStarting;
  std::shared_ptr<const TaskSegment> segment_;
  wire::AssignedTask assignment_;
  std::optional<ClientId> client_;
  bool has_cut_callback_ = false;
  bool is_in_cut_callback_ = false;
  bool has_callback_failed_ = false;
  bool is_restartable_ = false;
  /// The process may have run a step.
  bool is_admitted_ = false;
  wire::ReportFlushedFilesRequestT flush_report_;
  /// Set while the process owes a report.
  std::optional<TimePoint> flush_deadline_;
  uint32_t timeout_count_ = 0;
  bool has_reported_dataset_ = false;
  std::set<uint64_t> continued_files_;
  /// Where a NetCDF dataset that has no descriptor is assumed to be.
  std::string working_directory_;
  /// The files that a retired process may not have closed yet.
  OpenFiles closing_files_;
  /// The process is the agent of an MPI rank.
  bool is_rank_ = false;
  Duration save_delay_{};
  std::optional<uint64_t> save_bytes_;
  std::optional<uint64_t> reported_rank_step_;
  /// The version under which the process's writes were logged at its launch, or at the last release.
  FileVersion file_version_ = 0;
  /// Set from when the rank has continued past a save until the next step, since the cut of that save must not hold it.
  std::optional<WithheldOutput> withheld_output_;
  TimePoint done_time_;
  std::optional<Promise<>> start_reply_;
  std::optional<PendingJoin> join_;
  std::unique_ptr<TaskProcess> process_;
};

}  // namespace floe
