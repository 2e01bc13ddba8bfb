#include "coherence/prediction/run_predictor.h"

#include <algorithm>

namespace floe {
namespace {

/// Enough to keep the thread, and the event loops and link threads of both nodes, busy at once.
constexpr uint64_t kMaxPrefetchPageCount = 16 * kMaxRunPageCount;
constexpr uint64_t kShortRunPageCount = 32;
/// More than a stream has while its window grows.
constexpr uint64_t kMinShortRunCount = 12;
constexpr uint64_t kShortRequestPageCount = 4;

bool is_linked(const PageEntry& entry, Access access) {
  return access == Access::kWrite ? entry.continues_write : entry.continues_read;
}

void set_linked(PageEntry& entry, Access access, bool is_linked) {
  if (access == Access::kWrite) {
    entry.continues_write = is_linked;
  } else {
    entry.continues_read = is_linked;
  }
}

}  // namespace

uint64_t RunPredictor::predict_page_count(PageTable& table, PageIndex page, Access access) {
  auto found = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.run.count > 0 && stream.run.end() == page && stream.access == access;
  });
  const bool is_sequential = found != streams_.end();
  found = is_sequential ? found : streams_.end() - 1;
  std::rotate(streams_.begin(), found, found + 1);
  Stream& stream = streams_.front();

  if (is_sequential) {
    table.for_each({stream.run.first + 1, stream.run.count},
                   [access](PageIndex /*page*/, PageEntry& entry) { set_linked(entry, access, true); });
    stream.window_page_count = std::clamp<uint64_t>(2 * stream.window_page_count, 1, kMaxRunPageCount);
  } else {
    stream = {.access = access};
  }
  stream.is_fetching = !table[page].is_local_for(access);
  set_linked(table[page], access, is_sequential);

  const PageRun linked_run =
      table.take_while({page + 1, kMaxRunPageCount - 1},
                       [access](PageIndex /*page*/, const PageEntry& entry) { return is_linked(entry, access); });
  return std::max(1 + linked_run.count, stream.window_page_count);
}

void RunPredictor::record_mapped_run(PageRun run) {
  Stream& stream = streams_.front();
  stream.run = run;
  stream.page_count += run.count;
  stream.fetched_page_count += stream.is_fetching ? run.count : 0;
  const uint64_t decayed_count = std::min(stream.short_run_count, 2 * kMinShortRunCount) * 3 / 4;
  stream.short_run_count = run.count <= kShortRunPageCount ? stream.short_run_count + 1 : decayed_count;
}

bool RunPredictor::has_short_runs() const {
  return streams_.front().access == Access::kRead && streams_.front().short_run_count >= kMinShortRunCount;
}

uint64_t RunPredictor::get_request_page_count() const {
  return has_short_runs() ? kShortRequestPageCount : kMaxRunPageCount;
}

PageRun RunPredictor::get_prefetch_run(PageRun region) const {
  const Stream& stream = streams_.front();
  const PageIndex first = stream.run.end();
  if (has_short_runs()) {
    return {first,
            std::min({stream.fetched_page_count / 2, kMaxPrefetchPageCount, std::max(region.end(), first) - first})};
  }
  const bool is_long_read = stream.access == Access::kRead && stream.fetched_page_count >= kLongScanPageCount;
  return get_aligned_prefetch_run({first, stream.fetched_page_count / (is_long_read ? 2 : 8)}, region);
}

PageRun get_aligned_prefetch_run(PageRun run, PageRun region) {
  const PageIndex limit = run.first + std::min(run.count, kMaxPrefetchPageCount);
  return {run.first, std::clamp(limit - limit % kMaxRunPageCount, run.first, region.end()) - run.first};
}

}  // namespace floe
