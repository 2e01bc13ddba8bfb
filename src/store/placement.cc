#include "store/placement.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "store/layout.h"

namespace floe {
namespace store {
namespace {

using NodeSet = absl::btree_set<NodeId>;
using NodeList = std::vector<NodeId>;

/// A full stripe still fits when two nodes are silent.
constexpr size_t kMinSetSize = kMaxStripeWidth + kMaxParityCount;
constexpr size_t kPreferredSetSize = 16;
constexpr size_t kMaxMeanSetSize = 20;

/// A rack of up to 1 in this many nodes must be able to fail.
constexpr size_t kMinRackCount = 8;

/// The racks of the holders. Those without a rack form the rack "", which is limited only in each window.
class Racks {
 public:
  Racks(const NodeSet& holders, const PlacementGoal& goal)
      : rack_by_node_(goal.racks),
        unracked_nodes_(goal.unracked_nodes),
        node_count_(std::max(holders.size(), goal.node_count)),
        window_size_(std::min(node_count_ / kMinRackCount, unracked_nodes_.size())) {
    for (const NodeId node : holders) {
      ++size_by_rack_[get_rack(node)];
    }
  }

  std::string_view get_rack(NodeId node) const {
    const auto found = rack_by_node_.find(node);
    return found == rack_by_node_.end() ? std::string_view() : found->second;
  }
  /// Counts those of `nodes` that are in the rack of `node`.
  size_t count_rack_members(const NodeList& nodes, NodeId node) const {
    return std::ranges::count(nodes, get_rack(node), [this](NodeId other) { return get_rack(other); });
  }
  /// Whether `nodes` and `added_count` more have more of the rack of `node` than a stripe can lose, although
  /// `set_count` sets have room for that rack.
  bool exceeds_limit(const NodeList& nodes, NodeId node, size_t added_count, size_t set_count) const {
    return !get_rack(node).empty() && size_by_rack_.at(get_rack(node)) <= set_count * kMaxParityCount &&
           count_rack_members(nodes, node) + added_count > kMaxParityCount;
  }
  bool must_tolerate_rack(size_t rack_size) const { return rack_size * kMinRackCount <= node_count_; }
  /// Returns the fewest sets that have room for every rack and window that must be able to fail.
  size_t get_min_set_count() const {
    size_t set_count = (window_size_ + kMaxParityCount - 1) / kMaxParityCount;
    for (const auto& [rack, size] : size_by_rack_) {
      if (!rack.empty() && must_tolerate_rack(size)) {
        set_count = std::max(set_count, (size + kMaxParityCount - 1) / kMaxParityCount);
      }
    }
    return set_count;
  }

  /// Returns the index of `node` in `PlacementGoal::unracked_nodes`.
  std::optional<size_t> find_unracked_index(NodeId node) const {
    const auto found = std::ranges::equal_range(unracked_nodes_, node);
    return found.empty() ? std::nullopt : std::optional<size_t>(found.begin() - unracked_nodes_.begin());
  }
  /// Returns the first and the last of each group of `nodes` that lies in one window and is too large for a stripe.
  std::vector<std::pair<NodeId, NodeId>> list_overloaded_windows(const auto& nodes) const {
    std::vector<size_t> indexes;
    for (const NodeId node : nodes) {
      if (const std::optional<size_t> index = find_unracked_index(node)) {
        indexes.push_back(*index);
      }
    }
    std::ranges::sort(indexes);
    std::vector<std::pair<NodeId, NodeId>> windows;
    for (size_t last = kMaxParityCount; last < indexes.size(); ++last) {
      if (const size_t first = last - kMaxParityCount; indexes[last] - indexes[first] < window_size_) {
        windows.emplace_back(unracked_nodes_[indexes[first]], unracked_nodes_[indexes[last]]);
      }
    }
    return windows;
  }
  bool has_room_for_windows(size_t set_count) const { return window_size_ <= set_count * kMaxParityCount; }
  /// Whether adding `node` to `nodes` overloads a window of `node`, although `set_count` sets have room for it.
  bool would_overload_window(NodeList nodes, NodeId node, size_t set_count) const {
    if (!has_room_for_windows(set_count) || !find_unracked_index(node)) {
      return false;
    }
    nodes.push_back(node);
    return std::ranges::any_of(list_overloaded_windows(nodes),
                               [node](const auto& window) { return window.first <= node && node <= window.second; });
  }

