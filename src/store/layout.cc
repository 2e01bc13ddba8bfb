#include "store/layout.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"

namespace floe::store {
namespace {

SlotMask get_group_slots(const wire::Location& stripe) { return stripe.group() % to_mask(kMaxSlotCount); }

/// Returns the writer's slot for each fragment. The rotation spreads the parity, which reads do not touch.
std::vector<uint32_t> list_chosen_slots(const wire::Location& stripe) {
  std::vector<uint32_t> slots;
  for (SlotMask mask = get_group_slots(stripe); mask != 0; mask &= mask - 1) {
    slots.push_back(std::countr_zero(mask));
  }
  std::ranges::rotate(slots, slots.begin() + static_cast<ptrdiff_t>(mix_bits(stripe.stripe()) % slots.size()));
  return slots;
}

uint32_t choose_substitute_slot(SlotMask candidates, uint64_t seed) {
  uint32_t best = std::countr_zero(candidates);
  for (; candidates != 0; candidates &= candidates - 1) {
    const uint32_t slot = std::countr_zero(candidates);
    if (mix_bits(seed + slot) > mix_bits(seed + best)) {
      best = slot;
    }
  }
  return best;
}

SlotMask get_occupied_slots(const Layout& layout) {
  SlotMask slots = 0;
  for (size_t slot = 0; slot < layout.members.size(); ++slot) {
    slots |= layout.members[slot] == NodeId::kNone ? 0 : to_mask(slot);
  }
  return slots;
}

bool is_valid(const Layout& layout) {
  const SlotMask occupied = get_occupied_slots(layout);
  return occupied != 0 && ((layout.writable_slots | layout.lost_slots) & ~occupied) == 0 &&
         std::ranges::find_first_of(layout.members, layout.evacuated_nodes) == layout.members.end() &&
         std::ranges::all_of(layout.members, [&](NodeId node) {
           return node == NodeId::kNone || (node <= NodeId::kLast && std::ranges::count(layout.members, node) == 1);
         });
}

std::optional<uint32_t> find_index(const std::vector<NodeId>& nodes, NodeId node) {
  const auto found = std::ranges::find(nodes, node);
  return found == nodes.end() ? std::nullopt : std::optional(static_cast<uint32_t>(found - nodes.begin()));
}

}  // namespace

std::optional<uint32_t> StripePlacement::find_fragment_index(NodeId node) const { return find_index(holders, node); }

uint32_t StripePlacement::evacuate_nodes(std::span<const NodeId> nodes, const StripePlacement& target) {
  if (std::ranges::find_first_of(holders, nodes) == holders.end()) {
    return 0;
  }
  if (shape != target.shape) {
    *this = target;
    return to_mask(holders.size()) - 1;
  }
  uint32_t moved_fragments = 0;
  for (const NodeId node : nodes) {
    for (std::optional<uint32_t> index = find_fragment_index(node);
         index && (moved_fragments & to_mask(*index)) == 0;) {
      const std::optional<uint32_t> displaced_index = find_fragment_index(target.holders[*index]);
      holders[*index] = target.holders[*index];
      moved_fragments |= to_mask(*index);
      index = displaced_index;
    }
  }
  lost_fragments = (lost_fragments & ~moved_fragments) | (target.lost_fragments & moved_fragments);
  return moved_fragments;
}

uint32_t Layout::get_node_count() const { return std::popcount(get_occupied_slots(*this)); }

std::optional<uint32_t> Layout::find_slot(NodeId node) const { return find_index(members, node); }

std::vector<NodeId> Layout::get_writable_nodes() const {
  std::vector<NodeId> nodes;
  for (SlotMask mask = writable_slots; mask != 0; mask &= mask - 1) {
    nodes.push_back(members[std::countr_zero(mask)]);
  }
  return nodes;
}

StripePlacement Layout::locate_stripe(const wire::Location& stripe) const {
  std::vector<uint32_t> slots = list_chosen_slots(stripe);
  const uint32_t width = std::min(std::max(static_cast<uint32_t>(slots.size()), kMaxParityCount + 1), get_node_count());
  StripePlacement placement{.shape = StripeShape::fit(stripe.stripe_page_count(), width)};
  slots.resize(placement.shape.get_width(), kMaxSlotCount);

  const SlotMask occupied = get_occupied_slots(*this);
  SlotMask unused = occupied;
  for (const uint32_t slot : slots) {
    unused &= ~to_mask(slot);
  }
  for (uint32_t index = 0; index < slots.size(); ++index) {
    uint32_t slot = slots[index];
    if ((occupied & to_mask(slot)) == 0) {
      slot = choose_substitute_slot(unused, mix_bits(mix_bits(stripe.stripe()) + index));
      unused &= ~to_mask(slot);
    }
    placement.holders.push_back(members[slot]);
    placement.lost_fragments |= (lost_slots & to_mask(slot)) == 0 ? 0 : to_mask(index);
  }
  return placement;
}

absl::btree_map<NodeId, bool> list_set_holders(const HolderSet& set) {
  absl::btree_map<NodeId, bool> is_reliable_by_holder;
  for (const Layout& layout : set) {
    for (const NodeId node : layout.evacuated_nodes) {
      is_reliable_by_holder.erase(node);
    }
    for (size_t slot = 0; slot < layout.members.size(); ++slot) {
      is_reliable_by_holder[layout.members[slot]] |= (layout.lost_slots & to_mask(slot)) == 0;
    }
  }
  is_reliable_by_holder.erase(NodeId::kNone);
  return is_reliable_by_holder;
}

std::vector<NodeId> list_reliable_holders(const HolderSet& set) {
  std::vector<NodeId> holders;
  for (const auto& [holder, is_reliable] : list_set_holders(set)) {
    if (is_reliable) {
      holders.push_back(holder);
    }
  }
  return holders;
}

Result<Placement> Placement::decode(const wire::PlacementMapT& map) {
  Placement placement{.version = map.version};
  std::span<const NodeId> members = map.members;
  std::span<const wire::EvacuationRecord> evacuations = map.evacuations;
  for (size_t layout_index = 0; layout_index < map.layouts.size(); ++layout_index) {
    const wire::LayoutRecord& record = map.layouts[layout_index];
    const auto make_malformed_error = [&] {
      return make_error(ErrorCode::kInvalidArgument, "placement map {} has a malformed layout for set {}", map.version,
                        record.set_index());
    };
    if (record.set_index() == placement.sets.size()) {
      placement.sets.emplace_back();
    }
    if (record.set_index() + size_t{1} != placement.sets.size() || record.set_index() >= kMaxSetCount ||
        record.slot_count() > std::min<size_t>(kMaxSlotCount, members.size())) {
      return make_malformed_error();
    }
    placement.sets.back().push_back({record.version(),
                                     {members.begin(), members.begin() + record.slot_count()},
                                     record.writable_slots(),
                                     record.lost_slots()});
    members = members.subspan(record.slot_count());
    for (; !evacuations.empty() && evacuations.front().layout_index() == layout_index;
         evacuations = evacuations.subspan(1)) {
      placement.sets.back().back().evacuated_nodes.push_back(evacuations.front().node());
    }
    if (!is_valid(placement.sets.back().back())) {
      return make_malformed_error();
    }
  }
  if (!evacuations.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "placement map {} has a misplaced evacuation for layout {}",
                      map.version, evacuations.front().layout_index());
  }
  return placement;
}

