#pragma once

#include "coherence/prediction/write_extender.h"

namespace floe {

/// Speeds up an initialization that writes scattered pages, and would take a fault for each.
///
/// While such faults are frequent, a writer that comes back to a chunk with many written pages gets all the zero pages
/// that this node owns there. They take frames and dirty credit, so those that are still zero when such writes have
/// ceased give both back.
class ChunkFiller : public AsyncScope {
 public:
  ChunkFiller(Clock& clock, LocalPages& pages, FrameCache& cache, Writeback& writeback, PageAccess& access,
              WriteExtender& extender)
      : clock_(clock), pages_(pages), cache_(cache), writeback_(writeback), access_(access), extender_(extender) {}

  /// For a thread of `client` that comes from another chunk for the first write to `page`, which is writable.
  void record_return(ClientId client, PageIndex page, WriteExtender::Mapper map);

 private:
  void record_filled_pages(const std::vector<PageRun>& runs);
  Future<> reclaim_after_filling();
  void reclaim_zero_pages(PageRun chunk);
  /// Returns the pages of `runs` whose frames have only zeros.
  std::vector<PageRun> select_zero_pages(const std::vector<PageRun>& runs);

  Clock& clock_;
  LocalPages& pages_;
  FrameCache& cache_;
  Writeback& writeback_;
  PageAccess& access_;
  WriteExtender& extender_;
  /// They got frames or became dirty with no fault of their own, and may have been written back or given away since.
  PageSet filled_pages_;
  uint64_t return_count_ = 0;
  TimePoint sample_start_time_;
  bool is_rate_high_ = false;  ///< Of the returns in the last sample.
  TimePoint last_fill_time_;
  bool is_reclaiming_ = false;
};

}  // namespace floe
