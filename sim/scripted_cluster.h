#pragma once

#include <gtest/gtest.h>

#include "base/probe.h"
#include "control/job_locations.h"
#include "sim/env/simulated_task.h"
#include "sim/recovery.h"
#include "wire/task_protocol.h"

namespace floe::sim {

inline constexpr NodeId kNode0{0};
inline constexpr NodeId kNode1{1};
inline constexpr NodeId kNode2{2};
inline constexpr NodeId kNode3{3};
inline constexpr NodeId kNode4{4};

/// A step that only takes time.
inline Future<wire::StepResult> sleep_through_step(SimulatedMachine& machine, Duration duration) {
  co_await sleep_for(machine.clock, duration);
  co_return wire::StepResult::kNext;
}

/// The fixture of scripted executions: a checked cluster, which node 0 leads, with one region and a client on each
/// node. The oracles abort on a wrong load, so a test needs to state only what must complete or wait.
class ScriptedCluster : public testing::Test {
 protected:
  static constexpr uint64_t kChunkCount = 32;
  static constexpr Duration kNodeTimeout = 30s;

  ScriptedCluster() {
    options.node_count = 5;
    options.node.checkpoint_interval = 0s;
    options.node.deadline = 30s;
    options.node.node_timeout = kNodeTimeout;
  }

  /// Applies `options`, `battery_nodes` and `step`.
  void start_cluster(uint64_t page_count = kChunkCount * kChunkPageCount) {
    cluster_operator.reset();
    clients_.clear();
    cluster.emplace(options);
    cluster_operator.emplace(*cluster);
    cluster_operator->set_entry_node(kNode0);
    cluster->register_program("/step", [this](SimulatedProcess& process, NodeId node) {
      return run_program(process, cluster->get_machine(node), *this);
    });
    for (const NodeId node : battery_nodes) {
      cluster->get_node_options(node).is_battery = true;
    }
    cluster->start_all();
    EXPECT_EQ(cluster->wait_until_running()->leader, kNode0);
    const wire::OpenRegionRequestT request{.name = "shared", .size = page_count * kPageSize};
    first_page = call<wire::RegionT>(request).first_page;
    run_for(1s);
    initial_probe_counts_ = get_probe_counts();
  }

  template <typename T>
  T wait_for(Future<T> future) {
    return *cluster->run(std::move(future), 5min);
  }
  template <typename Reply = Ok, typename Request>
  Reply call(const Request& request) {
    return wait_for(cluster_operator->call<Reply>(request));
  }
  void run_for(Duration duration) { cluster->get_scheduler().run_for(duration); }
  bool wait_until(Function<bool()> predicate) { return cluster->get_scheduler().run_until(std::move(predicate), 2min); }
  uint64_t get_probe_count(std::string_view name) { return get_probe_counts().at(name) - initial_probe_counts_[name]; }
  bool wait_for_probe(std::string_view name, uint64_t count = 1) {
    return wait_until([&] { return get_probe_count(name) >= count; });
  }

  NetworkFabric& get_fabric() { return cluster->get_world().fabric; }
  Space& get_space(NodeId node) { return cluster->find_participant(node)->get_space(); }
  StopLevel get_stop_level(NodeId node) {
    return static_cast<StopLevel>(cluster->find_participant(node)->get_directive().stop_level);
  }
  /// Sends a one-way message in the name of `sender`'s node.
  template <typename Message>
  void send_message(NodeId sender, NodeId receiver, const Message& message) {
    Packet packet = wire::encode(message);
    wire::set_envelope(packet, wire::MessageKind::kOneWay, 0, cluster->get_record().generation);
    cluster->get_machine(sender).network.send(receiver, Lane::kControl, std::move(packet), kForever);
  }
  void set_sync_latency(Duration latency) {
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      cluster->get_machine(node).disk.get_options().sync_latency = latency;
    }
  }
  /// Returns the first page of the region whose home is `home`.
  PageIndex find_page(NodeId home) {
    PageIndex page = first_page;
    while (get_space(kNode0).get_homes().get_page_home(page) != home) {
      page += kChunkPageCount;
    }
    FLOE_CHECK(page < first_page + kChunkCount * kChunkPageCount, "node {} is no home of the region", home);
    return page;
  }

