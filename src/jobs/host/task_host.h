#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "jobs/host/task_group.h"
#include "jobs/job_cluster.h"

namespace floe {

/// The tasks that this node hosts: routes the messages of homes, and the requests of processes, to their TaskGroup.
/// The destructor kills the processes.
class TaskHost : public AsyncScope {
 public:
  /// As JobHome::wait_for_departure.
  using DepartureWaiter = Function<Future<>(uint64_t job_id)>;

  TaskHost(wire::Router& router, wire::ClientDispatcher& clients, Random& random, TaskLauncher& launcher,
           JobCluster& cluster, BarrierObserver& observer, Generation generation, DepartureWaiter wait_for_departure);
  ~TaskHost();

  /// No process is started before this call.
  void allow_launches();
  /// Kills the tasks of the jobs of `group`. Returns whether there were any.
  bool end_group(const std::string& group);
  void handle_child_arrival(NodeId child, wire::BarrierArrivalT arrival);

  uint32_t get_task_count() const;
  bool has_groups() const { return !groups_.empty() || syncing_group_count_ > 0; }
  uint32_t get_job_task_count(uint64_t job_id) const {
    return groups_.contains(job_id) ? groups_.at(job_id)->get_task_count() : 0;
  }
  std::optional<std::string> find_job_group(uint64_t job_id) const {
    return groups_.contains(job_id) ? std::optional(groups_.at(job_id)->get_job_group()) : std::nullopt;
  }
  Duration get_boundary_delay() const;
  Duration predict_boundary_wait(Duration lead_time) const;
  uint64_t sum_save_bytes(bool omits_requested) const;

 private:
  Future<> assign_tasks(NodeId home, wire::AssignTasksRequestT assignment);
  Future<> end_task(LocalTask& task, std::string failure_cause);
  Future<wire::InspectFilesReplyT> inspect_files(wire::InspectFilesRequestT request);
  /// Calls `void visit(TaskGroup&)` if this node hosts the job.
  void visit_group(uint64_t job_id, auto visit);
  /// The same for a message from a home, unless `sender` has been dropped.
  void visit_group_for_home(NodeId sender, uint64_t job_id, auto visit);
  /// Refuses a request that a later home or rollback has made void. `job` is null if it changes no file.
  Result<> check_file_request(NodeId home, const wire::JobDirectoriesT* job) const;
  void serve_task_requests();
  /// Serves `Request` with `Future<Reply> handle(LocalTask&, ClientId, Request)`.
  template <typename Request>
  void serve_task_request(auto handle);

  wire::Messenger messenger_;
  wire::ClientHandlers client_handlers_;
  Clock& clock_;
  Random& random_;
  TaskLauncher& launcher_;
  JobCluster& cluster_;
  BarrierObserver& observer_;
  DepartureWaiter wait_for_departure_;
  bool is_launch_allowed_ = false;
  /// By job id.
  absl::btree_map<uint64_t, std::unique_ptr<TaskGroup>> groups_;
  /// The removed groups whose files are still being synced.
  uint32_t syncing_group_count_ = 0;
};

}  // namespace floe
