#include "coherence/run_predictor.h"

#include <algorithm>

#include "coherence/local_pages.h"

namespace floe {
namespace {

/// Enough to keep the owner, the reader's node and the thread busy at once. More would delay other messages on the
/// link.
constexpr uint64_t kMaxReadAheadWindowCount = 3;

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
  set_linked(table[page], access, is_sequential);

  const PageRun linked_run =
      table.take_while({page + 1, kMaxRunPageCount - 1},
                       [access](PageIndex /*page*/, const PageEntry& entry) { return is_linked(entry, access); });
  return std::max(1 + linked_run.count, stream.window_page_count);
}

void RunPredictor::record_mapped_run(PageRun run) {
  streams_.front().run = run;
  streams_.front().total_page_count += run.count;
}

PageRun RunPredictor::get_read_ahead_run() const {
  const Stream& stream = streams_.front();
  const uint64_t window_count = std::min(stream.total_page_count / 8 / kMaxRunPageCount, kMaxReadAheadWindowCount);
  return {stream.run.end(), stream.access == Access::kRead ? window_count * kMaxRunPageCount : 0};
}

}  // namespace floe
