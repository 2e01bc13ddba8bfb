#include "coherence/protocol/owner_hints.h"

namespace floe {
namespace {

constexpr Duration kMaxSilence = 20ms;

}  // namespace

void OwnerHints::record_grant(PageIndex page, NodeId owner, TimePoint now) {
  Hint& hint = hint_by_chunk_[get_chunk(page)];
  hint = {.owner = owner, .is_mixed = hint.owner != NodeId::kNone && hint.owner != owner};
  last_grant_time_by_owner_[owner] = now;
}

NodeId OwnerHints::guess_owner(PageIndex page, TimePoint now) const {
  const auto above = hint_by_chunk_.lower_bound(get_chunk(page));
  if (above == hint_by_chunk_.end() || (above == hint_by_chunk_.begin() && above->first != get_chunk(page))) {
    return NodeId::kNone;
  }
  const auto below = above->first == get_chunk(page) ? above : std::prev(above);
  const NodeId owner = above->second.owner;
  const bool is_uniform = owner == below->second.owner && !above->second.is_mixed && !below->second.is_mixed;
  return is_uniform && now - last_grant_time_by_owner_.at(owner) <= kMaxSilence ? owner : NodeId::kNone;
}

}  // namespace floe
