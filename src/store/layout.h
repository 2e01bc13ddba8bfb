// The decoded placement map, and the function from a stripe to its holders.
//
// A holder set has up to 24 slots, and a layout assigns nodes to them. A stripe's placement group is a set and a mask
// of the slots that its writer chose. The group never changes; the layout decides what it means:
//  - a fragment whose slot is vacant goes to another slot, chosen by rendezvous hashing;
//  - a stripe is narrower than its mask if the layout has too few nodes, and wider if that restores two parities.
//
// A migration need not end for one node to leave. Once the target layout has evacuated that node, the earlier layouts
// mean the same as before, except that the node's fragments, and those that they displace, are where the target has
// them.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "store/fragment.h"

namespace floe::store {

inline constexpr uint32_t kMaxSlotCount = 24;
inline constexpr uint32_t kMaxSetCount = 256;

using SlotMask = uint32_t;

constexpr SlotMask to_mask(size_t slot) { return SlotMask{1} << slot; }
constexpr uint32_t make_group(uint32_t set_index, SlotMask slots) { return (set_index << kMaxSlotCount) | slots; }
inline uint32_t get_set_index(const wire::Location& stripe) { return stripe.group() >> kMaxSlotCount; }

/// Where one layout puts the fragments of one stripe.
struct StripePlacement {
  StripeShape shape;
  /// Distinct nodes, by fragment index.
  std::vector<NodeId> holders;
  /// A mask of the fragment indexes whose holders are lost.
  uint32_t lost_fragments = 0;

  bool is_lost(uint32_t index) const { return (lost_fragments & to_mask(index)) != 0; }
  std::optional<uint32_t> find_fragment_index(NodeId node) const;
  /// Moves the fragments of `nodes` to their holders in `target`, and likewise those that these holders had. If the
  /// shapes differ, it moves all fragments or none. Returns a mask of the moved fragment indexes of `target`.
  uint32_t evacuate_nodes(std::span<const NodeId> nodes, const StripePlacement& target);
};

/// See wire::LayoutRecord. It has at least one node, and no node twice.
struct Layout {
  uint64_t version = 0;
  std::vector<NodeId> members;
  SlotMask writable_slots = 0;
  SlotMask lost_slots = 0;
  /// See wire::EvacuationRecord. In ascending order; none is a member.
  std::vector<NodeId> evacuated_nodes;

  bool operator==(const Layout&) const = default;

  uint32_t get_node_count() const;
  std::optional<uint32_t> find_slot(NodeId node) const;
  bool is_writable(size_t slot) const { return (writable_slots & to_mask(slot)) != 0; }
  std::vector<NodeId> get_writable_nodes() const;
  /// `stripe` has passed Placement::validate_stripe.
  StripePlacement locate_stripe(const wire::Location& stripe) const;
};

/// The layouts of a set, oldest first; never empty. Every completed stripe of the set is whole in one of them, and new
/// stripes use the last.
using HolderSet = std::vector<Layout>;

/// Returns each node that may have a fragment of `set`, and whether it has any slot that is not lost.
absl::btree_map<NodeId, bool> list_set_holders(const HolderSet& set);
/// Returns, in ascending order, those that have such a slot.
std::vector<NodeId> list_reliable_holders(const HolderSet& set);

struct Placement {
  /// 0 before the first map.
  uint64_t version = 0;
  std::vector<HolderSet> sets;

  static Result<Placement> decode(const wire::PlacementMapT& map);
  wire::PlacementMapT encode() const;

  Result<> validate_stripe(const wire::Location& stripe) const;
  /// Returns the placement of a valid `stripe` in each layout of its set, after the evacuations, the target first.
  std::vector<StripePlacement> locate_stripe(const wire::Location& stripe) const;
  /// Whether `id` is valid and every layout of its set has it on `node`, in a slot that is not lost.
  bool is_settled_holder(NodeId node, const wire::FragmentId& id) const;
};

}  // namespace floe::store
