#include "coherence/prediction/transfer_patterns.h"

#include <algorithm>

namespace floe {
namespace {

/// In elements of a PhaseSequence: 16 MiB. Beyond it, everything is learned again.
constexpr size_t kMaxTransferElementCount = 2 << 20;
constexpr size_t kElementsPerPattern = sizeof(PhaseSequence) * 2 / sizeof(PhaseSequence::Element);

}  // namespace

void TransferPatterns::record_transfer(PageRun run, ClientId client, uint64_t phase) {
  if (stored_count_ > kMaxTransferElementCount) {
    *this = {};
  }
  for (const PageIndex page : run.get_pages()) {
    const auto [entry, is_new] = patterns_.try_emplace(page, Pattern{.phase = phase});
    Pattern& pattern = entry->second;
    if (is_new) {
      stored_count_ += kElementsPerPattern;
      continue;
    }
    const auto interval = static_cast<uint32_t>(phase - std::exchange(pattern.phase, phase));
    pattern.due_phase = 0;
    stored_count_ -= pattern.sequence.get_stored_count();
    if (interval == 0) {
      pattern.sequence = {};
      continue;
    }
    pattern.sequence.append_element({interval});
    stored_count_ += pattern.sequence.get_stored_count();
    if (const auto next = pattern.sequence.predict_element(); next && ++pattern.predicted_count % kCheckPeriod != 0) {
      pattern.due_phase = phase + next->interval;
      pages_by_due_phase_[{client, pattern.due_phase}].push_back(page);
      ++stored_count_;
    }
  }
}

std::vector<PageIndex> TransferPatterns::take_due_pages(ClientId client, uint64_t phase) {
  std::vector<PageIndex> pages;
  for (auto due = pages_by_due_phase_.lower_bound({client, 0});
       due != pages_by_due_phase_.end() && due->first <= std::pair(client, phase);
       due = pages_by_due_phase_.erase(due)) {
    stored_count_ -= due->second.size();
    std::ranges::copy_if(due->second, std::back_inserter(pages),
                         [&](PageIndex page) { return patterns_.at(page).due_phase == phase; });
  }
  std::ranges::sort(pages);
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
  return pages;
}

}  // namespace floe
