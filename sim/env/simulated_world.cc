#include "sim/env/simulated_world.h"

namespace floe::sim {

SimulatedMachine::SimulatedMachine(SimulatedWorld& world, NodeId node)
    : id(node),
      clock(world.scheduler.create_machine_clock()),
      random(world.random()),
      compute(clock, Random(random)(), world.options.compute),
      network(world.fabric.add_node(node, clock)),
      disk(clock, world.random(), world.options.disk),
      creation_token(world.scheduler),
      mapping(clock, world.random(), world.options.mapping),
      metadata(world.metadata_service, node, clock),
      power(clock, world.ups) {}

wire::Router& SimulatedMachine::get_router() {
  FLOE_CHECK(is_running_, "machine {} has no process", id);
  return router_ ? *router_ : router_.emplace(id, clock, network, random);
}

void SimulatedMachine::crash() {
  is_running_ = false;
  router_.reset();
  network.stop_process();
  disk.abandon_operations();
  member_file.abandon_writes();
  mapping.set_fault_handler(nullptr);
  mapping.reset(kAnyGeneration);
  metadata.stop_all_members();
  power.set_suspend_handler(nullptr);
  clock.resume();
}

void SimulatedMachine::cut_power() {
  crash();
  disk.cut_power();
}

void SimulatedMachine::start() {
  FLOE_CHECK(!is_running_, "machine {} already has a process", id);
  is_running_ = true;
  network.start_process();
}

SimulatedWorld::SimulatedWorld(size_t machine_count, const WorldOptions& world_options)
    : options(world_options),
      random(options.seed),
      fabric(scheduler, random(), options.network),
      metadata_service(fabric, random(), options.metadata),
      ups(scheduler, options.ups) {
  while (machines_.size() < machine_count) {
    add_machine();
  }
}

SimulatedMachine& SimulatedWorld::add_machine() { return machines_.emplace_back(*this, to_node_id(machines_.size())); }

std::vector<NodeId> SimulatedWorld::get_node_ids() const {
  std::vector<NodeId> nodes;
  nodes.reserve(machines_.size());
  for (const SimulatedMachine& machine : machines_) {
    nodes.push_back(machine.id);
  }
  return nodes;
}

}  // namespace floe::sim
