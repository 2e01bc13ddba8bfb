#include "control/cluster_record.h"

#include <span>

#include "control/disk_state.h"
#include "control/timing.h"

namespace floe {
namespace {

/// The fewest nodes on which a stripe has two parities.
constexpr size_t kMinInfrastructureCount = 3;

auto find_member_position(const ClusterRecord& record, NodeId node) {
  return std::ranges::lower_bound(record.members, node, {}, [](const auto& member) { return member->id; });
}

/// A rack, or else a range of ids: consecutive nodes tend to share a switch and a circuit.
using FailureDomain = std::pair<std::string_view, size_t>;

// An eighth of the members, with consecutive ids, then has at most two of five controllers.
FailureDomain get_failure_domain(const ClusterRecord& record, NodeId node) {
  const size_t range_size = (record.members.size() + 7) / 8;
  const auto member = find_member_position(record, node);
  const auto index = static_cast<size_t>(member - record.members.begin());
  return {(*member)->rack, !(*member)->rack.empty() ? 0 : range_size <= 2 ? index : index / range_size};
}

/// Whether three of `nodes` are within a consecutive eighth of `unracked_nodes`. The failure domains do not rule that
/// out, since they also span detached and battery nodes, so that a detach does not shift them.
bool are_three_in_one_eighth(const std::vector<NodeId>& unracked_nodes, std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  std::vector<size_t> indexes;
  for (const NodeId node : nodes) {
    if (const auto found = std::ranges::equal_range(unracked_nodes, node); !found.empty()) {
      indexes.push_back(found.begin() - unracked_nodes.begin());
    }
  }
  for (size_t last = 2; last < indexes.size(); ++last) {
    if (indexes[last] - indexes[last - 2] < unracked_nodes.size() / 8) {
      return true;
    }
  }
  return false;
}

bool is_active(const wire::MemberT& member) { return get_member_status(member) == MemberStatus::kActive; }

}  // namespace

wire::MemberT* find_member(const ClusterRecord& record, NodeId node) {
  const auto member = find_member_position(record, node);
  return member != record.members.end() && (*member)->id == node ? member->get() : nullptr;
}

wire::StoredCutT* find_cut(const ClusterRecord& record, CutId cut) {
  const auto found = std::ranges::find(record.cuts, cut, [](const auto& stored) { return stored->id; });
  return found == record.cuts.end() ? nullptr : found->get();
}

const wire::RegionT* find_region(const std::vector<std::unique_ptr<wire::RegionT>>& regions, std::string_view name) {
  const auto found = std::ranges::find_if(regions, [name](const auto& region) { return region->name == name; });
  return found == regions.end() ? nullptr : found->get();
}

wire::MemberT& find_or_add_member(ClusterRecord& record, NodeId node) {
  if (wire::MemberT* member = find_member(record, node)) {
    return *member;
  }
  return **record.members.insert(find_member_position(record, node),
                                 std::make_unique<wire::MemberT>(wire::MemberT{.id = node}));
}

MemberStatus get_member_status(const wire::MemberT& member) {
  using enum MemberStatus;
  if (member.state == wire::MemberState::kDetached) {
    return member.process_id == 0 ? kDropped : member.dropped_process_id != 0 ? kDroppedAndDetached : kDetached;
  }
  return member.process_id == 0 ? kAbsent : member.state == wire::MemberState::kLeaving ? kLeaving : kActive;
}

bool is_participant(const wire::MemberT& member) {
  const MemberStatus status = get_member_status(member);
  return status == MemberStatus::kActive || status == MemberStatus::kLeaving;
}

bool is_dropped(const wire::MemberT& member) {
  return !is_participant(member) && get_member_status(member) != MemberStatus::kDetached;
}

bool has_left(const wire::MemberT& member) {
  const MemberStatus status = get_member_status(member);
  return status == MemberStatus::kDetached || status == MemberStatus::kDroppedAndDetached;
}

bool is_being_readmitted(const ClusterRecord& record, NodeId node) {
  return contains_node(record.dropping_nodes, node) && find_member(record, node)->readmission_epoch != 0;
}

bool is_holder_or_controller(const ClusterRecord& record, NodeId node) {
  return depends_on_node(*record.placement, node) || contains_node(record.controllers, node);
}

bool is_awaiting_rebuild(const ClusterRecord& record, const wire::MemberT& member) {
  return member.state == wire::MemberState::kDetached && record.placement &&
         depends_on_node(*record.placement, member.id);
}

CutId get_newest_cut(const ClusterRecord& record) { return record.cuts.empty() ? kNoCut : record.cuts.back()->id; }

Duration get_max_lease_time(const ClusterRecord& record) {
  return get_lease_time(record.node_timeout_seconds > 0 ? from_seconds(record.node_timeout_seconds) : kForever,
                        record.members.size());
}

std::vector<NodeId> list_attached_nodes(const ClusterRecord& record) {
  return list_members(record, [](const auto& member) { return member.state != wire::MemberState::kDetached; });
}

std::vector<NodeId> list_participants(const ClusterRecord& record) { return list_members(record, is_participant); }

std::vector<NodeId> list_active_nodes(const ClusterRecord& record) { return list_members(record, is_active); }

std::vector<NodeId> list_leaving_nodes(const ClusterRecord& record) {
  return list_members(record, [](const auto& member) { return member.state == wire::MemberState::kLeaving; });
}

std::vector<NodeId> list_infrastructure_nodes(const ClusterRecord& record) {
  std::vector<NodeId> nodes = list_controller_candidates(record);
  const auto has_failed = [&](NodeId node) { return has_failed_disk(*find_member(record, node)); };
  if (!std::ranges::all_of(nodes, has_failed)) {
    std::erase_if(nodes, has_failed);
  }
  return nodes;
}

std::vector<NodeId> list_controller_candidates(const ClusterRecord& record) {
  const size_t mains_count = std::ranges::count_if(
      record.members, [](const auto& member) { return is_active(*member) && !member->is_battery; });
  size_t missing_count = kMinInfrastructureCount - std::min(kMinInfrastructureCount, mains_count);
  return list_members(record, [&missing_count](const auto& member) {
    if (!is_active(member) || (member.is_battery && missing_count == 0)) {
      return false;
    }
    missing_count -= member.is_battery ? 1 : 0;
    return true;
  });
}

std::vector<NodeId> list_holders(const ClusterRecord& record) {
  std::vector<NodeId> nodes = list_infrastructure_nodes(record);
  const auto is_excluded = [&](NodeId node) { return is_disk_excluded(*find_member(record, node)); };
  if (!std::ranges::all_of(nodes, is_excluded)) {
    std::erase_if(nodes, is_excluded);
  }
  return nodes;
}

std::map<NodeId, std::string> get_racks(const ClusterRecord& record) {
  std::map<NodeId, std::string> racks;
  for (const auto& member : record.members) {
    if (!member->rack.empty()) {
      racks.emplace(member->id, member->rack);
    }
  }
  return racks;
}

PlacementGoal make_placement_goal(const ClusterRecord& record, std::vector<NodeId> holders,
                                  std::vector<NodeId> lost_nodes) {
  return {.holders = std::move(holders),
          .lost_nodes = std::move(lost_nodes),
          .racks = get_racks(record),
          .node_count = list_controller_candidates(record).size(),
          .unracked_nodes =
              list_members(record, [](const auto& member) { return !member.is_battery && member.rack.empty(); }),
          .may_regroup = false};
}

std::vector<NodeId> choose_controllers(const ClusterRecord& record, std::vector<NodeId> candidates) {
  const size_t max_count = std::min<size_t>(candidates.size(), 5);
  const size_t count = max_count % 2 == 0 && max_count > 0 ? max_count - 1 : max_count;
  std::map<FailureDomain, size_t> size_by_domain;
  size_t max_domain_size = 0;
  const std::vector<NodeId> unracked_nodes = list_members(record, [](const wire::MemberT& member) {
    return member.state != wire::MemberState::kDetached && !member.is_battery && member.rack.empty();
  });
  std::vector<NodeId> controllers;
  for (const NodeId node : list_attached_nodes(record)) {
    if (!find_member(record, node)->is_battery) {
      max_domain_size = std::max(max_domain_size, ++size_by_domain[get_failure_domain(record, node)]);
    }
  }
  std::map<FailureDomain, size_t> count_by_domain;
  const auto get_cost = [&](NodeId node) {
    const FailureDomain domain = get_failure_domain(record, node);
    const bool gives_small_domain_majority =
        2 * (count_by_domain[domain] + 1) > count && size_by_domain[domain] < max_domain_size;
    std::vector<NodeId> nodes = controllers;
    nodes.push_back(node);
    return std::tuple(find_member(record, node)->is_battery, are_three_in_one_eighth(unracked_nodes, std::move(nodes)),
                      gives_small_domain_majority, count_by_domain[domain]);
  };
  for (size_t index = 0; index < count; ++index) {
    const std::span<NodeId> rest = std::span(candidates).subspan(index);
    const auto best = index == 0 ? rest.begin() : std::ranges::min_element(rest, {}, get_cost);
    ++count_by_domain[get_failure_domain(record, *best)];
    controllers.push_back(*best);
    std::rotate(rest.begin(), best, best + 1);
  }
  std::ranges::sort(controllers);
  return controllers;
}

std::vector<NodeId> subtract_nodes(std::vector<NodeId> nodes, const std::vector<NodeId>& removed_nodes) {
  std::erase_if(nodes, [&](NodeId node) { return contains_node(removed_nodes, node); });
  return nodes;
}

std::string describe_nodes(const std::vector<NodeId>& nodes) {
  constexpr size_t kMaxListedCount = 8;
  const auto listed = std::span(nodes).first(std::min(nodes.size(), kMaxListedCount));
  return fmt::format("node{} {}{}", nodes.size() == 1 ? "" : "s", fmt::join(listed, ", "),
                     nodes.size() > listed.size() ? fmt::format(" and {} more", nodes.size() - listed.size()) : "");
}

}  // namespace floe
