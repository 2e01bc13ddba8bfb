#include "coherence/writeback.h"

#include <algorithm>

#include "base/probe.h"

namespace floe {
namespace {

/// For this long after a writer has stalled, writeback runs well ahead of the limit, which keeps the store busy.
constexpr Duration kStallMemory = 250ms;

/// Writing a page back as soon as it is dirty would protect it again before the faulting store has retired.
constexpr Duration kEagerPeriod = 50ms;

}  // namespace

Writeback::Writeback(Clock& clock, LocalPages& pages, PageStore& store, Function<void(PageIndex)> on_clean)
    : clock_(clock), pages_(pages), store_(store), on_clean_(std::move(on_clean)) {
  pages_.dirty.set_pressure_handler([this] { handle_pressure(); });
  submit_batches().detach();
}

void Writeback::mark_dirty(PageIndex page) {
  PageEntry& entry = pages_.table[page];
  if (entry.is_captured) {
    copy_on_write(page);
  }
  dirty_blocks_.touch(PageTable::get_block(page));
  if (entry.storage != Storage::kDirty) {
    entry.storage = Storage::kDirty;
    ++unbatched_count_;
    pages_.dirty.charge(1);
  }
}

void Writeback::forget(PageIndex page) {
  const PageEntry& entry = pages_.table[page];
  if (entry.is_captured) {
    count_probe<"coherence.captured_page_leaves">();
    copy_on_write(page);
  } else if (entry.storage == Storage::kDirty) {
    --unbatched_count_;
    pages_.dirty.release(1);
    batch_completed_.notify_all();
  }
}

void Writeback::set_limits(const DirtyLimits& limits) {
  limits_ = limits;
  if (limits.target_count > credit_count_ + credit_count_ / 2) {
    last_stall_time_.reset();
    may_request_credit_ = true;
  }
  const uint64_t occupied_count =
      std::max(pages_.dirty.get_used(), pages_.dirty.get_limit() - pages_.dirty.get_available());
  set_credit_count(std::min(std::max(std::min(credit_count_, occupied_count), limits.target_count), limits.max_count));
}

bool Writeback::make_room_for_compaction(uint64_t page_count) {
  const uint64_t occupied_count = written_count_ + pages_.dirty.get_used() + pages_.dirty.get_withheld();
  const uint64_t allowed_count =
      std::min({occupied_count + page_count, written_count_ + credit_count_, limits_.max_compacted_count});
  if (allowed_count > std::max(occupied_count, limits_.max_written_count)) {
    limits_.max_written_count = allowed_count;
    set_credit_count(credit_count_);
  }
  return limits_.max_written_count > occupied_count;
}

void Writeback::set_credit_count(uint64_t credit_count) {
  credit_count_ = credit_count;
  const uint64_t space_count = limits_.max_written_count - std::min(limits_.max_written_count, written_count_);
  pages_.dirty.set_limit(std::min(credit_count_, space_count));
}

void Writeback::reduce_to(uint64_t page_count) {
  requested_count_ = std::max(requested_count_, unbatched_count_ - std::min(unbatched_count_, page_count));
  handle_pressure();
}

void Writeback::set_eager(bool is_eager) {
  if (!is_eager) {
    eager_timer_.cancel();
  } else if (!eager_timer_.is_pending()) {
    reduce_to(0);
    eager_timer_.start(kEagerPeriod, [this] { set_eager(true); });
  }
}

Future<> Writeback::flush_all() {
  while (unbatched_count_ > 0 || !batches_.empty()) {
    reduce_to(0);
    co_await batch_completed_.wait();
  }
  co_return Ok{};
}

Future<FlushedPages> Writeback::capture(PageRun range) {
  abandon_capture();
  Capture& capture = capture_.emplace(Capture());
  const auto capture_page = [&](PageIndex page, PageEntry& entry) {
    if (!entry.is_owned()) {
      return false;
    }
    FLOE_CHECK(!entry.is_writable, "page {}", page);
    if (entry.storage == Storage::kZero || entry.storage == Storage::kClean) {
      append_page(capture.result.extents, page, entry.location);
      return false;
    }
    ++capture.remaining_count;
    if (entry.storage == Storage::kFlushing) {
      count_probe<"coherence.capture_finds_flushing_page">();
      auto& [first_slot, batch] = *std::prev(batches_.upper_bound(entry.location.stripe()));
      batch.slots.at(entry.location.stripe() - first_slot).is_captured = true;
      return false;
    }
    entry.is_captured = true;
    return true;
  };
  const std::vector<PageRun> dirty_runs = pages_.table.find_runs(range, capture_page);
  capture.uncopied_runs.assign(dirty_runs.begin(), dirty_runs.end());
  capture.result.flushed_page_count = capture.remaining_count;

  Future<FlushedPages> future = capture.promise.get_future();
  complete_capture_if_durable();
  handle_pressure();
  return future;
}

void Writeback::abandon_capture() {
  if (!capture_) {
    return;
  }
  count_probe<"coherence.capture_abandoned">();
  for (const PageRun run : capture_->uncopied_runs) {
    pages_.table.for_each(run, [](PageIndex /*page*/, PageEntry& entry) { entry.is_captured = false; });
  }
  for (auto& [first_slot, batch] : batches_) {
    for (Slot& slot : batch.slots) {
      slot.is_captured = false;
    }
  }
  capture_.reset();
}

void Writeback::handle_pressure() {
  if (pages_.dirty.has_waiters()) {
    last_stall_time_ = clock_.now();
  }
  request_credit_if_needed();
  if (has_work_.has_waiters() && has_work()) {
    has_work_.notify_all();
  }
}

void Writeback::request_credit_if_needed() {
  const uint64_t dirty_count = pages_.dirty.get_used();
  if (4 * dirty_count <= credit_count_) {
    may_request_credit_ = true;
  } else if (2 * dirty_count >= credit_count_ && !is_requesting_credit_ && std::exchange(may_request_credit_, false)) {
    is_requesting_credit_ = true;
    credit_requester_().then(guard([this](const Result<>& /*result*/) {
      is_requesting_credit_ = false;
      handle_pressure();
    }));
  }
}

bool Writeback::has_stalled_recently() const {
  return last_stall_time_ && clock_.now() - *last_stall_time_ < kStallMemory;
}

// Well below the limit nothing is written back, since a hot page would only be dirtied again. A lack of disk
// space is no reason either: writeback does not end it, and small stripes make it worse.
uint64_t Writeback::get_excess_count() const {
  const uint64_t limit = std::min(credit_count_, limits_.target_count);
  uint64_t target = has_stalled_recently() ? limit / 4 : limit - limit / 16;
  if (is_requesting_credit_) {
    target = unbatched_count_;
  }
  return std::max(std::min(requested_count_, unbatched_count_), unbatched_count_ - std::min(unbatched_count_, target));
}

uint64_t Writeback::get_pending_count() const {
  return std::max(capture_ ? capture_->remaining_count : 0, get_excess_count());
}

bool Writeback::has_work() const {
  return first_unsubmitted_slot_ < next_slot_ || (capture_ && !capture_->uncopied_runs.empty()) ||
         get_excess_count() > 0;
}

Future<> Writeback::submit_batches() {
  while (true) {
    while (!has_work()) {
      requested_count_ = 0;
      co_await has_work_.wait();
    }
    store_.set_pending_page_count(get_pending_count());
    co_await store_.wait_for_write_capacity();
    fill_batch();
    if (const auto found = batches_.find(first_unsubmitted_slot_); found != batches_.end()) {
      auto& [first_slot, batch] = *found;
      first_unsubmitted_slot_ += batch.slots.size();
      store_.write_stripe(std::exchange(batch.data, {}).slice(0, batch.slots.size() * kPageSize))
          .then(guard([this, first_slot = first_slot](Result<wire::Location> location) {
            complete_batch(first_slot, *location);
          }));
    }
  }
}

// The slots that the next batch to be submitted can still take.
uint64_t Writeback::get_free_slot_count() const {
  const auto found = batches_.find(first_unsubmitted_slot_);
  return found == batches_.end() ? store_.get_stripe_capacity()
                                 : found->second.data.size() / kPageSize - found->second.slots.size();
}

void Writeback::fill_batch() {
  while (capture_ && !capture_->uncopied_runs.empty() && get_free_slot_count() > 0) {
    PageRun& run = capture_->uncopied_runs.front();
    const PageRun part{run.first, std::min(run.count, get_free_slot_count())};
    run = {part.end(), run.count - part.count};
    if (run.count == 0) {
      capture_->uncopied_runs.pop_front();
    }
    const auto is_captured = [](PageIndex /*page*/, const PageEntry& entry) { return entry.is_captured; };
    for (const PageRun captured : pages_.table.find_runs(part, is_captured)) {
      copy_to_batches(captured);
    }
  }

  // A whole stripe costs the disks little more than a short one, so a small excess is rounded up.
  const uint64_t excess_count = get_excess_count();
  uint64_t remaining_count =
      excess_count == 0 ? 0 : std::min(get_free_slot_count(), std::max(excess_count, unbatched_count_ / 4));
  while (remaining_count > 0 && unbatched_count_ > 0) {
    const uint64_t block = dirty_blocks_.get_oldest();
    const auto select_dirty = [&remaining_count](PageIndex /*page*/, const PageEntry& entry) {
      const bool is_selected = entry.storage == Storage::kDirty && remaining_count > 0;
      remaining_count -= is_selected ? 1 : 0;
      return is_selected;
    };
    for (const PageRun run : pages_.table.find_runs(PageTable::get_block_run(block), select_dirty)) {
      pages_.write_protect(run);
      copy_to_batches(run);
    }
    if (remaining_count > 0) {
      dirty_blocks_.erase(block);
    }
  }
}

Writeback::Batch& Writeback::get_open_batch() {
  if (first_unsubmitted_slot_ < next_slot_) {
    Batch& last = batches_.rbegin()->second;
    if (last.slots.size() * kPageSize < last.data.size()) {
      return last;
    }
  }
  Batch& batch = batches_[next_slot_];
  batch.data = Buffer::allocate_aligned(store_.get_stripe_capacity() * kPageSize);
  return batch;
}

void Writeback::copy_to_batches(PageRun run) {
  unbatched_count_ -= run.count;
  requested_count_ -= std::min(requested_count_, run.count);
  while (run.count > 0) {
    Batch& batch = get_open_batch();
    const std::span<std::byte> free_bytes = batch.data.span().subspan(batch.slots.size() * kPageSize);
    const PageRun part{run.first, std::min(run.count, free_bytes.size() / kPageSize)};
    pages_.mapping.read_frames(part.first * kPageSize, free_bytes.first(part.get_byte_count()));
    for (const PageIndex page : part.get_pages()) {
      PageEntry& entry = pages_.table[page];
      FLOE_CHECK(entry.storage == Storage::kDirty && !entry.is_writable, "page {}", page);
      batch.slots.push_back({page, entry.is_captured});
      entry.is_captured = false;
      entry.storage = Storage::kFlushing;
      entry.location = {next_slot_++, 0, 0, 0};
    }
    run = {part.end(), run.count - part.count};
  }
  if (unbatched_count_ == 0) {
    dirty_blocks_.clear();
  }
}

void Writeback::copy_on_write(PageIndex page) {
  count_probe<"coherence.copy_on_write">();
  copy_to_batches({page, 1});
  ++batches_.rbegin()->second.copy_on_write_count;
  pages_.frames.charge(1);
  handle_pressure();
}

void Writeback::complete_batch(uint64_t first_slot, const wire::Location& location) {
  const Batch batch = std::move(batches_.extract(first_slot).mapped());
  for (size_t index = 0; index < batch.slots.size(); ++index) {
    const auto [page, is_captured] = batch.slots[index];
    if (is_captured) {
      append_page(capture_->result.extents, page, advance_location(location, index));
      --capture_->remaining_count;
    }
    PageEntry& entry = pages_.table[page];
    if (entry.storage == Storage::kFlushing && entry.location.stripe() == first_slot + index) {
      entry.storage = location.stripe() == 0 ? Storage::kZero : Storage::kClean;
      entry.location = advance_location(location, index);
      on_clean_(page);
    } else {
      count_probe<"coherence.stale_writeback">();
    }
  }
  written_count_ += batch.slots.size();
  pages_.frames.release(batch.copy_on_write_count);
  if (has_stalled_recently()) {
    pages_.dirty.release_gradually(batch.slots.size());
  } else {
    pages_.dirty.release(batch.slots.size());
  }
  const uint64_t surplus_count = credit_count_ - std::min(credit_count_, limits_.target_count);
  set_credit_count(credit_count_ - std::min(surplus_count, divide_rounding_up(batch.slots.size(), 2)));
  store_.set_pending_page_count(get_pending_count());
  complete_capture_if_durable();
  batch_completed_.notify_all();
}

void Writeback::complete_capture_if_durable() {
  if (capture_ && capture_->remaining_count == 0) {
    capture_->promise.set(std::move(capture_->result));
    capture_.reset();
  }
}

}  // namespace floe
