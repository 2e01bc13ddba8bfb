#include "coherence/discard_service.h"

#include "base/probe.h"

namespace floe {
namespace {

/// Bounds the open ownership requests of one discard, and one turn of the event loop to about a millisecond.
constexpr size_t kMaxConcurrentChunkCount = 64;

}  // namespace

DiscardService::DiscardService(Clock& clock, wire::ClientDispatcher& clients, Generation generation,
                               const RegionMap& regions, LocalPages& pages, FrameCache& cache, Writeback& writeback,
                               Owner& owner, Requester& requester, PageAccess& access)
    : clock_(clock),
      handlers_(clients, generation),
      regions_(regions),
      pages_(pages),
      cache_(cache),
      writeback_(writeback),
      owner_(owner),
      requester_(requester),
      access_(access) {
  handlers_.serve<wire::DiscardMemoryRequestT>(
      [this](ClientId client, auto request) { return discard_range(client, request); });
}

Future<> DiscardService::discard_range(ClientId client, wire::DiscardMemoryRequestT request) {
  if (request.offset % kPageSize != 0 || request.size % kPageSize != 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "address {:#x} and size {} must be multiples of the page size, {}",
                         kSpaceAddress + request.offset, request.size, kPageSize);
  }
  clients_.insert(client);
  co_await access_.validate_range(request.offset, request.size);
  const PageRun range{request.offset / kPageSize, request.size / kPageSize};
  for (PageIndex page = range.first; page < range.end();) {
    std::vector<Future<>> completions;
    for (; page < range.end() && completions.size() < kMaxConcurrentChunkCount; page = get_chunk_end(page)) {
      const auto discard = std::make_shared<ChunkDiscard>();
      discard->client = client;
      discard->remaining_pages = {page, std::min(range.end(), get_chunk_end(page)) - page};
      completions.push_back(discard->promise.get_future());
      advance_discard(discard);
    }
    for (Future<>& completion : completions) {
      co_await std::move(completion);
    }
    co_await sleep_for(clock_, 0s);
  }
  co_return Ok{};
}

void DiscardService::advance_discard(const std::shared_ptr<ChunkDiscard>& discard) {
  const auto retry = [this, discard] { advance_discard(discard); };
  while (is_connected(discard->client)) {
    const PageRun window = discard->remaining_pages;
    const PageIndex page = window.count > 0 ? window.first : window.first - 1;
    if (const Result<> check = access_.check_access(discard->client, page); !check) {
      return discard->promise.set(check);
    }
    // A grant can arrive after the lease has ended, so the acknowledgement needs admission too.
    const bool needs_ownership = window.count > 0 && !pages_.table[window.first].is_owned();
    if (!access_.admits_write(discard->client, page, needs_ownership)) {
      count_probe<"coherence.discard_waits_for_admission">();
      return access_.wait_for_admission(retry);
    }
    if (window.count == 0) {
      return discard->promise.set(Ok{});
    }
    if (get_bytes_to_region_end(regions_, window.first * kPageSize) < window.get_byte_count()) {
      return discard->promise.set(make_error(ErrorCode::kInvalidArgument, "the region at address {:#x} was deleted",
                                             kSpaceAddress + window.first * kPageSize));
    }
    if (!pages_.table[window.first].is_idle()) {
      return pages_.wait(Blocker::kPage, window.first, retry);
    }
    if (needs_ownership) {
      count_probe<"coherence.discard_takes_ownership">();
      requester_.request_zeroed_pages(
          window, [this, discard] { return !is_connected(discard->client); },
          [this, discard](PageRun run) {
            if (run.count > 0) {
              zero_pages(*discard, run.count);
            }
          });
      return pages_.wait(Blocker::kPage, window.first, retry);
    }
    const PageRun run = owner_.make_exclusive(window);
    if (run.count == 0) {
      count_probe<"coherence.discard_invalidates_readers">();
      return pages_.wait(Blocker::kPage, window.first, retry);
    }
    zero_pages(*discard, run.count);
  }
  discard->promise.set(make_error(ErrorCode::kDisconnected, "client {} has disconnected", discard->client));
}

void DiscardService::zero_pages(ChunkDiscard& discard, uint64_t page_count) {
  const PageRun run{discard.remaining_pages.first, page_count};
  discard.remaining_pages = {run.end(), discard.remaining_pages.count - page_count};
  pages_.discarded_pages.clear(run);
  for (const PageRun writable_run : pages_.table.get_writable_pages().find_runs(run)) {
    pages_.discarded_pages.insert(writable_run);
  }
  pages_.write_protect(run);
  writeback_.forget(run);
  std::optional<BlockIndex> evictable_block;
  pages_.table.for_each(run, [&](PageIndex page, PageEntry& entry) {
    entry.storage = Storage::kZero;
    entry.location = {};
    if (entry.is_resident && evictable_block != PageTable::get_block(page)) {
      evictable_block = PageTable::get_block(page);
      cache_.record_clean(page);
    }
  });
  pages_.mapping.zero_frames(run);
  pages_.on_writable(run);
}

}  // namespace floe