 private:
  const std::map<NodeId, std::string>& rack_by_node_;
  const NodeList& unracked_nodes_;
  size_t node_count_;
  size_t window_size_;
  std::map<std::string_view, size_t> size_by_rack_;
};

size_t choose_writable_set_count(const Placement& placement, size_t holder_count, const Racks& racks) {
  const size_t count =
      std::ranges::count_if(placement.sets, [](const HolderSet& set) { return set.back().writable_slots != 0; });
  // For a rack, a set may have fewer than kMinSetSize holders, but never too few for a full stripe.
  const size_t min_count = std::min(racks.get_min_set_count(), holder_count / kMaxStripeWidth);
  if (holder_count >= count * kMinSetSize && holder_count <= count * kMaxMeanSetSize && count >= min_count) {
    return count;
  }
  return std::max<size_t>({1, min_count, (holder_count + kPreferredSetSize / 2) / kPreferredSetSize});
}

/// Moves a node of `source` to the smaller `target`. It is of a rack of which `source` has more, so no limit is newly
/// exceeded. Among those it overloads no window, if possible, and its id is the farthest from the ids in `target`.
void move_holder(NodeList& source, NodeList& target, const Racks& racks, size_t set_count) {
  const auto get_benefit = [&](NodeId node) {
    size_t distance = SIZE_MAX;
    for (const NodeId other : target) {
      distance = std::min<size_t>(distance, to_index(std::max(node, other)) - to_index(std::min(node, other)));
    }
    const int surplus_count = static_cast<int>(racks.count_rack_members(source, node)) -
                              static_cast<int>(racks.count_rack_members(target, node));
    return std::tuple(surplus_count > 0, !racks.would_overload_window(target, node, set_count), surplus_count, distance,
                      node);
  };
  target.push_back(std::ranges::max(source, {}, get_benefit));
  std::erase(source, target.back());
}

/// Moves nodes until no part exceeds the limit of a rack, and each has `min_size` to kMaxSlotCount nodes.
void balance_parts(std::vector<NodeList>& parts, const Racks& racks, size_t min_size) {
  for (NodeList& part : parts) {
    for (size_t index = part.size(); index-- > 0;) {
      if (const NodeId node = part[index]; racks.exceeds_limit(part, node, 0, parts.size())) {
        const auto get_load = [&](const NodeList& other) {
          return std::pair(racks.exceeds_limit(other, node, 1, parts.size()), other.size());
        };
        std::erase(part, node);
        std::ranges::min_element(parts, {}, get_load)->push_back(node);
      }
    }
  }
  while (parts.size() > 1) {
    const auto [smallest, largest] =
        std::ranges::minmax_element(parts, {}, [](const NodeList& part) { return part.size(); });
    if (smallest->size() >= min_size && largest->size() <= kMaxSlotCount) {
      break;
    }
    move_holder(*largest, *smallest, racks, parts.size());
  }
}

/// Partitions `holders` into the writable nodes of the first `set_count` sets, changing the set of as few nodes as
/// possible. Consecutive nodes get different sets, since they tend to be hot, to leave or to fail together.
std::vector<NodeList> partition_holders(const Placement& placement, const NodeSet& holders, const Racks& racks,
                                        size_t set_count) {
  std::vector<NodeList> parts(set_count);
  NodeSet unassigned = holders;
  for (size_t index = 0; index < std::min(parts.size(), placement.sets.size()); ++index) {
    for (const NodeId node : placement.sets[index].back().get_writable_nodes()) {
      if (unassigned.erase(node) != 0) {
        parts[index].push_back(node);
      }
    }
  }
  NodeList new_holders(unassigned.begin(), unassigned.end());
  std::ranges::stable_sort(new_holders, {}, [&](NodeId node) { return racks.get_rack(node); });
  for (const NodeId node : new_holders) {
    // A round-robin by index overloads no window, in whichever order the nodes join.
    const std::optional<size_t> index = racks.find_unracked_index(node);
    const auto get_load = [&](const NodeList& part) {
      return std::tuple(racks.would_overload_window(part, node, set_count),
                        index && &part != &parts[*index % set_count], part.size(),
                        racks.count_rack_members(part, node));
    };
    std::ranges::min_element(parts, {}, get_load)->push_back(node);
  }
  balance_parts(parts, racks, std::min(kMinSetSize, holders.size() / parts.size()));
  return parts;
}

/// Returns the writable nodes of each set. It ignores `placement` if a partition that keeps it overloads a window.
std::vector<NodeList> plan_writable_sets(const Placement& placement, const NodeSet& holders, const Racks& racks,
                                         bool may_repartition) {
  const size_t set_count = choose_writable_set_count(placement, holders.size(), racks);
  const auto has_overloaded_window = [&](const NodeList& part) { return !racks.list_overloaded_windows(part).empty(); };
  std::vector<NodeList> parts = partition_holders(placement, holders, racks, set_count);
  if (may_repartition && racks.has_room_for_windows(set_count) && std::ranges::any_of(parts, has_overloaded_window)) {
    return partition_holders({}, holders, racks, set_count);
  }
  return parts;
}

/// Gives `node` a slot. It prefers the slot of a node that this plan removes, whose fragments must move anyway; then
/// an unused slot, which attracts almost no existing fragment; then any vacant slot; then a read-only one.
uint32_t assign_slot(Layout& layout, NodeId node, SlotMask vacated_slots) {
  const auto slot_count = static_cast<uint32_t>(layout.members.size());
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    if ((vacated_slots & to_mask(slot)) != 0 && layout.members[slot] == NodeId::kNone) {
      layout.members[slot] = node;
      return slot;
    }
  }
  if (slot_count < kMaxSlotCount) {
    layout.members.push_back(node);
    return slot_count;
  }
  const uint32_t slot = layout.find_slot(NodeId::kNone).value_or(std::countr_one(layout.writable_slots));
  FLOE_CHECK(slot < kMaxSlotCount);
  layout.members[slot] = node;
  return slot;
}

/// Returns each node that `admit_node` accepts to a vacant slot that it has in a layout of `set`, so that cancelling an
/// evacuation moves nothing.
void restore_slots(Layout& target, const HolderSet& set, const auto& admit_node) {
  for (const Layout& source : set) {
    for (size_t slot = 0; slot < std::min(source.members.size(), target.members.size()); ++slot) {
      const NodeId node = source.members[slot];
      if (target.members[slot] == NodeId::kNone && !target.find_slot(node) && admit_node(node)) {
        target.members[slot] = node;
      }
    }
  }
}

/// Returns the next target of `set`, in which `writable_nodes` take the new stripes. Other members that are still in
/// `holders` keep their fragments, within the limits of `racks` for `set_count` writable sets. Nodes from `substitutes`
/// are added until a full stripe fits. `merged_nodes` keep their share of a set that takes no more stripes, so they
/// have no room for that of a vacated slot.
Layout plan_layout(const HolderSet& set, const NodeSet& holders, const NodeList& writable_nodes,
                   const NodeList& substitutes, const NodeSet& merged_nodes, const Racks& racks, size_t set_count,
                   bool may_regroup) {
  NodeList admitted_nodes = writable_nodes;
  const auto exceeds_limit = [&](NodeId node) {
    const bool must_stay = !may_regroup && !set.empty() && set.back().find_slot(node);
    // A member does give way to a new node of its rack, so that a rack that is not exposed never becomes so.
    return (racks.exceeds_limit(admitted_nodes, node, 1, set_count) &&
            !(must_stay && racks.exceeds_limit(set.back().members, node, 0, set_count))) ||
           (!must_stay && racks.would_overload_window(admitted_nodes, node, set_count));
  };
  const auto admit_node = [&](NodeId node) {
    if (std::ranges::count(admitted_nodes, node) == 0) {
      if (!holders.contains(node) || exceeds_limit(node)) {
        return false;
      }
      admitted_nodes.push_back(node);
    }
    return true;
  };
  Layout layout = set.empty() ? Layout{} : set.back();
  layout.evacuated_nodes.clear();
  SlotMask vacated_slots = 0;
  for (size_t slot = 0; slot < layout.members.size(); ++slot) {
    if (layout.members[slot] != NodeId::kNone && !admit_node(layout.members[slot])) {
      layout.members[slot] = NodeId::kNone;
      vacated_slots |= to_mask(slot);
    }
  }
  restore_slots(layout, set, admit_node);
  layout.writable_slots = 0;
  for (const NodeId node : writable_nodes) {
    const std::optional<uint32_t> slot = layout.find_slot(node);
    layout.writable_slots |= slot ? to_mask(*slot) : 0;
  }
  for (const NodeId node : writable_nodes) {
    if (!layout.find_slot(node)) {
      layout.writable_slots |= to_mask(assign_slot(layout, node, merged_nodes.contains(node) ? 0 : vacated_slots));
    }
  }
  for (const NodeId node : substitutes) {
    if (layout.get_node_count() < kMaxStripeWidth && !layout.find_slot(node) && admit_node(node)) {
      assign_slot(layout, node, vacated_slots);
    }
  }
  return layout;
}

void mark_lost_slots(Layout& layout, const NodeList& lost_nodes) {
  for (const NodeId node : lost_nodes) {
    if (const auto slot = layout.find_slot(node)) {
      layout.lost_slots |= to_mask(*slot);
    }
  }
}

/// Returns the layouts of `set` as sources of a migration.
HolderSet retire_layouts(HolderSet set, const NodeList& lost_nodes) {
  for (Layout& layout : set) {
    layout.writable_slots = 0;
    mark_lost_slots(layout, lost_nodes);
  }
  return set;
}

bool must_be_migrated(const Layout& source, const Layout& target) {
  return source.members != target.members || source.lost_slots != 0;
}

/// Returns those of `layouts` from which `target` must be filled: one for each distinct list of members.
HolderSet merge_sources(const HolderSet& layouts, const Layout& target) {
  HolderSet sources;
  for (const Layout& layout : layouts) {
    if (const auto equal = std::ranges::find(sources, layout.members, &Layout::members); equal != sources.end()) {
      equal->lost_slots |= layout.lost_slots;
    } else if (must_be_migrated(layout, target)) {
      sources.push_back(layout);
    }
  }
  return sources;
}

HolderSet plan_set(const HolderSet& set, Layout target, const NodeList& lost_nodes, uint64_t version) {
  HolderSet successor = retire_layouts(set, lost_nodes);
  // After an evacuation, layouts with equal members may mean different holders, so none can stand for another.
  if (std::ranges::all_of(set, [](const Layout& layout) { return layout.evacuated_nodes.empty(); })) {
    successor = merge_sources(successor, target);
  } else if (!must_be_migrated(successor.back(), target)) {
    target.evacuated_nodes = std::move(successor.back().evacuated_nodes);
    successor.pop_back();
  }
  successor.push_back(std::move(target));
  if (successor != set) {
    successor.back().version = version;
  }
  return successor;
}

void finish_step(HolderSet& set, const MigrationStep& step) {
  if (step.nodes_to_evacuate.empty()) {
    set.erase(set.begin(), set.end() - 1);
    set.back().evacuated_nodes.clear();
  } else if (set.size() > 1) {
    NodeList nodes;
    std::ranges::set_union(set.back().evacuated_nodes, step.nodes_to_evacuate, std::back_inserter(nodes));
    set.back().evacuated_nodes = std::move(nodes);
  }
}

/// Returns how many more disks the stripes of `set` can lose, which is negative if some are unreadable.
int count_spare_parities(const HolderSet& set) {
  int spare_count = kMaxParityCount;
  NodeSet lost_nodes;
  for (const Layout& layout : set) {
    for (SlotMask slots = layout.lost_slots; slots != 0; slots &= slots - 1) {
      lost_nodes.insert(layout.members[std::countr_zero(slots)]);
    }
    // An evacuation spreads a stripe over this layout and the earlier ones.
    const size_t lost_count = layout.evacuated_nodes.empty() ? std::popcount(layout.lost_slots) : lost_nodes.size();
    const uint32_t parity_count = std::min(kMaxParityCount, layout.get_node_count() - 1);
    spare_count = std::min(spare_count, static_cast<int>(parity_count) - static_cast<int>(lost_count));
  }
  return spare_count;
}

/// Returns the racks that have more of `nodes` than a stripe can lose.
absl::btree_set<std::string> list_overloaded_racks(const auto& nodes, const std::map<NodeId, std::string>& racks) {
  std::map<std::string_view, size_t> count_by_rack;
  absl::btree_set<std::string> overloaded_racks;
  for (const NodeId node : nodes) {
    if (const auto rack = racks.find(node); rack != racks.end() && ++count_by_rack[rack->second] > kMaxParityCount) {
      overloaded_racks.insert(rack->second);
    }
  }
  return overloaded_racks;
}

}  // namespace
}  // namespace store

