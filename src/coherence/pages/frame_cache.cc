#include "coherence/pages/frame_cache.h"

#include "base/probe.h"

namespace floe {
namespace {

// Eviction starts above the first fraction of the limit and stops at the second, in sixteenths.
constexpr uint64_t kHighWatermark = 15;
constexpr uint64_t kLowWatermark = 14;
constexpr Duration kEvictionRetryDelay = 2ms;

}  // namespace

FrameCache::FrameCache(Clock& clock, LocalPages& pages, Callback on_shortage)
    : pages_(pages), on_shortage_(std::move(on_shortage)), eviction_timer_(clock) {
  pages_.frames.set_pressure_handler([this] { schedule_eviction(0s); });
}

void FrameCache::install(PageRun run, const Buffer& data) {
  finish_deletions(run);
  if (data.empty()) {
    pages_.mapping.allocate_frames(run);
  } else {
    FLOE_CHECK(data.size() == run.get_byte_count(), "{} bytes for {} pages", data.size(), run.count);
    pages_.mapping.write_frames(run.first * kPageSize, data);
  }
  set_resident(run);
}

void FrameCache::install_zeros_in_background(const std::vector<PageRun>& runs) {
  finish_deletions({runs.front().first, runs.back().end() - runs.front().first});
  pages_.mapping.allocate_frames_in_background(runs);
  for (const PageRun run : runs) {
    set_resident(run);
  }
}

void FrameCache::set_resident(PageRun run) {
  for (const PageIndex page : run.get_pages()) {
    PageEntry& entry = pages_.table[page];
    FLOE_CHECK(!entry.is_resident, "page {}", page);
    entry.is_resident = true;
    record_use(page);
  }
  resident_count_ += run.count;
  pages_.frames.charge(run.count);
}

void FrameCache::drop(PageRun range) {
  const auto clear_resident = [](PageIndex page, PageEntry& entry) {
    FLOE_CHECK(entry.storage == Storage::kZero || entry.storage == Storage::kClean, "page {} is dirty", page);
    const bool was_resident = entry.is_resident;
    entry.is_resident = false;
    entry.role = entry.is_owned() ? Role::kOwner : Role::kNone;
    return was_resident;
  };
  const std::vector<PageRun> runs = pages_.table.find_runs(range, clear_resident);
  if (!runs.empty()) {  // One call, and so one TLB shootdown, covers the gaps too.
    pages_.mapping.free_frames({runs.front().first, runs.back().end() - runs.front().first});
  }
  for (const PageRun run : runs) {
    resident_count_ -= run.count;
    pages_.frames.release(run.count);
  }
}

void FrameCache::begin_deletion(const ErasedEntries& erased) {
  resident_count_ -= erased.resident_count;
  pages_.frames.release(erased.resident_count);
  const uint64_t slice_page_count = pages_.mapping.get_slice_page_count();
  for (const PageRun range : erased.resident_ranges) {
    for (PageIndex page = range.first; page < range.end(); page += slice_page_count) {
      deleted_slices_.push_back({page, std::min(slice_page_count, range.end() - page)});
    }
  }
  if (!std::exchange(is_freeing_, true)) {
    free_deleted_slices().detach();
  }
}

Future<> FrameCache::free_deleted_slices() {
  while (!deleted_slices_.empty()) {
    pages_.mapping.free_frames(deleted_slices_.back());
    deleted_slices_.pop_back();
    if (!deleted_slices_.empty()) {
      count_probe<"coherence.gradual_deletion">();
      co_await pages_.yield_turn();
    }
  }
  is_freeing_ = false;
  deletions_finished_.notify_all();
  co_return Ok{};
}

Future<> FrameCache::wait_for_deletions() { return is_freeing_ ? deletions_finished_.wait() : Future<>(Ok{}); }

void FrameCache::finish_deletions(PageRun range) {
  std::erase_if(deleted_slices_, [this, range](PageRun slice) {
    const bool overlaps = slice.first < range.end() && range.first < slice.end();
    if (overlaps) {
      pages_.mapping.free_frames(slice);
    }
    return overlaps;
  });
}

void FrameCache::record_clean(PageIndex page) {
  blocks_.insert_as_oldest(PageTable::get_block(page));
  schedule_eviction(0s);
}

bool FrameCache::is_above(uint64_t sixteenths_of_limit) const {
  return pages_.frames.get_used() * 16 > pages_.frames.get_limit() * sixteenths_of_limit;
}

bool FrameCache::is_short_without(uint64_t frame_count) const {
  return frame_count == 0 || (pages_.frames.get_used() - frame_count) * 16 > pages_.frames.get_limit() * kHighWatermark;
}

void FrameCache::schedule_eviction(Duration delay) {
  if (!eviction_timer_.is_pending() && is_above(kHighWatermark)) {
    eviction_timer_.start(delay, [this] { evict(); });
  }
}

void FrameCache::evict() {
  on_shortage_();
  // Images free their frames as they are stored. A few clean pages beside them are probably in use, and would reload
  // through the busy disks.
  const uint64_t limit = pages_.frames.get_limit();
  if (resident_count_ * 16 <= limit * kLowWatermark &&
      resident_count_ <= pages_.dirty.get_used() + pages_.discarded_pages.size() + limit / 4) {
    return;
  }
  evict_blocks(blocks_.size());
}

void FrameCache::evict_blocks(size_t block_count) {
  const uint64_t max_count = divide_rounding_up(pages_.mapping.get_slice_page_count(), PageTable::kBlockPageCount);
  for (uint64_t count = 0; block_count > 0 && !blocks_.empty() && is_above(kLowWatermark); ++count, --block_count) {
    if (count == max_count) {
      return eviction_timer_.start(1us, [this, block_count] { evict_blocks(block_count); });
    }
    evict_block(blocks_.get_oldest());
  }
  if (!blocks_.empty()) {
    schedule_eviction(kEvictionRetryDelay);
  }
}

void FrameCache::evict_block(uint64_t block) {
  bool has_busy_page = false;
  const auto is_evictable = [&](PageIndex page, const PageEntry& entry) {
    if (!entry.is_resident || entry.storage == Storage::kDirty || entry.storage == Storage::kFlushing) {
      return false;
    }
    const bool is_busy = !entry.is_idle() || pages_.holds.is_held(page);
    has_busy_page = has_busy_page || is_busy;
    return !is_busy;
  };
  for (const PageRun run : pages_.table.find_runs(PageTable::get_block_run(block), is_evictable)) {
    count_probe<"coherence.eviction">();
    drop(run);
  }
  if (has_busy_page) {
    blocks_.touch(block);
  } else {
    blocks_.erase(block);
    pages_.table.erase_block_if_unused(block);
  }
}

}  // namespace floe
