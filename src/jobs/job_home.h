#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/async_mutex.h"
#include "jobs/job.h"
#include "jobs/output_staging.h"

namespace floe {

/// The jobs whose home is this node. JobService documents the public functions that have the names of its own.
///
/// A forwarded request that this node cannot serve yet, or no longer, fails with kUnavailable, or with kDisconnected
/// once it has begun to take effect. The sender repeats it, so no queue of requests builds up here.
class JobHome : public AsyncScope {
 public:
  /// Beyond this, a new job replaces the oldest finished one.
  static constexpr size_t kMaxJobCount = 128;
  /// How long a ControlJobRequest waits for its effect before the sender must repeat it.
  static constexpr Duration kControlWaitTimeout = 2s;

  JobHome(wire::Router& router, JobCluster& cluster, Generation generation);

  Future<std::vector<std::string>> hold_jobs(Duration timeout);
  std::map<std::string, StepTiming> list_step_timings() const;
  void release_jobs();
  void set_hold_scope(std::vector<std::string> names);
  Future<> measure_files(Duration timeout);
  JobCapture capture_jobs(uint64_t max_output_bytes) const;
  uint64_t sum_output_bytes() const;
  void set_locked(bool is_locked);
  Future<> restore_jobs(Buffer snapshot, bool is_paused, std::optional<std::vector<std::string>> names);
  Future<> prepare_hand_over(Function<NodeId(const std::string&)> get_next_home);
  Future<> hand_over_jobs();
  void request_rebalance();
  std::vector<NodeId> list_hosts() const;
  std::vector<NodeId> list_former_hosts() const;
  std::vector<wire::JobSummaryT> list_jobs() const;
  /// While `hand_over_jobs` runs, returns the jobs as they were at its start.
  const std::vector<wire::JobSummaryT>& get_departing_jobs() const { return departing_jobs_; }

  void handle_arrival(NodeId host, wire::BarrierArrivalT arrival);

 private:
  // job_home_requests.cc: the requests of users.
  Future<wire::JobSummaryT> create_job(wire::CreateJobRequestT request);
  /// Returns the summary of `job` once it is replicated, or kDisconnected if the job leaves this home first.
  Future<wire::JobSummaryT> confirm_job(Job& job);
  Result<> remove_replaced_job(const std::string& name);
  Future<wire::JobSummaryT> control_job(wire::ControlJobRequestT request);
  /// Fails with kConflict if the caller of `request` has gone, or if the job was created after the request was made.
  Future<> confirm_control_request(wire::ControlJobRequestT request);
  Future<wire::WatchJobReplyT> watch_job(wire::WatchJobRequestT request);
  Future<wire::ListTasksReplyT> list_tasks(const std::string& name);
  /// For a job that this node does not have.
  Error make_absence_error(const std::string& name) const;
  Result<> check_accepting(const std::string& name) const;

  Job* find_job(const std::string& name) const;
  Job* find_job_by_id(uint64_t job_id) const;
  Job& add_job(wire::JobRecordT record, wire::JobRuntimeT runtime);
  void advance_jobs();
  Future<> adopt_job(wire::AdoptJobRequestT request);
  Future<> recover_job(wire::AdoptJobRequestT replica);
  /// Makes `hosts` report to the present home of `job_name`.
  Future<> redirect_hosts(uint64_t job_id, std::string job_name, std::vector<NodeId> hosts);
  Future<> hand_over_job(std::string name);
  /// See `stage_output`.
  Future<uint64_t> stage_job_output(const std::string& name, NodeId home);
  void add_staged_output(NodeId sender, wire::JobRecordT& record);
  /// Completes when a job changes, at `deadline`, or spuriously.
  Future<> wait_for_change(TimePoint deadline);

  wire::Messenger messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  HomeState state_;
  /// Until then, a job that is absent may still be on its way here.
  TimePoint adoption_deadline_ = TimePoint::max();
  /// By name.
  absl::btree_map<std::string, std::unique_ptr<Job>> jobs_;
  /// By job id, for the jobs of every home.
  absl::btree_map<uint64_t, wire::StoreRestoredFilesRequestT> restored_files_;
  std::vector<wire::StoreStopSizesRequestT> stop_sizes_;
  StagedOutputs staged_outputs_{clock_};
  uint64_t staging_count_ = 0;
  AsyncMutex hand_over_mutex_;
  std::vector<wire::JobSummaryT> departing_jobs_;
  AsyncMutex recovery_mutex_;
};

}  // namespace floe
