// Flush time of the store against its roofline, in the virtual time of the simulated network and disks.
// An optional argument is the name of the only scenario to run.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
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
  /// Whether the dirty bytes of a writer are inversely proportional to its rank, rather than equal.
  bool is_zipf = false;
  Duration sync_latency = 8ms;
  uint64_t buffer_limit = 64 << 20;
  /// So many of the first nodes have a quarter of the link's rate for both directions together, as if their processors
  /// were starved.
  size_t starved_count = 0;
};

/// The writers of a real cut start within about this time of each other.
constexpr Duration kStartSpread = 15ms;

std::vector<size_t> divide_dirty_bytes(const Scenario& scenario) {
  std::vector<double> weights;
  weights.reserve(scenario.writer_count);
  for (size_t rank = 1; rank <= scenario.writer_count; ++rank) {
    weights.push_back(scenario.is_zipf ? 1 / static_cast<double>(rank) : 1);
  }
  const double unit =
      static_cast<double>(scenario.dirty_megabytes * kMegabyte) / std::reduce(weights.begin(), weights.end());
  std::vector<size_t> sizes(weights.size());
  std::ranges::transform(weights, sizes.begin(), [unit](double weight) {
    return count_pages(static_cast<uint64_t>(weight * unit)) * kPageSize;
  });
  return sizes;
}

Future<> flush_after(SimulatedCluster& cluster, Duration delay, size_t writer, Buffer pages) {
  co_await sleep_for(cluster.world.get_machine(writer).clock, delay);
  co_await cluster.flush_pages(writer, pages);
  co_return Ok{};
}

