#include "coherence/space.h"

#include <absl/container/flat_hash_map.h>

#include "base/probe.h"

namespace floe {
namespace {

/// Compaction asks again for room, which arrives with heartbeats, and for credit that a writer took first.
constexpr Duration kCompactionRetryDelay = 100ms;

}  // namespace

Space::Space(wire::Router& router, wire::ClientDispatcher& clients, PageMapping& mapping, PageStore& store,
             Generation generation, uint64_t memory_limit, Function<Future<>()> refresh_record)
    : generation_(generation),
      clock_(router.get_clock()),
      pages_(router.get_clock(), mapping, memory_limit == 0 ? kSpacePageCount : count_pages(memory_limit)),
      cache_(router.get_clock(), pages_, [this] { writeback_.reduce_to(pages_.frames.get_limit() / 2); }),
      writeback_(router.get_clock(), pages_, store, [this](PageIndex page) { cache_.record_clean(page); }),
      loader_(router.get_clock(), pages_, cache_, store),
      directory_(router, generation, pages_),
      owner_(router, generation, homes_, pages_, cache_, loader_, writeback_),
      requester_(router, generation, homes_, pages_, cache_, writeback_, directory_),
      access_(pages_, loader_, owner_, requester_, regions_),
      predictor_(router, generation, pages_, cache_, access_),
      streamer_(router, generation, pages_, access_, regions_, working_sets_),
      faults_(router.get_clock(), pages_, cache_, writeback_, access_, predictor_, working_sets_),
      memory_(router.get_clock(), clients, generation, mapping, access_),
      discards_(router.get_clock(), clients, generation, regions_, pages_, cache_, writeback_, owner_, requester_,
                access_),
      reassignment_(router, generation, homes_, pages_, cache_, directory_) {
  pages_.refresh_record = std::move(refresh_record);
  requester_.set_invalidation_observer([this](PageRun run) { predictor_.record_invalidation(run); });
}

uint64_t Space::protect_resident_pages(PageRun range) {
  pages_.write_protect(range);
  uint64_t count = 0;
  pages_.table.for_each(range, [&count](PageIndex /*page*/, const PageEntry& entry) {
    count += entry.is_local_for(Access::kWrite) ? 1 : 0;
  });
  return count;
}

void Space::handle_client_closed(ClientId client) {
  faults_.forget_client(client);
  discards_.forget_client(client);
  predictor_.remove_client(client);
  working_sets_.remove_client(client);
}

void Space::set_regions(RegionMap regions) {
  for (const auto& [first_page, size] : std::exchange(regions_, std::move(regions))) {
    if (!regions_.contains(first_page)) {
      delete_pages(get_region_chunks(first_page, size));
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

void Space::reset_directory(Epoch epoch, std::span<const NodeId> nodes) {
  pages_.directory_epoch = epoch;
  const Generation message_generation = generation_ | (Generation{epoch} << 32);
  predictor_.discard_moves_in_flight();
  directory_.reset(message_generation);
  owner_.reset(message_generation);
  requester_.reset(message_generation);
  reassignment_.reset(message_generation, nodes);
}

void Space::delete_pages(PageRun range) {
  predictor_.discard_moves_in_flight();
  pages_.write_protect(range);
  writeback_.forget(range);
  pages_.table.for_each(range, [this](PageIndex page, const PageEntry& entry) {
    if (entry.is_owned()) {
      pages_.table.release_ownership(page, NodeId::kNone);
    }
  });
  cache_.drop(range);
  pages_.table.erase(range);
  directory_.erase(range);
  pages_.waiters.wake(range);
}

Future<> Space::compact_stripes(double min_live_fraction) {
  std::vector<wire::OwnedExtent> extents = reassignment_.list_owned_extents();
  absl::flat_hash_map<uint64_t, double> live_count_by_stripe;
  double live_count = 0;
  double stored_count = 0;
  for (const wire::OwnedExtent& extent : extents) {
    if (extent.location().stripe() != 0) {
      double& stripe_live_count = live_count_by_stripe[extent.location().stripe()];
      stored_count += stripe_live_count == 0 ? extent.location().stripe_page_count() : 0;
      stripe_live_count += static_cast<double>(extent.page_count());
      live_count += static_cast<double>(extent.page_count());
    }
  }
  if (live_count >= min_live_fraction * stored_count) {
    co_return Ok{};
  }

  count_probe<"coherence.compaction">();
  const auto get_live_fraction = [&](const wire::OwnedExtent& extent) {
    const wire::Location& location = extent.location();
    return location.stripe() == 0 ? 1 : live_count_by_stripe[location.stripe()] / location.stripe_page_count();
  };
  std::erase_if(extents, [&](const auto& extent) { return get_live_fraction(extent) >= min_live_fraction; });
  // Whole stripes, the sparsest first, free the most room for the little that may be left.
  std::ranges::stable_sort(extents, {}, [&](const wire::OwnedExtent& extent) {
    return std::pair(get_live_fraction(extent), extent.location().stripe());
  });
  for (const wire::OwnedExtent& extent : extents) {
    const wire::Location& location = extent.location();
    for (uint64_t offset = 0; offset < extent.page_count();) {
      const PageRun rest{extent.first_page() + offset, extent.page_count() - offset};
      const uint64_t page_count = co_await rewrite_prefix(rest, advance_location(location, offset));
      offset += page_count;
    }
  }
  co_return Ok{};
}

Future<uint64_t> Space::rewrite_prefix(PageRun run, wire::Location location) {
  const auto is_unchanged = [&](PageIndex page, const PageEntry& entry) {
    return entry.storage == Storage::kClean && entry.location == advance_location(location, page - run.first);
  };
  // The pages are loaded first, so that no writer takes the credit meanwhile.
  for (const Access access : {Access::kRead, Access::kWrite}) {
    run = pages_.table.take_while(run, is_unchanged);
    if (run.count == 0) {
      co_return uint64_t{1};
    }
    if (access == Access::kWrite && !writeback_.make_room_for_compaction(run.count)) {
      co_await sleep_for(clock_, kCompactionRetryDelay);
      co_return uint64_t{0};
    }
    Promise<PageRun> promise;
    Future<PageRun> acquired = promise.get_future();
    auto request = std::make_shared<AccessRequest>(AccessRequest{run, access});
    request->on_ready = [promise = std::move(promise)](Result<PageRun> result) mutable {
      promise.set(std::move(result));
    };
    // The request's promise holds this coroutine, so owning the request would be a cycle.
    const std::weak_ptr<AccessRequest> pending_request = request;
    access_.acquire(std::move(request));
    const Result<PageRun> result =
        co_await with_timeout(clock_, std::move(acquired), kCompactionRetryDelay).as_result();
    if (const std::shared_ptr<AccessRequest> late_request = pending_request.lock()) {
      late_request->on_ready = nullptr;
    }
    if (!result) {
      co_return uint64_t{result.has_error(ErrorCode::kTimeout) ? 0U : 1U};
    }
    run = *result;
  }
  co_return run.count;
}

}  // namespace floe
