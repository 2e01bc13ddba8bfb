#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>

#include "jobs/host/channel_table.h"
#include "jobs/host/collective_exchange.h"
#include "jobs/host/local_task.h"
#include "jobs/host/progress_reporter.h"
#include "jobs/job_cluster.h"

namespace floe {

/// The tasks of one job on one node, and that node's vertex of the job's barrier tree.
///
/// The job advances in rounds. A BarrierRelease from the parent starts one. Once every local task has ended its step,
/// waits in a collective or is done, and every child has arrived, the group sends one BarrierArrival to the parent.
/// It tells the home of an arrival or a position only after the home has all the earlier output and exits of its tasks.
///
/// In a job with neighbours only collectives end a round, and on a job's only host nothing does: there the tasks
/// synchronize in their TaskSegment, within the home's StepLimit. With a CollectiveExchange, collectives end no round.
class TaskGroup : public AsyncScope, private PhaseSource, private CollectiveExchange::Host {
 public:
  TaskGroup(wire::Messenger& messenger, Clock& clock, Random& random, TaskLauncher& launcher, JobCluster& cluster,
            BarrierObserver& observer, uint64_t job_id, NodeId home);
  ~TaskGroup() override;

  /// Completes once the processes of the tasks that `assignment` omits have exited, and the home has their output.
  Future<> assign_tasks(NodeId home, wire::AssignTasksRequestT assignment);
  /// Serves a StartTasksRequest, which a new home may repeat.
  Future<> start_tasks(NodeId home, FileVersion file_version);
  /// Sets those of the processes that start from now on.
  void set_mounts(const std::vector<std::string>& mounts);
  void set_continued_files(std::vector<uint64_t> hashes) { files_.continued_files = std::move(hashes); }
  /// Serves a ListOpenFilesRequest.
  Future<wire::ListOpenFilesReplyT> list_open_files(bool must_flush);
  /// Serves a RunCutCallbacksRequest.
  Future<> run_cut_callbacks(bool must_start);
  /// Serves a RedirectJob.
  void redirect_to_home(NodeId home, const std::vector<wire::FinishedHost>& finished_hosts);
  Future<> flush_output() override;
  /// Starts the round once the moves that `release` announces have arrived, or after a timeout.
  void handle_release(wire::BarrierReleaseT release);
  void handle_child_arrival(NodeId child, wire::BarrierArrivalT arrival);
  void handle_peer_arrival(NodeId peer, wire::PeerArrivalT message);
  void handle_yield_request(wire::YieldRequestT request);
  void handle_step_limit(const wire::StepLimitT& limit);
  void handle_signal(NodeId peer, const wire::NeighborSignalT& signal);
  void handle_channel_update(NodeId peer, const wire::ChannelUpdateT& update);
  /// Requires a task that is stepping.
  ChannelTable& get_channels() { return *channels_; }

  /// While not allowed, released tasks wait to be launched.
  void set_launch_allowed(bool is_allowed);

  /// Returns null if no local task has `token`. After passing a request to the task, call `handle_task_change`.
  LocalTask* find_task(uint64_t token) const;
  void handle_task_change();

  /// The group of the job, in the sense of `--group`.
  const std::string& get_job_group() const { return request_.group; }
  uint32_t get_task_count() const { return static_cast<uint32_t>(tasks_.size() + retired_tasks_.size()); }
  bool has_active_task() const;
  bool is_at_home() const { return reports_.get_home() == messenger_.get_self(); }
  Duration get_boundary_delay() const;
  Duration predict_boundary_wait(Duration lead_time) const;
  /// 0 unless it is an MPI job.
  uint64_t sum_save_bytes() const;
  bool is_yield_requested() const { return yield_request_ && yield_request_->should_yield; }
  /// An alarm may have followed the home's request.
  bool may_ranks_continue() const {
    return is_yield_requested() && yield_request_->may_ranks_continue && cluster_.is_holding_for_checkpoint();
  }

 private:
  /// By task index.
  using Tasks = absl::btree_map<uint32_t, std::unique_ptr<LocalTask>>;

