#include "coherence/page_loader.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace floe {
namespace {

constexpr uint64_t kMinReadAheadWindow = 16;
/// Enough windows to keep many disks busy for one reader.
constexpr uint64_t kReadAheadWindowCount = 16;
constexpr Duration kLoadRetryDelay = 500ms;
/// Without a hold, two writers could take a page from each other forever, each before the other has loaded it.
constexpr Duration kMaxLoadHoldTime = 1s;

bool needs_frame(const PageEntry& entry, Storage storage) {
  return entry.is_owned() && entry.is_idle() && !entry.is_resident && entry.storage == storage;
}

}  // namespace

Blocker PageLoader::load(PageRun window) {
  window.count = std::min(window.count, pages_.frames.get_available());
  if (window.count == 0) {
    return Blocker::kFrames;
  }
  const PageRun zero_run = pages_.table.take_while(
      window, [](PageIndex /*page*/, const PageEntry& entry) { return needs_frame(entry, Storage::kZero); });
  if (zero_run.count > 0) {
    cache_.install(zero_run, {});
    return Blocker::kNone;
  }
  load_stored_pages(window, window.count);
  pages_.holds.hold(window.first, kMaxLoadHoldTime);
  return Blocker::kPage;
}

void PageLoader::read_ahead(PageRun window) {
  if (window.count >= kMinReadAheadWindow) {
    const uint64_t page_count = std::min(window.count * kReadAheadWindowCount, pages_.frames.get_limit() / 8);
    load_stored_pages({window.end(), page_count}, std::min(page_count, pages_.frames.get_available() / 2));
  }
}

void PageLoader::load_stored_pages(PageRun range, uint64_t max_page_count) {
  std::vector<wire::OwnedExtent> extents;
  uint64_t page_count = 0;
  pages_.table.for_each(range, [&](PageIndex page, PageEntry& entry) {
    if (page_count < max_page_count && needs_frame(entry, Storage::kClean)) {
      entry.awaiting = Awaiting::kLoad;
      append_page(extents, page, entry.location);
      ++page_count;
    }
  });
  pages_.frames.charge(page_count);
  for (const wire::OwnedExtent& extent : extents) {
    read_extent(extent).detach();
  }
}

Future<> PageLoader::read_extent(wire::OwnedExtent extent) {
  // The caller is about to wait for the page, so the result must not be delivered before it returns.
  co_await sleep_for(clock_, 0s);
  const auto page_count = static_cast<uint32_t>(extent.page_count());
  Result<Buffer> data = co_await store_.read_pages(extent.location(), page_count).as_result();
  while (!data && !data.has_error(ErrorCode::kDataLoss) && !find_awaiting_runs(extent).empty()) {
    co_await sleep_for(clock_, kLoadRetryDelay);
    data = co_await store_.read_pages(extent.location(), page_count).as_result();
  }
  pages_.frames.release(page_count);

  const std::vector<PageRun> runs = find_awaiting_runs(extent);
  const auto set_unreadable = [&](bool is_unreadable) {
    for (const PageRun run : runs) {
      pages_.table.for_each(run, [&](PageIndex /*page*/, PageEntry& entry) { entry.is_unreadable = is_unreadable; });
    }
  };
  for (const PageRun run : runs) {
    pages_.table.set_awaiting(run, Awaiting::kNothing);
    pages_.holds.release(run.first);
    if (data) {
      count_probe<"coherence.load">();
      cache_.install(run, data->span().subspan((run.first - extent.first_page()) * kPageSize, run.get_byte_count()));
    } else {
      spdlog::error("pages {} to {} are unreadable: {}", run.first, run.end() - 1, data.error().message);
    }
  }
  set_unreadable(!data);
  pages_.waiters.wake(get_run(extent));
  set_unreadable(false);
  co_return Ok{};
}

std::vector<PageRun> PageLoader::find_awaiting_runs(const wire::OwnedExtent& extent) {
  return pages_.table.find_runs(get_run(extent), [&](PageIndex page, const PageEntry& entry) {
    return entry.awaiting == Awaiting::kLoad &&
           entry.location == advance_location(extent.location(), page - extent.first_page());
  });
}

}  // namespace floe
