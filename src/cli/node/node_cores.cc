#include "cli/node/node_cores.h"

#include <algorithm>

namespace floe::cli {

Result<CoreList> select_free_cores(size_t node_count, size_t cores_per_node, const CoreList& used_cores) {
  CoreList cores = sort_by_topology(get_allowed_cores());
  std::erase_if(cores, [&](uint32_t core) { return std::ranges::count(used_cores, core) > 0; });
  if (cores.size() < node_count * cores_per_node) {
    return make_error(ErrorCode::kNoSpace,
                      "--cores-per-node {} needs {} free cores for the new nodes, but this process may use only {}",
                      cores_per_node, node_count * cores_per_node, cores.size());
  }
  cores.resize(node_count * cores_per_node);
  return cores;
}

Result<CoreList> select_node_cores(const ClusterDirectory& cluster, size_t core_count) {
  CoreList used_cores;
  for (const NodeId node : cluster.list_nodes()) {
    if (const Result<NodeConfiguration> other = read_node_configuration(cluster.get_configuration_path(node))) {
      std::ranges::copy(other->cores, std::back_inserter(used_cores));
    }
  }
  return select_free_cores(1, core_count, used_cores);
}

bool has_own_cores(const NodeConfiguration& configuration) {
  if (!configuration.cores.empty()) {
    return true;
  }
  const NodeOptions& node = configuration.node;
  const auto shares_machine = [&](const NodeAddress& seed) {
    return seed.id != node.id && get_machine_name(seed.address) == get_machine_name(node.address);
  };
  if (std::ranges::any_of(node.seeds, shares_machine)) {
    return false;
  }
  const Result<std::vector<NodeAddress>> seeds =
      get_machine_name(node.address) == kLocalMachineName ? read_seeds(configuration.seeds_file) : node.seeds;
  return seeds && std::ranges::none_of(*seeds, shares_machine);
}

}  // namespace floe::cli
