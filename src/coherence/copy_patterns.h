#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/pages.h"

namespace floe {

/// Learns, for one job on one node, which remote pages its tasks read periodically and when their owners rewrite them.
///
/// A page is predicted once it has been fetched three times at equal intervals, with an invalidation in between. A
/// correct prediction causes no fault, and so does a useless one, so each lasts only a number of periods. The last push
/// is left unmapped. If a task faults on it, which takes no message, the prediction goes on for twice as many periods.
/// A pattern that has ended therefore wastes at most about as many periods as it was useful for.
class CopyPatterns {
 public:
  struct Release {
    PageIndex page;
    /// The phase at whose end the page should come back, or 0 for none.
    uint64_t push_phase;
  };

  /// A task of `client` faulted, and got a copy of `page`.
  void record_fetch(PageIndex page, ClientId client, uint64_t phase);
  /// A pushed copy of `page` has arrived for `phase`. Returns the client for which to map it, if any.
  std::optional<ClientId> record_push(PageIndex page, uint64_t phase);
  /// Called before `record_push` for the pages of `run`. A page at either end that is not predicted takes the pattern
  /// of the page beside it.
  void extend_patterns(PageRun run);
  /// The copy of `page` has ended, because it is being written. `has_arrived` tells whether this node's tasks have
  /// ended `phase`.
  void record_invalidation(PageIndex page, uint64_t phase, bool has_arrived);

  /// Returns, in ascending order, the pages whose owners are expected to write them in the phase after `phase`.
  /// Pages that `is_selected` rejects stay due.
  std::vector<Release> take_releases(uint64_t phase, absl::FunctionRef<bool(PageIndex)> is_selected);
  /// No local task is before `min_phase`.
  void forget_stale_patterns(uint64_t min_phase);

 private:
  struct Pattern {
    ClientId client{};
    uint64_t fetch_phase = 0;
    uint16_t period = 0;
    /// The phases from a fetch until the owner's write, or 0 if unknown.
    uint16_t lifetime = 0;
    uint16_t remaining_count = 0;  ///< The pushes that are still predicted.
    uint16_t granted_count = 0;    ///< The length of the last prediction.
    bool has_copy = false;
    bool is_unmapped = false;  ///< The copy is the last push of a prediction, and no task has read it.
  };

  static void extend_prediction(Pattern& pattern);
  void start_period(PageIndex page, Pattern& pattern, uint64_t phase);

  absl::flat_hash_map<PageIndex, Pattern> patterns_;
  absl::btree_map<uint64_t, std::vector<PageIndex>> pages_by_release_phase_;
  uint64_t purge_phase_ = 0;
};

}  // namespace floe
