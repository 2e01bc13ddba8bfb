#include "coherence/prediction/copy_patterns.h"

#include <algorithm>
#include <utility>

namespace floe {
namespace {

/// 512 MiB of pages.
constexpr size_t kMaxPatternCount = 131072;
/// 32 MiB.
constexpr size_t kMaxStoredElementCount = 4 << 20;
constexpr uint64_t kPurgePhaseCount = 64;
constexpr uint16_t kFirstPredictionLength = 16;
constexpr uint16_t kMaxPredictionLength = 1024;

uint32_t count_phases(uint64_t first_phase, uint64_t end_phase) {
  return static_cast<uint32_t>(std::min<uint64_t>(end_phase - std::min(first_phase, end_phase), UINT32_MAX));
}

}  // namespace

void CopyPatterns::record_fetch(PageIndex page, ClientId client, uint64_t phase) {
  const auto found = patterns_.find(page);
  if (found == patterns_.end()) {
    if (patterns_.size() < kMaxPatternCount) {
      patterns_[page] = {.fetch_phase = phase, .client = client};
    }
    return;
  }
  Pattern& pattern = found->second;
  if (pattern.has_copy()) {
    if (std::exchange(pattern.state, CopyState::kPresent) == CopyState::kUnmapped) {
      extend_prediction(pattern);
    }
    return;
  }
  pattern.client = client;
  const bool follows_last_copy = phase <= pattern.fetch_phase + pattern.lifetime;
  if (pattern.state == CopyState::kReleased && follows_last_copy) {  // The release came too early.
    pattern.state = CopyState::kPresent;
    pattern.interval = 0;
    return;
  }
  if (pattern.is_pushed && (follows_last_copy || pattern.lifetime == 0)) {  // The push came too early.
    forget_last_push(pattern);
  }
  pattern.is_pushed = false;
  start_copy(page, pattern, phase);
  if (pattern.interval != 0 && pattern.remaining_count == 0) {
    extend_prediction(pattern);
  }
}

void CopyPatterns::extend_prediction(Pattern& pattern) {
  pattern.granted_count = std::clamp<uint16_t>(2 * pattern.granted_count, kFirstPredictionLength, kMaxPredictionLength);
  pattern.remaining_count = pattern.granted_count;
}

void CopyPatterns::forget_last_push(Pattern& pattern) {
  if (const std::optional<PhaseSequence::Element> element = pattern.sequence.remove_last_element()) {
    pattern.fetch_phase -= element->interval;
    pattern.lifetime = element->lifetime;
  }
  pattern.is_pushed = false;
}

std::optional<CopyPatterns::Reader> CopyPatterns::record_push(PageIndex page, uint64_t phase) {
  const auto found = patterns_.find(page);
  if (found == patterns_.end()) {
    return std::nullopt;
  }
  Pattern& pattern = found->second;
  pattern.is_pushed = true;
  start_copy(page, pattern, phase);
  if (pattern.remaining_count <= 1 && pattern.interval != 0) {
    pattern.remaining_count = 0;
    pattern.state = CopyState::kUnmapped;
    return std::nullopt;
  }
  pattern.remaining_count -= pattern.remaining_count > 0 ? 1 : 0;
  return Reader{pattern.client, pattern.get_release_phase()};
}

void CopyPatterns::extend_patterns(PageRun run) {
  const auto is_predicted = [this](PageIndex page) {
    const auto found = patterns_.find(page);
    return found != patterns_.end() && found->second.interval != 0;
  };
  for (const auto& [page, model] : {std::pair(run.first, run.first + 1), std::pair(run.end() - 1, run.end() - 2)}) {
    if (run.count > 1 && !is_predicted(page) && is_predicted(model)) {
      const Pattern pattern = patterns_.at(model);  // The insertion may move it.
      patterns_[page] = pattern;
    }
  }
}

void CopyPatterns::start_copy(PageIndex page, Pattern& pattern, uint64_t phase) {
  if (!pattern.sequence.append_element({count_phases(pattern.fetch_phase, phase), pattern.lifetime})) {
    pattern.remaining_count = pattern.granted_count = 0;
  }
  const PhaseSequence::Element next = pattern.sequence.predict_element().value_or(PhaseSequence::Element());
  pattern.fetch_phase = phase;
  pattern.lifetime = next.lifetime;
  pattern.interval = next.lifetime > 0 && next.lifetime < next.interval ? next.interval : 0;
  pattern.state = CopyState::kPresent;
  if (pattern.interval != 0) {
    pages_by_release_phase_[pattern.get_release_phase()].push_back(page);
  }
}

void CopyPatterns::record_invalidation(PageIndex page, uint64_t phase, bool has_arrived) {
  if (const auto found = patterns_.find(page); found != patterns_.end() && found->second.has_copy()) {
    Pattern& pattern = found->second;
    // Once this node has arrived, the writer is either slower and still in `phase`, or was released first and is in
    // the next one. The first is far more common, unless the copy was fetched in `phase`.
    pattern.lifetime = std::max<uint32_t>(count_phases(pattern.fetch_phase, phase), has_arrived ? 1 : 0);
    pattern.state = CopyState::kInvalidated;
    pattern.interval = 0;
  }
}

std::vector<CopyPatterns::Release> CopyPatterns::take_releases(uint64_t phase,
                                                               absl::FunctionRef<bool(PageIndex)> is_selected) {
  std::vector<Release> releases;
  const auto take_page = [&](PageIndex page) {
    if (!is_selected(page)) {
      return false;
    }
    const auto found = patterns_.find(page);
    if (found == patterns_.end() || !found->second.has_copy() || found->second.interval == 0 ||
        found->second.get_release_phase() > phase) {
      return true;
    }
    Pattern& pattern = found->second;
    if (std::exchange(pattern.state, CopyState::kReleased) == CopyState::kPresent) {
      releases.push_back({page, pattern.fetch_phase + pattern.interval - 1});
    } else {
      releases.push_back({page, 0});
      forget_last_push(pattern);
    }
    return true;
  };
  for (auto due = pages_by_release_phase_.begin(); due != pages_by_release_phase_.end() && due->first <= phase;) {
    std::erase_if(due->second, take_page);
    due = due->second.empty() ? pages_by_release_phase_.erase(due) : std::next(due);
  }
  std::ranges::sort(releases, {}, &Release::page);
  return releases;
}

// A period may have any length, so age alone ends no pattern. A purge visits 16 patterns for each phase since the last.
void CopyPatterns::forget_stale_patterns(uint64_t min_phase) {
  const bool is_full = patterns_.size() >= kMaxPatternCount;
  const uint64_t phase_count = kPurgePhaseCount + (is_full ? 0 : patterns_.size() / 16);
  if (min_phase < purge_phase_ + phase_count) {
    return;
  }
  purge_phase_ = min_phase;
  size_t element_count = 0;
  absl::erase_if(patterns_, [&](const auto& entry) {
    const Pattern& pattern = entry.second;
    element_count += pattern.sequence.get_stored_count();
    const bool is_stale = pattern.fetch_phase + pattern.interval + kPurgePhaseCount < min_phase;
    return (is_full && is_stale) || (element_count > kMaxStoredElementCount && (is_stale || pattern.interval == 0));
  });
  absl::erase_if(pages_by_release_phase_,
                 [&](const auto& entry) { return entry.first + kPurgePhaseCount < min_phase; });
}

}  // namespace floe
