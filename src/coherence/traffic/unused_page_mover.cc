#include "coherence/traffic/unused_page_mover.h"

#include "base/probe.h"
#include "coherence/prediction/claim_predictor.h"

namespace floe {
namespace {

/// The requests begin after the use of this part of a slice, 2 MiB, which is more than most halos.
constexpr uint64_t kSliceDivisor = 16;
/// Each run has taken a round trip, so 64 of them suffice. A halo that is a stream has fewer.
constexpr uint64_t kMaxInitialRunCount = 64;
/// Each used chunk within this distance on one side of a chunk adds kChunksPerUsedChunk to the requests on its other.
constexpr uint64_t kUsedChunkDistance = 16;
constexpr uint64_t kChunksPerUsedChunk = 4;
constexpr uint64_t kMinChunksAhead = 2;
/// 16 MiB, which fill a link of 3 GB/s with a round trip of 3 ms.
constexpr size_t kMaxOpenUnusedRequestCount = 32;
/// Added to the index of a written chunk in `used_chunks_`. An earlier pass that read it may have left read copies.
constexpr uint64_t kWrittenChunkOffset = kSpacePageCount;

bool is_owned_or_awaited(PageIndex /*page*/, const PageEntry& entry) { return entry.is_owned() || !entry.is_idle(); }

}  // namespace

void UnusedPageMover::record_use(ClientId client, PageRun run, Access access) {
  const uint64_t page_count = pages_.unused_arrivals.clear(run);
  const uint64_t min_page_count = pages_.mapping.get_slice_page_count() / kSliceDivisor;
  used_page_count_ += page_count == 0 ? 0 : std::max(page_count, min_page_count / kMaxInitialRunCount);
  const uint64_t chunk = get_chunk(run.first);
  const uint64_t key = chunk + (access == Access::kWrite ? kWrittenChunkOffset : 0);
  // The requests pass the write gate, which must not record a reader as a writer.
  if (page_count == 0 || used_page_count_ < min_page_count || used_chunks_.contains(key) ||
      !requester_.may_claim_pages() || (access == Access::kRead && !working_sets_.is_writing_task(client))) {
    return;
  }
  used_chunks_.insert({key, 1});
  clients_.insert(client);
  const uint64_t lower_distance = std::min(chunk, kUsedChunkDistance);
  const uint64_t ahead_count =
      kMinChunksAhead + kChunksPerUsedChunk * used_chunks_.count({key - lower_distance, lower_distance});
  const uint64_t behind_count = kChunksPerUsedChunk * used_chunks_.count({key + 1, kUsedChunkDistance});
  const PageRun region = access_.get_region(run.first);
  // The earlier request for this chunk missed pages, or they were taken again. So it probably is with the next ones.
  if (const PageRun chunk_pages = get_chunk_at_distance(run.first, 0, region);
      requested_chunks_.contains(chunk) && pages_.table.take_while(chunk_pages, is_owned_or_awaited) != chunk_pages) {
    requested_chunks_.clear({chunk - std::min(chunk, behind_count), std::min(chunk, behind_count) + 1 + ahead_count});
  }
  for (uint64_t distance = 0; distance <= std::max(ahead_count, behind_count); ++distance) {
    if (distance <= ahead_count) {
      queue_chunk(client, chunk + distance, region);
    }
    if (distance <= std::min(behind_count, chunk)) {
      queue_chunk(client, chunk - distance, region);
    }
  }
  send_requests();
}

void UnusedPageMover::forget_client(ClientId client) {
  clients_.erase(client);
  std::erase_if(queued_runs_, [client](const QueuedRun& queued) { return queued.client == client; });
}

void UnusedPageMover::reset() {
  used_page_count_ = 0;
  used_chunks_ = requested_chunks_ = {};
  queued_runs_.clear();
}

void UnusedPageMover::queue_chunk(ClientId client, uint64_t chunk, PageRun region) {
  const PageIndex first = chunk * kChunkPageCount;
  if (region.contains(first) && !requested_chunks_.contains(chunk)) {
    requested_chunks_.insert({chunk, 1});
    queued_runs_.push_back({client, {first, std::min(get_chunk_end(first), region.end()) - first}});
  }
}

bool UnusedPageMover::may_request(const QueuedRun& queued) {
  return open_request_count_ < kMaxOpenUnusedRequestCount && !access_.is_link_full() && !loader_.is_queue_paused() &&
         pages_.frames.get_available() >= kMaxRunPageCount + pages_.frames.get_limit() / 8 &&
         get_bytes_to_region_end(regions_, queued.run.first * kPageSize) >= queued.run.get_byte_count() &&
         access_.check_access(queued.client, queued.run.first) &&
         access_.admits_write(queued.client, queued.run.first, true);
}

void UnusedPageMover::send_requests() {
  while (!queued_runs_.empty() && may_request(queued_runs_.front())) {
    auto& [client, run] = queued_runs_.front();
    PageRun done_run = pages_.table.take_while(run, is_owned_or_awaited);
    if (done_run.count == 0) {
      done_run = requester_.request_unused_pages({run.first, std::min(run.count, kMaxRunPageCount)});
      ++open_request_count_;
      pages_.waiters.wait(run.first, guard([this, client = client, done_run] { handle_grant(client, done_run); }));
    }
    run = {done_run.end(), run.count - done_run.count};
    if (run.count == 0) {
      queued_runs_.pop_front();
    }
  }
  // The queue thus ends at every stop point, after which its client may no longer be a writer.
  for (; open_request_count_ == 0 && !queued_runs_.empty(); queued_runs_.pop_front()) {
    requested_chunks_.clear({get_chunk(queued_runs_.front().run.first), 1});
  }
}

void UnusedPageMover::handle_grant(ClientId client, PageRun requested_run) {
  --open_request_count_;
  const PageRun run = pages_.table.take_while(
      requested_run, [](PageIndex /*page*/, const PageEntry& entry) { return entry.is_owned(); });
  if (run.count > 0) {
    count_probe<"coherence.unused_pages_moved">();
    loader_.queue_load(run);
    if (run != requested_run && clients_.contains(client)) {
      queued_runs_.push_front({client, {run.end(), requested_run.count - run.count}});
    }
  }
  send_requests();
}

}  // namespace floe