void run_scenario(const Scenario& scenario) {
  sim::WorldOptions options;
  options.disk.bytes_per_second = scenario.disk_megabytes_per_second * kMegabyte;
  options.network.bytes_per_second = scenario.link_megabytes_per_second * kMegabyte;
  options.disk.sync_latency = scenario.sync_latency;
  SimulatedCluster cluster(scenario.node_count, options);
  for (size_t index = 0; index < scenario.starved_count; ++index) {
    sim::SimulatedNetwork& network = cluster.world.get_machine(index).network;
    network.set_half_duplex();
    network.set_rate(options.network.bytes_per_second / 4);
  }
  FLOE_CHECK(cluster.probe_drain_rates());
  cluster.world.scheduler.run_for(10s);
  if (scenario.has_slow_disk) {
    cluster.get_disk(to_index(cluster.map.members[std::min<size_t>(15, scenario.node_count - 1)]))
        .get_options()
        .bytes_per_second /= 10;
  }
  const std::vector<size_t> sizes = divide_dirty_bytes(scenario);
  const Buffer pages = make_random_bytes(sizes.front(), 1);
  const auto hot_bytes = static_cast<double>(pages.size());
  const auto dirty_bytes = static_cast<double>(std::reduce(sizes.begin(), sizes.end()));
  const double probed_rate = cluster.get_store(0).get_drain_rate();
  const uint64_t initial_bytes = cluster.get_written_bytes();
  get_probe_counts()["store.rewritten_stripe"] = 0;

  const TimePoint start = cluster.world.scheduler.now();
  std::vector<Future<>> flushes;
  flushes.reserve(scenario.writer_count);
  for (size_t index = 0; index < scenario.writer_count; ++index) {
    const size_t writer = index * scenario.writer_stride;
    const Duration delay(mix_bits(index) % kStartSpread.count());
    cluster.get_store(writer).set_buffer_limit(scenario.buffer_limit);
    flushes.push_back(flush_after(cluster, delay, writer, pages.slice(0, sizes[index])));
  }
  FLOE_CHECK(cluster.run(wait_for_all(std::move(flushes))));
  const double seconds = to_seconds(cluster.world.scheduler.now() - start);
  const StripeShape shape = StripeShape::fit(kMaxStripePageCount, static_cast<uint32_t>(scenario.node_count));
  const double amplification = static_cast<double>(shape.get_width()) / shape.data_count;
  const double roofline =
      std::max(amplification * dirty_bytes / static_cast<double>(scenario.node_count * options.disk.bytes_per_second),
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
      {"256-hot16", 256, 3, 25, 1200, 16},
      {"256-hot32", 256, 3, 25, 1200, 32},
      {"256-hot64", 256, 3, 25, 1200, 64},
      {"256-hot64-half", 256, 3, 25, 1200, 64, 2},
      {"256-hot128", 256, 3, 25, 1200, 128},
      {"256-zipf", 256, 3, 25, 1200, 256, 1, false, true},
      {"256-zipf-slow", 256, 3, 25, 1200, 256, 1, true, true},
      {"256-even-short", 256, 3, 25, 600, 256},
      {"64-zipf", 64, 3, 25, 300, 64, 1, false, true},
      {"16-zipf", 16, 3, 25, 150, 16, 1, false, true},
      {"16-hot1", 16, 3, 25, 75, 1},
      {"64-fast-link", 64, 3, 125, 300, 1},
      {"256-one-full-set", 256, 3, 25, 1200, 16, 16},
      {"256-even", 256, 3, 25, 1200, 256},
      {"256-even-slow", 256, 3, 25, 1200, 256, 1, true},
      {"12-even-slow", 12, 3, 25, 56, 12, 1, true},
      {"64-even-10x", 64, 3, 25, 3000, 64},
      {"1000-even", 1000, 3, 25, 2400, 1000},
      {"1000-zipf", 1000, 3, 25, 1200, 1000, 1, false, true},
      {"1gbe-hot1", 64, 150, 125, 1000, 1},
      {"1gbe-even", 16, 150, 125, 3750, 16},
      {"1gbe-zipf", 16, 150, 125, 1500, 16, 1, false, true},
      {"10gbe-hot1", 64, 150, 1250, 3000, 1},
      {"10gbe-even", 16, 150, 1250, 3750, 16},
      {"3gbe-even", 16, 150, 340, 12500, 16, 1, false, false, std::chrono::milliseconds(8), 256 << 20},
      {"3gbe-starved1", 16, 116, 440, 6000, 16, 1, false, false, std::chrono::milliseconds(4), 256 << 20, 1},
      {"3gbe-starved3", 16, 116, 440, 6000, 16, 1, false, false, std::chrono::milliseconds(4), 256 << 20, 3},
      {"3gbe-4-even", 4, 150, 340, 3000, 4, 1, false, false, std::chrono::milliseconds(8), 256 << 20},
      {"10gbe-ssd-hot1", 64, 150, 1250, 3000, 1, 1, false, false, std::chrono::microseconds(300), 256 << 20},
      {"10gbe-ssd-zipf", 16, 150, 1250, 4000, 16, 1, false, true, std::chrono::microseconds(300), 256 << 20},
      {"10gbe-ssd-even", 16, 150, 1250, 3750, 16, 1, false, false, std::chrono::microseconds(300), 256 << 20},
      {"25gbe-nvme-even", 16, 2000, 3125, 8000, 16, 1, false, false, std::chrono::microseconds(300), 256 << 20},
      {"25gbe-nvme-hot1", 16, 2000, 3125, 4000, 1, 1, false, false, std::chrono::microseconds(300), 256 << 20},
      // A disk that is limited to 250 operations a second, of which a sync takes 10.
      {"3gbe-slow-sync", 16, 135, 340, 12500, 16, 1, false, false, std::chrono::milliseconds(40), 256 << 20},
  };
  fmt::print(
      "scenario          seconds roofline_s  ratio amplification rewrites achieved_MB/s probed_MB/s final_MB/s\n");
  for (const floe::store::Scenario& scenario : scenarios) {
    if (argc < 2 || scenario.name == argv[1]) {
      floe::store::run_scenario(scenario);
    }
  }
}
