#include "sim/scenario.h"

#include "base/hash.h"
#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

void draw_devices(Random& random, WorldOptions& world) {
  world.network.link_delay_spread = draw_one_of<Duration>(random, {0us, 100us, 2ms});
  world.network.jitter = draw_one_of<Duration>(random, {10us, 100us, 1ms});
  world.network.long_delay_probability = draw_one_of(random, {0.0, 0.01, 0.05});
  world.network.long_delay = draw_one_of<Duration>(random, {5ms, 50ms});
  world.network.bytes_per_second = draw_one_of<uint64_t>(random, {12'500'000, 125'000'000, 1'250'000'000});
  world.disk.bytes_per_second = draw_one_of<uint64_t>(random, {2'000'000, 20'000'000, 150'000'000});
  world.disk.sync_latency = draw_one_of<Duration>(random, {100us, 8ms, 40ms});
  world.disk.read_latency = draw_one_of<Duration>(random, {0ms, 4ms});
  world.mapping.long_wake_delay_probability = draw_one_of(random, {0.0, 0.02, 0.2});
  world.metadata.latency = draw_one_of<Duration>(random, {1ms, 10ms, 50ms});
}

}  // namespace

Scenario draw_scenario(uint64_t seed, std::optional<size_t> node_count) {
  Random random(mix_bits(seed));
  Scenario scenario;
  ClusterOptions& cluster = scenario.cluster;
  cluster.node_count = node_count.value_or(1 + draw_below(random, draw_one_of<uint64_t>(random, {6, 20})));
  cluster.world.seed = seed;
  draw_devices(random, cluster.world);
  cluster.node.memory_limit = draw_one_of<uint64_t>(random, {0, 0, 128, 1024}) * kPageSize;
  cluster.node.deadline = draw_one_of<Duration>(random, {5s, 30s, 4min});
  cluster.node.checkpoint_interval = 0s;  // CutHistory must hear of every cut.

  scenario.region_page_count = draw_one_of<uint64_t>(random, {8, 300, 1500});
  scenario.hot_page_count = 1 + draw_below(random, 8);
  scenario.workloads.resize(2 + draw_below(random, 11));
  for (WorkloadKind& kind : scenario.workloads) {
    using enum WorkloadKind;
    kind = draw_one_of(random, {kContention, kContention, kContention, kSweep, kSweep, kSweep, kTwoPages, kTwoPages,
                                kTransfer, kTransfer, kRegionChurn});
  }
  scenario.task_count = draw_one_of<uint32_t>(random, {0, 0, 0, 1, 3, 8});
  scenario.event_count = 4 + draw_below(random, 12);
  for (size_t count = std::min<size_t>(draw_below(random, 3), cluster.node_count - 1); count > 0; --count) {
    scenario.wipeable_nodes.push_back(to_node_id(draw_below(random, cluster.node_count)));
  }
  return scenario;
}

}  // namespace floe::sim
