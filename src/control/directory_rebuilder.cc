#include "control/directory_rebuilder.h"

#include "control/cut_format.h"
#include "control/record_validation.h"

namespace floe {

Future<> flush_links(wire::Messenger& messenger, const std::vector<NodeId>& nodes, Duration timeout) {
  std::vector<Future<>> flushes;
  for (const NodeId node : nodes) {
    flushes.push_back(messenger.call(node, wire::FlushLinkRequestT{}, timeout, Lane::kControl));
    for (const Lane lane : kPageLanes) {
      flushes.push_back(messenger.call(node, wire::FlushLinkRequestT{}, timeout, lane));
    }
  }
  co_await wait_for_all(std::move(flushes));
  co_return Ok{};
}

DirectoryRebuilder::DirectoryRebuilder(wire::Router& router, const Replica& replica, Participant& participant)
    : messenger_(router, participant.get_generation()), replica_(replica), participant_(participant) {
  messenger_.serve<wire::EndGroupsRequestT>(
      [this](NodeId /*leader*/, auto request) { return end_groups(std::move(request)); });
  messenger_.serve<wire::SuspendTransfersRequestT>(
      [this](NodeId leader, auto request) { return suspend_transfers(leader, std::move(request)); });
  messenger_.serve<wire::FlushLinkRequestT>([](NodeId /*sender*/, auto /*request*/) -> Future<> { return Ok{}; });
  messenger_.serve<wire::ResetDirectoryRequestT>(
      [this](NodeId /*leader*/, auto request) -> Future<> { return reset_directory(std::move(request)); });
  messenger_.serve<wire::RegisterPagesRequestT>([this](NodeId /*leader*/, auto request) -> Future<> {
    FLOE_RETURN_IF_ERROR(check_attempt(request.epoch, true));
    return participant_.get_space().get_reassignment().register_pages();
  });
  messenger_.serve<wire::PrepareReassignmentRequestT>(
      [this](NodeId leader, auto request) { return prepare_reassignment(leader, std::move(request)); });
  messenger_.serve<wire::ReassignRequestT>(
      [this](NodeId /*leader*/, auto request) { return reassign(std::move(request)); });
  messenger_.serve<wire::AdoptUnownedRequestT>(
      [this](NodeId /*leader*/, auto request) { return adopt_unowned(std::move(request)); });
}

Result<> DirectoryRebuilder::check_attempt(Epoch epoch, bool is_reset) const {
  const Epoch directory_epoch = participant_.get_space().get_directory_epoch();
  if (!replica_.get_record().is_reassigning || (is_reset ? epoch != directory_epoch : epoch <= directory_epoch)) {
    return make_error(ErrorCode::kConflict, "node {} takes no part in a rebuild of the directory in epoch {}",
                      messenger_.get_self(), epoch);
  }
  return participant_.check_stopped(participant_.get_directive().epoch, StopLevel::kAllStopped);
}

// A controller may adopt a record that is then lost with its ensemble, so only this request ends a group.
Future<> DirectoryRebuilder::end_groups(wire::EndGroupsRequestT request) {
  const bool has_jobs = co_await participant_.end_groups(request.rollback_version);
  unflushed_rollback_version_ = has_jobs || unflushed_rollback_version_ != 0 ? request.rollback_version : 0;
  if (unflushed_rollback_version_ != 0) {
    co_await flush_links(messenger_, request.nodes, kForever);
    unflushed_rollback_version_ =
        unflushed_rollback_version_ == request.rollback_version ? 0 : unflushed_rollback_version_;
  }
  co_return co_await participant_.get_jobs().wait_for_killed_processes();
}

Future<> DirectoryRebuilder::suspend_transfers(NodeId leader, wire::SuspendTransfersRequestT request) {
  co_await participant_.accept_directive(leader, *request.directive);
  co_await check_attempt(request.epoch, false);
  const std::vector<NodeId> removed_nodes = subtract_nodes(replica_.get_record().dropping_nodes, request.nodes);
  // Otherwise the reads of the base cut's manifests would first wait for those nodes.
  participant_.get_store().suspect_holders(removed_nodes);
  participant_.get_store().cancel_calls(subtract_nodes(replica_.get_record().dropping_nodes, removed_nodes));
  const std::vector<NodeId> grantees = participant_.get_space().suspend_transfers(std::move(request.nodes));
  co_await flush_links(messenger_, grantees, kForever);
  co_return Ok{};
}

Future<> DirectoryRebuilder::reset_directory(wire::ResetDirectoryRequestT request) {
  co_await validate_homes(request.homes);
  co_await check_attempt(request.epoch, false);
  Space& space = participant_.get_space();
  const ClusterRecord& record = replica_.get_record();
  std::vector<std::string> groups = list_rolling_back_groups(record);
  // A later attempt, of which this node has only the record, may roll more groups back.
  std::erase_if(groups, [&](const std::string& group) {
    return participant_.get_groups().get_rollback_version(group) != get_group(record, group).rollback_version;
  });
  const std::vector<PageRun> ranges = groups.empty() ? std::vector<PageRun>() : list_group_chunks(record, groups);
  const std::vector<NodeId> members = list_members(record, [](const wire::MemberT& /*member*/) { return true; });
  space.set_homes(std::move(request.homes));
  co_await space.reset_directory(request.epoch, members);
  co_return co_await space.discard_pages(request.epoch, ranges);
}

Future<> DirectoryRebuilder::adopt_unowned(wire::AdoptUnownedRequestT request) {
  co_await validate_regions(request.regions);
  RegionMap regions;
  for (const auto& region : request.regions) {
    regions.emplace(region->first_page, region->size);
  }
  for (const auto& reference : request.manifests) {
    ExtentFilter is_live = [regions](const wire::OwnedExtent& extent) {
      return get_bytes_to_region_end(regions, extent.first_page() * kPageSize) != 0;
    };
    wire::ManifestT manifest = co_await read_manifest(participant_.get_store(), *reference, std::move(is_live));
    co_await check_attempt(request.epoch, true);
    co_await participant_.get_space().get_reassignment().adopt_unowned(std::move(manifest.owned));
    co_await check_attempt(request.epoch, true);
    if (request.rollback_version < participant_.get_groups().get_rollback_version(request.group)) {
      co_return make_error(ErrorCode::kConflict, "group {} has begun a later rollback", format_group(request.group));
    }
    const Buffer snapshot = Buffer::copy_from(std::as_bytes(std::span(manifest.jobs)));
    co_await participant_.get_jobs().restore_jobs(snapshot, request.is_paused, request.job_names);
  }
  co_return Ok{};
}

Future<> DirectoryRebuilder::prepare_reassignment(NodeId leader, wire::PrepareReassignmentRequestT request) {
  co_await validate_homes(request.homes);
  co_await participant_.accept_directive(leader, *request.directive);
  const bool is_departing = contains_node(participant_.get_directive().departing_nodes, messenger_.get_self());
  co_return co_await participant_.get_space().get_reassignment().prepare(std::move(request.homes), is_departing);
}

Future<> DirectoryRebuilder::reassign(wire::ReassignRequestT request) {
  co_await validate_homes(request.homes);
  Space& space = participant_.get_space();
  if (contains_node(request.departing_nodes, messenger_.get_self())) {
    co_await space.get_writeback().flush_all();
    co_await space.get_streamer().delegate_withheld_batches();
  }
  co_await participant_.check_stopped(request.epoch, StopLevel::kAllStopped);
  if (space.get_directory_epoch() != request.directory_epoch) {
    co_return make_error(ErrorCode::kConflict, "node {} has reset its directory in epoch {}, not {}",
                         messenger_.get_self(), space.get_directory_epoch(), request.directory_epoch);
  }
  space.set_homes(std::move(request.homes));
  space.get_predictor().discard_moves_in_flight();
  co_return co_await space.get_reassignment().reassign(std::move(request.departing_nodes));
}

}  // namespace floe
