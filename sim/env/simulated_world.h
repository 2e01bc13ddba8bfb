#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sim/env/scheduler.h"
#include "sim/env/simulated_compute_pool.h"
#include "sim/env/simulated_creation_token.h"
#include "sim/env/simulated_disk.h"
#include "sim/env/simulated_mapping.h"
#include "sim/env/simulated_member_file.h"
#include "sim/env/simulated_metadata_store.h"
#include "sim/env/simulated_network.h"
#include "sim/env/simulated_power_supply.h"
#include "wire/router.h"

namespace floe::sim {

struct WorldOptions {
  uint64_t seed = 1;
  NetworkOptions network;
  DiskOptions disk;
  MappingOptions mapping;
  MetadataOptions metadata;
  UpsOptions ups;
  ComputeOptions compute;
};

class SimulatedWorld;

/// The devices of one machine, which persist across its processes. It begins with a process running.
/// The components of a process belong to the caller, who destroys them before `crash` or `cut_power`.
class SimulatedMachine {
 public:
  SimulatedMachine(SimulatedWorld& world, NodeId node);

  bool is_running() const { return is_running_; }
  /// Returns the Router of the current process, creating it on first use. Not for a machine that runs a Node.
  wire::Router& get_router();

  /// Ends the process, with its frames, clients and ensemble members. Unsynced writes survive.
  void crash();
  /// Ends the process, if any, and drops or tears unsynced writes.
  void cut_power();
  /// Begins a new process.
  void start();

  const NodeId id;
  MachineClock& clock;
  Random random;
  SimulatedComputePool compute;
  SimulatedNetwork& network;
  SimulatedDisk disk;
  SimulatedCreationToken creation_token;
  SimulatedMemberFile member_file{clock};
  SimulatedMapping mapping;
  SimulatedMetadataStore metadata;
  SimulatedPowerSupply power;

 private:
  bool is_running_ = true;
  std::optional<wire::Router> router_;
};

/// A scheduler, a network and machines with the ids 0, 1, ... Declare it before the components under test.
///
///   SimulatedWorld world(3, {.seed = 7});
///   wire::Messenger messenger(world.get_machine(0).get_router(), kAnyGeneration);
///   Result<> reply = world.scheduler.run_until_ready(messenger.call(NodeId{1}, request, 1s));
class SimulatedWorld {
 public:
  explicit SimulatedWorld(size_t machine_count, const WorldOptions& world_options = {});

  SimulatedMachine& add_machine();
  SimulatedMachine& get_machine(size_t index) { return machines_.at(index); }
  SimulatedMachine& get_machine(NodeId node) { return get_machine(to_index(node)); }
  size_t get_machine_count() const { return machines_.size(); }
  std::vector<NodeId> get_node_ids() const;

  const WorldOptions options;
  Scheduler scheduler;
  Random random;  ///< Seeds the devices. Tests may draw from it too.
  NetworkFabric fabric;
  MetadataService metadata_service;
  SimulatedUps ups;

 private:
  std::deque<SimulatedMachine> machines_;
};

}  // namespace floe::sim
