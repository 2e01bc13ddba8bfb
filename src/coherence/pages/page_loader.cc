#include "coherence/pages/page_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "store/unit_codec.h"

namespace floe {
namespace {

constexpr uint64_t kMinReadAheadWindow = 16;
/// Enough windows to keep many disks busy for one reader.
constexpr uint64_t kReadAheadWindowCount = 16;
/// Fast disks and links need more, which a scan gets while that keeps its loads within this latency.
constexpr uint64_t kMaxExtraWindowCount = 112;
constexpr Duration kMaxReadAheadLatency = 50ms;
/// A full stripe is sized by the rates of the link and the disks, so this many load well within the timeout of a read.
constexpr uint64_t kMaxReadAheadStripeCount = 128;
/// Keeps the disks of a set busy if all its nodes preload, and delays a fault by only a few stripes.
constexpr uint64_t kPreloadStripeCount = 8;
constexpr Duration kPausedPreloadPollPeriod = 100ms;
/// The chunks of zero pages that the preload gives frames at once. Beside loads it is 1, which takes one thread.
constexpr size_t kPreloadChunkCount = 8;
/// A task is about to need the queued pages, so they take the disks from the preload.
constexpr uint64_t kQueuedLoadStripeCount = 2 * kPreloadStripeCount;
/// So many short misses, each at most so far beyond the last, also signal a scan.
constexpr uint64_t kMinAscendingMissCount = 8;
constexpr uint64_t kMaxMissDistance = 32;
/// A stencil interleaves many scans. One of them has so many of the recent misses within that distance below it.
constexpr ptrdiff_t kMinNearbyMissCount = 7;
constexpr size_t kRecentMissCount = 128;
/// Misses that each load a compression unit are farther apart.
constexpr uint64_t kUnitMissDistanceFactor = 2;
/// The pages of a compression unit are sought this far from the page that is needed.
constexpr uint64_t kMaxUnitPageDistance = 64;
constexpr Duration kLoadRetryDelay = 500ms;
/// Without a hold, two writers could take a page from each other forever, each before the other has loaded it.
constexpr Duration kMaxLoadHoldTime = 1s;

bool needs_frame(const PageEntry& entry, Storage storage) {
  return entry.is_owned() && entry.is_idle() && !entry.is_resident && entry.storage == storage;
}

/// The stored stripes may be several times the capacity, which after a restart comes from one probe and no compression.
uint64_t estimate_stripe_page_count(const PageStore& store, uint64_t longest_load_page_count) {
  return std::max<uint64_t>(store.get_stripe_capacity(), longest_load_page_count);
}

/// A gap within the units of a compressed stripe does not count, since it is read and decoded anyway.
bool are_adjacent(const wire::OwnedExtent& previous, const wire::OwnedExtent& next) {
  const uint64_t gap =
      uint64_t{next.location().page_offset()} - previous.location().page_offset() - previous.page_count();
  return next.location().stripe() == previous.location().stripe() &&
         gap < (is_compressed(next.location()) ? store::kUnitPageCount : 1);
}

/// Divides `extents` into sequences that are adjacent in a stripe, ordered by their first page.
std::vector<std::vector<wire::OwnedExtent>> group_by_location(std::vector<wire::OwnedExtent> extents) {
  std::ranges::sort(extents, {}, [](const wire::OwnedExtent& extent) {
    return std::pair(extent.location().stripe(), extent.location().page_offset());
  });
  std::vector<std::vector<wire::OwnedExtent>> groups;
  for (const wire::OwnedExtent& extent : extents) {
    (!groups.empty() && are_adjacent(groups.back().back(), extent) ? groups.back() : groups.emplace_back())
        .push_back(extent);
  }
  std::ranges::sort(groups, {}, [](const auto& group) { return group.front().first_page(); });
  return groups;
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
  load_stored_pages(window, 0, window.count);
  if (record_miss(window.first)) {
    load_ahead(window.end(), kMaxRunPageCount);
  }
  pages_.holds.hold(window.first, kMaxLoadHoldTime);
  return Blocker::kPage;
}

bool PageLoader::record_miss(PageIndex page) {
  ascending_miss_count_ = page - recent_misses_.back() <= kMaxMissDistance ? ascending_miss_count_ + 1 : 0;
  recent_misses_.push_back(page);
  if (recent_misses_.size() > kRecentMissCount) {
    recent_misses_.pop_front();
  }
  const uint64_t distance =
      kMaxMissDistance * (loads_whole_unit(pages_.table[page].location) ? kUnitMissDistanceFactor : 1);
  const auto is_nearby = [page, distance](PageIndex other) { return other < page && page - other <= distance; };
  return ascending_miss_count_ >= kMinAscendingMissCount ||
         std::ranges::count_if(recent_misses_, is_nearby) >= kMinNearbyMissCount;
}

void PageLoader::read_ahead(PageRun window) {
  if (window.count == kMaxRunPageCount) {
    // A longer read-ahead is renewed less often, since that visits all its entries.
    const uint64_t stride = (1 + extra_window_count_ / kReadAheadWindowCount) * kMaxRunPageCount;
    if (window.first / stride != window.end() / stride) {
      load_ahead(window.end(), stride);
    }
  } else if (window.count >= kMinReadAheadWindow) {
    load_ahead(window.end(), window.count);
  }
}

Future<> PageLoader::preload_pages(Function<bool()> may_continue) {
  FLOE_CHECK(!preload_, "a preload is already running");
  preload_ = Preload{std::move(may_continue), clock_.now(), cache_.get_resident_count()};
  Future<> zero_preload = preload_zero_pages();
  co_await preload_stored_pages();
  co_await std::move(zero_preload);
  // The last stripes take long on slow disks. Later loads, which raise the count, are not the preload's.
  for (uint64_t count = UINT64_MAX; loading_count_ > 0 && loading_count_ < count;) {
    count = loading_count_;
    co_await load_ended_.wait();
  }
  preload_.reset();
  co_return Ok{};
}

Future<bool> PageLoader::wait_for_preload_admission() {
  while (!preload_->may_continue()) {
    co_await sleep_for(clock_, kPausedPreloadPollPeriod);
    preload_->start_time = clock_.now();
    preload_->start_page_count = cache_.get_resident_count();
  }
  pages_.last_bulk_transfer_time = clock_.now();
  co_return pages_.frames.get_available() > pages_.frames.get_limit() / 4;
}

Future<> PageLoader::preload_stored_pages() {
  uint64_t stripe_page_count = 0;
  for (PageRun rest = kWholeSpace; rest.count > 0;) {
    co_await pages_.yield_turn();
    while (loading_count_ >= kPreloadStripeCount * estimate_stripe_page_count(store_, stripe_page_count)) {
      co_await load_ended_.wait();
    }
    const bool has_frames = co_await wait_for_preload_admission();
    if (!has_frames) {
      break;
    }
    count_probe<"coherence.preload">();
    const PageRun slice = pages_.table.find_slice(rest, store_.get_stripe_capacity());
    rest = {slice.end(), rest.count - slice.count};
    const uint64_t previous_count = loading_count_;
    load_stored_pages(slice, std::min<uint64_t>(rest.count, store::kMaxStripePageCount),
                      pages_.frames.get_available() / 2);
    stripe_page_count = std::max(stripe_page_count, loading_count_ - previous_count);
  }
  co_return Ok{};
}

// Most were discarded for the cut, and the first step rewrites them. The processors are partly idle until then.
Future<> PageLoader::preload_zero_pages() {
  PageSet& zero_pages = pages_.restored_zero_pages;
  std::deque<Future<>> allocations;
  while (zero_pages.size() > 0) {
    co_await pages_.yield_turn();
    for (; allocations.size() >= (loading_count_ > 0 ? 1 : kPreloadChunkCount); allocations.pop_front()) {
      co_await std::move(allocations.front());
    }
    const bool has_frames = co_await wait_for_preload_admission();
    if (!has_frames) {
      break;
    }
    const PageRun chunk{get_chunk(zero_pages.get_member(0)) * kChunkPageCount, kChunkPageCount};
    const std::vector<PageRun> runs = pages_.table.find_runs(chunk, [&](PageIndex page, const PageEntry& entry) {
      return needs_frame(entry, Storage::kZero) && zero_pages.contains(page);
    });
    zero_pages.clear(chunk);
    if (!runs.empty() && pages_.frames.get_available() >= kChunkPageCount) {
      count_probe<"coherence.zero_pages_preloaded">();
      const uint64_t previous_count = cache_.get_resident_count();
      cache_.install_zeros_in_background(runs);
      // They say nothing of the disks' rate, from which `is_preload_longer_than` estimates.
      preload_->start_page_count += cache_.get_resident_count() - previous_count;
      allocations.push_back(pages_.mapping.wait_for_frames(chunk));
    }
  }
  zero_pages = {};
  co_return Ok{};
}

bool PageLoader::is_preload_longer_than(Duration duration) const {
  if (!preload_) {
    return false;
  }
  const uint64_t owned_count = pages_.table.get_owned_count();
  const uint64_t resident_count = std::min(cache_.get_resident_count(), owned_count);
  const uint64_t loaded_count = resident_count - std::min(resident_count, preload_->start_page_count);
  return to_seconds(clock_.now() - preload_->start_time) * static_cast<double>(owned_count - resident_count) >=
         to_seconds(duration) * static_cast<double>(loaded_count);
}

void PageLoader::queue_load(PageRun run) {
  queued_runs_.push_back(run);
  if (queued_runs_.size() == 1) {
    load_queued_runs().detach();
  }
}

Future<> PageLoader::load_queued_runs() {
  for (uint64_t stripe_page_count = 0; !queued_runs_.empty(); queued_runs_.pop_front()) {
    co_await pages_.yield_turn();
    while (loading_count_ >= kQueuedLoadStripeCount * estimate_stripe_page_count(store_, stripe_page_count)) {
      co_await load_ended_.wait();
    }
    if (const uint64_t spare_count = pages_.frames.get_available();
        !is_queue_paused_ && spare_count > pages_.frames.get_limit() / 8) {
      const uint64_t previous_count = loading_count_;
      pages_.last_bulk_transfer_time = clock_.now();
      load_stored_pages(queued_runs_.front(), store::kMaxStripePageCount, spare_count / 2);
      stripe_page_count = std::max(stripe_page_count, loading_count_ - previous_count);
    }
  }
  co_return Ok{};
}

void PageLoader::adapt_read_ahead(uint64_t page_count, Duration latency) {
  const uint64_t window_count = page_count / kMaxRunPageCount;
  extra_window_count_ = latency < kMaxReadAheadLatency
                            ? std::min(extra_window_count_ + window_count, kMaxExtraWindowCount)
                            : extra_window_count_ - std::min(extra_window_count_, window_count + 1);
}

void PageLoader::expedite_load(PageIndex page) {
  if (const PageEntry& entry = pages_.table[page]; entry.awaiting == Awaiting::kLoad) {
    // A load that has just been started sends its requests after the same delay.
    sleep_for(clock_, 0s).then(guard([this, stripe = entry.location.stripe()](const Result<>& /*result*/) {
      store_.expedite_reads(stripe);
    }));
  }
}

void PageLoader::load_ahead(PageIndex first, uint64_t window_page_count) {
  const uint64_t page_count = std::min(window_page_count * kReadAheadWindowCount, pages_.frames.get_limit() / 8);
  const uint64_t max_loading_count = kMaxReadAheadStripeCount * store_.get_stripe_capacity();
  load_stored_pages(
      {first, page_count}, std::min<uint64_t>(page_count, store::kMaxStripePageCount),
      std::min(pages_.frames.get_available() / 2, max_loading_count - std::min(max_loading_count, loading_count_)));
}

void PageLoader::load_stored_pages(PageRun range, uint64_t overrun_count, uint64_t max_page_count) {
  std::vector<wire::OwnedExtent> extents;
  uint64_t page_count = 0;
  const auto select_page = [&](PageIndex page, PageEntry& entry) {
    if (page_count < max_page_count && needs_frame(entry, Storage::kClean) &&
        (page == range.first || !damaged_stripes_.contains(entry.location.stripe())) &&
        (page < range.end() || entry.location.stripe() == extents.back().location().stripe())) {
      entry.awaiting = Awaiting::kLoad;
      append_page(extents, page, entry.location);
      ++page_count;
    }
  };
  // A read-ahead finds most of its pages loaded, and would unpack their entries.
  PageIndex first = range.end();
  pages_.table.for_each_run(range, [&first](PageRun run, const PageEntry& entry) {
    first = needs_frame(entry, Storage::kClean) ? std::min(first, run.first) : first;
  });
  pages_.table.for_each({first, range.end() - first}, select_page);
  if (extents.empty()) {
    return;
  }
  pages_.table.for_each({range.end(), overrun_count}, select_page);
  pages_.frames.charge(page_count);
  add_unit_pages(extents.front().first_page(), extents);
  for (std::vector<wire::OwnedExtent>& group : group_by_location(std::move(extents))) {
    read_extents(std::move(group)).detach();
  }
}

// Near the memory limit, the other pages of the unit would evict pages that are in use.
bool PageLoader::loads_whole_unit(const wire::Location& location) const {
  return is_compressed(location) && !damaged_stripes_.contains(location.stripe()) &&
         pages_.frames.get_available() > pages_.frames.get_limit() / 4 + store::kUnitPageCount;
}

void PageLoader::add_unit_pages(PageIndex page, std::vector<wire::OwnedExtent>& extents) {
  const wire::Location location = pages_.table[page].location;
  if (!loads_whole_unit(location)) {
    return;
  }
  const PageRun range{page - std::min(page, kMaxUnitPageDistance), 2 * kMaxUnitPageDistance};
  pages_.table.for_each(range, [&](PageIndex other_page, PageEntry& entry) {
    if (needs_frame(entry, Storage::kClean) && entry.location.stripe() == location.stripe() &&
        entry.location.page_offset() / store::kUnitPageCount == location.page_offset() / store::kUnitPageCount) {
      entry.awaiting = Awaiting::kLoad;
      append_page(extents, other_page, entry.location);
      pages_.frames.charge(1);
    }
  });
}

Future<> PageLoader::read_extents(std::vector<wire::OwnedExtent> extents) {
  uint64_t extent_page_count = 0;
  for (const wire::OwnedExtent& extent : extents) {
    extent_page_count += extent.page_count();
  }
  loading_count_ += extent_page_count;
  last_read_time_ = clock_.now();
  // The caller is about to wait for the page, so the result must not be delivered before it returns.
  co_await sleep_for(clock_, 0s);
  const wire::Location first = extents.front().location();
  const auto get_page_offset = [&first](const wire::OwnedExtent& extent) -> uint64_t {
    return extent.location().page_offset() - first.page_offset();
  };
  const auto page_count = static_cast<uint32_t>(get_page_offset(extents.back()) + extents.back().page_count());
  const auto is_awaited = [this](const wire::OwnedExtent& extent) { return !find_awaiting_runs(extent).empty(); };
  const TimePoint start_time = clock_.now();
  Result<Buffer> data = co_await store_.read_pages(first, page_count).as_result();
  adapt_read_ahead(page_count, clock_.now() - start_time);
  // After the failure of a longer load, its pages are loaded one at a time.
  const auto is_failure_final = [&] {
    return data.has_error(ErrorCode::kDataLoss) && (page_count > 1 || !store_.may_holder_return(first));
  };
  while (!data && !is_failure_final() && std::ranges::any_of(extents, is_awaited)) {
    co_await sleep_for(clock_, kLoadRetryDelay);
    data = co_await store_.read_pages(first, page_count).as_result();
  }
  loading_count_ -= extent_page_count;
  load_ended_.notify_all();
  const bool is_lost = is_failure_final();
  if (is_lost && damaged_stripes_.insert(first.stripe()).second) {
    spdlog::error("pages among {} to {} are unreadable: {}", extents.front().first_page(),
                  get_run(extents.back()).end() - 1, data.error().message);
  }
  std::vector<std::vector<PageRun>> runs_by_extent;
  runs_by_extent.reserve(extents.size());
  for (const wire::OwnedExtent& extent : extents) {
    const uint64_t offset = get_page_offset(extent) * kPageSize;
    runs_by_extent.push_back(
        install_extent(extent, data ? Result<Buffer>(data->slice(offset, get_run(extent).get_byte_count())) : data));
  }
  for (size_t index = 0; index < extents.size(); ++index) {
    // A waiter would block the event loop until the compute pool has filled the frames.
    if (data) {
      co_await pages_.mapping.wait_for_frames(get_run(extents[index]));
    }
    wake_waiters(extents[index], runs_by_extent[index], is_lost && page_count == 1);
  }
  co_return Ok{};
}

std::vector<PageRun> PageLoader::install_extent(const wire::OwnedExtent& extent, const Result<Buffer>& data) {
  pages_.frames.release(extent.page_count());
  std::vector<PageRun> runs = find_awaiting_runs(extent);
  for (const PageRun run : runs) {
    pages_.table.set_awaiting(run, Awaiting::kNothing);
    if (data) {
      count_probe<"coherence.load">();
      cache_.install(run, data->slice((run.first - extent.first_page()) * kPageSize, run.get_byte_count()));
    }
  }
  return runs;
}

void PageLoader::wake_waiters(const wire::OwnedExtent& extent, const std::vector<PageRun>& runs, bool is_unreadable) {
  const auto set_unreadable = [&](bool value) {
    for (const PageRun run : runs) {
      pages_.table.for_each(run, [&](PageIndex /*page*/, PageEntry& entry) { entry.is_unreadable = value; });
    }
  };
  for (const PageRun run : runs) {
    pages_.holds.release(run.first);
  }
  if (!is_unreadable) {
    return pages_.waiters.wake(get_run(extent));
  }
  set_unreadable(true);
  pages_.waiters.wake(get_run(extent));
  set_unreadable(false);
}

std::vector<PageRun> PageLoader::find_awaiting_runs(const wire::OwnedExtent& extent) {
  return pages_.table.find_runs(get_run(extent), [&](PageIndex page, const PageEntry& entry) {
    return entry.awaiting == Awaiting::kLoad &&
           entry.location == advance_location(extent.location(), page - extent.first_page());
  });
}

}  // namespace floe
