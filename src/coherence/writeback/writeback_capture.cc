// The members of Writeback that concern captures and their images.
#include <algorithm>

#include "base/background_destruction.h"
#include "base/probe.h"
#include "coherence/writeback/writeback.h"

namespace floe {
namespace {

constexpr uint64_t kMinArenaCaptureSize = 4 * DiscardableMemory::kReusedSize;
/// Bounds the queue of the compute pool if the pages compress more slowly than they are copied.
constexpr uint64_t kMaxCompressingImageCount = (uint64_t{128} << 20) / kPageSize;
constexpr uint64_t kRawStripesAfterFailure = 8;

}  // namespace

Writeback::~Writeback() { destroy_capture(); }

void Writeback::destroy_capture() {
  if (capture_) {
    destroy_in_background(std::move(capture_->images), capture_->image_count * kPageSize);
    destroy_in_background(std::move(capture_->result.extents));
    capture_.reset();
    pages_.captured_pages = {};
  }
}

Future<FlushedPages> Writeback::begin_capture() {
  abandon_capture();
  Capture& capture = capture_.emplace(Capture());
  // Free images would give a throttled writer one burst, and then stall it until all of them are sent.
  capture.images_take_credit = limits_.images_take_credit || is_overflowing();
  pages_.reserve_extents(capture.result.extents);
  return capture.promise.get_future();
}

void Writeback::capture_pages(PageRun range) {
  FLOE_CHECK(capture_ && !capture_->is_sealed);
  Capture& capture = *capture_;
  pages_.table.for_each_run(range, [&](PageRun run, const PageEntry& entry) {
    if (!entry.is_owned()) {
      return;
    }
    FLOE_CHECK(!entry.is_writable, "page {}", run.first);
    if (entry.storage == Storage::kZero || entry.storage == Storage::kClean) {
      capture.result.stored_page_count += entry.location.stripe() == 0 ? 0 : run.count;
      return append_extent(capture.result.extents, run, entry.location);
    }
    capture.remaining_count += run.count;
    capture.result.flushed_page_count += run.count;
    if (entry.storage == Storage::kDirty) {
      return pages_.captured_pages.insert(run);
    }
    count_probe<"coherence.capture_finds_flushing_page">();
    for (uint64_t slot = entry.location.stripe(); slot < entry.location.stripe() + run.count; ++slot) {
      auto& [first_slot, batch] = *std::prev(batches_.upper_bound(slot));
      batch.captured_slots.at(slot - first_slot) = true;
    }
  });
}

void Writeback::seal_capture() {
  FLOE_CHECK(capture_ && !capture_->is_sealed);
  capture_->is_sealed = true;
  uint64_t& flushed_count = capture_->result.flushed_page_count;
  if (freeze_start_ && freeze_start_->dirty_count > flushed_count) {
    flushed_count =
        std::min(freeze_start_->dirty_count, capture_->remaining_count + written_count_ - freeze_start_->written_count);
  }
  complete_capture_if_durable();
  handle_pressure();
}

// No page loses its only copy here: the page of an image is still dirty, on this node or on its new owner.
void Writeback::abandon_capture() {
  if (!capture_) {
    return;
  }
  count_probe<"coherence.capture_abandoned">();
  for (auto& [first_slot, batch] : batches_) {
    batch.captured_slots.assign(batch.captured_slots.size(), false);
  }
  if (capture_->image_count > 0) {
    count_probe<"coherence.images_freed">();
  }
  for (const ImageStripe& stripe : capture_->images) {
    release_image_frames(stripe.frame_count);
  }
  pages_.dirty.release(capture_->image_count - get_uncharged_image_count());
  destroy_capture();
  update_dirty_limit();
  store_.set_pending_page_count(get_pending_count());
  batch_completed_.notify_all();
}

void Writeback::complete_capture_if_durable() {
  if (capture_ && capture_->is_sealed && capture_->remaining_count == 0) {
    capture_->promise.set(std::move(capture_->result));
    capture_.reset();
  }
}

uint64_t Writeback::get_uncharged_image_count() const {
  return capture_ && !capture_->images_take_credit ? capture_->image_count : 0;
}

bool Writeback::can_prepare_images(uint64_t page_count) const {
  return capture_ && !capture_->images_take_credit && get_free_space_count() >= 2 * page_count &&
         pages_.frames.get_available() >= page_count + pages_.frames.get_limit() / 16;
}

void Writeback::prepare_images(PageRun range) {
  make_compressed_images(range);
  if (!can_prepare_images(range.count)) {
    return;
  }
  for (const PageRun run : pages_.captured_pages.find_runs(range)) {
    capture_->unchanged_pages.insert(run);
  }
  if (make_images(range) > 0) {
    count_probe<"coherence.images_prepared">();
    update_dirty_limit();
  }
}

// Each captured page is compressed once in any case, so the pages beyond `range` cost only the memory of their blocks.
void Writeback::make_compressed_images(PageRun range) {
  while (capture_ && has_image_backlog() && pages_.captured_pages.contains_any(range) && store_.expects_compression()) {
    const uint64_t page_count = store_.get_stripe_capacity();
    if (pages_.captured_pages.size() < page_count || !can_prepare_images(page_count)) {
      return;
    }
    count_probe<"coherence.images_compressed">();
    const uint64_t final_count = pages_.captured_pages.size() - page_count;
    std::vector<PageRun> runs = pages_.captured_pages.erase_first(page_count, range.first);
    for (const PageRun run : pages_.captured_pages.erase_first(pages_.captured_pages.size() - final_count)) {
      append_run(runs, run);
    }
    for (const PageRun run : runs) {
      capture_->unchanged_pages.insert(run);
    }
    capture_->image_count += page_count;
    image_frame_count_ += page_count;

    // A stripe that is not full stays the last one, so that later images fill it.
    std::deque<ImageStripe>& images = capture_->images;
    ImageStripe* stripe = &images.emplace_back(ImageStripe{
        .buffer = StripeBuffer(runs, page_count), .number = image_stripe_count_++, .frame_count = page_count});
    if (ImageStripe& previous = images[images.size() - 2]; previous.buffer.get_free_count() > 0) {
      std::swap(previous, *stripe);
      std::swap(previous.number, stripe->number);
      stripe = &previous;
    }
    PageSource source = [this, runs = std::move(runs)](ByteConsumer consumer) {
      return pages_.mapping.consume_frames(runs, std::move(consumer));
    };
    pages_.frames.charge(page_count);
    stripe->buffer.set_contents(release_saved_frames(
        stripe->number, page_count, store_.compress_source(page_count, std::move(source), capture_->allocator)));
    update_dirty_limit();
  }
}

uint64_t Writeback::preserve_captured_pages(PageRun range) {
  if (!capture_) {
    return 0;
  }
  capture_->unchanged_pages.clear(range);
  const uint64_t image_count = make_images(range);
  if (image_count > 0) {
    count_probe<"coherence.copy_on_write">();
  }
  return capture_->images_take_credit ? image_count : 0;
}

uint64_t Writeback::make_images(PageRun range) {
  uint64_t image_count = 0;
  for (const PageRun run : pages_.captured_pages.find_runs(range)) {
    image_count += run.count;
  }
  // Before any compression, which may release the frames at once.
  image_frame_count_ += image_count;
  pages_.frames.charge(image_count);
  std::deque<ImageStripe>& images = capture_->images;
  for (uint64_t remaining_count = image_count; remaining_count > 0;) {
    if (images.empty() || images.back().buffer.get_free_count() == 0) {
      images.push_back(create_image_stripe());
    }
    ImageStripe& stripe = images.back();
    StripeBuffer& buffer = stripe.buffer;
    const uint64_t page_count = std::min(remaining_count, buffer.get_free_count());
    buffer.append_frames(pages_.mapping, pages_.captured_pages.erase_first(page_count, range.first));
    remaining_count -= page_count;
    capture_->image_count += page_count;
    stripe.frame_count += page_count;
    if (stripe.is_compressed_when_full && buffer.get_free_count() == 0) {
      const uint64_t count = buffer.get_page_count();
      buffer.set_contents(
          release_saved_frames(stripe.number, count, compress_images(stripe.number, count, buffer.take_contents())));
    }
  }
  return image_count;
}

// The raw copy of a stripe that is compressed lives briefly, so it takes a cached block and no part of an arena.
Writeback::ImageStripe Writeback::create_image_stripe() {
  Capture& capture = *capture_;
  if (!capture.allocator && capture.remaining_count * kPageSize >= kMinArenaCaptureSize) {
    capture.allocator = std::make_shared<ArenaAllocator>();
  }
  // Compression delays the writers, so it needs a shortage of frames. This is their use if every captured page that is
  // not yet durable had a raw image, which neither new images nor their compression change.
  const uint64_t max_frame_count = pages_.frames.get_used() - image_frame_count_ + capture.remaining_count;
  const bool is_memory_short = max_frame_count > pages_.frames.get_limit() - pages_.frames.get_limit() / 8;
  const bool is_compressed = is_memory_short && has_image_backlog() && capture.raw_stripe_count == 0 &&
                             compressing_image_count_ < kMaxCompressingImageCount;
  capture.raw_stripe_count -= capture.raw_stripe_count > 0 ? 1 : 0;
  const size_t size = store_.get_stripe_capacity() * kPageSize;
  return {.buffer = StripeBuffer(capture.allocator && !is_compressed ? capture.allocator->allocate_buffer(size)
                                                                     : Buffer::allocate_aligned(size)),
          .number = image_stripe_count_++,
          .is_compressed_when_full = is_compressed};
}

Future<StripeBuffer::Contents> Writeback::compress_images(uint64_t stripe_number, uint64_t image_count,
                                                          Future<StripeBuffer::Contents> copies) {
  compressing_image_count_ += image_count;
  StripeBuffer::Contents contents = co_await std::move(copies);
  std::optional<Buffer> blocks;
  if (find_image_stripe(stripe_number) != nullptr) {
    blocks = co_await store_.compress_pages(contents.bytes, capture_->allocator);
  }
  compressing_image_count_ -= image_count;
  if (!blocks) {
    if (find_image_stripe(stripe_number) != nullptr) {
      capture_->raw_stripe_count += kRawStripesAfterFailure;
    }
    co_return std::move(contents);
  }
  count_probe<"coherence.images_compressed">();
  co_return StripeBuffer::Contents{.bytes = *std::move(blocks), .is_compressed = true};
}

Future<StripeBuffer::Contents> Writeback::release_saved_frames(uint64_t stripe_number, uint64_t image_count,
                                                               Future<StripeBuffer::Contents> contents) {
  StripeBuffer::Contents result = co_await std::move(contents);
  if (ImageStripe* const stripe = find_image_stripe(stripe_number)) {
    const uint64_t saved_count = image_count - std::min(image_count, count_pages(result.bytes.size()));
    stripe->frame_count -= saved_count;
    release_image_frames(saved_count);
  }
  co_return std::move(result);
}

Writeback::ImageStripe* Writeback::find_image_stripe(uint64_t stripe_number) {
  if (!capture_ || capture_->images.empty() || stripe_number < capture_->images.front().number) {
    return nullptr;
  }
  return &capture_->images.at(stripe_number - capture_->images.front().number);
}

void Writeback::release_image_frames(uint64_t frame_count) {
  image_frame_count_ -= frame_count;
  pages_.frames.release(frame_count);
}

// Images leave the writers some credit, unless the writers would take it all and starve the checkpoint. One batch may
// always be in flight, so that a capture completes under any limit.
bool Writeback::can_send_images() const {
  if (!capture_ || capture_->images.empty()) {
    return false;
  }
  const uint64_t spared_count = is_overflowing() && has_stalled_recently() ? 0 : credit_count_ / 64;
  return capture_->images_take_credit || batched_image_count_ == 0 ||
         pages_.dirty.get_used() + capture_->images.front().buffer.get_page_count() + spared_count <= credit_count_;
}

Writeback::Batch Writeback::take_image_batch() {
  ImageStripe& stripe = capture_->images.front();
  Batch batch{.buffer = std::move(stripe.buffer), .frame_count = stripe.frame_count};
  capture_->images.pop_front();
  batch.image_count = batch.buffer.get_page_count();
  capture_->image_count -= batch.image_count;
  batched_image_count_ += batch.image_count;

  uint64_t run_slot = next_slot_;
  for (const PageRun run : batch.buffer.get_runs()) {
    for (const PageRun unchanged_run : capture_->unchanged_pages.find_runs(run)) {
      next_slot_ = run_slot + (unchanged_run.first - run.first);
      assign_slots(batch, unchanged_run, true);
    }
    run_slot += run.count;
  }
  next_slot_ = run_slot;
  batch.captured_slots.assign(batch.image_count, true);

  uint64_t added_count = batch.image_count - batch.credit_count;
  if (!capture_->images_take_credit) {
    update_dirty_limit();
    PageBudget& dirty = pages_.dirty;
    added_count = std::min(added_count, dirty.get_limit() - std::min(dirty.get_limit(), dirty.get_used()));
    dirty.charge(added_count);
  }
  batch.credit_count += added_count;
  return batch;
}

}  // namespace floe