using store::HolderSet;
using store::Layout;
using store::Placement;

Result<> validate_placement(const wire::PlacementMapT& map) {
  FLOE_RETURN_IF_ERROR(Placement::decode(map));
  return Ok{};
}

wire::PlacementMapT plan_placement(const wire::PlacementMapT& current, const PlacementGoal& goal) {
  FLOE_CHECK(!goal.holders.empty());
  const Placement previous = *Placement::decode(current);
  const store::NodeSet holders(goal.holders.begin(), goal.holders.end());
  const store::Racks racks(holders, goal);
  const std::vector<store::NodeList> parts = store::plan_writable_sets(previous, holders, racks, goal.may_regroup);

  store::NodeSet merged_nodes;
  for (size_t index = parts.size(); index < previous.sets.size(); ++index) {
    const store::NodeList nodes = previous.sets[index].back().get_writable_nodes();
    merged_nodes.insert(nodes.begin(), nodes.end());
  }

  Placement next{.version = previous.version + 1, .sets = previous.sets};
  next.sets.resize(std::max(parts.size(), previous.sets.size()));
  for (size_t index = 0; index < next.sets.size(); ++index) {
    HolderSet& set = next.sets[index];
    const store::NodeList& part = parts[index % parts.size()];
    Layout target = store::plan_layout(set, holders, index < parts.size() ? part : store::NodeList{}, part,
                                       merged_nodes, racks, parts.size(), goal.may_regroup);
    set = store::plan_set(set, std::move(target), goal.lost_nodes, next.version);
  }
  return next.sets == previous.sets ? current : next.encode();
}

