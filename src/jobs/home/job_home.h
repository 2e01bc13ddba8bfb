#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "jobs/home/job.h"
#include "jobs/record/output_staging.h"

namespace floe {

/// The jobs whose home is this node. JobService documents the public functions that have the names of its own.
///
/// A forwarded request that this node cannot serve yet, or no longer, fails with kUnavailable, or with kDisconnected
/// once it has begun to take effect. The sender repeats it, so no queue of requests builds up here.
class JobHome : public AsyncScope {
 public:
  /// Beyond this, a new job replaces the oldest finished one.
  static constexpr size_t kMaxJobCount = 128;
  /// The same for the jobs of all homes, whose locations must fit in the cluster record.
  static constexpr size_t kMaxClusterJobCount = 8192;
  /// How long a ControlJobRequest waits for its effect before the sender must repeat it.
  static constexpr Duration kControlWaitTimeout = 2s;

  JobHome(wire::Router& router, JobCluster& cluster, Generation generation);

  Future<std::vector<std::string>> hold_jobs(Duration timeout, GroupScope groups);
  std::map<std::string, StepTiming> list_step_timings(const GroupScope& groups) const;
  std::vector<std::string> list_failed_saves(const GroupScope& groups) const;
  void release_jobs();
  void set_hold_scope(std::vector<std::string> names, std::vector<std::string> groups);
  Future<> measure_files(Duration timeout, GroupScope groups);
  JobCapture capture_jobs(uint64_t max_output_bytes, const GroupScope& groups) const;
  uint64_t sum_output_bytes() const;
  uint64_t sum_record_bytes() const;
  void limit_finished_output(uint64_t max_bytes);
  void set_locked(bool is_locked);
  Future<> restore_jobs(Buffer snapshot, bool is_paused, std::optional<std::vector<std::string>> names);
  bool end_group(const std::string& group);
  void handle_cluster_change();
  Future<> wait_for_hand_overs();
  void request_rebalance();
  std::vector<wire::JobSummaryT> list_jobs() const;

  /// Completes once the job has no better home than this node or has moved there, or after a timeout.
  Future<> wait_for_departure(uint64_t job_id);

  void handle_arrival(NodeId host, wire::BarrierArrivalT arrival);
  /// Discards this node's copies, as a standby, of the jobs of which it is no longer a host.
  void discard_job_copies(Function<bool(uint64_t job_id)> is_hosted);

 private:
  struct JobCopy {
    /// The `location_version` and the `sequence` of its request.
    std::pair<uint64_t, uint64_t> version;
    wire::AdoptJobRequestT job;
    OutputLog output;
  };

  // job_home_requests.cc: the requests of users.
  Future<wire::JobSummaryT> create_job(wire::CreateJobRequestT request);
  /// Returns the summary of `job` once its change is recorded, or kDisconnected if the job leaves this home first.
  Future<wire::JobSummaryT> confirm_job(Job& job);
  /// Removes the oldest finished job if this home or the cluster has its limit of jobs.
  Result<> make_room_for_job();
  uint64_t get_next_creation_index() const;
  Future<wire::JobSummaryT> control_job(wire::ControlJobRequestT request);
  /// Fails with kConflict if the caller of `request` has gone, or if the job was created after the request was made.
  Future<> confirm_control_request(wire::ControlJobRequestT request);
  Future<wire::WatchJobReplyT> watch_job(wire::WatchJobRequestT request);
  Future<wire::ListTasksReplyT> list_tasks(std::string name);
  /// For a job that this node does not have. It always fails: with kNotFound if no node has the job.
  Future<> explain_absence(std::string name);
  Result<> check_accepting(const std::string& name) const;

  // job_hand_over.cc: moves between homes.
  void request_hand_over(const std::string& name);
  /// Repeats `hand_over_job` until the job has left, or has no better home.
  Future<> move_job(std::string name);
  /// May succeed without moving the job, if its best homes have changed meanwhile.
  Future<> hand_over_job(std::string name, NodeId next_home);
  Future<> send_job(wire::HandOverJobRequestT request, std::vector<NodeId> hosts, Duration timeout);
  /// Completes once this node's record shows who has the job, and `location` can no longer change that.
  Future<> resolve_hand_over(wire::RecordJobLocationRequestT location, bool is_acknowledged);
  Future<> take_over_job(NodeId previous_home, wire::HandOverJobRequestT request);
  void resume_job(wire::AdoptJobRequestT request, bool is_changed);
  /// Erases a finished job and its location.
  Future<> remove_job(std::string name);
  /// Deletes the removed jobs that alone keep a group in existence.
  void delete_removed_jobs();

  // job_standby.cc: this node as a standby.
  Result<> store_job_copy(NodeId home, wire::StoreJobCopyRequestT request);
  Result<> resume_job_copies(const std::vector<std::string>& names);

  bool is_recorded_home(const std::string& name) const;
  /// Whether the group of the job has been rolled back since `record` was created or restored.
  bool is_rolled_back(const wire::JobRecordT& record) const;
  static Result<> validate_adoption(const wire::AdoptJobRequestT& request);
  Job* find_job(const std::string& name) const;
  Job* find_job_by_id(uint64_t job_id) const;
  Job& add_job(wire::JobRecordT record, wire::JobRuntimeT runtime);
  void advance_jobs();
  Future<> adopt_job(wire::AdoptJobRequestT request);
  /// Completes when a job changes, at `deadline`, or spuriously.
  Future<> wait_for_change(TimePoint deadline);

  wire::Messenger messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  HomeState state_;
  /// By name.
  absl::btree_map<std::string, std::unique_ptr<Job>> jobs_;
  /// By job id, for the jobs of every home.
  absl::btree_map<uint64_t, wire::StoreRestoredFilesRequestT> restored_files_;
  std::vector<wire::StoreStopSizesRequestT> stop_sizes_;
  /// By job id.
  std::map<uint64_t, JobCopy> job_copies_;
  StagedOutputs staged_outputs_{clock_};
  /// The jobs for which `move_job` runs.
  absl::btree_set<std::string> moving_names_;
  /// The jobs that are not in `jobs_`, and whose location this node is changing or has offered to another.
  absl::btree_set<std::string> jobs_in_transit_;
  Condition stop_requested_;
};

}  // namespace floe
