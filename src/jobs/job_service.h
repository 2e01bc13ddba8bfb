#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "env/task_launcher.h"
#include "jobs/job_cluster.h"
#include "jobs/steps/step_timer.h"
#include "wire/router.h"

namespace floe {

class JobForwarder;
class JobHome;
class PlacementAgent;
class TaskHost;

/// This node's part in jobs for one generation: home of some jobs, host of some tasks, and server of the job and task
/// requests on the client socket. The destructor kills this node's tasks. It starts locked.
class JobService : public AsyncScope {
 public:
  JobService(wire::Router& router, wire::ClientDispatcher& clients, Random& random, TaskLauncher& launcher,
             JobCluster& cluster, BarrierObserver& observer, Generation generation);
  ~JobService();

  /// Stops each job whose home is this node at a step boundary, or where all its tasks have yielded, and keeps it
  /// there until `release_jobs`. A job created meanwhile is held before its first step. Completes, with the output so
  /// far at the home, once all are held or after `timeout`, with the names of those that are not; they are still held
  /// when they reach a boundary. May be called again before `release_jobs`.
  /// It waits only for the jobs of `groups`.
  Future<std::vector<std::string>> hold_jobs(Duration timeout, GroupScope groups = {});
  void release_jobs();
  /// By name, for the running jobs whose home is this node.
  std::map<std::string, StepTiming> list_step_timings(const GroupScope& groups = {}) const;
  /// As `HoldJobsReply.save_failures`.
  std::vector<std::string> list_failed_saves(const GroupScope& groups = {}) const;
  /// Limits `hold_jobs` to the jobs in `names` or `groups`, and releases the others. Two empty lists mean all jobs.
  void set_hold_scope(std::vector<std::string> names, std::vector<std::string> groups);

  /// Completes once the tasks of earlier generations on this node have released their files, or after a timeout.
  Future<> wait_for_killed_processes() { return launcher_.wait_for_killed_processes(); }

  /// Measures the append-only files of the jobs whose home is this node, for at most `timeout`. Called at a cut's stop
  /// point before `capture_jobs`, so that each size includes what every job has written.
  Future<> measure_files(Duration timeout, GroupScope groups = {});
  /// Called while no client can write. A running job that is not held is captured mid-step: it repeats the step if it
  /// is restartable, and is otherwise restored as interrupted.
  /// Above `max_output_bytes` for all jobs together, it omits the oldest output of the jobs that have the most.
  JobCapture capture_jobs(uint64_t max_output_bytes = UINT64_MAX, const GroupScope& groups = {});
  /// The output that `capture_jobs` would save with no limit.
  uint64_t sum_output_bytes() const;
  /// The bytes of a capture of all jobs besides their output.
  uint64_t sum_record_bytes() const;
  /// Above `max_bytes` for all finished jobs together, the oldest of them keep only the end of their output.
  void limit_finished_output(uint64_t max_bytes);

  /// While locked, requests that create or control a job wait, and no process is started. Steps and barriers go on.
  /// After this node's first unlock, a start that a job's home decided before its own lock still completes here:
  /// otherwise that job could reach no boundary.
  void lock_jobs();
  /// Also starts the tasks of restored jobs, placing those of nodes that are no task hosts elsewhere.
  void unlock_jobs();

  /// Sends each job of `snapshot`, from any node of an earlier generation, to its home. Every node is locked.
  /// With `names`, those of orphaned jobs, it leaves out all other jobs, and rolls files back only if their group
  /// is rolling back.
  Future<> restore_jobs(Buffer snapshot, bool is_paused, std::optional<std::vector<std::string>> names = std::nullopt);
  /// Kills the tasks and forgets the jobs of a group that is rolled back. Returns whether this node had any.
  bool end_group(const std::string& group);

  /// Starts to hand over the jobs that have a better home. Call it whenever a result of the JobCluster changes.
  void handle_cluster_change();
  /// Called at the stop point of a cut, once `JobCluster::may_move_jobs` is false. Completes once no job is in transit.
  Future<> wait_for_hand_overs();

  /// Starts to move tasks of the jobs whose home is this node, at a boundary or a yield and also while held: off nodes
  /// that are no task hosts, and over the default hosts if the job named no nodes. May be repeated at any time.
  void request_rebalance();

  void handle_client_closed(ClientId client);

  /// The jobs whose home is this node.
  std::vector<wire::JobSummaryT> list_jobs() const;
  /// The group of the job, if this node hosts it.
  std::optional<std::string> find_job_group(uint64_t job_id) const;
  /// The tasks that this node hosts.
  uint32_t get_task_count() const;
  /// A recent upper estimate of the time that this node's tasks take to reach a boundary or to yield.
  Duration get_boundary_delay() const;
  /// The same for a request within `lead_time` from now, which may need only the rest of the current step.
  Duration predict_boundary_wait(Duration lead_time) const;
  /// The bytes that the next saves of this node's MPI ranks will write. With `omits_requested`, only if not yet asked
  /// to.
  uint64_t sum_save_bytes(bool omits_requested) const;

 private:
  TaskLauncher& launcher_;
  std::unique_ptr<JobHome> home_;
  std::unique_ptr<TaskHost> host_;
  std::unique_ptr<PlacementAgent> placement_agent_;
  std::unique_ptr<JobForwarder> forwarder_;
  wire::Messenger messenger_;
};

}  // namespace floe