bool has_pending_migration(const wire::PlacementMapT& map) {
  return std::ranges::adjacent_find(map.layouts, {}, &wire::LayoutRecord::set_index) != map.layouts.end();
}

std::vector<PendingMigration> list_pending_migrations(const wire::PlacementMapT& map) {
  const Placement placement = *Placement::decode(map);
  std::vector<PendingMigration> migrations;
  for (uint32_t set_index = 0; set_index < placement.sets.size(); ++set_index) {
    if (const HolderSet& set = placement.sets[set_index]; set.size() > 1) {
      PendingMigration migration{.step = {set_index, set.back().version}, .holders = store::list_reliable_holders(set)};
      std::ranges::copy_if(migration.holders, std::back_inserter(migration.source_only_holders),
                           [&set](NodeId node) { return !set.back().find_slot(node); });
      migration.is_rebuild = std::ranges::any_of(set, [](const Layout& layout) { return layout.lost_slots != 0; });
      migrations.push_back(std::move(migration));
    }
  }
  return migrations;
}

wire::PlacementMapT finish_migration_steps(const wire::PlacementMapT& map, const std::vector<MigrationStep>& steps) {
  const Placement previous = *Placement::decode(map);
  Placement next{.version = previous.version + 1, .sets = previous.sets};
  for (const MigrationStep& step : steps) {
    if (HolderSet& set = next.sets.at(step.set_index); set.back().version == step.layout_version) {
      store::finish_step(set, step);
    }
  }
  return next.sets == previous.sets ? map : next.encode();
}

