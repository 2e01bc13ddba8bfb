#include "coherence/writeback/writeback.h"

#include <algorithm>

#include "base/hash.h"
#include "base/probe.h"

namespace floe {
namespace {

/// For this long after a writer has stalled, writeback runs well ahead of the limit, which keeps the store busy.
constexpr Duration kStallMemory = 250ms;

/// Writing a page back as soon as it is dirty would protect it again before the faulting store has retired.
constexpr Duration kEagerPeriod = 50ms;
constexpr int kEagerBackoffFactor = 8;

/// After this long with no writeback for lack of credit, the working set is only the dirty pages.
constexpr Duration kWorkingSetMemory = 5s;

/// A shorter stripe is narrow, and takes up to three times its size on the disks. Only a node's last dirty pages get
/// one.
constexpr uint64_t kMinColdPageCount = 32;
/// Cold pages keep the disks' queues short, so that they delay neither reads nor a freeze.
constexpr size_t kMaxColdBatchCount = 2;

/// A copied batch takes credit twice if its pages are rewritten, so only a wide window has batches copied ahead of it.
constexpr size_t kBatchesPerCopiedBatch = 4;
constexpr size_t kMaxCopiedBatchCount = 4;

}  // namespace

Writeback::Writeback(Clock& clock, LocalPages& pages, PageStore& store, Function<void(PageIndex)> on_clean)
    : clock_(clock), pages_(pages), store_(store), on_clean_(std::move(on_clean)) {
  pages_.dirty.set_pressure_handler([this] { handle_pressure(); });
  pages_.mapping.set_stall_handler(
      [this, lifetime = get_lifetime()] { return lifetime.expired() ? nullptr : pages_.write_stalls.begin_stall(); });
  submit_batches().detach();
}

void Writeback::mark_dirty(PageRun run) {
  uint64_t credit_count = preserve_captured_pages(run);
  for (const PageIndex page : run.get_pages()) {
    dirty_blocks_.touch(PageTable::get_block(page));
    if (PageEntry& entry = pages_.table[page]; entry.storage != Storage::kDirty) {
      entry.storage = Storage::kDirty;
      ++unbatched_count_;
      ++credit_count;
    }
  }
  cold_pages_.record_write(run);
  if (eager_timer_.is_pending()) {
    const uint64_t repeated_count = eagerly_dirtied_pages_.clear(run);
    eagerly_dirtied_pages_.insert(run);
    eager_progress_count_ += static_cast<int64_t>(run.count) - 2 * static_cast<int64_t>(repeated_count);
  }
  is_thrashing_ = evicted_pages_.clear(run) > 0 || is_thrashing_;
  if (credit_count > 0) {
    pages_.dirty.charge(credit_count);
  }
  update_dirty_limit();
}

void Writeback::forget(PageRun range) {
  uint64_t dirty_count = 0;
  pages_.table.for_each_run(range, [&dirty_count](PageRun run, const PageEntry& entry) {
    dirty_count += entry.storage == Storage::kDirty ? run.count : 0;
  });
  release_dirty_pages(range, dirty_count);
  for (BlockIndex block = PageTable::get_block(range.first); block <= PageTable::get_block(range.end() - 1); ++block) {
    prune_dirty_block(block);
  }
}

void Writeback::forget_deleted(PageRun range, uint64_t dirty_count) {
  release_dirty_pages(range, dirty_count);
  prune_dirty_blocks(range).detach();
}

void Writeback::release_dirty_pages(PageRun range, uint64_t dirty_count) {
  if (pages_.captured_pages.contains_any(range)) {
    count_probe<"coherence.captured_page_leaves">();
  }
  unbatched_count_ -= dirty_count;
  pages_.dirty.release(dirty_count - preserve_captured_pages(range));
  cold_pages_.forget(range);
  evicted_pages_.clear(range);
  update_dirty_limit();
  batch_completed_.notify_all();
}

Future<> Writeback::prune_dirty_blocks(PageRun range) {
  BlockIndex next_block = PageTable::get_block(range.first);
  for (uint64_t count = 1; !dirty_blocks_.empty(); ++count) {
    const BlockIndex block = dirty_blocks_.find_next_key(next_block);
    if (block < next_block || block >= PageTable::get_block(range.end())) {
      break;
    }
    prune_dirty_block(block);
    next_block = block + 1;
    if (count % pages_.mapping.get_slice_page_count() == 0) {
      co_await pages_.yield_turn();
    }
  }
  co_return Ok{};
}

void Writeback::prune_dirty_block(BlockIndex block) {
  if (!cold_pages_.has_dirty_page(PageTable::get_block_run(block))) {
    dirty_blocks_.erase(block);
  }
}

void Writeback::set_limits(const DirtyLimits& limits) {
  limits_ = limits;
  if (limits.target_count > credit_count_ + credit_count_ / 2) {
    stall_timer_.cancel();
    may_request_credit_ = true;
  }
  const uint64_t occupied_count =
      std::max(pages_.dirty.get_used(), pages_.dirty.get_limit() - pages_.dirty.get_available());
  set_credit_count(std::min(std::max(std::min(credit_count_, occupied_count), limits.target_count), limits.max_count));
}

// The disk space for the pages that hold credit.
uint64_t Writeback::get_space_count() const {
  return limits_.max_written_count - std::min(limits_.max_written_count, written_count_ + get_uncharged_image_count());
}

uint64_t Writeback::get_free_space_count() const {
  return get_space_count() - std::min(get_space_count(), pages_.dirty.get_used());
}

void Writeback::set_credit_count(uint64_t credit_count) {
  credit_count_ = credit_count;
  update_dirty_limit();
}

void Writeback::reduce_to(uint64_t page_count) {
  requested_count_ = std::max(requested_count_, unbatched_count_ - std::min(unbatched_count_, page_count));
  handle_pressure();
}

void Writeback::set_eager(bool is_eager, bool may_write) {
  if (!is_eager || (!may_write && eager_period_ > kEagerPeriod)) {
    eager_timer_.cancel();
    eagerly_dirtied_pages_ = {};
    eager_progress_count_ = 0;
  }
  if (is_eager && !eager_timer_.is_pending()) {
    run_eager_pass();
  }
}

void Writeback::run_eager_pass() {
  const bool is_futile = std::exchange(eager_progress_count_, 0) < 0;
  eager_period_ = is_futile ? kEagerBackoffFactor * eager_period_ : kEagerPeriod;
  if (!eager_deferral_timer_.is_pending()) {
    reduce_to(0);
  }
  eager_timer_.start(eager_period_, [this] { run_eager_pass(); });
}

Future<> Writeback::flush_all() {
  while (unbatched_count_ > 0 || !batches_.empty() || capture_) {
    reduce_to(0);
    co_await batch_completed_.wait();
  }
  co_return Ok{};
}

void Writeback::handle_pressure() {
  if (pages_.dirty.has_waiters()) {
    stall_timer_.start(kStallMemory, [] {});
  }
  request_credit_if_needed();
  if (has_work_.has_waiters() && has_work()) {
    has_work_.notify_all();
  }
}

void Writeback::request_credit_if_needed() {
  const uint64_t dirty_count = pages_.dirty.get_used();
  may_request_credit_ = may_request_credit_ || 4 * dirty_count <= credit_count_;
  has_reported_overflow_ = has_reported_overflow_ && is_overflowing();
  const bool starts_to_overflow = is_overflowing() && !has_reported_overflow_;
  const bool has_reached_half = may_request_credit_ && dirty_count > 0 && 2 * dirty_count >= credit_count_;
  if ((starts_to_overflow || has_reached_half) && !is_requesting_credit_) {
    may_request_credit_ = false;
    has_reported_overflow_ = is_overflowing();
    is_requesting_credit_ = true;
    credit_requester_().then(guard([this](const Result<>& /*result*/) {
      is_requesting_credit_ = false;
      handle_pressure();
    }));
  }
}

// A comparison with the clock could change between `has_work` and `create_batch`, and leave the batch empty.
bool Writeback::has_stalled_recently() const { return stall_timer_.is_pending(); }

// Well below the limit nothing is written back, since a hot page would only be dirtied again. A lack of disk
// space is no reason either: writeback does not end it, and small stripes make it worse. Nor is the stall of a working
// set that fits: its rewritten pages would take credit twice while in flight, and cause the next stall.
uint64_t Writeback::get_overflow_count() const {
  if (is_requesting_credit_ || !is_overflowing()) {
    return 0;
  }
  const uint64_t target = has_stalled_recently() ? get_limit_count() / 4 : get_high_watermark(get_limit_count());
  return unbatched_count_ - std::min(unbatched_count_, target);
}

uint64_t Writeback::get_excess_count() const {
  return std::max(std::min(requested_count_, unbatched_count_), get_overflow_count());
}

uint64_t Writeback::get_pending_count() const {
  return std::max(capture_ ? capture_->remaining_count : 0, get_excess_count());
}

bool Writeback::can_write_cold_pages() const {
  return limits_.may_write_cold_pages && !capture_ && batches_.size() < kMaxColdBatchCount &&
         cold_pages_.get_cold_count() >=
             (batches_.empty() ? std::clamp<uint64_t>(unbatched_count_, 1, kMinColdPageCount) : 1);
}

bool Writeback::has_work() const {
  return can_send_images() || (capture_ && pages_.captured_pages.size() > 0) || get_excess_count() > 0 ||
         can_write_cold_pages();
}

Future<> Writeback::submit_batches() {
  std::deque<uint64_t> first_slots;  // Of the batches that are not yet submitted.
  while (true) {
    while (first_slots.empty() && !has_work()) {
      requested_count_ = 0;
      co_await has_work_.wait();
    }
    store_.set_pending_page_count(get_pending_count());
    co_await store_.wait_for_write_capacity();
    const size_t ahead_count = std::min(batches_.size() / kBatchesPerCopiedBatch, kMaxCopiedBatchCount);
    while (first_slots.size() <= ahead_count && has_work()) {
      first_slots.push_back(create_batch());
    }
    if (first_slots.empty()) {
      continue;
    }
    const uint64_t first_slot = first_slots.front();
    first_slots.pop_front();
    StripeBuffer& buffer = batches_.at(first_slot).buffer;
    StripeBuffer::Contents contents = co_await buffer.take_contents();
    Future<wire::Location> write =
        contents.is_compressed ? store_.write_compressed_stripe(std::move(contents.bytes), buffer.get_page_count())
                               : store_.write_stripe(std::move(contents.bytes));
    write.then(guard([this, first_slot](Result<wire::Location> location) { complete_batch(first_slot, *location); }));
  }
}

uint64_t Writeback::create_batch() {
  const uint64_t first_slot = next_slot_;
  Batch batch = can_send_images()
                    ? take_image_batch()
                    : Batch{.buffer = StripeBuffer(Buffer::allocate_aligned(store_.get_stripe_capacity() * kPageSize))};
  const uint64_t end_slot = next_slot_ + batch.buffer.get_free_count();
  std::vector<PageRun> runs;
  if (capture_) {
    runs = pages_.captured_pages.erase_first(end_slot - next_slot_);
  } else if (cold_pages_.get_cold_count() > 0) {
    count_probe<"coherence.cold_writeback">();
    runs = cold_pages_.take_cold_runs(end_slot - next_slot_);
  }
  for (const PageRun run : runs) {
    assign_slots(batch, run, capture_.has_value());
  }
  assign_excess_slots(batch, end_slot - next_slot_, runs);
  batch.buffer.append_frames(pages_.mapping, std::move(runs));
  batches_.emplace(first_slot, std::move(batch));
  if (unbatched_count_ == 0) {
    dirty_blocks_.clear();
  }
  return first_slot;
}

// The captured pages precede these, so if any is left then `max_count` is 0.
void Writeback::assign_excess_slots(Batch& batch, uint64_t max_count, std::vector<PageRun>& runs) {
  const uint64_t excess_count = get_excess_count();
  if (excess_count == 0) {
    return;
  }
  const bool lacks_credit = get_overflow_count() > 0;
  if (lacks_credit) {
    evicted_pages_timer_.start(kWorkingSetMemory, [this] {
      evicted_pages_ = {};
      is_thrashing_ = false;
    });
  }
  // A whole stripe costs the disks little more than a short one, so a small excess is rounded up.
  uint64_t remaining_count = std::min(max_count, std::max(excess_count, unbatched_count_ / 4));
  // A writer that cycles through its pages needs the oldest ones next, so that order would write all of them in every
  // cycle. Random victims make the writes about twice the excess.
  const bool is_random = is_thrashing_ && lacks_credit;
  BlockIndex block = is_random ? dirty_blocks_.get_key_at(mix_bits(next_slot_) % dirty_blocks_.size()) : 0;
  while (remaining_count > 0 && unbatched_count_ > 0) {
    block = is_random ? dirty_blocks_.find_next_key(block) : dirty_blocks_.get_oldest();
    const auto select_dirty = [&remaining_count](PageIndex /*page*/, const PageEntry& entry) {
      const bool is_selected = entry.storage == Storage::kDirty && remaining_count > 0;
      remaining_count -= is_selected ? 1 : 0;
      return is_selected;
    };
    for (const PageRun run : pages_.table.find_runs(PageTable::get_block_run(block), select_dirty)) {
      pages_.write_protect(run);
      assign_slots(batch, run, false);
      append_run(runs, run);
      if (lacks_credit) {
        evicted_pages_.insert(run);
      }
    }
    if (remaining_count > 0) {
      dirty_blocks_.erase(block);
    }
  }
}

void Writeback::assign_slots(Batch& batch, PageRun run, bool is_captured) {
  unbatched_count_ -= run.count;
  requested_count_ -= std::min(requested_count_, run.count);
  batch.credit_count += run.count;
  cold_pages_.record_flush(run);
  if (capture_) {
    capture_->unchanged_pages.clear(run);
  }
  for (const PageIndex page : run.get_pages()) {
    PageEntry& entry = pages_.table[page];
    FLOE_CHECK(entry.storage == Storage::kDirty && !entry.is_writable, "page {}", page);
    entry.storage = Storage::kFlushing;
    entry.location = {next_slot_++, 0, 0, 0};
  }
  batch.captured_slots.insert(batch.captured_slots.end(), run.count, is_captured);
  for (BlockIndex block = PageTable::get_block(run.first); block <= PageTable::get_block(run.end() - 1); ++block) {
    prune_dirty_block(block);
  }
}

void Writeback::complete_batch(uint64_t first_slot, const wire::Location& location) {
  const Batch batch = std::move(batches_.extract(first_slot).mapped());
  uint64_t index = 0;
  std::optional<BlockIndex> cleaned_block;
  for (const PageRun run : batch.buffer.get_runs()) {
    for (const PageIndex page : run.get_pages()) {
      const wire::Location page_location = get_page_location(location, index);
      if (batch.captured_slots[index]) {
        append_page(capture_->result.extents, page, page_location);
        capture_->result.stored_page_count += location.stripe() == 0 ? 0 : 1;
        --capture_->remaining_count;
      }
      PageEntry& entry = pages_.table[page];
      if (entry.storage == Storage::kFlushing && entry.location.stripe() == first_slot + index) {
        entry.storage = location.stripe() == 0 ? Storage::kZero : Storage::kClean;
        entry.location = page_location;
        if (std::exchange(cleaned_block, PageTable::get_block(page)) != PageTable::get_block(page)) {
          on_clean_(page);
        }
      } else {
        count_probe<"coherence.stale_writeback">();
      }
      ++index;
    }
  }
  written_count_ += batch.buffer.get_page_count();
  batched_image_count_ -= batch.image_count;
  release_image_frames(batch.frame_count);
  if (has_stalled_recently()) {
    pages_.dirty.release_gradually(batch.credit_count);
  } else {
    pages_.dirty.release(batch.credit_count);
  }
  const uint64_t surplus_count = credit_count_ - get_limit_count();
  set_credit_count(credit_count_ - std::min(surplus_count, divide_rounding_up(batch.credit_count, 2)));
  store_.set_pending_page_count(get_pending_count());
  complete_capture_if_durable();
  handle_pressure();
  batch_completed_.notify_all();
}

}  // namespace floe
