#include "sim/scenario.h"

#include <ranges>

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

void draw_nodes(Random& random, Scenario& scenario) {
  const size_t node_count = scenario.cluster.node_count;
  const double battery_probability = draw_one_of(random, {0.0, 0.0, 0.3});
  for (size_t index = 0; index < node_count; ++index) {
    if (draw_chance(random, battery_probability)) {
      scenario.battery_nodes.push_back(to_node_id(index));
    }
  }
  for (size_t count = std::min<size_t>(2, node_count - 1); count > 0; --count) {
    NodeId node = to_node_id(draw_chance(random, 0.3) ? 0 : draw_below(random, node_count));
    if (!scenario.battery_nodes.empty() && draw_chance(random, 0.5)) {
      node = draw_element(random, scenario.battery_nodes);
    }
    scenario.expendable_nodes.push_back(node);
  }
}

void draw_clients(Random& random, Scenario& scenario) {
  scenario.region_page_count = draw_one_of<uint64_t>(random, {8, 8, 300, 300, 1500});
  scenario.hot_page_count = 1 + draw_below(random, 8);
  scenario.workloads.resize(2 + draw_below(random, 7));
  for (WorkloadKind& kind : scenario.workloads) {
    using enum WorkloadKind;
    kind = draw_one_of(random, {kContention, kContention, kContention, kSweep, kSweep, kSweep, kTwoPages, kTwoPages,
                                kTransfer, kTransfer, kRegionChurn});
  }
  scenario.workload.think_time = draw_one_of<Duration>(random, {20ms, 100ms, 100ms, 300ms});
  scenario.workload.do_batteries_write = draw_chance(random, 0.3);
  scenario.job = {.task_count = draw_one_of<uint32_t>(random, {0, 0, 0, 1, 3, 8}),
                  .max_step_duration = draw_one_of<Duration>(random, {20ms, 100ms, 1s}),
                  .can_yield = draw_chance(random, 0.5),
                  .exit_delay = draw_one_of<Duration>(random, {0s, 0s, 300ms, 3s})};
}

void draw_events(Random& random, const ScenarioLimits& limits, Scenario& scenario) {
  std::vector<EventKind> kinds = limits.event_kinds;
  if (kinds.empty()) {
    std::ranges::copy(std::views::values(get_event_kinds()), std::back_inserter(kinds));
    std::erase(kinds, EventKind::kSilentWriterAlarm);  // `draw_group_scenario` adds it.
  }
  scenario.event_kinds = {EventKind::kCheckpoint};
  for (size_t count = 2 + draw_below(random, 8); count > 0; --count) {
    scenario.event_kinds.push_back(draw_element(random, kinds));
  }
  scenario.event_count = 4 + draw_below(random, 16);
}

void draw_ups(Random& random, Scenario& scenario) {
  const auto needs_ups = [](EventKind kind) {
    return kind == EventKind::kShortOutage || kind == EventKind::kLongOutage || kind == EventKind::kProtectedAlarm ||
           kind == EventKind::kViewChangeAlarm;
  };
  if (std::ranges::none_of(scenario.event_kinds, needs_ups) && draw_chance(random, 0.8)) {
    return;
  }
  NodeOptions& node = scenario.cluster.node;
  node.ups_urls = {"nut://simulated/ups"};
  UpsOptions& ups = scenario.cluster.world.ups;
  // Without a reported runtime, the configured deadline must be within it.
  ups.reports_runtime = node.deadline > 1min || draw_chance(random, 0.7);
  ups.runtime = ups.reports_runtime ? draw_one_of<Duration>(random, {15s, 30s}) : node.deadline + 10s;
}

void draw_machines(Random& random, Scenario& scenario) {
  const WorldOptions& world = scenario.cluster.world;
  const double slow_device_probability = draw_one_of(random, {0.0, 0.3});
  const double small_disk_probability = draw_one_of(random, {0.0, 0.0, 0.3, 1.0});
  const uint64_t rack_count = draw_one_of<uint64_t>(random, {0, 3, 12, 12});
  for (size_t index = 0; index < scenario.cluster.node_count; ++index) {
    MachineProfile& machine = scenario.machines.emplace_back();
    machine.disk_bytes_per_second =
        world.disk.bytes_per_second / (draw_chance(random, slow_device_probability) ? 4 : 1);
    machine.network_bytes_per_second =
        world.network.bytes_per_second / (draw_chance(random, slow_device_probability) ? 10 : 1);
    if (draw_chance(random, small_disk_probability)) {
      machine.disk_size = draw_one_of<uint64_t>(random, {48, 128}) << 20;
    }
    if (rack_count > 0) {
      machine.rack = fmt::format("rack{}", index % rack_count);
    }
  }
}

}  // namespace

