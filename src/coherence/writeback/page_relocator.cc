#include "coherence/writeback/page_relocator.h"

#include <algorithm>
#include <deque>

#include "base/probe.h"

namespace floe {
namespace {

constexpr size_t kMaxConcurrentStripeCount = 2;
/// Bounds the memory for the source stripes of one new stripe.
constexpr size_t kMaxConcurrentReadCount = 4;

uint64_t get_stripe_id(const wire::OwnedExtent& extent) { return extent.location().stripe(); }
uint64_t get_end_offset(const StoredRun& run) { return run.first.page_offset() + run.page_count; }

std::pair<uint64_t, uint64_t> get_sort_key(const wire::Location& location) {
  return {location.stripe(), location.page_offset()};
}

/// Appends `run` to the ordered `runs`, or extends the last of them if at most `max_gap` pages lie between the two.
void merge_run(std::vector<StoredRun>& runs, const StoredRun& run, uint64_t max_gap) {
  if (runs.empty() || runs.back().first.stripe() != run.first.stripe() ||
      get_end_offset(runs.back()) + max_gap < run.first.page_offset()) {
    runs.push_back(run);
  } else {
    runs.back().page_count = std::max(runs.back().page_count, get_end_offset(run) - runs.back().first.page_offset());
  }
}

Result<> check_not_cancelled(bool is_cancelled) {
  if (is_cancelled) {
    return make_error(ErrorCode::kConflict, "a stop point or a freeze has cancelled the compaction");
  }
  return Ok{};
}

}  // namespace

std::vector<StoredRun> list_stored_runs(std::vector<wire::OwnedExtent> extents) {
  std::erase_if(extents, [](const wire::OwnedExtent& extent) { return get_stripe_id(extent) == 0; });
  std::ranges::sort(extents, {}, [](const wire::OwnedExtent& extent) { return get_sort_key(extent.location()); });
  std::vector<StoredRun> runs;
  for (const wire::OwnedExtent& extent : extents) {
    merge_run(runs, {extent.location(), extent.page_count()}, 0);
  }
  return runs;
}

void Relocations::add_run(const StoredRun& source, const wire::Location& destination) {
  destinations_[get_sort_key(source.first)] = {destination, source.page_count};
}

std::optional<wire::Location> Relocations::find_copy(const wire::Location& source) const {
  const auto next = destinations_.upper_bound(get_sort_key(source));
  if (next == destinations_.begin()) {
    return std::nullopt;
  }
  const auto& [key, destination] = *std::prev(next);
  const uint64_t offset = source.page_offset() - key.second;
  if (key.first != source.stripe() || offset >= destination.page_count) {
    return std::nullopt;
  }
  return advance_location(destination.first, offset);
}

void Relocations::update_extents(std::vector<wire::OwnedExtent>& extents) const {
  for (const wire::OwnedExtent& extent : std::exchange(extents, {})) {
    for (const PageIndex page : get_run(extent).get_pages()) {
      const wire::Location location = get_page_location(extent.location(), page - extent.first_page());
      append_page(extents, page, find_copy(location).value_or(location));
    }
  }
}

Future<Relocations> PageRelocator::relocate_pages(std::vector<wire::OwnedExtent> extents,
                                                  Function<bool()> is_cancelled) {
  std::vector<StoredRun> runs = list_stored_runs(extents);
  std::ranges::sort(extents, {}, get_stripe_id);
  const auto operation = std::make_shared<Operation>(Operation{std::move(extents), std::move(is_cancelled), {}});
  std::deque<Future<>> copies;
  for (auto run = runs.begin(); run != runs.end() || !copies.empty(); copies.pop_front()) {
    while (run != runs.end() && copies.size() < kMaxConcurrentStripeCount) {
      const uint64_t capacity = store_.get_stripe_capacity();
      std::vector<StoredRun> parts;
      uint64_t page_count = 0;
      while (run != runs.end() && page_count < capacity) {
        const uint64_t count = std::min(run->page_count, capacity - page_count);
        parts.push_back({run->first, count});
        page_count += count;
        *run = {advance_location(run->first, count), run->page_count - count};
        run += run->page_count == 0 ? 1 : 0;
      }
      copies.push_back(copy_to_stripe(operation, std::move(parts), page_count));
    }
    co_await std::move(copies.front());
  }
  co_return std::move(operation->relocations);
}

std::vector<PageIndex> PageRelocator::list_unchanged_pages(const std::vector<wire::OwnedExtent>& extents) {
  std::vector<PageIndex> pages;
  for (const wire::OwnedExtent& extent : extents) {
    pages_.table.for_each(get_run(extent), [&](PageIndex page, const PageEntry& entry) {
      if (entry.is_owned() && entry.storage == Storage::kClean &&
          entry.location == get_page_location(extent.location(), page - extent.first_page())) {
        pages.push_back(page);
      }
    });
  }
  return pages;
}

Future<> PageRelocator::rewrite_resident_pages(std::vector<wire::OwnedExtent> extents, Function<bool()> is_cancelled) {
  const uint64_t stripe_id = get_stripe_id(extents.front());
  while (true) {
    co_await store_.wait_for_write_capacity();
    std::vector<PageIndex> pages = list_unchanged_pages(extents);
    std::erase_if(pages, [this](PageIndex page) { return !pages_.table[page].is_resident; });
    pages.resize(std::min<size_t>(pages.size(), store_.get_stripe_capacity()));
    if (pages.empty()) {
      co_return Ok{};
    }
    Buffer data = Buffer::allocate_aligned(pages.size() * kPageSize);
    std::vector<wire::Location> sources;
    for (const PageIndex page : pages) {
      std::ranges::copy(pages_.copy_frames({page, 1}).span(), data.data() + sources.size() * kPageSize);
      sources.push_back(pages_.table[page].location);
    }
    // As in `copy_to_stripe`, no suspension may follow this one.
    const wire::Location destination = co_await store_.write_stripe(std::move(data));
    co_await check_not_cancelled(is_cancelled());
    Operation operation{.extents = extents};
    for (size_t index = 0; index < sources.size(); ++index) {
      operation.relocations.add_run({sources[index], 1}, advance_location(destination, index));
    }
    update_owner_table(operation, stripe_id, stripe_id);
  }
}

Future<> PageRelocator::copy_to_stripe(std::shared_ptr<Operation> operation, std::vector<StoredRun> runs,
                                       uint64_t page_count) {
  // One read of a stripe, dead pages included, costs a disk less than a seek for each run.
  std::vector<StoredRun> spans;
  for (const StoredRun& run : runs) {
    merge_run(spans, run, store::kMaxStripePageCount);
  }
  Buffer data = Buffer::allocate_aligned(page_count * kPageSize);
  std::byte* output = data.data();
  std::deque<Future<Buffer>> reads;
  auto run = runs.begin();
  for (size_t index = 0; index < spans.size(); ++index, reads.pop_front()) {
    while (reads.size() < kMaxConcurrentReadCount && index + reads.size() < spans.size()) {
      const StoredRun& span = spans[index + reads.size()];
      reads.push_back(store_.read_pages(span.first, static_cast<uint32_t>(span.page_count)));
    }
    const Buffer source = co_await std::move(reads.front());
    for (; run != runs.end() && run->first.stripe() == spans[index].first.stripe(); ++run) {
      const uint64_t offset = run->first.page_offset() - spans[index].first.page_offset();
      output = std::ranges::copy(source.span().subspan(offset * kPageSize, run->page_count * kPageSize), output).out;
    }
  }
  co_await store_.wait_for_write_capacity();
  co_await check_not_cancelled(operation->is_cancelled());
  count_probe<"coherence.compaction">();
  // The stripe is a root of sweeps only until its completion is delivered, so no suspension may follow this one.
  wire::Location destination = co_await store_.write_stripe(std::move(data));
  // A sweep that shares a freeze's stop point finds the stripes of its capture only in the owner table. Any sweep may
  // also have freed the earlier copies in `operation->relocations`.
  co_await check_not_cancelled(operation->is_cancelled());
  for (const StoredRun& source : runs) {
    operation->relocations.add_run(source, destination);
    destination = advance_location(destination, source.page_count);
  }
  update_owner_table(*operation, runs.front().first.stripe(), runs.back().first.stripe());
  co_return Ok{};
}

void PageRelocator::update_owner_table(const Operation& operation, uint64_t first_stripe_id, uint64_t last_stripe_id) {
  const auto end = std::ranges::upper_bound(operation.extents, last_stripe_id, {}, get_stripe_id);
  for (auto extent = std::ranges::lower_bound(operation.extents, first_stripe_id, {}, get_stripe_id); extent != end;
       ++extent) {
    pages_.table.for_each(get_run(*extent), [&](PageIndex /*page*/, PageEntry& entry) {
      if (entry.is_owned() && entry.storage == Storage::kClean && entry.awaiting != Awaiting::kLoad) {
        entry.location = operation.relocations.find_copy(entry.location).value_or(entry.location);
        entry.storage = entry.location.stripe() == 0 ? Storage::kZero : Storage::kClean;
      }
    });
  }
}

}  // namespace floe
