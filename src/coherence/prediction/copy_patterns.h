#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/pages.h"
#include "coherence/prediction/phase_sequence.h"

namespace floe {

/// Learns, for one job on one node, in which phases its tasks read each remote page, and in which its owner rewrites
/// it.
///
/// A page is predicted once its PhaseSequence repeats. A predicted copy enters that sequence like an observed one, and
/// a fault or an invalidation corrects it, so each repetition of a cycle has fewer errors than the last.
///
/// A correct prediction causes no fault, and so does a useless one, so each lasts only a number of pushes. The last is
/// left unmapped. If a task faults on it, which takes no message, the prediction goes on for twice as many.
class CopyPatterns {
 public:
  struct Release {
    PageIndex page;
    /// The phase at whose end the page should come back, or 0 for none.
    uint64_t push_phase;
  };
  struct Reader {
    ClientId client;
    /// The phase at whose end the copy will be released, or 0 for none.
    uint64_t release_phase;

    bool operator==(const Reader&) const = default;
  };

  /// A task of `client` faulted, and got a copy of `page`.
  void record_fetch(PageIndex page, ClientId client, uint64_t phase);
  /// A pushed copy of `page` has arrived for `phase`. Returns the client for which to map it, if any.
  std::optional<Reader> record_push(PageIndex page, uint64_t phase);
  /// Called before `record_push` for the pages of `run`. A page at either end that is not predicted takes the pattern
  /// of the page beside it.
  void extend_patterns(PageRun run);
  /// The copy of `page` has ended, because it is being written. `has_arrived` tells whether this node's tasks have
  /// ended `phase`.
  void record_invalidation(PageIndex page, uint64_t phase, bool has_arrived);

  /// Returns, in ascending order, the pages whose owners are expected to write them in the phase after `phase`.
  /// Pages that `is_selected` rejects stay due.
  std::vector<Release> take_releases(uint64_t phase, absl::FunctionRef<bool(PageIndex)> is_selected);
  /// Bounds the memory. No local task is before `min_phase`.
  void forget_stale_patterns(uint64_t min_phase);

 private:
  enum class CopyState : uint8_t { kPresent, kUnmapped, kReleased, kInvalidated };

  struct Pattern {
    PhaseSequence sequence;
    /// Of the last copy. Until that ends, `lifetime` is the prediction.
    uint64_t fetch_phase = 0;
    uint32_t lifetime = 0;
    /// The predicted interval, or 0 for none.
    uint32_t interval = 0;
    ClientId client{};
    uint16_t remaining_count = 0;  ///< The pushes that are still predicted.
    uint16_t granted_count = 0;    ///< The length of the last prediction.
    CopyState state = CopyState::kPresent;
    bool is_pushed = false;

    bool has_copy() const { return state == CopyState::kPresent || state == CopyState::kUnmapped; }
    uint64_t get_release_phase() const { return interval == 0 ? 0 : fetch_phase + lifetime - 1; }
  };

  static void extend_prediction(Pattern& pattern);
  /// Continues the sequence as if the last copy had not been pushed.
  static void forget_last_push(Pattern& pattern);
  void start_copy(PageIndex page, Pattern& pattern, uint64_t phase);

  absl::flat_hash_map<PageIndex, Pattern> patterns_;
  absl::btree_map<uint64_t, std::vector<PageIndex>> pages_by_release_phase_;
  uint64_t purge_phase_ = 0;
};

}  // namespace floe