  struct Round {
    bool have_local_tasks_arrived = false;
    bool is_local_output_flushed = false;
    absl::btree_set<NodeId> awaited_children;
    ArrivalSet arrivals;
    /// Kept for a new home.
    std::optional<wire::BarrierArrivalT> sent_arrival;
  };

  struct TaskStart : AsyncScope {
    std::optional<Result<>> result;
    Condition completed;
  };

  uint64_t get_min_phase() const override;
  uint64_t get_client_phase(ClientId client) const override;
  PeerPhase get_peer_phase(NodeId peer) const override;
  /// The time that the slowest task may need to reach the step of the fastest.
  Duration get_drift_delay() const;
  Duration get_exit_delay() const;
  /// As in BoundaryEstimator::get_delay.
  TimePoint get_yield_poll_time() const;

  Result<> create_segment(const wire::AssignTasksRequestT& assignment);
  bool is_in_cut_callback() const;
  /// Ignores a version below the present one.
  void set_file_version(FileVersion version);
  void launch_tasks();
  void admit_processes();
  void handle_task_exit(uint32_t task_index);
  /// Completes once the other hosts have this node's messages so far. Fails if one does not answer.
  Future<> drain_messages();
  /// Reports kHostFinished, unless another assignment comes first.
  Future<> finish_assignment();

  /// Increases with each round and each collective, and is the same on every host that waits in it.
  uint64_t get_barrier_number() const { return round_number_ + segment_->get_header().completed_count; }
  std::vector<NodeId> start_moves() override;
  Future<> wait_for_moves(std::span<const NodeId> move_targets) override;
  void complete_collective(ArrivalSet arrivals) override;

  void start_round(wire::BarrierReleaseT release);
  void end_collective(const wire::BarrierReleaseT& release, std::span<const wire::NeighborEdge> neighbor_edges);
  void publish_result(std::span<const double> values);
  /// Acts on the present state of the segment.
  void advance_round();
  Future<> handle_local_arrival();
  void send_arrival_if_complete();
  void send_arrival();

  /// Puts the YieldRequest and the StepLimit in force, unless they are for a round that has not reached this node yet.
  void apply_conditions();
  Future<> send_report(wire::ProgressReportT report);

  wire::Messenger& messenger_;
  Clock& clock_;
  Random& random_;
  TaskLauncher& launcher_;
  JobCluster& cluster_;
  BarrierObserver& observer_;
  uint64_t job_id_;
  wire::RunJobRequestT request_;
  FileObservation files_;
  ReportQueue reports_;
  Tasks tasks_;
  /// Tasks that have left this node, until their processes exit.
  Tasks retired_tasks_;
  /// Notified when a task has exited or has made a request.
  Condition task_changed_;
  bool is_launch_allowed_ = false;
  /// Exists from a StartTasksRequest to the next assignment.
  std::unique_ptr<TaskStart> start_;

  NodeId parent_ = NodeId::kNone;
  std::vector<NodeId> children_;
  /// The hosts that have left this assignment, and may be dead.
  absl::btree_set<NodeId> finished_hosts_;
  uint64_t assignment_round_ = 0;
  uint64_t round_number_ = 0;
  /// The last round that a release started other than by ending a collective.
  uint64_t step_round_number_ = 0;
  /// Empty from an assignment to the next release.
  std::optional<Round> round_;
  /// The release that waits for moves.
  std::optional<wire::BarrierReleaseT> delayed_release_;

  std::optional<wire::YieldRequestT> yield_request_;
  uint64_t yield_sequence_ = 0;
  wire::StepLimitT step_limit_;
  ProgressReporter::Conditions conditions_;
  BoundaryEstimator estimator_;

  /// Null if the assignment has no tasks.
  std::shared_ptr<const TaskSegment> segment_;
  /// Exists once the tasks have exchanged their declarations.
  std::optional<NeighborLinks> links_;
  std::optional<CollectiveExchange> exchange_;
  /// As in JoinGroupReply.
  std::vector<uint32_t> leader_tasks_;
  /// These two exist with `segment_`.
  std::optional<ChannelTable> channels_;
  std::optional<ProgressReporter> reporter_;
};

}  // namespace floe
