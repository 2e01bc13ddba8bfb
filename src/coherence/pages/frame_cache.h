#pragma once

#include "base/lru_list.h"
#include "coherence/pages/local_pages.h"

namespace floe {

/// Makes pages resident and frees them, and evicts when the frames near their limit.
///
/// The node sees faults but not accesses, so it evicts by the time of a block's last fault.
class FrameCache : public AsyncScope {
 public:
  /// `on_shortage` is called while evicting, to have dirty pages written back.
  FrameCache(Clock& clock, LocalPages& pages, Callback on_shortage);

  /// Gives frames to `run`, which has none, holding `data`, or zeros if `data` is empty.
  void install(PageRun run, const Buffer& data);
  /// The same for zero pages of one chunk that no access waits for yet.
  void install_zeros_in_background(const std::vector<PageRun>& runs);
  /// Frees the frames of the resident pages of `range`. A reader stops being one; an owner stays one.
  void drop(PageRun range);
  /// Frees the frames of deleted pages, one slice in each turn of the event loop. Clients can read them until then.
  void begin_deletion(const ErasedEntries& erased);
  Future<> wait_for_deletions();
  /// Frees the remaining slices that overlap `range` at once. It must precede any new use of their pages.
  void finish_deletions(PageRun range);

  /// Whether eviction would be due with `frame_count` fewer frames in use.
  bool is_short_without(uint64_t frame_count) const;
  void record_use(PageIndex page) { blocks_.touch(PageTable::get_block(page)); }
  void record_clean(PageIndex page);
  uint64_t get_resident_count() const { return resident_count_; }

 private:
  void set_resident(PageRun run);
  Future<> free_deleted_slices();
  bool is_above(uint64_t sixteenths_of_limit) const;
  void schedule_eviction(Duration delay);
  void evict();
  /// Examines up to `block_count` blocks, one slice in each turn of the event loop.
  void evict_blocks(size_t block_count);
  void evict_block(uint64_t block);

  LocalPages& pages_;
  Callback on_shortage_;
  LruList<BlockIndex> blocks_;  ///< Includes every block with a resident page that is neither dirty nor flushing.
  uint64_t resident_count_ = 0;
  Timer eviction_timer_;
  std::vector<PageRun> deleted_slices_;  ///< They still have frames.
  bool is_freeing_ = false;
  Condition deletions_finished_;
};

}  // namespace floe
