#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "jobs/task_group.h"

namespace floe {

/// The tasks that this node hosts: routes the messages of homes, and the requests of processes, to their TaskGroup.
/// The destructor kills the processes.
class TaskHost : public AsyncScope {
 public:
  TaskHost(wire::Router& router, wire::ClientDispatcher& clients, Random& random, TaskLauncher& launcher,
           BarrierObserver& observer, Generation generation);

  /// No process is started before this call.
  void allow_launches();
  void handle_child_arrival(NodeId child, wire::BarrierArrivalT arrival);

  uint32_t get_task_count() const;
  Duration get_boundary_delay() const;
  Duration predict_boundary_wait(Duration lead_time) const;

 private:
  Future<> assign_tasks(NodeId home, wire::AssignTasksRequestT assignment);
  Future<wire::InspectFilesReplyT> inspect_files(wire::InspectFilesRequestT request);
  /// Calls `void visit(TaskGroup&)` if this node hosts the job.
  void visit_group(uint64_t job_id, auto visit);
  void serve_task_requests();
  /// Serves `Request` with `Future<Reply> handle(LocalTask&, ClientId, Request)`.
  template <typename Request>
  void serve_task_request(auto handle);

  wire::Messenger messenger_;
  wire::ClientHandlers client_handlers_;
  Clock& clock_;
  Random& random_;
  TaskLauncher& launcher_;
  BarrierObserver& observer_;
  bool is_launch_allowed_ = false;
  /// By job id.
  absl::btree_map<uint64_t, std::unique_ptr<TaskGroup>> groups_;
};

}  // namespace floe
