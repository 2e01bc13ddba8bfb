#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <list>

#include "base/pages.h"

namespace floe {

/// Counts the pages that arrive from other nodes: in total, and one by one while `floe top --pages` samples them.
class TrafficMeter {
 public:
  enum class Move : uint8_t { kFetch, kPush, kTransfer };

  struct Sample {
    /// By Move.
    absl::btree_map<PageIndex, std::array<uint32_t, 3>> counts_by_page;
    bool is_truncated = false;
  };

  void record_move(PageRun run, Move move) {
    total_counts[static_cast<size_t>(move)] += run.count;
    for (Sample& sample : samples) {
      for (const PageIndex page : run.get_pages()) {
        if (sample.counts_by_page.size() < kMaxPageCount || sample.counts_by_page.contains(page)) {
          ++sample.counts_by_page[page][static_cast<size_t>(move)];
        } else {
          sample.is_truncated = true;
        }
      }
    }
  }

  /// By Move.
  std::array<uint64_t, 3> total_counts{};
  /// Those that are being taken.
  std::list<Sample> samples;

 private:
  static constexpr size_t kMaxPageCount = 1 << 18;
};

}  // namespace floe
