#include "coherence/copy_patterns.h"

#include <algorithm>
#include <utility>

namespace floe {
namespace {

constexpr uint64_t kMaxPeriod = 64;
/// 256 MiB of pages.
constexpr size_t kMaxPatternCount = 65536;
constexpr uint16_t kFirstPredictionLength = 8;
constexpr uint16_t kMaxPredictionLength = 1024;

}  // namespace

void CopyPatterns::record_fetch(PageIndex page, ClientId client, uint64_t phase) {
  if (patterns_.size() >= kMaxPatternCount && !patterns_.contains(page)) {
    return;
  }
  Pattern& pattern = patterns_[page];
  if (pattern.has_copy) {
    if (std::exchange(pattern.is_unmapped, false)) {
      extend_prediction(pattern);
    }
    return;
  }
  const uint64_t interval = phase - pattern.fetch_phase;
  if (interval != pattern.period || pattern.lifetime == 0 || pattern.lifetime >= interval) {
    pattern = {.period = static_cast<uint16_t>(interval <= kMaxPeriod ? interval : 0)};
  } else if (pattern.remaining_count == 0) {
    extend_prediction(pattern);
  }
  pattern.client = client;
  pattern.is_unmapped = false;
  start_period(page, pattern, phase);
}

void CopyPatterns::extend_prediction(Pattern& pattern) {
  pattern.granted_count = std::clamp<uint16_t>(2 * pattern.granted_count, kFirstPredictionLength, kMaxPredictionLength);
  pattern.remaining_count = pattern.granted_count;
}

std::optional<ClientId> CopyPatterns::record_push(PageIndex page, uint64_t phase) {
  const auto found = patterns_.find(page);
  if (found == patterns_.end()) {
    return std::nullopt;
  }
  Pattern& pattern = found->second;
  start_period(page, pattern, phase);
  pattern.is_unmapped = pattern.remaining_count == 1;
  if (pattern.remaining_count > 0) {
    --pattern.remaining_count;
  }
  return pattern.is_unmapped ? std::nullopt : std::optional(pattern.client);
}

void CopyPatterns::extend_patterns(PageRun run) {
  const auto is_predicted = [this](PageIndex page) {
    const auto found = patterns_.find(page);
    return found != patterns_.end() && found->second.remaining_count > 0;
  };
  for (const auto& [page, model] : {std::pair(run.first, run.first + 1), std::pair(run.end() - 1, run.end() - 2)}) {
    if (run.count > 1 && !is_predicted(page) && is_predicted(model)) {
      const Pattern pattern = patterns_.at(model);  // The insertion may move it.
      patterns_[page] = pattern;
    }
  }
}

void CopyPatterns::start_period(PageIndex page, Pattern& pattern, uint64_t phase) {
  pattern.fetch_phase = phase;
  pattern.has_copy = true;
  if (pattern.remaining_count > 0) {
    pages_by_release_phase_[phase + pattern.lifetime - 1].push_back(page);
  }
}

void CopyPatterns::record_invalidation(PageIndex page, uint64_t phase, bool has_arrived) {
  if (const auto found = patterns_.find(page); found != patterns_.end() && found->second.has_copy) {
    Pattern& pattern = found->second;
    // Once this node has arrived, the writer is either slower and still in `phase`, or was released first and is in
    // the next one. The first is far more common, unless the copy was fetched in `phase`.
    const uint64_t lifetime = std::max<uint64_t>(phase - std::min(phase, pattern.fetch_phase), has_arrived ? 1 : 0);
    pattern.has_copy = false;
    pattern.lifetime = static_cast<uint16_t>(lifetime <= kMaxPeriod ? lifetime : 0);
    pattern.remaining_count = pattern.granted_count = 0;  // If it was predicted, the write came early.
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
    if (found != patterns_.end() && found->second.has_copy && found->second.granted_count > 0) {
      Pattern& pattern = found->second;
      pattern.has_copy = false;
      releases.push_back({page, pattern.is_unmapped ? 0 : pattern.fetch_phase + pattern.period - 1});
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

// This also ends the record of a copy that was evicted.
void CopyPatterns::forget_stale_patterns(uint64_t min_phase) {
  if (min_phase >= purge_phase_) {
    purge_phase_ = min_phase + kMaxPeriod;
    const auto is_stale = [min_phase](uint64_t phase) { return phase + kMaxPeriod < min_phase; };
    absl::erase_if(patterns_, [&](const auto& entry) { return is_stale(entry.second.fetch_phase); });
    absl::erase_if(pages_by_release_phase_, [&](const auto& entry) { return is_stale(entry.first); });
  }
}

}  // namespace floe
