#include "control/quorum.h"

#include "control/timing.h"
#include "store/placement.h"

namespace floe {
namespace {

size_t count_mains_participants(const ClusterRecord& record) {
  return std::ranges::count_if(record.members,
                               [](const auto& member) { return is_participant(*member) && !member->is_battery; });
}

}  // namespace

size_t get_min_mains_seal_count(const ClusterRecord& record) {
  const size_t mains_count = count_mains_participants(record);
  if (record.has_two_mains_seals && mains_count == kMinSealCount) {
    return 2;
  }
  return std::min(mains_count - std::min(mains_count, kMaxSilentCount), kMinSealCount);
}

size_t get_max_silent_rack_size(const ClusterRecord& record) {
  const size_t node_count = list_participants(record).size();
  const size_t rack_size = node_count / 8;
  return rack_size > kMaxSilentCount && 2 * count_mains_participants(record) >= node_count ? rack_size : 0;
}

size_t get_max_past_rack_size(const ClusterRecord& record) {
  const size_t rack_size = record.members.size() / 8;
  return rack_size > kMaxSilentCount ? rack_size : 0;
}

bool has_enough_mains_seals(const ClusterRecord& record, const std::vector<NodeId>& awaited_nodes,
                            const std::vector<NodeId>& unsealed_nodes) {
  std::vector<NodeId> mains_nodes = awaited_nodes;
  std::erase_if(mains_nodes, [&](NodeId node) { return find_member(record, node)->is_battery; });
  // A formation without a rack hears from a majority of the controllers, also if it judges by an earlier, larger
  // record.
  const std::vector<NodeId> unsealed_controllers =
      subtract_nodes(record.controllers, subtract_nodes(awaited_nodes, unsealed_nodes));
  const size_t rack_size = has_majority_without(record.controllers, unsealed_controllers)
                               ? get_max_silent_rack_size(record)
                               : get_max_past_rack_size(record);
  // Also with two mains nodes, since a formation may judge by an earlier record that has three.
  const size_t required_count = std::max<size_t>({get_min_mains_seal_count(record), 2, rack_size + 1});
  return subtract_nodes(mains_nodes, unsealed_nodes).size() >= std::min(required_count, mains_nodes.size());
}

size_t count_needed_nodes(const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  return std::ranges::count_if(nodes, [&](NodeId node) {
    return !find_member(record, node)->is_battery || contains_node(record.homes, node) ||
           (record.placement && depends_on_node(*record.placement, node));
  });
}

std::vector<NodeId> choose_working_controllers(const ClusterRecord& record, std::vector<NodeId> candidates,
                                               const std::vector<NodeId>& faulty_nodes) {
  if (!candidates.empty() && !has_majority_without(choose_controllers(record, candidates), faulty_nodes)) {
    candidates = subtract_nodes(candidates, subtract_nodes(faulty_nodes, {candidates.front()}));
  }
  return choose_controllers(record, std::move(candidates));
}

bool has_majority_without(const std::vector<NodeId>& nodes, const std::vector<NodeId>& omitted_nodes) {
  return 2 * subtract_nodes(nodes, omitted_nodes).size() > nodes.size();
}

std::vector<NodeId> list_present_holders(const ClusterRecord& record, const std::vector<NodeId>& absent_nodes,
                                         const std::vector<NodeId>& former_holders) {
  return list_members(record, [&](const wire::MemberT& member) {
    return (is_participant(member) && !contains_node(absent_nodes, member.id)) ||
           contains_node(former_holders, member.id);
  });
}

}  // namespace floe
