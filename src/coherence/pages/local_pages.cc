#include "coherence/pages/local_pages.h"

#include "base/probe.h"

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

void LocalPages::retry_if_rejoined(uint64_t sender_version, Callback retry) {
  if (sender_version > record_version) {
    record_changed.wait().then(
        guard([retry = cancel_on_reset(std::move(retry))](const Result<>& /*result*/) mutable { retry(); }));
    refresh_record().detach();  // The next heartbeat would bring the record too, but later.
  }
}

void LocalPages::set_record_version(uint64_t version) {
  record_version = version;
  record_changed.notify_all();
}

void LocalPages::write_protect(PageRun range) {
  if (const PageRun run = table.clear_writable(range); run.count > 0) {
    mapping.write_protect(run);
  }
}

// The slices alone establish the result. The mapping's own pass only takes the kernel's work off the event loop.
Future<> LocalPages::write_protect_gradually(PageRun range) {
  if (table.get_writable_pages().size() <= mapping.get_slice_page_count()) {
    write_protect(range);
    co_return Ok{};
  }
  count_probe<"coherence.gradual_protection">();
  co_await mapping.write_protect_gradually(range);
  SliceFinder find_slice = [this](PageRun rest) {
    return table.get_writable_pages().find_slice(rest, mapping.get_slice_page_count());
  };
  SliceVisitor protect = [this](PageRun slice) -> Result<> {
    write_protect(slice);
    return Ok{};
  };
  co_return co_await for_each_slice(range, std::move(find_slice), std::move(protect));
}

Future<> LocalPages::for_each_slice(PageRun range, SliceVisitor visit) {
  return for_each_slice(
      range, [this](PageRun rest) { return table.find_slice(rest, mapping.get_slice_page_count()); }, std::move(visit));
}

Future<> LocalPages::for_each_slice(PageRun range, SliceFinder find_slice, SliceVisitor visit) {
  while (range.count > 0) {
    const PageRun slice = find_slice(range);
    co_await visit(slice);
    range = {slice.end(), range.count - slice.count};
    if (range.count > 0) {
      co_await yield_turn();
    }
  }
  co_return Ok{};
}

Future<std::vector<wire::OwnedExtent>> LocalPages::list_owned_extents() {
  std::vector<wire::OwnedExtent> extents;
  reserve_extents(extents);
  SliceVisitor append = [&](PageRun slice) -> Result<> {
    append_owned_extents(table, slice, extents);
    return Ok{};
  };
  co_await for_each_slice(kWholeSpace, std::move(append));
  co_return std::move(extents);
}

Future<uint64_t> LocalPages::count_owned_extents() {
  uint64_t extent_count = 0;
  SliceVisitor count = [&](PageRun slice) -> Result<> {
    std::vector<wire::OwnedExtent> extents;
    append_owned_extents(table, slice, extents);
    extent_count += extents.size();
    return Ok{};
  };
  co_await for_each_slice(kWholeSpace, std::move(count));
  co_return extent_count;
}

Buffer LocalPages::copy_frames(PageRun run) {
  Buffer copy = Buffer::allocate(run.get_byte_count());
  mapping.read_frames(run.first * kPageSize, copy.span());
  return copy;
}

}  // namespace floe