wire::PlacementMapT Placement::encode() const {
  wire::PlacementMapT map;
  map.version = version;
  for (size_t set_index = 0; set_index < sets.size(); ++set_index) {
    for (const Layout& layout : sets[set_index]) {
      for (const NodeId node : layout.evacuated_nodes) {
        map.evacuations.emplace_back(map.layouts.size(), node);
      }
      map.layouts.emplace_back(layout.version, layout.writable_slots, layout.lost_slots, set_index,
                               layout.members.size());
      map.members.insert(map.members.end(), layout.members.begin(), layout.members.end());
    }
  }
  return map;
}

Result<> Placement::validate_stripe(const wire::Location& stripe) const {
  if (get_set_index(stripe) >= sets.size() || get_group_slots(stripe) == 0 || stripe.stripe_page_count() == 0 ||
      stripe.stripe_page_count() > kMaxStripePageCount) {
    return make_error(ErrorCode::kInvalidArgument, "stripe {:#x} of {} pages in group {:#x} is invalid in map {}",
                      stripe.stripe(), stripe.stripe_page_count(), stripe.group(), version);
  }
  return Ok{};
}

std::vector<StripePlacement> Placement::locate_stripe(const wire::Location& stripe) const {
  std::vector<StripePlacement> placements;
  for (const Layout& layout : sets[get_set_index(stripe)]) {
    StripePlacement placement = layout.locate_stripe(stripe);
    for (StripePlacement& earlier : placements) {
      earlier.evacuate_nodes(layout.evacuated_nodes, placement);
    }
    placements.push_back(std::move(placement));
  }
  std::ranges::reverse(placements);
  return placements;
}

bool Placement::is_settled_holder(NodeId node, const wire::FragmentId& id) const {
  return validate_stripe(id.stripe()) && std::ranges::all_of(locate_stripe(id.stripe()), [&](const auto& placement) {
           return placement.shape.data_count == id.data_count() && placement.find_fragment_index(node) == id.index() &&
                  !placement.is_lost(id.index());
         });
}

}  // namespace floe::store