wire::PlacementMapT finish_migration(const wire::PlacementMapT& map) {
  std::vector<MigrationStep> steps;
  std::ranges::transform(list_pending_migrations(map), std::back_inserter(steps), &PendingMigration::step);
  return finish_migration_steps(map, steps);
}

bool depends_on_node(const wire::PlacementMapT& map, NodeId node) {
  if (std::ranges::count(map.evacuations, node, &wire::EvacuationRecord::node) == 0) {
    return std::ranges::count(map.members, node) != 0;
  }
  const Placement placement = *Placement::decode(map);
  return std::ranges::any_of(placement.sets,
                             [node](const HolderSet& set) { return store::list_set_holders(set).contains(node); });
}

uint32_t get_redundancy(const wire::PlacementMapT& map) { return std::max(0, predict_redundancy(map, {})); }

int predict_redundancy(const wire::PlacementMapT& map, const std::vector<NodeId>& missing_nodes,
                       const std::vector<NodeId>& returned_nodes) {
  Placement placement = *Placement::decode(map);
  int redundancy = placement.sets.empty() ? 0 : store::kMaxParityCount;
  for (HolderSet& set : placement.sets) {
    for (Layout& layout : set) {
      for (const NodeId node : returned_nodes) {
        if (const auto slot = layout.find_slot(node)) {
          layout.lost_slots &= ~store::to_mask(*slot);
        }
      }
      store::mark_lost_slots(layout, missing_nodes);
    }
    redundancy = std::min(redundancy, store::count_spare_parities(set));
  }
  return redundancy;
}

