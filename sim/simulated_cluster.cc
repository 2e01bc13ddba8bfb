#include "sim/simulated_cluster.h"

#include "base/probe.h"
#include "node/node.h"

namespace floe::sim {
namespace {

constexpr Duration kStatusInterval = 100ms;

std::string make_address(NodeId node) { return fmt::format("machine{}:7000", node); }

}  // namespace

/// A Node, its tasks and its client socket. Destroying it fails the calls in progress.
class SimulatedCluster::NodeProcess : public AsyncScope {
 public:
  NodeProcess(SimulatedMachine& machine, const NodeOptions& options, const std::map<std::string, Program>& programs,
              std::shared_ptr<SimulatedTaskFiles> files, SimulatedFileServer& file_server)
      : machine_(machine),
        shared_files_(machine.clock, file_server, to_index(machine.id)),
        node_({machine.clock, machine.random, machine.compute, machine.network, machine.disk, machine.creation_token,
               machine.mapping, machine.metadata, launcher_, machine.member_file, &machine.power, nullptr,
               &shared_files_},
              options) {
    for (const auto& [path, program] : programs) {
      launcher_.register_program(
          path, [program, node = machine.id](SimulatedProcess& process) { return program(process, node); });
    }
    launcher_.set_task_files(std::move(files));
    launcher_.connect_node(
        [this](ClientId client, const Packet& request, wire::ClientDispatcher::ReplySink sink) {
          node_.handle_client_request(client, request, std::move(sink));
        },
        [this](ClientId client) { close(client); });
  }

  Future<> run() { return node_.run(); }
  Future<> prepare_exit() { return node_.prepare_exit(); }
  Future<> wait_for_rejoin() { return node_.wait_for_rejoin(); }
  uint64_t get_detached_process_id() const { return node_.get_detached_process_id(); }
  Participant* find_participant() { return node_.find_participant(); }
  const Replica& get_replica() const { return node_.get_replica(); }
  Duration get_ups_runtime() { return node_.get_ups_runtime(); }

  Future<Packet> call(const Connection& connection, Packet request) {
    const uint64_t request_id = ++last_request_id_;
    wire::set_envelope(request, wire::MessageKind::kRequest, request_id, connection.generation);
    const auto complete_call = [this, request_id](Packet reply) {
      if (auto call = pending_calls_.extract(request_id)) {
        call.mapped().set(std::move(reply));
      }
    };
    machine_.clock.schedule(kSocketDelay, guard([this, client = connection.client, request, complete_call] {
                              node_.handle_client_request(client, request, guard(complete_call));
                            }));
    return pending_calls_[request_id].get_future();
  }

  /// The node hears of it after the client's earlier requests.
  void close(ClientId client) {
    machine_.mapping.detach_client(client);
    machine_.clock.schedule(kSocketDelay, guard([this, client] { node_.handle_client_closed(client); }));
  }