const std::map<std::string, EventKind>& get_event_kinds() {
  using enum EventKind;
  static const std::map<std::string, EventKind> kinds = {{"checkpoint", kCheckpoint},
                                                         {"freeze", kFreeze},
                                                         {"alarm", kAlarm},
                                                         {"restore", kRestore},
                                                         {"export", kExport},
                                                         {"detach", kDetach},
                                                         {"join", kJoin},
                                                         {"read-only", kReadOnly},
                                                         {"power-cut", kPowerCut},
                                                         {"pause", kPause},
                                                         {"partition", kPartition},
                                                         {"reconnect", kReconnect},
                                                         {"clock-skew", kClockSkew},
                                                         {"slow-disk", kSlowDisk},
                                                         {"full-disk", kFullDisk},
                                                         {"disk-damage", kDiskDamage},
                                                         {"etcd-delay", kEtcdDelay},
                                                         {"restart", kRestart},
                                                         {"crash", kCrash},
                                                         {"long-pause", kLongPause},
                                                         {"long-partition", kLongPartition},
                                                         {"short-outage", kShortOutage},
                                                         {"long-outage", kLongOutage},
                                                         {"faulty-alarm", kFaultyAlarm},
                                                         {"protected-alarm", kProtectedAlarm},
                                                         {"ups-silence", kUpsSilence},
                                                         {"shutdown", kShutdown},
                                                         {"low-battery", kLowBattery},
                                                         {"suspend", kSuspend},
                                                         {"view-change-alarm", kViewChangeAlarm},
                                                         {"silent-writer-alarm", kSilentWriterAlarm}};
  return kinds;
}

Scenario draw_scenario(uint64_t seed, const ScenarioLimits& limits) {
  Random random(mix_bits(seed));
  Scenario scenario;
  ClusterOptions& cluster = scenario.cluster;
  cluster.node_count = limits.node_count.value_or(1 + draw_below(random, draw_one_of<uint64_t>(random, {6, 8, 20})));
  if (!limits.node_count && draw_chance(random, 0.01)) {
    cluster.node_count += 34;  // Broadcasts then pass through a relay.
  }
  cluster.world.seed = seed;
  draw_devices(random, cluster.world);
  cluster.node.memory_limit = limits.frame_count.value_or(draw_one_of<uint64_t>(random, {0, 0, 128, 1024})) * kPageSize;
  cluster.node.deadline = draw_one_of<Duration>(random, {5s, 30s, 4min});
  cluster.node.checkpoint_interval = draw_one_of<Duration>(random, {0s, 0s, 2s, 5min});
  cluster.node.node_timeout = draw_one_of<Duration>(random, {5s, 10s});
  draw_nodes(random, scenario);
  draw_clients(random, scenario);
  draw_events(random, limits, scenario);
  scenario.job.buffer_page_count = draw_one_of<uint32_t>(random, {0, 1, 3, 7});
  draw_ups(random, scenario);
  scenario.job.has_neighbors = draw_chance(random, 0.5);
  scenario.job.has_messages = draw_chance(random, 0.4);
  scenario.cluster.world.network.has_task_sockets = draw_chance(random, 0.7);
  scenario.job.has_scratch_page = draw_chance(random, 0.5);
  cluster.node.is_compression_enabled = draw_chance(random, 0.5);
  cluster.world.compute.long_delay = draw_one_of<Duration>(random, {3ms, 50ms});
  draw_machines(random, scenario);
  // With short slices, a small node takes the paths of a large one.
  cluster.world.mapping.slice_page_count = draw_one_of<uint64_t>(random, {8192, 8192, 2});
  cluster.world.mapping.yield_delay = draw_one_of<Duration>(random, {20us, 10ms});
  // A cut of such a job waits for its exit as well as for its step, and fails if its deadline has no room for both.
  scenario.job.has_file = draw_chance(random, 0.5) && 3 * scenario.job.exit_delay < cluster.node.deadline;
  scenario.mpi_job = {.rank_count = limits.rank_count.value_or(
                          draw_chance(random, 0.12) ? draw_one_of<uint32_t>(random, {1, 3, 8}) : 0),
                      .max_step_duration = draw_one_of<Duration>(random, {100ms, 400ms}),
                      .start_duration = draw_one_of<Duration>(random, {0s, 700ms}),
                      .invalid_save_probability = draw_one_of(random, {0.0, 0.2}),
                      .exits_at_save = draw_chance(random, 0.3)};
  cluster.node.is_cut_cache_enabled = draw_chance(random, 0.5);
  cluster.node.min_cached_size = 0;
  if (draw_chance(random, 0.5)) {  // The job's home is then no host.
    scenario.job.nodes = scenario.battery_nodes;
  }
  return scenario;
}

std::string get_group_name(size_t index) { return index == 0 ? kDefaultGroup : fmt::format("g{}", index); }

Scenario draw_group_scenario(uint64_t seed, const ScenarioLimits& limits) {
  using enum EventKind;
  Scenario scenario = draw_scenario(seed, limits);
  Random random(mix_bits(~seed));
  scenario.cluster.has_groups = true;
  scenario.group_count = 2 + draw_below(random, 3);
  scenario.workloads.clear();
  scenario.region_page_count = 1;
  for (MachineProfile& machine : scenario.machines) {
    machine.disk_size *= 2;  // For the regions of the groups.
  }
  scenario.job.task_count = 0;
  scenario.mpi_job.rank_count =
      limits.rank_count.value_or(draw_chance(random, 0.3) ? draw_one_of<uint32_t>(random, {1, 3, 8}) : 0);
  // The last index gives the job a group of its own.
  scenario.mpi_job.group = get_group_name(draw_below(random, scenario.group_count + 1));
  scenario.uneven_job_group = get_group_name(draw_below(random, scenario.group_count + 1));
  for (size_t count = 0; count < 4 && limits.event_kinds.empty(); ++count) {
    scenario.event_kinds.push_back(
        draw_one_of(random, {kRestore, kRestore, kCrash, kLongPause, kLongPartition, kRestart, kAlarm, kFreeze}));
  }
  if (limits.event_kinds.empty() && draw_chance(random, 0.5)) {
    scenario.event_kinds.insert(scenario.event_kinds.end(), 2, kSilentWriterAlarm);
  }
  return scenario;
}

}  // namespace floe::sim
