#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/pages.h"
#include "coherence/prediction/phase_sequence.h"

namespace floe {

/// Learns, for one job on one node, in which phases its tasks take the ownership of each page from another node.
///
/// A page that changes its owner twice in one phase has concurrent writers, and is not predicted. Every
/// `kCheckPeriod`th transfer is left to a fault, which shows that the task still writes the page.
class TransferPatterns {
 public:
  static constexpr uint32_t kCheckPeriod = 32;

  void record_transfer(PageRun run, ClientId client, uint64_t phase);
  /// Returns, in ascending order, the pages that `client` is expected to take in `phase`, once.
  std::vector<PageIndex> take_due_pages(ClientId client, uint64_t phase);

 private:
  struct Pattern {
    PhaseSequence sequence;
    uint64_t phase = 0;
    uint64_t due_phase = 0;
    uint32_t predicted_count = 0;
  };

  absl::flat_hash_map<PageIndex, Pattern> patterns_;
  std::map<std::pair<ClientId, uint64_t>, std::vector<PageIndex>> pages_by_due_phase_;
  /// Bounds the memory of the two members above.
  size_t stored_count_ = 0;
};

}  // namespace floe
