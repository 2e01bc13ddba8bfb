#pragma once

#include "coherence/prediction/write_extender.h"

namespace floe {

/// Speeds up a pass over zero pages that is no single stream: one that reads them first, skips some, or interleaves the
/// fields of each row. Its faults would each get a few pages, and wait for their home or for their frames.
///
/// It claims the untouched pages ahead of the pass. After two chunks of which the faults got half or more, it also has
/// the frames of the next chunks allocated in the background, and maps a whole chunk at its first fault.
class FirstAccessPredictor {
 public:
  FirstAccessPredictor(Clock& clock, LocalPages& pages, PageAccess& access, WriteExtender& extender)
      : clock_(clock), pages_(pages), access_(access), extender_(extender) {}

  /// A fault on the first page of `run`, which was zero, has got `run`. Only for the `on_ready` of its request.
  void record_fault(PageRun run, Access access);
  /// Follows `record_fault`. Calls `map` for the other zero pages of the chunk of `fault`, if the pass is dense.
  void map_chunk_if_dense(const PageFault& fault, WriteExtender::Mapper map);
  /// The same, except for `excluded_run`, for a pass in `direction` that is known to have left `dense_count` dense
  /// chunks.
  void map_zero_pages(const PageFault& fault, PageRun excluded_run, int64_t direction, int64_t dense_count,
                      WriteExtender::Mapper map);

 private:
  void record_run(PageRun run, Access access);
  void prepare_chunks(PageIndex page, int64_t direction, int64_t dense_count);
  /// Returns how many chunks in a row, next to that of `page` in `direction`, are dense.
  int64_t count_dense_chunks(PageIndex page, int64_t direction, Access access) const;

  Clock& clock_;
  LocalPages& pages_;
  PageAccess& access_;
  WriteExtender& extender_;
  /// The runs of `record_fault`, and the chunks that were mapped whole. Both sets are emptied at `expiry_time_`.
  PageSet accessed_pages_;
  PageSet written_pages_;
  TimePoint expiry_time_;
};

}  // namespace floe
