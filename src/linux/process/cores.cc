#include "linux/process/cores.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>

namespace floe {
namespace {

using CoreMask = std::array<cpu_set_t, kMaxCoreCount / CPU_SETSIZE>;

struct CoreTopology {
  uint32_t numa_node = 0;
  /// The lowest hardware thread of the same physical core.
  uint32_t first_sibling = 0;

  auto operator<=>(const CoreTopology&) const = default;
};

/// Returns N for each entry of `directory` whose name is `prefix` followed by N.
std::vector<uint32_t> list_numbered_entries(const std::filesystem::path& directory, std::string_view prefix) {
  std::vector<uint32_t> numbers;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const std::string name = entry.path().filename();
    if (uint32_t number = 0; name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::map<uint32_t, CoreTopology> read_topology() {
  const std::filesystem::path root = "/sys/devices/system/cpu";
  std::map<uint32_t, CoreTopology> topology;
  for (const uint32_t core : list_numbered_entries(root, "cpu")) {
    const std::filesystem::path directory = root / fmt::format("cpu{}", core);
    std::ifstream(directory / "topology/thread_siblings_list") >> topology[core].first_sibling;
    for (const uint32_t numa_node : list_numbered_entries(directory, "node")) {
      topology[core].numa_node = numa_node;
    }
  }
  return topology;
}

CoreTopology get_topology(uint32_t core) {
  static const std::map<uint32_t, CoreTopology> topology = read_topology();
  return topology.contains(core) ? topology.at(core) : CoreTopology();
}

}  // namespace

CoreList get_allowed_cores(pid_t thread_id) {
  CoreMask mask{};
  ::sched_getaffinity(thread_id, sizeof(mask), mask.data());
  CoreList cores;
  for (uint32_t core = 0; core < kMaxCoreCount; ++core) {
    if (CPU_ISSET_S(core, sizeof(mask), mask.data())) {
      cores.push_back(core);
    }
  }
  return cores;
}

bool set_allowed_cores(pid_t thread_id, const CoreList& cores) {
  CoreMask mask{};
  for (const uint32_t core : cores) {
    CPU_SET_S(core, sizeof(mask), mask.data());
  }
  return ::sched_setaffinity(thread_id, sizeof(mask), mask.data()) == 0;
}

uint32_t get_numa_node(uint32_t core) { return get_topology(core).numa_node; }

uint32_t get_numa_node_count() {
  const std::vector<uint32_t> numa_nodes = list_numbered_entries("/sys/devices/system/node", "node");
  return numa_nodes.empty() ? 1 : std::ranges::max(numa_nodes) + 1;
}

CoreList sort_by_topology(CoreList cores) {
  std::ranges::stable_sort(cores, {}, get_topology);
  return cores;
}

std::vector<CoreList> divide_cores(const CoreList& cores, std::span<const uint32_t> weights) {
  std::vector<CoreList> shares;
  std::span<const uint32_t> remaining_cores = cores;
  uint64_t remaining_weight = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  for (const uint32_t weight : weights) {
    const size_t later_share_count = weights.size() - shares.size() - 1;
    const std::span<const uint32_t> share = remaining_cores.first(std::clamp<size_t>(
        remaining_cores.size() * weight / remaining_weight, 1, remaining_cores.size() - later_share_count));
    shares.emplace_back(share.begin(), share.end());
    remaining_cores = remaining_cores.subspan(share.size());
    remaining_weight -= weight;
  }
  return shares;
}

}  // namespace floe
