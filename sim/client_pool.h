#pragma once

#include <deque>

#include "sim/plain_clients.h"
#include "sim/workload.h"

namespace floe::sim {

/// The plain clients of a simulation. Each runs some threads on a random node, and moves to another one when its
/// generation ends there. Any other error of a thread aborts the simulation.
class ClientPool : public PlainClients, public AsyncScope {
 public:
  ClientPool(CheckedCluster& cluster, WorkloadOptions options, const std::vector<WorkloadKind>& kinds);

  void set_writing(bool is_writing) { options_.is_writing = is_writing; }
  void set_idle_nodes(std::vector<NodeId> nodes) override { options_.idle_nodes = std::move(nodes); }
  void reset_progress() override;
  std::string describe_stall() const override;

 private:
  struct Client {
    std::vector<WorkloadKind> kinds;
    std::deque<Workload> threads;
  };

  Future<> run_client(Client& client);
  Future<> run_threads(Client& client, Connection connection);

  CheckedCluster& cluster_;
  WorkloadOptions options_;
  Random random_;
  std::deque<Client> clients_;
  uint32_t thread_count_ = 0;
};

}  // namespace floe::sim
