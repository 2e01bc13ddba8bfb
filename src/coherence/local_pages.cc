#include "coherence/local_pages.h"

namespace floe {

void LocalPages::wait(Blocker blocker, PageIndex page, Callback retry) {
  switch (blocker) {
    case Blocker::kPage:
      return waiters.wait(page, std::move(retry));
    case Blocker::kHold:
      return holds.wait_for_release(page, std::move(retry));
    case Blocker::kFrames:
      return frames.wait(std::move(retry));
    case Blocker::kDirtyCredit:
      return dirty.wait(std::move(retry));
    case Blocker::kNone:
      break;
  }
  FLOE_CHECK(false, "nothing blocks page {}", page);
}

void LocalPages::retry_if_rejoined(NodeId node, Callback retry) {
  refresh_record().then(
      guard([this, node, retry = cancel_on_reset(std::move(retry))](const Result<>& /*result*/) mutable {
        if (!departed_nodes.contains(node)) {
          retry();
        }
      }));
}

void LocalPages::write_protect(PageRun range) {
  if (const std::vector<PageRun> runs = table.clear_writable(range); !runs.empty()) {
    mapping.write_protect({runs.front().first, runs.back().end() - runs.front().first});
  }
}

Buffer LocalPages::copy_frames(PageRun run) {
  Buffer copy = Buffer::allocate(run.get_byte_count());
  mapping.read_frames(run.first * kPageSize, copy.span());
  return copy;
}

}  // namespace floe
