#include "coherence/prediction/claim_predictor.h"

#include <algorithm>

namespace floe {
namespace {

/// Fewer pages of a chunk are typical of a header, or of an array with one page for each node.
constexpr uint64_t kMinLocalPageCount = 4;
/// 16 MiB, which one thread takes longer to fill than a round trip of 5 ms.
constexpr int64_t kMaxClaimDistance = 8;
/// The accessed chunks are counted within this distance.
constexpr int64_t kMaxHistoryDistance = 4 * kMaxClaimDistance;

bool is_claimable(const PageState& entry) { return entry.is_hint() && entry.peer == NodeId::kNone; }

struct ChunkSummary {
  /// The pages that this node owns, has a copy of, or has requested, and the lowest of them.
  uint64_t local_count = 0;
  PageIndex lowest_page = UINT64_MAX;
};

ChunkSummary summarize_chunk(PageTable& table, PageRun chunk) {
  ChunkSummary summary;
  table.for_each_run(chunk, [&](PageRun run, const PageEntry& entry) {
    if (!entry.is_hint()) {
      summary.local_count += run.count;
      summary.lowest_page = std::min(summary.lowest_page, run.first);
    }
  });
  return summary;
}

// A reader's first pages in a chunk are copies from its home, and a writer's claim omits those before its first.
int64_t count_accessed_chunks(PageTable& table, const PageSet& accessed_pages, PageIndex page, int64_t direction,
                              PageRun region) {
  int64_t count = 0;
  for (int64_t distance = 1; distance <= kMaxHistoryDistance && count < 2 * kMaxClaimDistance; ++distance) {
    const PageRun chunk = get_chunk_at_distance(page, direction * distance, region);
    if (chunk.count == 0 || summarize_chunk(table, chunk).local_count < chunk.count - chunk.count / 8) {
      break;
    }
    count += accessed_pages.contains_any(chunk) ? 1 : 0;
  }
  return count;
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

PageRun get_chunk_at_distance(PageIndex page, int64_t distance, PageRun region) {
  const PageIndex first = (get_chunk(page) + distance) * kChunkPageCount;
  return region.contains(first) ? PageRun{first, std::min(get_chunk_end(first), region.end()) - first} : PageRun{};
}

std::vector<PageRun> find_claimable_runs(PageTable& table, PageRun range) {
  std::vector<PageRun> runs;
  append_claimable_runs(table, range, runs);
  return runs;
}

std::vector<PageRun> predict_claims(PageTable& table, const PageSet& accessed_pages, PageIndex page, PageRun region) {
  if (region.count <= kChunkPageCount) {
    return {};  // All its writers share one chunk, so the first would claim the pages of the others.
  }
  const PageRun chunk = get_chunk_at_distance(page, 0, region);
  std::vector<PageRun> runs;
  if (const ChunkSummary summary = summarize_chunk(table, chunk); summary.local_count < chunk.count) {
    if (count_accessed_chunks(table, accessed_pages, page, -1, region) > 0) {
      append_claimable_runs(table, chunk, runs);
    } else if (summary.local_count >= kMinLocalPageCount) {
      append_claimable_runs(table, {summary.lowest_page, chunk.end() - summary.lowest_page}, runs);
    }
  }
  for (const int64_t direction : {1, -1}) {
    std::optional<int64_t> accessed_count;
    for (int64_t distance = 1; distance <= kMaxClaimDistance; ++distance) {
      const PageRun next_chunk = get_chunk_at_distance(page, direction * distance, region);
      if (next_chunk.count == 0 || !is_claimable(table.get_state(next_chunk.first))) {
        continue;
      }
      if (!accessed_count) {
        accessed_count = count_accessed_chunks(table, accessed_pages, page, -direction, region);
      }
      if (*accessed_count < 2 * distance) {
        break;
      }
      append_claimable_runs(table, next_chunk, runs);
    }
  }
  return runs;
}

}  // namespace floe
