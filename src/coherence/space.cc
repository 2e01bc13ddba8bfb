#include "coherence/space.h"

namespace floe {

Space::Space(wire::Router& router, wire::ClientDispatcher& clients, PageMapping& mapping, PageStore& store,
             Generation generation, uint64_t memory_limit, Function<Future<>()> refresh_record)
    : generation_(generation),
      pages_(router.get_clock(), mapping, memory_limit == 0 ? kSpacePageCount : count_pages(memory_limit)),
      cache_(router.get_clock(), pages_, [this] { handle_frame_shortage(); }),
      writeback_(router.get_clock(), pages_, store, [this](PageIndex page) { cache_.record_clean(page); }),
      loader_(router.get_clock(), pages_, cache_, store),
      relocator_(pages_, store),
      directory_(router, generation, pages_),
      grants_(router, generation, store),
      owner_(router, generation, homes_, pages_, cache_, loader_, writeback_, grants_),
      requester_(router, generation, homes_, pages_, cache_, writeback_, directory_),
      access_(pages_, cache_, loader_, owner_, requester_, grants_, regions_),
      copy_releaser_(router, generation, pages_, cache_, owner_, requester_, access_),
      predictor_(router, generation, pages_, cache_, access_),
      streamer_(router, generation, pages_, access_, regions_, working_sets_, writeback_, loader_),
      faults_(router.get_clock(), pages_, cache_, writeback_, access_, predictor_, working_sets_, unused_page_mover_),
      traffic_(router, clients, generation, pages_.traffic),
      memory_(router.get_clock(), clients, generation, mapping, access_),
      discards_(router.get_clock(), clients, generation, regions_, pages_, cache_, writeback_, owner_, requester_,
                access_),
      reassignment_(router, generation, homes_, pages_, cache_, directory_) {
  pages_.refresh_record = std::move(refresh_record);
  requester_.set_invalidation_observer([this](PageRun run) { predictor_.record_invalidation(run); });
}

Future<uint64_t> Space::protect_resident_pages(PageRun range) {
  co_await pages_.write_protect_gradually(range);
  uint64_t count = 0;
  LocalPages::SliceVisitor count_resident_pages = [&](PageRun slice) -> Result<> {
    pages_.table.for_each_run(slice, [&count](PageRun run, const PageEntry& entry) {
      count += entry.is_local_for(Access::kWrite) ? run.count : 0;
    });
    return Ok{};
  };
  co_await pages_.for_each_slice(range, std::move(count_resident_pages));
  co_return count;
}

void Space::handle_client_closed(ClientId client) {
  faults_.forget_client(client);
  memory_.forget_client(client);
  discards_.forget_client(client);
  predictor_.remove_client(client);
  unused_page_mover_.forget_client(client);
  working_sets_.remove_client(client);
}

// The leader waits for the frames of a deletion before it ends the stop point, unless it is preempted or deposed.
void Space::set_regions(RegionMap regions) {
  const RegionMap previous_regions = std::exchange(regions_, std::move(regions));
  for (const auto& [first_page, size] : previous_regions) {
    if (!regions_.contains(first_page)) {
      delete_pages(get_region_chunks(first_page, size));
    }
  }
  for (const auto& [first_page, size] : regions_) {
    if (!previous_regions.contains(first_page)) {
      cache_.finish_deletions(get_region_chunks(first_page, size));
    }
  }
}

void Space::set_departed_nodes(const std::vector<NodeId>& nodes) {
  const bool has_new_node =
      std::ranges::any_of(nodes, [this](NodeId node) { return !pages_.departed_nodes.contains(node); });
  pages_.departed_nodes = {nodes.begin(), nodes.end()};
  owner_.forget_departed_readers();
  requester_.repeat_lost_reads(has_new_node);
}

Future<> Space::reset_directory(Epoch epoch, std::vector<NodeId> nodes) {
  pages_.directory_epoch = epoch;
  const Generation message_generation = generation_ | (Generation{epoch} << 32);
  predictor_.discard_moves_in_flight();
  unused_page_mover_.reset();
  directory_.reset(message_generation);
  owner_.reset(message_generation);
  requester_.reset(message_generation);
  return reassignment_.reset(message_generation, std::move(nodes));
}

Future<> Space::discard_pages(Epoch epoch, std::vector<PageRun> ranges) {
  for (const PageRun range : ranges) {
    co_await pages_.write_protect_gradually(range);
    if (epoch != pages_.directory_epoch) {
      co_return make_error(ErrorCode::kConflict, "the directory has been reset again since epoch {}", epoch);
    }
    delete_pages(range);
  }
  co_return co_await cache_.wait_for_deletions();
}

// Images free their frames as they are stored. More writeback would only delay that, and clean hot pages.
void Space::handle_frame_shortage() {
  if (cache_.is_short_without(writeback_.get_image_frame_count())) {
    writeback_.reduce_to(pages_.frames.get_limit() / 2);
  }
}

void Space::delete_pages(PageRun range) {
  predictor_.discard_moves_in_flight();
  pages_.write_protect(range);
  const ErasedEntries erased = pages_.table.erase(range);
  writeback_.forget_deleted(range, erased.dirty_count);
  cache_.begin_deletion(erased);
  pages_.unused_pages.clear(range);
  pages_.expected_pages.clear(range);
  pages_.unused_arrivals.clear(range);
  pages_.discarded_pages.clear(range);
  directory_.erase(range);
  pages_.waiters.wake(range);
}

}  // namespace floe
