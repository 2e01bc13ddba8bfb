#include "control/quorum.h"

#include "control/timing.h"
#include "store/placement.h"

namespace floe {

size_t get_min_mains_seal_count(const ClusterRecord& record) {
  const size_t mains_count = std::ranges::count_if(list_participants(record),
                                                   [&](NodeId node) { return !find_member(record, node)->is_battery; });
  return std::min(mains_count - std::min(mains_count, kMaxSilentCount), kMinSealCount);
}

bool has_enough_mains_seals(const ClusterRecord& record, const std::vector<NodeId>& awaited_nodes,
                            const std::vector<NodeId>& unsealed_nodes) {
  std::vector<NodeId> mains_nodes = awaited_nodes;
  std::erase_if(mains_nodes, [&](NodeId node) { return find_member(record, node)->is_battery; });
  return subtract_nodes(mains_nodes, unsealed_nodes).size() >=
         std::min(get_min_mains_seal_count(record), mains_nodes.size());
}

size_t count_needed_nodes(const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  return std::ranges::count_if(nodes, [&](NodeId node) {
    return !find_member(record, node)->is_battery || contains_node(record.homes, node) ||
           (record.placement && depends_on_node(*record.placement, node));
  });
}

}  // namespace floe