std::vector<std::vector<NodeId>> list_writable_sets(const wire::PlacementMapT& map) {
  const store::Placement placement = *store::Placement::decode(map);
  std::vector<std::vector<NodeId>> sets;
  sets.reserve(placement.sets.size());
  for (const store::HolderSet& set : placement.sets) {
    sets.push_back(set.back().get_writable_nodes());
  }
  return sets;
}

bool can_lose_disks(const wire::PlacementMapT& map, const std::vector<NodeId>& nodes,
                    const std::vector<NodeId>& damaged_nodes) {
  const Placement placement = *Placement::decode(map);
  return std::ranges::all_of(placement.sets, [&](const HolderSet& set) {
    HolderSet reduced_set = set;
    for (Layout& layout : reduced_set) {
      store::mark_lost_slots(layout, nodes);
    }
    if (reduced_set == set) {
      return true;
    }
    for (Layout& layout : reduced_set) {
      store::mark_lost_slots(layout, damaged_nodes);
    }
    return store::count_spare_parities(reduced_set) >= 0;
  });
}

bool would_expose_rack(const wire::PlacementMapT& map, const MigrationStep& step, const PlacementGoal& goal) {
  const store::Racks racks(store::NodeSet(goal.holders.begin(), goal.holders.end()), goal);
  HolderSet set = Placement::decode(map)->sets.at(step.set_index);
  store::finish_step(set, step);
  const auto holders = store::list_set_holders(set);
  absl::btree_set<std::string> exposed_racks = store::list_overloaded_racks(std::views::keys(holders), goal.racks);
  bool exposes_window = !racks.list_overloaded_windows(std::views::keys(holders)).empty();
  for (const Layout& layout : set) {
    for (const std::string& rack : store::list_overloaded_racks(layout.members, goal.racks)) {
      exposed_racks.erase(rack);
    }
    exposes_window = exposes_window && racks.list_overloaded_windows(layout.members).empty();
  }
  return exposes_window || !exposed_racks.empty();
}

