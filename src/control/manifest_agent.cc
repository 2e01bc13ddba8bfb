#include "control/manifest_agent.h"

#include "base/async_background.h"
#include "control/cut_format.h"
#include "control/directory_rebuilder.h"
#include "control/extent_lists.h"
#include "control/timing.h"

namespace floe {
namespace {

/// A publication scans the node's pages, and the next write waits for a commit, so it is rare unless the node may
/// vanish.
constexpr Duration kMinMainsIdleTime = 5s;

}  // namespace

ManifestAgent::ManifestAgent(const NodeOptions& options, wire::Router& router, Replica& replica,
                             Participant& participant, const TaskFiles* task_files)
    : options_(options),
      messenger_(router, participant.get_generation()),
      replica_(replica),
      participant_(participant),
      task_files_(task_files) {
  messenger_.serve<wire::CloseWriteGateRequestT>([this](NodeId /*leader*/, auto) { return close_write_gate(); });
  messenger_.serve<wire::StoreManifestRequestT>(
      [this](NodeId /*leader*/, auto request) { return store_manifest(std::move(request)); });
  if (options.is_battery) {
    run_in_background("requesting publications", request_publications(router.get_clock()));
  }
}

Future<> ManifestAgent::request_publications(Clock& clock) {
  while (true) {
    co_await sleep_for(clock, options_.page_return_period / 2);
    // The request of a leaving node would delay its view change, which publishes the manifest anyway.
    if (participant_.is_serving() && !contains_node(participant_.get_directive().closed_nodes, options_.id) &&
        participant_.get_write_recorder().may_be_recorded_as_changed() && is_write_idle()) {
      co_await messenger_.call(replica_.get_leader(), wire::PublishManifestRequestT(), kAnswerTimeout).as_result();
      co_await replica_.refresh();  // Otherwise the local record may keep the mark, and the request is repeated.
    }
  }
}

bool ManifestAgent::is_write_idle() const {
  const wire::DirectiveT& directive = participant_.get_directive();
  const bool may_vanish =
      options_.is_battery || directive.must_flush_eagerly || contains_node(directive.closed_nodes, options_.id);
  const Duration min_idle_time = std::max(options_.page_return_period, may_vanish ? 0s : kMinMainsIdleTime);
  // The mark of a mains node also stands for its unsynced files. Those of a battery node are in the record.
  const bool has_unsynced_files =
      !options_.is_battery && task_files_ != nullptr && !task_files_->list_unsynced_files().empty();
  return participant_.get_space().get_dirty_budget().get_used() == 0 && participant_.get_jobs().get_task_count() == 0 &&
         !has_unsynced_files && participant_.get_write_recorder().get_idle_time() >= min_idle_time;
}

Future<> ManifestAgent::close_write_gate() {
  Space& space = participant_.get_space();
  if (options_.is_battery) {
    co_await replica_.refresh();  // It must know of its mark, to keep returning its pages if the publication fails.
  }
  co_await participant_.get_write_recorder().close_gate();
  co_await space.get_mover().wait_for_incoming_pages();
  if (contains_node(participant_.get_directive().closed_nodes, options_.id)) {
    co_await space.get_writeback().flush_all();
  }
  // A page that is not dirty is not writable either.
  if (const uint64_t count = space.get_dirty_budget().get_used(); count != 0) {
    co_return make_error(ErrorCode::kConflict, "node {} has {} dirty pages", options_.id, count);
  }
  co_return Ok{};
}

Future<wire::StoreManifestReplyT> ManifestAgent::store_manifest(wire::StoreManifestRequestT request) {
  Space& space = participant_.get_space();
  Store& store = participant_.get_store();
  wire::ManifestT manifest;
  manifest.owned = co_await space.get_pages().list_owned_extents();
  // A page that was given away before the listing, and is still on its way, would be lost with this node.
  co_await replica_.refresh();
  const std::vector<NodeId> grantees = space.get_mover().select_grantees(list_participants(replica_.get_record()));
  co_await flush_links(messenger_, grantees, kAnswerTimeout);

  wire::StoreManifestReplyT reply;
  if (manifest.owned.empty()) {
    co_return std::move(reply);
  }
  if (request.previous) {
    Result<wire::ManifestT> previous = co_await read_manifest(store, *request.previous).as_result();
    auto keep_if_changed = [previous_extents = previous ? std::move(previous->owned) : OwnedExtents()](
                               OwnedExtents extents) -> Result<OwnedExtents> {
      return extents == previous_extents ? OwnedExtents() : std::move(extents);
    };
    manifest.owned = co_await process_extents<OwnedExtents>(store.get_compute(), std::move(manifest.owned),
                                                            std::move(keep_if_changed));
    if (manifest.owned.empty()) {
      reply.manifest = std::move(request.previous);
      co_return std::move(reply);
    }
  }
  wire::BlobT blob = co_await write_manifest(store, std::move(manifest));
  reply.manifest = std::make_unique<wire::ManifestReferenceT>();
  reply.manifest->node = options_.id;
  reply.manifest->blob = std::make_unique<wire::BlobT>(std::move(blob));
  co_return std::move(reply);
}

}  // namespace floe
