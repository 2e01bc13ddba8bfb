#include "coherence/prediction/write_extender.h"

#include "base/probe.h"

namespace floe {
namespace {

/// A shorter stream, such as a halo, gets only the windows of its RunPredictor.
constexpr uint64_t kMinStreamPageCount = 256;
/// Mapping so many pages takes the event loop 0.4 ms, and writing them takes a thread 1 ms or more.
constexpr uint64_t kMaxExtensionPageCount = 4 * kChunkPageCount;
constexpr uint64_t kMaxPreparedPageCount = 2 * kMaxExtensionPageCount;
/// So many written pages of a chunk, or half of an adjacent one, show a pass over discarded pages.
constexpr uint64_t kMinRewrittenPageCount = kChunkPageCount / 8;

constexpr PageRun get_chunk_run(uint64_t chunk) { return {chunk * kChunkPageCount, kChunkPageCount}; }

}  // namespace

PageIndex WriteExtender::extend_stream(ClientId client, PageIndex end, uint64_t stream_page_count, Mapper map) {
  if (stream_page_count < kMinStreamPageCount) {
    return end;
  }
  const PageRun region = access_.get_region(end - 1);
  // The fault's own run may have passed the end of the earlier stream, and the next array's links must not continue it.
  const uint64_t recent_count = std::min<uint64_t>(stream_page_count - 1, kChunkPageCount);
  const auto is_linked = [](PageIndex /*page*/, const PageEntry& entry) { return entry.continues_write; };
  const bool follows_links = pages_.table.take_while({end - recent_count, recent_count}, is_linked).end() == end;
  const uint64_t max_page_count = std::min(stream_page_count / (follows_links ? 1 : 8), kMaxExtensionPageCount);
  const PageIndex max_end = std::min(region.end(), end + max_page_count);
  const auto is_expected = [&](PageIndex page, const PageEntry& entry) {
    return (!follows_links || entry.continues_write) && is_ready(page, entry);
  };
  while (end < max_end) {
    const PageRun part{end, std::min(max_end, get_chunk_end(end)) - end};
    const PageRun run = acquire_ready_pages(client, pages_.table.take_while(part, is_expected));
    if (run.count > 0) {
      count_probe<"coherence.write_extended">();
      map(run);
    }
    end = run.end();
    if (run != part) {
      break;
    }
  }

  const PageIndex prepared_end = std::min(region.end(), end + std::min(stream_page_count / 2, kMaxPreparedPageCount));
  for (PageIndex page = end; page < prepared_end; page = get_chunk_end(page)) {
    const PageRun part{page, std::min(region.end(), get_chunk_end(page)) - page};
    writeback_.prepare_images(part);
    prepare_discarded_frames(part);
    if (const PageState state = pages_.table.get_state(part.end() - 1);
        stream_page_count >= kChunkPageCount && !state.is_resident && state.storage == Storage::kZero) {
      prepare_zero_pages(part);
    }
  }
  return end;
}

bool WriteExtender::is_rewriting_discarded_pages(PageIndex page) const {
  const uint64_t chunk = get_chunk(page);
  const auto count_writable_pages = [this](uint64_t index) {
    return pages_.table.get_writable_pages().count(get_chunk_run(index));
  };
  return pages_.discarded_pages.contains(page) &&
         (count_writable_pages(chunk) >= std::min(kMinRewrittenPageCount, pages_.mapping.get_slice_page_count()) ||
          std::max(count_writable_pages(chunk + 1), chunk > 0 ? count_writable_pages(chunk - 1) : 0) >=
              kChunkPageCount / 2);
}

void WriteExtender::restore_discarded_pages(ClientId client, uint64_t chunk, Mapper map) {
  const auto is_restorable = [this](PageIndex page, const PageEntry& entry) {
    return entry.storage == Storage::kZero && is_ready(page, entry);
  };
  for (const PageRun discarded_run : pages_.discarded_pages.find_runs(get_chunk_run(chunk))) {
    for (const PageRun ready_run : pages_.table.find_runs(discarded_run, is_restorable)) {
      const PageRun run = acquire_ready_pages(client, ready_run);
      if (run.count > 0) {
        count_probe<"coherence.discarded_pages_restored">();
        map(run);
      }
      if (run != ready_run) {
        return;
      }
    }
  }
  pages_.discarded_pages.clear(get_chunk_run(chunk));
}

void WriteExtender::restore_next_discarded_pages(ClientId client, uint64_t chunk, Mapper map) {
  const PageIndex first = chunk * kChunkPageCount;
  const uint64_t distance = std::min(first, kMaxExtensionPageCount);
  const uint64_t chunk_count = pages_.table.get_writable_pages().count({first - distance, distance}) / kChunkPageCount;
  const PageRun region = access_.get_region(first);
  for (uint64_t index = 1; index <= 3 * chunk_count + 1 && region.contains(first + index * kChunkPageCount); ++index) {
    if (index <= chunk_count) {
      restore_discarded_pages(client, chunk + index, map);
    } else {
      prepare_discarded_frames(get_chunk_run(chunk + index));
    }
  }
}

void WriteExtender::prepare_discarded_frames(PageRun range) {
  const auto is_resident = [](PageIndex /*page*/, const PageEntry& entry) { return entry.is_resident; };
  for (const PageRun discarded_run : pages_.discarded_pages.find_runs(range)) {
    for (const PageRun run : pages_.table.find_runs(discarded_run, is_resident)) {
      pages_.mapping.prepare_frames(run);
    }
  }
}

PageRun WriteExtender::acquire_ready_pages(ClientId client, PageRun run) {
  uint64_t credit_count = 0;
  for (const PageIndex page : run.get_pages()) {
    credit_count += pages_.table[page].storage == Storage::kDirty ? 0 : 1;
  }
  PageIndex end = run.first;
  if (run.count > 0 && pages_.dirty.get_available() >= 4 * credit_count &&
      access_.admits_write(client, run.first, false) && !pages_.mapping.are_frames_busy(run)) {
    for (uint64_t count = 1; end < run.end() && count > 0; end += count) {
      count = access_.try_acquire({end, run.end() - end}, Access::kWrite, client).count;
    }
  }
  return {run.first, end - run.first};
}

std::vector<PageRun> WriteExtender::prepare_zero_pages(PageRun range) {
  if (pages_.frames.get_available() < range.count + pages_.frames.get_limit() / 4) {
    return {};
  }
  std::vector<PageRun> runs = pages_.table.find_runs(range, [](PageIndex /*page*/, const PageEntry& entry) {
    return entry.is_owned() && entry.is_idle() && !entry.is_resident && entry.storage == Storage::kZero;
  });
  if (!runs.empty()) {
    count_probe<"coherence.frames_prepared">();
    cache_.install_zeros_in_background(runs);
  }
  return runs;
}

}  // namespace floe