 private:
  SimulatedMachine& machine_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Promise<Packet>> pending_calls_;
  SimulatedSharedFiles shared_files_;
  SimulatedLauncher launcher_{machine_.clock, &machine_.network};
  Node node_;
};

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : world_(0, options.world), node_template_(options.node) {
  node_template_.cluster_id = "simulated";
  for (size_t index = 0; index < options.node_count; ++index) {
    node_template_.seeds.push_back({to_node_id(index), make_address(to_node_id(index))});
  }
  for (size_t index = 0; index < options.node_count; ++index) {
    get_machine(add_node()).creation_token.install();
  }
}

SimulatedCluster::~SimulatedCluster() = default;

NodeId SimulatedCluster::add_node() {
  SimulatedMachine& machine = world_.add_machine();
  machine.crash();
  NodeOptions& options = node_options_[machine.id] = node_template_;
  options.id = machine.id;
  options.address = make_address(machine.id);
  machine.clock.set_processor_meter([this, node = machine.id, charged_count = uint64_t{0}]() mutable -> Duration {
    Participant* participant = find_participant(node);
    const uint64_t count = participant != nullptr ? participant->get_space().get_pages().table.get_visit_count() : 0;
    // Each generation counts from 0.
    return (count - std::min(count, std::exchange(charged_count, count))) * world_.options.mapping.entry_time;
  });
  return machine.id;
}

void SimulatedCluster::start(NodeId node) {
  get_machine(node).start();
  exit_errors_.erase(node);
  ++start_counts_[node];
  NodeProcess& process = *(processes_[node] = std::make_unique<NodeProcess>(get_machine(node), node_options_.at(node),
                                                                            programs_, task_files_, file_server_));
  process.run().then(process.guard([this, node](const Result<>& result) {
    exit_errors_.emplace(node, result ? Error{ErrorCode::kSystem, "exited with no error"} : result.error());
    crash(node);
  }));
  process.wait_for_rejoin().then(process.guard([this, node](const Result<>& /*result*/) {
    count_probe<"sim.battery_node_rejoined">();
    node_options_.at(node).detached_process_id = processes_.at(node)->get_detached_process_id();
    crash(node);
    start(node);
    node_options_.at(node).detached_process_id = 0;
  }));
}

Participant* SimulatedCluster::find_participant(NodeId node) {
  const auto process = processes_.find(node);
  return process == processes_.end() ? nullptr : process->second->find_participant();
}

Duration SimulatedCluster::get_ups_runtime(NodeId node) { return processes_.at(node)->get_ups_runtime(); }

const Replica& SimulatedCluster::get_replica(NodeId node) const { return processes_.at(node)->get_replica(); }

void SimulatedCluster::set_seeds(NodeId node, const std::vector<NodeId>& seeds) {
  std::vector<NodeAddress>& addresses = node_options_.at(node).seeds;
  addresses.clear();
  for (const NodeId seed : seeds) {
    addresses.push_back({seed, make_address(seed)});
  }
}

void SimulatedCluster::start_all() {
  for (const NodeId node : world_.get_node_ids()) {
    if (!is_running(node)) {
      start(node);
    }
  }
}

Future<> SimulatedCluster::prepare_exit(NodeId node) {
  exiting_process_ids_.insert(get_replica(node).get_process_id());
  return processes_.at(node)->prepare_exit();
}

std::vector<Future<>> SimulatedCluster::prepare_all_exits() {
  std::vector<Future<>> exits;
  for (const NodeId node : get_world().get_node_ids()) {
    exits.push_back(prepare_exit(node));
  }
  return exits;
}

void SimulatedCluster::crash(NodeId node) {
  get_machine(node).network.stop_process();  // A crash sends nothing from destructors.
  processes_.erase(node);
  get_machine(node).crash();
}

void SimulatedCluster::cut_power(NodeId node) {
  crash(node);
  get_machine(node).cut_power();
}

void SimulatedCluster::cut_all_power() {
  for (const NodeId node : world_.get_node_ids()) {
    cut_power(node);
  }
}

void SimulatedCluster::wipe_disk(NodeId node) {
  FLOE_CHECK(!is_running(node), "node {} is running", node);
  get_machine(node).disk.wipe();
}

std::optional<Error> SimulatedCluster::get_exit_error(NodeId node) const {
  const auto found = exit_errors_.find(node);
  return found == exit_errors_.end() ? std::nullopt : std::optional(found->second);
}

Result<wire::StatusReplyT> SimulatedCluster::wait_until_running(Duration timeout) {
  const TimePoint deadline = world_.scheduler.now() + timeout;
  std::vector<NodeId> nodes = world_.get_node_ids();
  std::erase_if(nodes, [this](NodeId node) { return !is_running(node); });
  Result<wire::StatusReplyT> status = make_error(ErrorCode::kUnavailable, "no node has a process");
  for (auto node = nodes.begin(); node != nodes.end();) {
    status = run(call<wire::StatusReplyT>(*node, wire::StatusRequestT{}), timeout);
    for (const NodeId other : nodes) {
      if (const std::optional<Error> error = get_exit_error(other)) {
        return make_error(error->code, "node {} exited: {}", other, error->message);
      }
    }
    if (status && status->state == wire::ClusterState::kRunning) {
      ++node;
    } else if (world_.scheduler.now() < deadline && !(status && status->has_restore_failed)) {
      world_.scheduler.run_for(kStatusInterval);
    } else {
      return make_error(
          ErrorCode::kTimeout, "node {} does not report kRunning: {}", *node,
          status ? fmt::format("{} {}", EnumNameClusterState(status->state), status->reason) : status.error().message);
    }
  }
  return status;
}

Future<Connection> SimulatedCluster::attach(NodeId node, std::string group) {
  Connection connection = connect(node);
  const wire::AttachRequestT request{.group = group};
  const wire::AttachReplyT reply = co_await call<wire::AttachReplyT>(connection, request);
  SimulatedMapping& mapping = get_machine(node).mapping;
  if (mapping.get_generation() != reply.generation) {
    close(connection);
    co_return make_error(ErrorCode::kRolledBack, "node {} attached a client to generation {}, but maps generation {}",
                         node, reply.generation, mapping.get_generation());
  }
  connection.generation = co_await mapping.attach_client(connection.client);
  co_return connection;
}

void SimulatedCluster::close(const Connection& connection) {
  if (is_running(connection.node)) {
    processes_.at(connection.node)->close(connection.client);
  }
}

Future<Buffer> SimulatedCluster::read_memory(const Connection& connection, uint64_t offset, uint64_t size,
                                             double timeout_seconds) {
  const wire::ReadMemoryRequestT request{.offset = offset, .size = size, .timeout_seconds = timeout_seconds};
  return decode_payload(call_packet(connection, wire::encode(request)));
}

Future<> SimulatedCluster::write_memory(const Connection& connection, uint64_t offset, Buffer bytes,
                                        double timeout_seconds) {
  return call(connection, wire::WithPayload<wire::WriteMemoryRequestT>{
                              {.offset = offset, .timeout_seconds = timeout_seconds}, std::move(bytes)});
}

Future<Packet> SimulatedCluster::call_packet(const Connection& connection, Packet request) {
  if (!is_running(connection.node)) {
    return make_error(ErrorCode::kDisconnected, "node {} is not running", connection.node);
  }
  return processes_.at(connection.node)->call(connection, std::move(request));
}

Future<Buffer> SimulatedCluster::decode_payload(Future<Packet> reply) {
  const Packet packet = co_await std::move(reply);
  co_await wire::decode<Ok>(packet);
  co_return packet.payload;
}

}  // namespace floe::sim
