#include "node/write_watcher.h"

#include "leader/registry/region_registry.h"

namespace floe {
namespace {

constexpr size_t kMaxWatchCount = 16;
constexpr Duration kWatchTimeout = 1s;

}  // namespace

WriteWatcher::WriteWatcher(wire::Router& router, wire::FanoutTree& tree, wire::ClientDispatcher& clients,
                           Random& random, Replica& replica, Participant& participant)
    : messenger_(router, participant.get_generation()),
      handlers_(clients, participant.get_generation()),
      tree_(tree),
      random_(random),
      replica_(replica),
      participant_(participant) {
  handlers_.serve<wire::WatchRegionRequestT>(
      [this](ClientId /*client*/, auto request) { return watch_region(std::move(request.name)); });
  handlers_.serve<wire::CheckWatchRequestT>([this](ClientId /*client*/, auto request) { return check_watch(request); });
  messenger_.serve<wire::StartLocalWatchRequestT>(
      [this](NodeId /*sender*/, auto request) { return start_local_watch(request); });
  messenger_.serve<wire::CheckWatchRequestT>(
      [this](NodeId /*sender*/, auto request) -> Future<> { return check_local_watch(request); });
  participant_.get_space().set_write_observer(guard([this](PageRun run) {
    std::erase_if(watches_,
                  [run](const Watch& watch) { return watch.pages.first < run.end() && run.first < watch.pages.end(); });
  }));
}

Future<wire::WriteWatchT> WriteWatcher::watch_region(std::string name) {
  const ClusterRecord& record = replica_.get_record();
  const wire::RegionT* region = find_region(record.regions, name);
  if (region == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", name);
  }
  co_await check_complete(*region);
  const wire::WriteWatchT watch{
      .id = random_(), .record_version = record.version, .first_page = region->first_page, .size = region->size};
  const wire::StartLocalWatchRequestT request{.id = watch.id, .first_page = watch.first_page, .size = watch.size};
  const auto replies = co_await tree_.gather<wire::StartLocalWatchReplyT>(list_participants(record), request,
                                                                          participant_.get_generation(), kWatchTimeout);
  uint64_t resident_count = 0;
  for (const auto& reply : replies) {
    if (!reply.result) {
      co_return reply.result.error();
    }
    resident_count += reply.result->resident_count;
  }
  // Reading the others would give them frames, and an image reads them from the disks faster.
  if (2 * resident_count < count_pages(watch.size)) {
    co_return make_error(ErrorCode::kConflict, "only {} of the {} pages of region {} are in memory", resident_count,
                         count_pages(watch.size), name);
  }
  co_return watch;
}

Future<> WriteWatcher::check_watch(wire::CheckWatchRequestT request) {
  // This also establishes that the participants are those of the watch.
  co_await check_local_watch(request);
  const auto replies = co_await tree_.gather(list_participants(replica_.get_record()), request,
                                             participant_.get_generation(), kWatchTimeout);
  for (const auto& reply : replies) {
    if (!reply.result) {
      co_return reply.result.error();
    }
  }
  co_return Ok{};
}

Future<wire::StartLocalWatchReplyT> WriteWatcher::start_local_watch(wire::StartLocalWatchRequestT request) {
  const PageRun pages{request.first_page, count_pages(request.size)};
  if (pages.first >= kSpacePageCount || pages.count > kSpacePageCount - pages.first) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} pages from page {} are outside the space", pages.count,
                         pages.first);
  }
  if (watches_.size() == kMaxWatchCount) {
    watches_.pop_front();
  }
  watches_.push_back({request.id, pages});
  const uint64_t resident_count = co_await participant_.get_space().protect_resident_pages(pages);
  co_return wire::StartLocalWatchReplyT{.resident_count = resident_count};
}

Result<> WriteWatcher::check_local_watch(const wire::CheckWatchRequestT& request) const {
  if (replica_.get_record().version > request.record_version ||
      std::ranges::count(watches_, request.id, &Watch::id) == 0) {
    return make_error(ErrorCode::kConflict, "the region or the cluster has changed during watch {}", request.id);
  }
  return Ok{};
}

}  // namespace floe