  /// Returns a new thread of the node's client.
  ClientThread make_thread(NodeId node) {
    if (!cluster->get_machine(node).mapping.is_attached(clients_[node])) {
      clients_[node] = wait_for(cluster->attach(node)).client;
    }
    return {clients_[node], ++thread_count_};
  }
  Future<uint64_t> start_load(NodeId node, PageIndex page) {
    return cluster->get_machine(node).mapping.load(make_thread(node), page * kPageSize);
  }
  Future<uint64_t> start_store(NodeId node, PageIndex page, uint64_t value) {
    return cluster->get_machine(node).mapping.store(make_thread(node), page * kPageSize, value);
  }
  uint64_t load(NodeId node, PageIndex page) { return wait_for(start_load(node, page)); }
  void store(NodeId node, PageIndex page, uint64_t value) { wait_for(start_store(node, page, value)); }
  void store_pages(NodeId node, PageRun run, uint64_t value) {
    for (const PageIndex page : run.get_pages()) {
      store(node, page, value);
    }
  }
  void expect_pages(NodeId node, PageRun run, uint64_t value) {
    for (const PageIndex page : run.get_pages()) {
      ASSERT_EQ(load(node, page), value) << "page " << page;
    }
  }

  Future<wire::CutReplyT> start_cut(wire::CutKind kind = wire::CutKind::kCheckpoint, bool is_alarm = false) {
    return cluster_operator->save_cut({.kind = kind, .is_alarm = is_alarm});
  }
  CutId expect_completed(Future<wire::CutReplyT> cut) {
    const wire::CutReplyT reply = wait_for(std::move(cut));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    return reply.cut;
  }
  void expect_detached(Future<wire::DetachReplyT> detach) {
    const wire::DetachReplyT reply = wait_for(std::move(detach));
    EXPECT_TRUE(reply.nodes.at(0)->is_detached) << reply.nodes.at(0)->reason;
  }
  void recover() {
    recover_cluster(*cluster, *cluster_operator, [] { return std::string(); });
  }
  void cycle_power() {
    cluster->cut_all_power();
    recover();
  }

  /// Runs `step` as the job `name`, with one task on each of `nodes`.
  void run_job(std::vector<NodeId> nodes, const std::string& name = "job") {
    call<wire::JobSummaryT>(make_run_request(std::move(nodes), name));
  }
  static wire::RunJobRequestT make_run_request(std::vector<NodeId> nodes, const std::string& name = "job") {
    return {.name = name,
            .task_count = static_cast<uint32_t>(nodes.size()),
            .nodes = nodes,
            .program = "/step",
            .arguments = {"/step"},
            .working_directory = "/"};
  }
  NodeId get_job_home(const std::string& name = "job") { return find_job_location(cluster->get_record(), name)->home; }
  /// Returns the state of the job once it has stopped running, or after a minute.
  wire::JobState wait_for_job() {
    return call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job", .wait_seconds = 60}).job->state;
  }

  using Step = std::function<Future<wire::StepResult>(SimulatedProcess&, SimulatedTask&, SimulatedMachine&)>;

  ClusterOptions options;
  std::vector<NodeId> battery_nodes;
  Step step;
  /// Whether each task declares the next as its neighbour.
  bool has_ring_neighbors = false;
  /// How long a task's process runs before it connects.
  std::map<NodeId, Duration> start_time_by_node;
  size_t process_start_count = 0;
  NodeId last_exit_node = NodeId::kNone;
  std::optional<CheckedCluster> cluster;
  std::optional<Operator> cluster_operator;
  PageIndex first_page = 0;

 private:
  static Future<int> run_program(SimulatedProcess& process, SimulatedMachine& machine, ScriptedCluster& test) {
    ++test.process_start_count;
    if (test.start_time_by_node.contains(machine.id)) {
      co_await sleep_for(machine.clock, test.start_time_by_node.at(machine.id));
    }
    const wire::AttachRequestT request{.job_id = process.get_number(kJobIdVariable),
                                       .task_index = process.get_command().task_index};
    co_await process.call<wire::AttachReplyT>(request);
    co_await machine.mapping.attach_client(process.get_client());
    const StepFunction run_step = [&](SimulatedProcess& self, SimulatedTask& task) {
      return test.step(self, task, machine);
    };
    TaskOptions task_options;
    if (test.has_ring_neighbors) {
      task_options.neighbors.emplace().push_back((process.get_number(kTaskIndexVariable) + 1) %
                                                 process.get_number(kTaskCountVariable));
    }
    const int exit_code = co_await run_task(process, run_step, task_options);
    test.last_exit_node = machine.id;
    co_return exit_code;
  }

  std::map<NodeId, ClientId> clients_;
  uint32_t thread_count_ = 0;
  std::map<std::string_view, uint64_t> initial_probe_counts_;
};

}  // namespace floe::sim
