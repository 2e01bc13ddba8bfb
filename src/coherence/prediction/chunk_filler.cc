#include "coherence/prediction/chunk_filler.h"

#include <cstring>

#include "base/probe.h"

namespace floe {
namespace {

/// So many faults take about as long as the first touch of a whole chunk of anonymous memory.
constexpr uint64_t kFillPageCount = 12;
/// The claim is usually granted, and the frames are allocated, by the time of the last of those faults.
constexpr uint64_t kClaimPageCount = 6;
constexpr uint64_t kPreparationPageCount = 9;

/// After so many returns at a high rate, the event loop is the writers' limit, and a third of those pages suffice.
constexpr uint64_t kLongBurstReturnCount = 1024;
constexpr uint64_t kLongBurstPageWeight = 3;

/// At a lower rate the faults take a small share of the writers' time.
constexpr Duration kMaxMeanReturnInterval = 400us;
constexpr uint64_t kSampledReturnCount = 64;

constexpr Duration kMinReclamationDelay = 1s;
constexpr Duration kMaxReclamationDelay = 30s;
/// After its faults, an initialization still has to write the other pages of each chunk.
constexpr int kReclamationDelayFactor = 3;

}  // namespace

void ChunkFiller::record_return(ClientId client, PageIndex page, WriteExtender::Mapper map) {
  const uint64_t sampled_count = std::min(kSampledReturnCount, pages_.mapping.get_slice_page_count());
  if (++return_count_ % sampled_count == 0) {
    const TimePoint now = clock_.now();
    is_rate_high_ = now - std::exchange(sample_start_time_, now) < sampled_count * kMaxMeanReturnInterval;
    return_count_ = is_rate_high_ ? return_count_ : 0;
  }
  const PageIndex first = get_chunk(page) * kChunkPageCount;
  const PageRun chunk{first, std::min(get_chunk_end(page), access_.get_region(page).end()) - first};
  const uint64_t written_count = pages_.table.get_writable_pages().count(chunk) *
                                 (return_count_ >= kLongBurstReturnCount ? kLongBurstPageWeight : 1);
  if (!is_rate_high_ || written_count < kClaimPageCount ||
      pages_.dirty.get_available() < pages_.dirty.get_limit() / 4) {
    return;
  }
  if (written_count == kClaimPageCount || written_count >= kPreparationPageCount) {
    access_.claim_pages(chunk);
  }
  if (written_count >= kPreparationPageCount) {
    record_filled_pages(extender_.prepare_zero_pages(chunk));
  }
  if (written_count < kFillPageCount) {
    return;
  }
  const auto is_unwritten = [](PageIndex /*page*/, const PageEntry& entry) { return entry.storage == Storage::kZero; };
  const auto is_fillable = [this](PageIndex other, const PageEntry& entry) {
    return (entry.storage == Storage::kZero || entry.storage == Storage::kDirty) && extender_.is_ready(other, entry);
  };
  for (const PageRun ready_run : pages_.table.find_runs(chunk, is_fillable)) {
    const std::vector<PageRun> unwritten_runs = pages_.table.find_runs(ready_run, is_unwritten);
    const PageRun run = unwritten_runs.empty() ? PageRun{} : extender_.acquire_ready_pages(client, ready_run);
    if (run.count == 0) {
      continue;
    }
    count_probe<"coherence.chunk_filled">();
    map(run);
    record_filled_pages(unwritten_runs);
  }
}

void ChunkFiller::record_filled_pages(const std::vector<PageRun>& runs) {
  for (const PageRun run : runs) {
    filled_pages_.insert(run);
    last_fill_time_ = clock_.now();
  }
  if (!runs.empty() && !std::exchange(is_reclaiming_, true)) {
    reclaim_after_filling().detach();
  }
}

Future<> ChunkFiller::reclaim_after_filling() {
  const TimePoint start_time = clock_.now();
  const auto get_due_time = [&] {
    return last_fill_time_ + std::clamp(kReclamationDelayFactor * (last_fill_time_ - start_time), kMinReclamationDelay,
                                        kMaxReclamationDelay);
  };
  while (filled_pages_.size() > 0) {
    if (clock_.now() < get_due_time() || writeback_.has_capture()) {
      co_await sleep_for(clock_, std::max(get_due_time() - clock_.now(), kMinReclamationDelay / 4));
      continue;
    }
    reclaim_zero_pages({get_chunk(filled_pages_.get_member(0)) * kChunkPageCount, kChunkPageCount});
    co_await pages_.yield_turn();
  }
  is_reclaiming_ = false;
  co_return Ok{};
}

// The first look precedes the protection, so that a chunk that was written completely costs its writer nothing.
void ChunkFiller::reclaim_zero_pages(PageRun chunk) {
  const auto is_candidate = [this](PageIndex page, const PageEntry& entry) {
    return (entry.storage == Storage::kZero || entry.storage == Storage::kDirty) && extender_.is_ready(page, entry) &&
           !pages_.holds.is_held(page);
  };
  std::vector<PageRun> runs;
  for (const PageRun filled_run : filled_pages_.erase(chunk)) {
    std::ranges::copy(pages_.table.find_runs(filled_run, is_candidate), std::back_inserter(runs));
  }
  runs = select_zero_pages(runs);
  for (const PageRun run : runs) {
    pages_.write_protect(run);
  }
  for (const PageRun run : select_zero_pages(runs)) {
    count_probe<"coherence.filled_pages_reclaimed">();
    writeback_.forget(run);
    pages_.table.for_each(run, [](PageIndex /*page*/, PageEntry& entry) {
      entry.storage = Storage::kZero;
      entry.location = {};
    });
    cache_.drop(run);
  }
}

std::vector<PageRun> ChunkFiller::select_zero_pages(const std::vector<PageRun>& runs) {
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  std::vector<PageRun> zero_runs;
  for (const PageRun run : runs) {
    const Buffer contents = pages_.copy_frames(run);
    for (uint64_t index = 0; index < run.count; ++index) {
      if (std::memcmp(contents.data() + index * kPageSize, kZeros.data(), kPageSize) == 0) {
        append_run(zero_runs, {run.first + index, 1});
      }
    }
  }
  return zero_runs;
}

}  // namespace floe
