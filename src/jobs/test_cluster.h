// For tests: a JobService on each machine of a simulated world, driven as the control plane drives them.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "jobs/job_service.h"
#include "jobs/record/job_record.h"
#include "jobs/test_job_cluster.h"
#include "sim/env/simulated_task.h"
#include "sim/env/simulated_world.h"

namespace floe {

class TestCluster : public TestJobCluster {
 public:
  static constexpr const char* kJobName = "model";
  static constexpr const char* kProgramPath = "/bin/model";

  struct Node {
    explicit Node(Clock& clock) : launcher(clock) {}

    sim::SimulatedLauncher launcher;
    wire::ClientDispatcher clients;
    std::optional<JobService> service;
  };

  explicit TestCluster(size_t node_count, const sim::WorldOptions& options = {})
      : world(node_count, options), task_hosts(world.get_node_ids()) {
    while (nodes.size() < node_count) {
      Node& node = nodes.emplace_back(world.scheduler);
      node.launcher.connect_node(
          [&node](ClientId client, const Packet& request, auto sink) {
            std::ignore = node.clients.dispatch(client, request, std::move(sink));
          },
          nullptr);
    }
    start_generation();
    unlock_jobs();
  }

  std::vector<NodeId> get_task_hosts() const override { return task_hosts; }
  std::vector<NodeId> get_default_task_hosts() const override { return task_hosts; }
  Future<> checkpoint_new_job(const std::string& /*group*/) override { return on_new_job ? on_new_job() : Ok{}; }

  void set_program(const sim::SimulatedLauncher::Program& program) {
    for (Node& node : nodes) {
      node.launcher.register_program(kProgramPath, program);
    }
  }
  void set_step_function(const sim::StepFunction& step) {
    set_program([step](sim::SimulatedProcess& process) { return sim::run_task(process, step); });
  }

  /// Sends `request` on the client socket of the last node.
  template <typename Reply, typename Request>
  Future<Reply> send_request(const Request& request) {
    Promise<Reply> reply;
    Future<Reply> future = reply.get_future();
    std::ignore = nodes.back().clients.dispatch(
        ClientId{1}, wire::encode(request),
        [reply = std::move(reply)](const Packet& packet) mutable { reply.set(wire::decode<Reply>(packet)); });
    return future;
  }
  template <typename T>
  Result<T> wait_for(Future<T> future) {
    return world.scheduler.run_until_ready(std::move(future), 10min);
  }

  static wire::RunJobRequestT make_run_request(uint32_t task_count) {
    return {.name = kJobName, .task_count = task_count, .program = kProgramPath, .arguments = {"model"}};
  }
  Result<wire::JobSummaryT> run_job(const wire::RunJobRequestT& request) {
    return wait_for(send_request<wire::JobSummaryT>(request));
  }
  Result<wire::JobSummaryT> run_job(uint32_t task_count) { return run_job(make_run_request(task_count)); }
  Future<wire::JobSummaryT> control_job(wire::JobAction action) {
    return send_request<wire::JobSummaryT>(wire::ControlJobRequestT{.name = kJobName, .action = action});
  }
  Future<wire::WatchJobReplyT> watch_job(uint64_t cursor, bool include_output, double wait_seconds) {
    return send_request<wire::WatchJobReplyT>(wire::WatchJobRequestT{
        .name = kJobName, .cursor = cursor, .include_output = include_output, .wait_seconds = wait_seconds});
  }
  /// Waits up to `wait_seconds` for the job to stop running.
  wire::JobSummaryT get_summary(double wait_seconds = 0) { return *wait_for(watch_job(0, false, wait_seconds))->job; }
  wire::JobSummaryT wait_for_job() { return get_summary(60); }

  /// Returns stdout and stderr together.
  std::string read_output() {
    std::string text;
    for (uint64_t cursor = 0;;) {
      const wire::WatchJobReplyT reply = *wait_for(watch_job(cursor, true, 0));
      for (const auto& chunk : reply.output) {
        text += chunk->text;
      }
      cursor = reply.next_cursor;
      if (!reply.has_more_output) {
        return text;
      }
    }
  }

  JobService& get_home_service() { return *nodes[to_index(home)].service; }
  size_t get_process_count() const {
    size_t count = 0;
    for (const Node& node : nodes) {
      count += node.launcher.get_process_count();
    }
    return count;
  }

  void lock_jobs() { visit_services(&JobService::lock_jobs); }
  void unlock_jobs() { visit_services(&JobService::unlock_jobs); }
  void release_jobs() { visit_services(&JobService::release_jobs); }
  /// Returns whether the job is held.
  bool hold_jobs(Duration timeout) {
    visit_services([timeout](JobService& service) { service.hold_jobs(timeout).detach(); });
    return wait_for(get_home_service().hold_jobs(timeout))->empty();
  }
  void start_home_move(NodeId new_home) {
    home = new_home;
    visit_services(&JobService::handle_cluster_change);
  }
  bool move_home(NodeId new_home) {
    start_home_move(new_home);
    return world.scheduler.run_until([this] { return !get_home_service().list_jobs().empty(); }, 10min);
  }

  /// Kills every task, and leaves every node locked with no job.
  void start_generation() {
    ++generation_;
    for (size_t index = 0; index < nodes.size(); ++index) {
      sim::SimulatedMachine& machine = world.get_machine(index);
      nodes[index].service.emplace(machine.get_router(), nodes[index].clients, machine.random, nodes[index].launcher,
                                   *this, observer_, generation_);
    }
  }
  Result<> restore_jobs(const Buffer& snapshot, bool is_paused = false) {
    start_generation();
    locations.clear();
    if (const auto records = deserialize_snapshot(snapshot)) {
      for (const wire::JobRecordT& record : *records) {
        locations[record.request->name] = {.name = record.request->name, .version = 1, .home = home};
      }
    }
    Result<> result = wait_for(nodes.front().service->restore_jobs(snapshot, is_paused));
    unlock_jobs();
    return result;
  }

  sim::SimulatedWorld world;
  std::deque<Node> nodes;
  std::vector<NodeId> task_hosts;
  std::function<Future<>()> on_new_job;

 private:
  void visit_services(auto visit) {
    for (Node& node : nodes) {
      std::invoke(visit, *node.service);
    }
  }

  BarrierObserver observer_;
  Generation generation_ = 0;
};

}  // namespace floe
