#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/pages.h"
#include "env/clock.h"

namespace floe {

/// Guesses the owner of a page that this node has never read, from the senders of the read grants around it.
///
/// A right guess saves the hop through the home, and a wrong one adds a hop. A request that is sent to a dead node
/// waits for that node, so only a node that has just answered is guessed.
class OwnerHints {
 public:
  void record_grant(PageIndex page, NodeId owner, TimePoint now);
  /// Returns kNone if the grants of the page's chunk disagree or, if it has had none, those of the nearest chunks do.
  NodeId guess_owner(PageIndex page, TimePoint now) const;

 private:
  struct Hint {
    NodeId owner = NodeId::kNone;  ///< Of the last grant.
    bool is_mixed = false;         ///< The grant before it had another sender.
  };

  absl::btree_map<uint64_t, Hint> hint_by_chunk_;
  absl::btree_map<NodeId, TimePoint> last_grant_time_by_owner_;
};

}  // namespace floe
