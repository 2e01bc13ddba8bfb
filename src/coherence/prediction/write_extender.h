#pragma once

#include "coherence/pages/page_access.h"

namespace floe {

/// Lets a writer go on without a fault for each run. It only makes pages writable that need no message and no wait, and
/// has the compute pool prepare the frames and the copy-on-write images that the writer will need next.
class WriteExtender {
 public:
  /// Maps a run that has become writable.
  using Mapper = absl::FunctionRef<void(PageRun)>;

  WriteExtender(LocalPages& pages, FrameCache& cache, Writeback& writeback, PageAccess& access)
      : pages_(pages), cache_(cache), writeback_(writeback), access_(access) {}

  /// For a thread of `client` that has written `stream_page_count` consecutive pages before `end`. Makes the pages from
  /// `end` on writable, and returns where they end: up to an eighth of the stream, or as many again if an earlier
  /// stream went through them.
  PageIndex extend_stream(ClientId client, PageIndex end, uint64_t stream_page_count, Mapper map);

  /// Whether a write to `page` seems to be part of a pass over discarded pages, in any order within each chunk.
  bool is_rewriting_discarded_pages(PageIndex page) const;
  /// Makes the ready pages of `chunk` writable that were so before their discard.
  void restore_discarded_pages(ClientId client, uint64_t chunk, Mapper map);
  /// The same for about as many chunks after `chunk` as are writable before it. Prepares the frames of further ones.
  void restore_next_discarded_pages(ClientId client, uint64_t chunk, Mapper map);

  /// Whether `page` can become writable with no grant, invalidation, load or copy.
  bool is_ready(PageIndex page, const PageEntry& entry) const {
    return entry.is_local_for(Access::kWrite) && entry.is_idle() && !entry.has_readers() &&
           !pages_.captured_pages.contains(page);
  }
  /// Makes a prefix of `run`, whose pages are ready, writable. It is empty if credit is scarce or the frames are busy.
  PageRun acquire_ready_pages(ClientId client, PageRun run);
  /// Starts to allocate the frames of the owned zero pages of `range`, unless frames are scarce, and returns them.
  std::vector<PageRun> prepare_zero_pages(PageRun range);

 private:
  void prepare_discarded_frames(PageRun range);

  LocalPages& pages_;
  FrameCache& cache_;
  Writeback& writeback_;
  PageAccess& access_;
};

}  // namespace floe
