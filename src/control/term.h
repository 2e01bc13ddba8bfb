// A term is (formation round, forming node, election count). Its first two fields identify a formation, and so one
// line of ensembles. An election only increments the count, so every record of a formation orders before the next.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace floe {

/// Returns the first term of a formation by `node`, `round_count` rounds after that of `highest_term`.
constexpr uint64_t make_formation_term(uint64_t highest_term, uint64_t round_count, NodeId node) {
  return (((highest_term >> 36) + round_count) << 36) | (static_cast<uint64_t>(node) << 24);
}

constexpr NodeId get_forming_node(uint64_t term) { return static_cast<NodeId>((term >> 24) & 0xfff); }

constexpr uint64_t get_formation_number(uint64_t term) { return term >> 24; }

constexpr bool is_of_later_formation(uint64_t term, uint64_t other_term) {
  return get_formation_number(term) > get_formation_number(other_term);
}

}  // namespace floe
