#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "control/node_options.h"
#include "control/participant.h"
#include "sim/env/simulated_launcher.h"
#include "sim/env/simulated_shared_files.h"
#include "sim/env/simulated_world.h"
#include "wire/admin.fbs.h"

namespace floe::sim {

/// Each way between a client and its node.
inline constexpr Duration kSocketDelay = 20us;

struct ClusterOptions {
  size_t node_count = 3;
  WorldOptions world{.network = {.requires_addresses = true}};
  /// The template of every node's options. `id`, `address`, `cluster_id` and `seeds` are filled in.
  /// Simulated clients write a few words of a page, so only without compression do pages load the disks as real ones
  /// do. Without the cache, each load reads the disks.
  NodeOptions node{.is_compression_enabled = false, .is_cut_cache_enabled = false};
  /// A CheckedCluster then uses the GroupOracle.
  bool has_groups = false;
};

/// One connection to a node's client socket.
struct Connection {
  NodeId node = NodeId::kNone;
  ClientId client{};
  Generation generation = kAnyGeneration;
};

/// Real Nodes on simulated machines. Nothing runs until the caller runs the scheduler.
///
///   SimulatedCluster cluster({.node_count = 5});
///   cluster.start_all();
///   ASSERT_TRUE(cluster.wait_until_running());
///   const Connection client = *cluster.run(cluster.attach(NodeId{1}));
///   const auto region = cluster.run(cluster.call<wire::RegionT>(client, wire::OpenRegionRequestT{...}));
///   cluster.run(cluster.get_machine(client.node).mapping.store({client.client}, region->first_page * kPageSize, 7));
class SimulatedCluster : public AsyncScope {
 public:
  /// Runs on the machine `node`. See SimulatedLauncher::Program.
  using Program = std::function<Future<int>(SimulatedProcess& process, NodeId node)>;

  explicit SimulatedCluster(const ClusterOptions& options);
  ~SimulatedCluster();

  SimulatedWorld& get_world() { return world_; }
  SimulatedMachine& get_machine(NodeId node) { return world_.get_machine(node); }
  /// Changes take effect at the node's next start.
  NodeOptions& get_node_options(NodeId node) { return node_options_.at(node); }
  /// Takes effect at each node's next start.
  void register_program(const std::string& path, Program program) { programs_[path] = std::move(program); }
  SimulatedTaskFiles& get_task_files() { return *task_files_; }
  SimulatedFileServer& get_file_server() { return file_server_; }

  /// Adds a machine whose seeds are the initial nodes, without starting it.
  NodeId add_node();
  /// A battery node that asks to rejoin is restarted at once, as `floe node` does.
  void start(NodeId node);
  /// Starts every node that is not running.
  void start_all();
  /// What SIGTERM begins. `node` is running.
  Future<> prepare_exit(NodeId node);
  /// Calls `prepare_exit` for every node.
  std::vector<Future<>> prepare_all_exits();
  /// The processes for which `prepare_exit` has been called.
  const std::set<uint64_t>& get_exiting_process_ids() const { return exiting_process_ids_; }
  void crash(NodeId node);
  void cut_power(NodeId node);
  void cut_all_power();
  void pause(NodeId node) { get_machine(node).clock.pause(); }
  void resume(NodeId node) { get_machine(node).clock.resume(); }
  /// `node` is not running.
  void wipe_disk(NodeId node);
  bool is_running(NodeId node) const { return processes_.contains(node); }
  /// Null if the node has no process or takes part in no generation.
  Participant* find_participant(NodeId node);
  Duration get_ups_runtime(NodeId node);
  /// Whether the node has a process that knows that it is detached. One that is still joining does not.
  bool has_detached(NodeId node) const { return is_running(node) && get_replica(node).has_detached(); }
  /// `node` is running.
  const Replica& get_replica(NodeId node) const;
  /// The number of processes that the node has had.
  uint64_t get_start_count(NodeId node) { return start_counts_[node]; }
  /// Takes effect at the node's next start.
  void set_seeds(NodeId node, const std::vector<NodeId>& seeds);
  /// The error with which the node's last process exited by itself, if it did.
  std::optional<Error> get_exit_error(NodeId node) const;

  /// Runs the scheduler until `future` is ready, for at most `timeout` of virtual time.
  template <typename T>
  Result<T> run(Future<T> future, Duration timeout = 10min) {
    return world_.scheduler.run_until_ready(std::move(future), timeout);
  }
  /// Runs the scheduler until every node that has a process reports kRunning. Fails if a node exits meanwhile.
  Result<wire::StatusReplyT> wait_until_running(Duration timeout = 5min);

  /// Opens a connection with no mapping, as the command line does.
  Connection connect(NodeId node) { return {node, ClientId{++last_client_id_}}; }
  /// Opens a connection and maps the space, as libfloe does.
  Future<Connection> attach(NodeId node, std::string group = "");
  void close(const Connection& connection);

  /// Fails with kDisconnected if the node has no process, or loses it before it replies.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(const Connection& connection, const Request& request) {
    return decode_reply<Reply>(call_packet(connection, wire::encode(request)));
  }
  /// Uses a connection of the operator's that stays open.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(NodeId node, const Request& request) {
    return call<Reply>(Connection{node, kOperatorClient}, request);
  }
  /// `request` has an envelope, and may otherwise be malformed.
  Future<Packet> call_packet(const Connection& connection, Packet request);
  Future<Buffer> read_memory(const Connection& connection, uint64_t offset, uint64_t size, double timeout_seconds = -1);
  Future<Buffer> read_export(const Connection& connection, const wire::ReadExportRequestT& request) {
    return decode_payload(call_packet(connection, wire::encode(request)));
  }
  Future<> write_memory(const Connection& connection, uint64_t offset, Buffer bytes, double timeout_seconds = -1);

 private:
  class NodeProcess;
  static constexpr ClientId kOperatorClient{1};

  static Future<Buffer> decode_payload(Future<Packet> reply);

  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> reply) {
    const Packet packet = co_await std::move(reply);
    co_return wire::decode<Reply>(packet);
  }

  SimulatedWorld world_;
  NodeOptions node_template_;
  std::map<NodeId, NodeOptions> node_options_;
  std::map<std::string, Program> programs_;
  const std::shared_ptr<SimulatedTaskFiles> task_files_ = std::make_shared<SimulatedTaskFiles>();
  SimulatedFileServer file_server_;
  std::map<NodeId, Error> exit_errors_;
  std::map<NodeId, uint64_t> start_counts_;
  std::map<NodeId, std::unique_ptr<NodeProcess>> processes_;
  uint64_t last_client_id_ = static_cast<uint64_t>(kOperatorClient);
  std::set<uint64_t> exiting_process_ids_;
};

}  // namespace floe::sim
