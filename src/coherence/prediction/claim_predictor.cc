#include "coherence/prediction/claim_predictor.h"

#include <algorithm>

namespace floe {
namespace {

/// Fewer pages of a chunk are typical of a header, or of an array with one page for each node.
constexpr uint64_t kMinOwnedPageCount = 4;
/// 16 MiB, which one thread takes longer to fill than a round trip of 5 ms.
constexpr int64_t kMaxClaimDistance = 8;

bool is_claimable(const PageState& entry) { return entry.is_hint() && entry.peer == NodeId::kNone; }

/// Returns the part of `region` in the chunk that is `distance` chunks after that of `page`. It may be empty.
PageRun get_chunk_at_distance(PageIndex page, int64_t distance, PageRun region) {
  const PageIndex first = (get_chunk(page) + distance) * kChunkPageCount;
  return region.contains(first) ? PageRun{first, std::min(get_chunk_end(first), region.end()) - first} : PageRun{};
}

bool is_owned_and_written(PageTable& table, PageRun chunk) {
  bool is_written = false;
  uint64_t owned_count = 0;
  table.for_each_run(chunk, [&](PageRun run, const PageEntry& entry) {
    is_written = is_written || entry.storage != Storage::kZero;
    owned_count += entry.is_owned() ? run.count : 0;
  });
  return owned_count == chunk.count && is_written;
}

void append_claimable_runs(PageTable& table, PageRun range, std::vector<PageRun>& runs) {
  for (PageIndex page = range.first; page < range.end(); ++page) {
    const PageRun run = table.take_while(
        {page, range.end() - page}, [](PageIndex /*page*/, const PageEntry& entry) { return is_claimable(entry); });
    if (run.count > 0) {
      runs.push_back(run);
      page = run.end();
    }
  }
}

}  // namespace

std::vector<PageRun> find_claimable_runs(PageTable& table, PageRun range) {
  std::vector<PageRun> runs;
  append_claimable_runs(table, range, runs);
  return runs;
}

std::vector<PageRun> predict_claims(PageTable& table, PageIndex page, PageRun region) {
  if (region.count <= kChunkPageCount) {
    return {};  // All its writers share one chunk, so the first would claim the pages of the others.
  }
  const PageRun chunk = get_chunk_at_distance(page, 0, region);
  PageIndex lowest_page = page;
  uint64_t owned_count = 0;
  table.for_each_run(chunk, [&](PageRun run, const PageEntry& entry) {
    if (entry.is_owned()) {
      lowest_page = std::min(lowest_page, run.first);
      owned_count += run.count;
    }
  });
  std::vector<PageRun> runs;
  if (owned_count < kMinOwnedPageCount) {
    return runs;
  }
  if (owned_count < chunk.count) {
    append_claimable_runs(table, {lowest_page, chunk.end() - lowest_page}, runs);
  }

  for (const int64_t direction : {1, -1}) {
    int64_t written_count = 0;
    for (int64_t distance = 1; distance <= kMaxClaimDistance; ++distance) {
      const PageRun next_chunk = get_chunk_at_distance(page, direction * distance, region);
      if (next_chunk.count == 0 || !is_claimable(table.get_state(next_chunk.first))) {
        continue;
      }
      while (written_count < 2 * distance &&
             is_owned_and_written(table, get_chunk_at_distance(page, -direction * (written_count + 1), region))) {
        ++written_count;
      }
      if (written_count < 2 * distance) {
        break;
      }
      append_claimable_runs(table, next_chunk, runs);
    }
  }
  return runs;
}

}  // namespace floe
