// Stores on simulated machines, for tests and benchmarks only.
#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "sim/env/simulated_world.h"
#include "store/placement.h"
#include "store/store.h"

namespace floe::store {

inline Buffer make_random_bytes(size_t size, uint64_t seed) {
  Buffer bytes = Buffer::allocate(size);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = mix_bits(mix_bits(seed) + offset);
    std::memcpy(bytes.data() + offset, &word, std::min(sizeof(word), size - offset));
  }
  return bytes;
}

/// Returns the nodes from `first` up to, but excluding, `end`.
inline std::vector<NodeId> make_node_range(size_t first, size_t end) {
  std::vector<NodeId> nodes;
  for (size_t index = first; index < end; ++index) {
    nodes.push_back(to_node_id(index));
  }
  return nodes;
}

struct WrittenStripe {
  wire::Location location;
  Buffer pages;
};

/// Plays the part of the control plane: it starts nodes and publishes maps and epochs.
class SimulatedCluster : public AsyncScope {
 public:
  /// The first `holder_count` nodes, by default all, are holders.
  explicit SimulatedCluster(size_t node_count, const sim::WorldOptions& options = {}, uint64_t quota = 0,
                            size_t holder_count = 0)
      : world(node_count, options), quota_(quota), nodes_(node_count) {
    map = plan_placement({}, {.holders = make_node_range(0, holder_count == 0 ? node_count : holder_count)});
    start_nodes(world.get_node_ids());
  }

  Store& get_store(size_t index) { return *nodes_[index].store; }
  FragmentStorage& get_storage(size_t index) { return *nodes_[index].storage; }
  sim::SimulatedDisk& get_disk(size_t index) { return world.get_machine(index).disk; }

  template <typename T>
  Result<T> run(Future<T> future, Duration timeout = 1h) {
    return world.scheduler.run_until_ready(std::move(future), timeout);
  }
  /// Runs `Future<> operation(size_t index)` for every running node at once.
  template <typename Operation>
  Result<> run_on_all_nodes(Operation operation, Duration timeout = 1h) {
    std::vector<Future<>> futures;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].store) {
        futures.push_back(operation(index));
      }
    }
    FLOE_RETURN_IF_ERROR(run(wait_for_all(std::move(futures)), timeout));
    return Ok{};
  }

  void cut_power(size_t index) {
    nodes_[index].store.reset();
    nodes_[index].storage.reset();
    world.get_machine(index).cut_power();
  }
  void destroy_node(size_t index) {
    cut_power(index);
    get_disk(index).wipe();
  }
  /// Cuts the power of every node, and starts `nodes` in a new generation.
  void restart_cluster(const std::vector<NodeId>& nodes) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      cut_power(index);
    }
    ++generation_;
    ++epoch;
    start_nodes(nodes);
  }
  void start_nodes(const std::vector<NodeId>& nodes) {
    std::vector<Future<>> starts;
    starts.reserve(nodes.size());
    for (const NodeId node : nodes) {
      starts.push_back(start_node(world.get_machine(node)));
    }
    FLOE_CHECK(run(wait_for_all(std::move(starts))));
  }

  void publish_map(const wire::PlacementMapT& next_map) {
    map = next_map;
    visit_stores([this](Store& store) { store.set_placement(map); });
  }
  void advance_epoch() {
    ++epoch;
    visit_stores([this](Store& store) { store.set_epoch(epoch); });
  }
  Result<> probe_drain_rates() {
    return run_on_all_nodes([this](size_t index) { return get_store(index).probe_drain_rate(); });
  }
  Result<> migrate_fragments(Duration timeout = 1h) {
    for (const PendingMigration& migration : list_pending_migrations(map)) {
      FLOE_RETURN_IF_ERROR(run_migration_step(migration.step, timeout));
    }
    return Ok{};
  }
  Result<> run_migration_step(const MigrationStep& step, Duration timeout = 1h) {
    return run_on_all_nodes([&](size_t index) { return get_store(index).migrate_fragments(step); }, timeout);
  }
  Result<> migrate_to_goal(const PlacementGoal& goal) {
    publish_map(plan_placement(map, goal));
    FLOE_RETURN_IF_ERROR(migrate_fragments());
    publish_map(finish_migration(map));
    return Ok{};
  }
  /// Keeps `roots` and the open stripes.
  Result<> collect_garbage(const std::vector<WrittenStripe>& roots) {
    advance_epoch();
    bool has_marked_roots = false;
    FLOE_RETURN_IF_ERROR(run_on_all_nodes([&](size_t index) {
      std::vector<wire::Location> stripes = get_store(index).get_open_stripes();
      if (!std::exchange(has_marked_roots, true)) {
        std::ranges::transform(roots, std::back_inserter(stripes), &WrittenStripe::location);
      }
      return get_store(index).mark_stripes(epoch, std::move(stripes));
    }));
    return run_on_all_nodes([this](size_t index) { return get_store(index).sweep_stripes(epoch); });
  }

  /// Writes `pages` from node `writer` in full stripes, as fast as its store admits.
  Future<std::vector<WrittenStripe>> flush_pages(size_t writer, Buffer pages) {
    Store& store = get_store(writer);
    std::vector<WrittenStripe> stripes;
    std::vector<Future<wire::Location>> writes;
    for (size_t offset = 0; offset < pages.size(); offset += stripes.back().pages.size()) {
      store.set_pending_page_count((pages.size() - offset) / kPageSize);
      co_await store.wait_for_write_capacity();
      stripes.push_back(
          {{}, pages.slice(offset, std::min(pages.size() - offset, store.get_stripe_capacity() * kPageSize))});
      writes.push_back(store.write_stripe(stripes.back().pages));
    }
    store.set_pending_page_count(0);
    for (size_t index = 0; index < writes.size(); ++index) {
      stripes[index].location = co_await std::move(writes[index]);
    }
    co_return std::move(stripes);
  }

  uint64_t get_written_bytes() {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      byte_count += get_disk(index).get_counters().written_bytes;
    }
    return byte_count;
  }

  sim::SimulatedWorld world;
  wire::PlacementMapT map;
  Epoch epoch = 1;

 private:
  struct Node {
    std::unique_ptr<FragmentStorage> storage;
    std::unique_ptr<Store> store;
  };

  template <typename Visit>
  void visit_stores(Visit visit) {
    for (Node& node : nodes_) {
      if (node.store) {
        visit(*node.store);
      }
    }
  }

  Future<> start_node(sim::SimulatedMachine& machine) {
    if (!machine.is_running()) {
      machine.start();
    }
    Node& node = nodes_[to_index(machine.id)];
    node.storage = std::make_unique<FragmentStorage>(machine.clock, machine.disk, quota_);
    co_await node.storage->open();
    node.store =
        std::make_unique<Store>(machine.get_router(), machine.random, machine.compute, *node.storage, generation_);
    node.store->set_placement(map);
    node.store->set_epoch(epoch);
    co_return Ok{};
  }

  uint64_t quota_;
  Generation generation_ = 1;
  std::vector<Node> nodes_;
};

}  // namespace floe::store
