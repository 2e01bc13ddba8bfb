#include "coherence/prediction/first_access_predictor.h"

#include "base/probe.h"
#include "coherence/prediction/claim_predictor.h"

namespace floe {
namespace {

/// Older faults say nothing of the present pass, since their pages may have been discarded or deleted.
constexpr Duration kFaultHistoryTime = 2s;

constexpr int64_t kMinDenseChunkCount = 2;
/// The frames of one chunk are prepared for every two dense ones.
constexpr int64_t kMaxDenseChunkCount = 12;
/// One chunk in so many is left to faults, which show whether the pass is still dense.
constexpr uint64_t kSampledChunkPeriod = 16;

}  // namespace

void FirstAccessPredictor::record_run(PageRun run, Access access) {
  accessed_pages_.insert(run);
  if (access == Access::kWrite) {
    written_pages_.insert(run);
  }
}

void FirstAccessPredictor::record_fault(PageRun run, Access access) {
  if (const TimePoint now = clock_.now(); now >= expiry_time_) {
    accessed_pages_ = written_pages_ = {};
    expiry_time_ = now + kFaultHistoryTime;
  }
  record_run(run, access);
  const PageRun region = access_.get_region(run.first);
  // A node that only reads the region has not passed the write gate, and its pages are of more use at their homes.
  if (!pages_.table.get_writable_pages().contains_any(region)) {
    return;
  }
  const PageIndex page = run.count > kMaxRunPageCount ? run.end() - 1 : run.first;
  for (const PageRun claimed_run : predict_claims(pages_.table, accessed_pages_, page, region)) {
    count_probe<"coherence.claim">();
    access_.claim_pages(claimed_run);
  }
}

int64_t FirstAccessPredictor::count_dense_chunks(PageIndex page, int64_t direction, Access access) const {
  const PageSet& pages = access == Access::kWrite ? written_pages_ : accessed_pages_;
  const PageRun region = access_.get_region(page);
  int64_t count = 0;
  while (count < kMaxDenseChunkCount &&
         pages.count(get_chunk_at_distance(page, direction * (count + 1), region)) >= kChunkPageCount / 2) {
    ++count;
  }
  return count;
}

void FirstAccessPredictor::map_chunk_if_dense(const PageFault& fault, WriteExtender::Mapper map) {
  const int64_t direction = count_dense_chunks(fault.page, -1, fault.access) >= kMinDenseChunkCount ? 1 : -1;
  const int64_t dense_count = count_dense_chunks(fault.page, -direction, fault.access);
  if (dense_count < kMinDenseChunkCount) {
    return;
  }
  if (get_chunk(fault.page) % kSampledChunkPeriod == 0) {
    prepare_chunks(fault.page, direction, dense_count);
  } else {
    map_zero_pages(fault, {}, direction, dense_count, map);
  }
}

void FirstAccessPredictor::prepare_chunks(PageIndex page, int64_t direction, int64_t dense_count) {
  const PageRun region = access_.get_region(page);
  for (int64_t distance = 0; distance <= std::min(dense_count, kMaxDenseChunkCount) / 2; ++distance) {
    const PageRun next_chunk = get_chunk_at_distance(page, direction * distance, region);
    if (next_chunk.count > 0 && (distance == 0 || !pages_.table.get_state(next_chunk.end() - 1).is_resident)) {
      extender_.prepare_zero_pages(next_chunk);
    }
  }
}

void FirstAccessPredictor::map_zero_pages(const PageFault& fault, PageRun excluded_run, int64_t direction,
                                          int64_t dense_count, WriteExtender::Mapper map) {
  prepare_chunks(fault.page, direction, dense_count);
  const auto is_ready = [&](PageIndex page, const PageEntry& entry) {
    return entry.storage == Storage::kZero && !excluded_run.contains(page) && extender_.is_ready(page, entry);
  };
  const PageRun chunk = get_chunk_at_distance(fault.page, 0, access_.get_region(fault.page));
  for (PageRun run : pages_.table.find_runs(chunk, is_ready)) {
    if (fault.access == Access::kWrite) {
      run = extender_.acquire_ready_pages(fault.client, run);
    } else if (pages_.mapping.are_frames_busy(run)) {
      continue;
    }
    if (run.count > 0) {
      count_probe<"coherence.dense_chunk_mapped">();
      record_run(run, fault.access);
      pages_.unused_pages.clear(run);
      map(run);
    }
  }
}

}  // namespace floe
