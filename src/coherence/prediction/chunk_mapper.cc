#include "coherence/prediction/chunk_mapper.h"

#include <bit>

#include "base/probe.h"
#include "coherence/prediction/claim_predictor.h"

namespace floe {
namespace {

/// So many faults cost about as much processor time as the writeback of a chunk.
constexpr uint64_t kMaxSparsePageCount = kChunkPageCount / 8;
/// A chunk takes fewer from a stream, and from a constant stride of 4 or more pages. Their predictors are exact.
constexpr uint64_t kMinDenseFaultCount = 24;
/// Each run of a constant stride takes a system call.
constexpr uint64_t kMaxSparseRunCount = kChunkPageCount / 4;
/// Reads dirty nothing, so it suffices that they reach so many of a chunk's 8 blocks, which a halo does not.
constexpr uint64_t kMinReadBlockCount = 4;
constexpr int64_t kMaxSampledChunkPeriod = 32;
/// 16 MiB, which fill a link of 3 GB/s with a round trip of 3 ms.
constexpr int64_t kMaxPrefetchedChunkCount = 8;

/// At a lower rate the faults take a small share of the client's time, and its history is erased.
constexpr double kMinFaultsPerSecond = 200;
constexpr Duration kFaultRateSampleTime = 1s;
/// A fault that waits for a disk or another node takes at least as long as so many others.
constexpr uint64_t kRemoteFaultWeight = 16;

}  // namespace

bool ChunkMapper::record_fault(const PageFault& fault, PageRun run, bool is_local) {
  if (!is_local && is_memory_short()) {
    return false;
  }
  History& history = history_by_client_[fault.client];
  if (const Duration elapsed_time = clock_.now() - history.sample_start_time; elapsed_time >= kFaultRateSampleTime) {
    if (static_cast<double>(history.sample_fault_count) < kMinFaultsPerSecond * to_seconds(elapsed_time)) {
      history.accesses_by_kind = {};
    }
    history.sample_start_time += elapsed_time;
    history.sample_fault_count = 0;
  }
  Accesses& accesses = get_accesses(fault);
  // The chunk has been write-protected since the recorded faults.
  if (const PageRun chunk{get_chunk(fault.page) * kChunkPageCount, kChunkPageCount};
      fault.access == Access::kWrite &&
      2 * pages_.table.get_writable_pages().count(chunk) < accesses.pages.count(chunk) + 2 * run.count) {
    accesses.pages.clear(chunk);
    accesses.chunks.erase(get_chunk(fault.page));
  }
  if (accesses.pages.contains(fault.page)) {
    return false;
  }
  history.sample_fault_count += is_local ? 1 : kRemoteFaultWeight;
  ++accesses.chunks[get_chunk(fault.page)].fault_count;
  record_predicted_run(fault, run);
  return true;
}

void ChunkMapper::record_predicted_run(const PageFault& fault, PageRun run) {
  // Only `record_fault` erases the history, so the runs of a client that never calls it must not add chunks.
  Accesses& accesses = get_accesses(fault);
  if (const auto chunk = accesses.chunks.find(get_chunk(run.first));
      chunk != accesses.chunks.end() && !accesses.pages.contains(run.first)) {
    ++chunk->second.run_count;
    accesses.pages.insert(run);
  }
}

ChunkMapper::Density ChunkMapper::get_density(const PageFault& fault, int64_t distance) {
  const auto& chunks = get_accesses(fault).chunks;
  const auto found = chunks.find(get_chunk(fault.page) + distance);
  if (found == chunks.end() || (fault.access == Access::kWrite &&
                                pages_.table.get_writable_pages().count(
                                    {found->first * kChunkPageCount, kChunkPageCount}) <= kMaxSparsePageCount)) {
    return Density::kSparse;
  }
  return found->second.density;
}

ChunkMapper::Density ChunkMapper::measure_density(const PageFault& fault) {
  const Accesses& accesses = get_accesses(fault);
  uint64_t page_count = 0;
  uint64_t block_count = 0;
  uint64_t max_block_page_count = 0;
  for (PageIndex page = get_chunk(fault.page) * kChunkPageCount; page < get_chunk_end(fault.page);
       page += PageTable::kBlockPageCount) {
    const uint64_t count = accesses.pages.count({page, PageTable::kBlockPageCount});
    page_count += count;
    block_count += count > 0 ? 1 : 0;
    max_block_page_count = std::max(max_block_page_count, count);
  }
  const Chunk& chunk = accesses.chunks.at(get_chunk(fault.page));
  if (page_count > kMaxSparsePageCount &&
      (chunk.fault_count >= kMinDenseFaultCount || chunk.run_count > kMaxSparseRunCount)) {
    return max_block_page_count > PageTable::kBlockPageCount / 4 ? Density::kVeryDense : Density::kDense;
  }
  return fault.access == Access::kRead && block_count >= kMinReadBlockCount ? Density::kSpread : Density::kSparse;
}

ChunkMapper::Estimate ChunkMapper::update_density(const PageFault& fault) {
  Estimate estimate{.density = std::max(measure_density(fault), get_density(fault, 0))};
  for (const int64_t direction : {1, -1}) {
    int64_t count = 0;
    while (count < kMaxSampledChunkPeriod && get_density(fault, -direction * (count + 1)) != Density::kSparse) {
      ++count;
    }
    if (count > estimate.dense_count) {
      estimate.direction = direction;
      estimate.dense_count = count;
    }
  }
  const uint64_t chunk = get_chunk(fault.page);
  if (estimate.dense_count > 0 && chunk % std::bit_floor(static_cast<uint64_t>(estimate.dense_count)) != 0) {
    estimate.is_inferred = estimate.density == Density::kSparse;
    estimate.density = std::max(estimate.density, get_density(fault, -estimate.direction));
  }
  get_accesses(fault).chunks.at(chunk).density = estimate.density;
  return estimate;
}

void ChunkMapper::map_chunk_if_dense(const PageFault& fault, PageRun run, WriteExtender::Mapper map) {
  const bool is_write = fault.access == Access::kWrite;
  const Estimate estimate = update_density(fault);
  if (estimate.density == Density::kSparse || (is_write && is_memory_short())) {
    return;
  }
  // While a lack of credit forces writeback, a random writer would dirty each chunk again and again. Zero pages it can
  // dirty only once.
  const bool is_credit_short = is_write && writeback_.get_working_set_count() > writeback_.get_unbatched_count() &&
                               writeback_.get_working_set_count() > get_high_watermark(writeback_.get_credit_count());
  const PageRun region = access_.get_region(fault.page);
  // The fault may be a read of a halo just beyond the task's block, so it shows only the use of the chunk before.
  if (estimate.dense_count > 0) {
    pages_.unused_pages.clear(get_chunk_at_distance(fault.page, -estimate.direction, region));
  }
  const auto is_mappable = [&](PageIndex page, const PageEntry& entry) {
    return !is_credit_short && entry.is_resident && entry.is_idle() &&
           !(entry.is_owned() && entry.storage == Storage::kZero) && !run.contains(page) &&
           (!is_write || extender_.is_ready(page, entry));
  };
  for (PageRun other_run : pages_.table.find_runs(get_chunk_at_distance(fault.page, 0, region), is_mappable)) {
    if (is_write) {
      other_run = extender_.acquire_ready_pages(fault.client, other_run);
    } else if (pages_.mapping.are_frames_busy(other_run)) {
      continue;
    } else if (!estimate.is_inferred) {
      pages_.unused_pages.clear(other_run);
    }
    if (other_run.count > 0) {
      count_probe<"coherence.resident_chunk_mapped">();
      map(other_run);
    }
  }
  history_by_client_[fault.client].sample_fault_count += kMinDenseFaultCount;
  if (estimate.density >= Density::kDense && !is_memory_short()) {
    prefetch_chunks(fault, estimate);
  }
  if (estimate.density == Density::kVeryDense) {
    first_accesses_.map_zero_pages(fault, run, estimate.direction, estimate.dense_count, map);
  }
}

void ChunkMapper::prefetch_chunks(const PageFault& fault, const Estimate& estimate) {
  const PageRun region = access_.get_region(fault.page);
  // Copies of pages that their owner uses would cost it invalidations. A writer has the UnusedPageMover.
  const bool requests_copies = !pages_.table[fault.page].is_owned() && pages_.unused_arrivals.contains(fault.page);
  for (int64_t distance = 0; distance <= std::min(estimate.dense_count, kMaxPrefetchedChunkCount); ++distance) {
    const PageRun chunk = get_chunk_at_distance(fault.page, estimate.direction * distance, region);
    bool has_stored_page = false;
    pages_.table.for_each_run(chunk, [&has_stored_page](PageRun /*run*/, const PageEntry& entry) {
      has_stored_page |= entry.is_owned() && entry.is_idle() && !entry.is_resident && entry.storage == Storage::kClean;
    });
    if (has_stored_page) {
      access_.queue_load(chunk);
    }
    if (requests_copies) {
      access_.prefetch(chunk, Access::kRead);
    }
  }
}

}  // namespace floe
