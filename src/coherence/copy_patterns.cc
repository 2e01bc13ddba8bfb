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

void CopyPatterns::record_fetch(PageIndex page, ClientId client, uint64_t round) {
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
  const uint64_t interval = round - pattern.fetch_round;
  if (interval != pattern.period || pattern.lifetime == 0 || pattern.lifetime >= interval) {
    pattern = {.period = static_cast<uint16_t>(interval <= kMaxPeriod ? interval : 0)};
  } else if (pattern.remaining_count == 0) {
    extend_prediction(pattern);
  }
  pattern.client = client;
  pattern.is_unmapped = false;
  start_period(page, pattern, round);
}

void CopyPatterns::extend_prediction(Pattern& pattern) {
  pattern.granted_count = std::clamp<uint16_t>(2 * pattern.granted_count, kFirstPredictionLength, kMaxPredictionLength);
  pattern.remaining_count = pattern.granted_count;
}

std::optional<ClientId> CopyPatterns::record_push(PageIndex page, uint64_t round) {
  const auto found = patterns_.find(page);
  if (found == patterns_.end()) {
    return std::nullopt;
  }
  Pattern& pattern = found->second;
  start_period(page, pattern, round);
  pattern.is_unmapped = pattern.remaining_count == 1;
  if (pattern.remaining_count > 0) {
    --pattern.remaining_count;
  }
  return pattern.is_unmapped ? std::nullopt : std::optional(pattern.client);
}

void CopyPatterns::start_period(PageIndex page, Pattern& pattern, uint64_t round) {
  pattern.fetch_round = round;
  pattern.has_copy = true;
  if (pattern.remaining_count > 0) {
    pages_by_release_round_[round + pattern.lifetime - 1].push_back(page);
  }
}

void CopyPatterns::record_invalidation(PageIndex page, uint64_t round, bool has_arrived) {
  if (const auto found = patterns_.find(page); found != patterns_.end() && found->second.has_copy) {
    Pattern& pattern = found->second;
    // Once this node has arrived, the writer is either slower and still in `round`, or was released first and is in
    // the next one. The first is far more common, unless the copy was fetched in `round`.
    const uint64_t lifetime = std::max<uint64_t>(round - pattern.fetch_round, has_arrived ? 1 : 0);
    pattern.has_copy = false;
    pattern.lifetime = static_cast<uint16_t>(lifetime <= kMaxPeriod ? lifetime : 0);
    pattern.remaining_count = pattern.granted_count = 0;  // If it was predicted, the write came early.
  }
}

std::vector<CopyPatterns::Release> CopyPatterns::take_releases(uint64_t round) {
  std::vector<Release> releases;
  while (!pages_by_release_round_.empty() && pages_by_release_round_.begin()->first <= round) {
    const auto due = pages_by_release_round_.extract(pages_by_release_round_.begin());
    for (const PageIndex page : due.mapped()) {
      const auto found = patterns_.find(page);
      if (found == patterns_.end() || !found->second.has_copy || found->second.granted_count == 0) {
        continue;
      }
      Pattern& pattern = found->second;
      pattern.has_copy = false;
      releases.push_back({page, pattern.is_unmapped ? 0 : pattern.fetch_round + pattern.period - 1});
    }
  }
  std::ranges::sort(releases, {}, &Release::page);
  forget_stale_patterns(round);
  return releases;
}

// This also ends the record of a copy that was evicted.
void CopyPatterns::forget_stale_patterns(uint64_t round) {
  if (round >= purge_round_) {
    purge_round_ = round + kMaxPeriod;
    absl::erase_if(patterns_, [round](const auto& entry) { return entry.second.fetch_round + kMaxPeriod < round; });
  }
}

}  // namespace floe
