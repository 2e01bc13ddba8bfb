#include "sim/client_pool.h"

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

ClientPool::ClientPool(CheckedCluster& cluster, WorkloadOptions options, const std::vector<WorkloadKind>& kinds)
    : cluster_(cluster), options_(std::move(options)), random_(cluster.get_world().random()) {
  for (const WorkloadKind kind : kinds) {
    if (clients_.empty() || draw_chance(random_, 0.75)) {
      clients_.emplace_back();
    }
    clients_.back().kinds.push_back(kind);
  }
  for (Client& client : clients_) {
    run_client(client).detach();
  }
}

void ClientPool::reset_progress() {
  for (Client& client : clients_) {
    for (Workload& thread : client.threads) {
      thread.reset_round_count();
    }
  }
}

std::string ClientPool::describe_stall() const {
  for (const Client& client : clients_) {
    if (client.threads.empty()) {
      return "a client is not attached";
    }
    for (const Workload& thread : client.threads) {
      if (thread.get_round_count() < 2) {
        return thread.describe_state();
      }
    }
  }
  return "";
}

Future<> ClientPool::run_client(Client& client) {
  while (true) {
    const NodeId node = to_node_id(draw_below(random_, cluster_.get_world().get_machine_count()));
    if (cluster_.find_participant(node) != nullptr) {
      const Result<Connection> connection = co_await cluster_.attach(node).as_result();
      if (connection) {
        co_await run_threads(client, *connection);
      }
    }
    co_await sleep_for(cluster_.get_scheduler(), draw_duration(random_, kPollInterval));
  }
}

Future<> ClientPool::run_threads(Client& client, Connection connection) {
  for (const WorkloadKind kind : client.kinds) {
    client.threads.emplace_back(cluster_, options_, kind, connection, ++thread_count_);
  }
  const SimulatedMapping& mapping = cluster_.get_machine(connection.node).mapping;
  // A client on a silent node stays, so that it tries to read its stale copies.
  while (mapping.is_attached(connection.client)) {
    for (const Workload& thread : client.threads) {
      const bool has_ended = connection.generation < cluster_.get_record().generation ||
                             !contains_node(list_attached_nodes(cluster_.get_record()), connection.node);
      FLOE_CHECK(!thread.get_error() || has_ended, "{} failed: {}", thread.describe_state(),
                 thread.get_error()->message);
    }
    co_await sleep_for(cluster_.get_scheduler(), kPollInterval);
  }
  client.threads.clear();
  cluster_.close(connection);
  co_return Ok{};
}

}  // namespace floe::sim
