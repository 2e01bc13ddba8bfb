#pragma once

#include "coherence/discard_service.h"
#include "coherence/fault_handler.h"
#include "coherence/memory_service.h"
#include "coherence/protocol/copy_releaser.h"
#include "coherence/protocol/reassignment.h"
#include "coherence/traffic/ownership_mover.h"
#include "coherence/traffic/page_streamer.h"
#include "coherence/traffic/traffic_service.h"
#include "coherence/writeback/page_relocator.h"

namespace floe {

/// This node's part of the shared space in one generation. It starts at kAllStopped, with no dirty credit.
class Space : public AsyncScope {
 public:
  /// `memory_limit` is in bytes, and 0 is unlimited. See LocalPages for `refresh_record`.
  Space(wire::Router& router, wire::ClientDispatcher& clients, PageMapping& mapping, PageStore& store,
        Generation generation, uint64_t memory_limit, Function<Future<>()> refresh_record);

  /// The homes change, and a region is removed, only while every node is at kAllStopped.
  void set_homes(std::vector<NodeId> homes) { homes_.set_homes(std::move(homes)); }
  void set_regions(RegionMap regions);
  /// Completes once no client can read the frames of a removed region.
  Future<> wait_for_deletions() { return cache_.wait_for_deletions(); }
  void set_departed_nodes(const std::vector<NodeId>& nodes);
  /// Call it once the homes, the regions and the departed nodes are those of `version` of the cluster record.
  void set_record_version(uint64_t version) { pages_.set_record_version(version); }

  /// See Owner::suspend_transfers.
  std::vector<NodeId> suspend_transfers(std::vector<NodeId> nodes) {
    return owner_.suspend_transfers(std::move(nodes));
  }
  /// Keeps the owned pages, and discards all else that the protocol knows of `nodes`, which is every member in order:
  /// requests, read copies, copy sets and the directory. Messages sent before the sender's own reset to `epoch` are
  /// refused from now on. The node is at kAllStopped, and no page is on its way to a new owner.
  Future<> reset_directory(Epoch epoch, std::vector<NodeId> nodes);
  /// Deletes the pages of `ranges`, which are whole chunks, unless another reset follows that to `epoch` first.
  Future<> discard_pages(Epoch epoch, std::vector<PageRun> ranges);
  Epoch get_directory_epoch() const { return pages_.directory_epoch; }

  /// Dirty pages cannot be evicted, so they must leave some frames for reads.
  uint64_t get_max_dirty_count() const { return pages_.frames.get_limit() - pages_.frames.get_limit() / 8; }

  /// `observer` is called for every run that becomes writable on this node.
  void set_write_observer(Function<void(PageRun)> observer) { pages_.on_writable = std::move(observer); }
  /// Withdraws write access to `range`, and returns how many of its pages this node owns and has in memory.
  Future<uint64_t> protect_resident_pages(PageRun range);

  void handle_client_closed(ClientId client);

  const HomeMap& get_homes() const { return homes_; }
  const PageBudget& get_dirty_budget() const { return pages_.dirty; }
  StallMeter& get_write_stalls() { return pages_.write_stalls; }
  uint64_t get_owned_count() const { return pages_.table.get_owned_count(); }
  LocalPages& get_pages() { return pages_; }
  uint64_t get_resident_count() const { return cache_.get_resident_count(); }
  /// Whether an access waits for a page or an acknowledgement from another node.
  bool is_awaiting_peers() const { return requester_.get_awaited_page_count() > 0 || owner_.has_open_invalidations(); }
  Duration get_longest_page_wait() const { return requester_.get_longest_wait(); }
  /// See PageLoader::preload_pages.
  Future<> preload_pages(Function<bool()> may_continue) { return loader_.preload_pages(std::move(may_continue)); }
  std::optional<TimePoint> get_last_bulk_transfer_time() const { return pages_.last_bulk_transfer_time; }
  bool is_loading_pages() const { return loader_.is_loading(); }
  Directory& get_directory() { return directory_; }
  PageAccess& get_access() { return access_; }
  BarrierPredictor& get_predictor() { return predictor_; }
  WorkingSets& get_working_sets() { return working_sets_; }
  const WorkingSets& get_working_sets() const { return working_sets_; }
  PageStreamer& get_streamer() { return streamer_; }
  Writeback& get_writeback() { return writeback_; }
  PageRelocator& get_relocator() { return relocator_; }
  Reassignment& get_reassignment() { return reassignment_; }
  CopyReleaser& get_copy_releaser() { return copy_releaser_; }
  OwnershipMover& get_mover() { return mover_; }

 private:
  void handle_frame_shortage();
  void delete_pages(PageRun range);

  Generation generation_;
  HomeMap homes_;
  RegionMap regions_;
  LocalPages pages_;
  FrameCache cache_;
  Writeback writeback_;
  PageLoader loader_;
  PageRelocator relocator_;
  Directory directory_;
  GrantWindow grants_;
  Owner owner_;
  Requester requester_;
  OwnershipMover mover_{pages_, owner_, requester_, regions_};
  PageAccess access_;
  CopyReleaser copy_releaser_;
  BarrierPredictor predictor_;
  WorkingSets working_sets_;
  PageStreamer streamer_;
  UnusedPageMover unused_page_mover_{pages_, loader_, requester_, access_, regions_, working_sets_};
  FaultHandler faults_;
  TrafficService traffic_;
  MemoryService memory_;
  DiscardService discards_;
  Reassignment reassignment_;
};

}  // namespace floe