std::map<NodeId, double> estimate_migration_bytes(const wire::PlacementMapT& current,
                                                  const wire::PlacementMapT& planned,
                                                  const std::map<NodeId, uint64_t>& used_bytes_by_node) {
  const Placement source = *Placement::decode(current);
  const Placement target = *Placement::decode(planned);
  std::map<NodeId, double> bytes_by_node;
  for (size_t index = 0; index < source.sets.size(); ++index) {
    const Layout& old_layout = source.sets[index].front();
    const Layout& new_layout = target.sets.at(index).back();
    if (source.sets[index].back().members == new_layout.members) {
      continue;
    }
    double old_share = 0;
    for (const auto& [node, used_bytes] : used_bytes_by_node) {
      old_share = old_layout.find_slot(node) ? std::max(old_share, static_cast<double>(used_bytes)) : old_share;
    }
    // Displaced fragments spread unevenly, so a member may end with a fragment of every stripe.
    const double new_share = old_share * old_layout.get_node_count() /
                             std::min<uint32_t>(new_layout.get_node_count(), store::kMaxStripeWidth);
    for (const NodeId node : new_layout.members) {
      if (node != NodeId::kNone) {
        bytes_by_node[node] += std::max(0.0, new_share - (old_layout.find_slot(node) ? old_share : 0));
      }
    }
  }
  return bytes_by_node;
}

wire::PlacementMapT limit_plan_to_sets(const wire::PlacementMapT& current, const wire::PlacementMapT& planned,
                                       const std::function<bool(const wire::PlacementMapT&)>& has_room) {
  if (list_writable_sets(planned) != list_writable_sets(current)) {
    return current;
  }
  const Placement source = *Placement::decode(current);
  const Placement target = *Placement::decode(planned);
  Placement next{.version = target.version, .sets = source.sets};
  for (size_t index = 0; index < next.sets.size(); ++index) {
    next.sets[index] = target.sets[index];
    if (!has_room(next.encode())) {
      next.sets[index] = source.sets[index];
    }
  }
  return next.sets == source.sets ? current : next.encode();
}

std::string find_exposed_rack(const wire::PlacementMapT& map, const PlacementGoal& goal) {
  const store::Racks racks(store::NodeSet(goal.holders.begin(), goal.holders.end()), goal);
  const Placement placement = *Placement::decode(map);
  for (const HolderSet& set : placement.sets) {
    for (const Layout& layout : set) {
      for (const std::string& rack : store::list_overloaded_racks(layout.members, goal.racks)) {
        const size_t size = std::ranges::count(goal.holders, rack, [&](NodeId node) { return racks.get_rack(node); });
        if (racks.must_tolerate_rack(std::max<size_t>(size, store::kMaxParityCount + 1))) {
          return rack;
        }
      }
      if (const auto windows = racks.list_overloaded_windows(layout.members); !windows.empty()) {
        return fmt::format("(nodes {} to {})", windows.front().first, windows.front().second);
      }
    }
  }
  return "";
}

double get_write_amplification(const wire::PlacementMapT& map) {
  uint32_t width = 1;
  for (const wire::LayoutRecord& layout : map.layouts) {
    width = std::max<uint32_t>(width, std::popcount(layout.writable_slots()));
  }
  const auto shape = store::StripeShape::fit(store::kMaxStripePageCount, width);
  return static_cast<double>(shape.get_width()) / shape.data_count;
}

}  // namespace floe
