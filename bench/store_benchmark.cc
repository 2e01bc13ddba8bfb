// Flush time of the store against its roofline, in the virtual time of the simulated network and disks.
// An optional argument selects the scenarios whose names contain it.
#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "base/probe.h"
#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

struct Scenario {
  std::string_view name;
  size_t node_count;
  uint64_t disk_megabytes_per_second;
  uint64_t link_megabytes_per_second;
  uint64_t dirty_megabytes;
  size_t writer_count;
  /// The distance between the ids of the writers.
  size_t writer_stride = 1;
  /// Whether the disk of the last node in the first writer's set falls to a tenth of its rate as the flush starts.
  bool has_slow_disk = false;
};

void run_scenario(const Scenario& scenario) {
  sim::WorldOptions options;
  options.disk.bytes_per_second = scenario.disk_megabytes_per_second * kMegabyte;
  options.network.bytes_per_second = scenario.link_megabytes_per_second * kMegabyte;
  SimulatedCluster cluster(scenario.node_count, options);
  FLOE_CHECK(cluster.probe_drain_rates());
  cluster.world.scheduler.run_for(10s);
  if (scenario.has_slow_disk) {
    cluster.get_disk(to_index(cluster.map.members[std::min<size_t>(15, scenario.node_count - 1)]))
        .get_options()
        .bytes_per_second /= 10;
  }
  const Buffer pages =
      make_random_bytes(count_pages(scenario.dirty_megabytes * kMegabyte / scenario.writer_count) * kPageSize, 1);
  const auto hot_bytes = static_cast<double>(pages.size());
  const double dirty_bytes = hot_bytes * static_cast<double>(scenario.writer_count);
  const double probed_rate = cluster.get_store(0).get_drain_rate();
  const uint64_t initial_bytes = cluster.get_written_bytes();
  get_probe_counts()["store.rewritten_stripe"] = 0;

  const TimePoint start = cluster.world.scheduler.now();
  std::vector<Future<std::vector<WrittenStripe>>> flushes;
  flushes.reserve(scenario.writer_count);
  for (size_t index = 0; index < scenario.writer_count; ++index) {
    flushes.push_back(cluster.flush_pages(index * scenario.writer_stride, pages));
  }
  FLOE_CHECK(cluster.run(wait_for_all(std::move(flushes))));
  const double seconds = to_seconds(cluster.world.scheduler.now() - start);
  const double roofline =
      std::max(1.25 * dirty_bytes / static_cast<double>(scenario.node_count * options.disk.bytes_per_second),
               hot_bytes / static_cast<double>(options.network.bytes_per_second));
  fmt::print("{:<16} {:>8.2f} {:>10.2f} {:>6.3f} {:>13.3f} {:>8} {:>13.1f} {:>11.1f} {:>10.1f}\n", scenario.name,
             seconds, roofline, seconds / roofline,
             static_cast<double>(cluster.get_written_bytes() - initial_bytes) / dirty_bytes,
             get_probe_counts()["store.rewritten_stripe"], hot_bytes / seconds / kMegabyte, probed_rate / kMegabyte,
             cluster.get_store(0).get_drain_rate() / kMegabyte);
}

}  // namespace
}  // namespace floe::store

int main(int argc, char** argv) {
  const std::vector<floe::store::Scenario> scenarios{
      {"64-hot4", 64, 3, 25, 336, 4},
      {"64-hot4-one-set", 64, 3, 25, 336, 4, 4},
      {"64-hot4-slow", 64, 3, 25, 336, 4, 1, true},
      {"256-hot4", 256, 3, 25, 1200, 4},
      {"256-hot1", 256, 3, 25, 1200, 1},
      {"256-one-full-set", 256, 3, 25, 1200, 16, 16},
      {"256-even", 256, 3, 25, 1200, 256},
      {"256-even-slow", 256, 3, 25, 1200, 256, 1, true},
      {"12-even-slow", 12, 3, 25, 56, 12, 1, true},
      {"64-even-10x", 64, 3, 25, 3000, 64},
      {"1000-even", 1000, 3, 25, 2400, 1000},
      {"1gbe-hot1", 64, 150, 125, 1000, 1},
      {"1gbe-even", 16, 150, 125, 3750, 16},
      {"10gbe-hot1", 64, 150, 1250, 3000, 1},
      {"10gbe-even", 16, 150, 1250, 3750, 16},
  };
  fmt::print(
      "scenario          seconds roofline_s  ratio amplification rewrites achieved_MB/s probed_MB/s final_MB/s\n");
  for (const floe::store::Scenario& scenario : scenarios) {
    if (argc < 2 || scenario.name.find(argv[1]) != std::string_view::npos) {
      floe::store::run_scenario(scenario);
    }
  }
}
