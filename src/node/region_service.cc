#include "node/region_service.h"

#include "base/background_destruction.h"
#include "control/cut_format.h"
#include "control/extent_lists.h"
#include "control/timing.h"
#include "leader/registry/array_layout.h"
#include "leader/registry/region_registry.h"
#include "wire/transfer_limit.h"

namespace floe {
namespace {

Error make_ended_export_error() {
  return make_error(ErrorCode::kRolledBack, "a restore, or a drop of this node, has ended the snapshot; open it again");
}

}  // namespace

Future<> release_export_lease(const AsyncScope& /*scope*/, Clock& clock, LeaderClient& leader, Generation generation,
                              uint64_t lease_id) {
  const wire::ReleaseExportRequestT request{.lease_id = lease_id};
  while (true) {
    const Result<> result = co_await leader.call(request, generation, kForever).as_result();
    if (result) {
      co_return Ok{};
    }
    co_await sleep_for(clock, kAnswerTimeout);
  }
}

RegionService::RegionService(wire::Router& router, wire::ClientDispatcher& clients, Random& random, Replica& replica,
                             Participant& participant, LeaderClient& leader)
    : handlers_(clients, participant.get_generation()),
      messenger_(router, participant.get_generation()),
      clock_(router.get_clock()),
      random_(random),
      replica_(replica),
      participant_(participant),
      leader_(leader) {
  handlers_.serve<wire::AttachRequestT>([this](ClientId client, auto request) -> Future<wire::AttachReplyT> {
    FLOE_RETURN_IF_ERROR(participant_.attach_client(client, request));
    return wire::AttachReplyT{.generation = participant_.get_generation()};
  });
  handlers_.serve<wire::OpenRegionRequestT>(
      [this](ClientId client, auto request) { return open_region(client, std::move(request)); });
  handlers_.serve<wire::GetRegionCatalogRequestT>([this](ClientId /*client*/, const auto& request) {
    return leader_.call<wire::RegionCatalogT>(request, participant_.get_generation(), kForever);
  });
  handlers_.serve<wire::CompleteImportRequestT>(
      [this](ClientId client, auto request) { return complete_import(client, std::move(request)); });
  messenger_.serve<wire::FindRegionUsersRequestT>(
      [this](NodeId /*leader*/, auto request) -> Future<wire::FindRegionUsersReplyT> {
        return find_users(request.creation_id);
      });
  handlers_.serve<wire::DeleteRegionRequestT>(
      [this](ClientId client, auto request) { return delete_region(client, std::move(request)); });
  handlers_.serve<wire::OpenExportRequestT>(
      [this](ClientId client, auto request) { return open_export(client, std::move(request)); });
  handlers_.serve<wire::ResumeExportRequestT>(
      [this](ClientId client, auto request) { return resume_export(client, std::move(request)); });
  handlers_.serve<wire::ReadExportRequestT>(
      [this](ClientId client, auto request) { return read_export(client, request); });
  handlers_.serve<wire::CheckExportLayoutRequestT>([this](ClientId client, auto request) -> Future<> {
    const auto opened = exports_.find(client);
    if (opened == exports_.end()) {
      return make_ended_export_error();
    }
    return check_part_matches(opened->second->region,
                              {.size = request.size,
                               .element_type = request.element_type,
                               .shape = request.shape,
                               .is_column_major = request.is_column_major},
                              request.offset);
  });
}

void RegionService::handle_client_closed(ClientId client) {
  import_id_by_client_.erase(client);
  if (const auto closed = exports_.extract(client)) {
    release_export(closed.mapped()->lease_id).detach();
    destroy_in_background(std::move(closed.mapped()->extents));
  }
}

Future<> RegionService::release_export(uint64_t lease_id) {
  return release_export_lease(*this, clock_, leader_, participant_.get_generation(), lease_id);
}

// A node leaves the stop point of a deletion only with the new record, and is left out of it only after its lease. So
// at any other time its regions still exist. But a controller adopts a creation before the leader knows that a majority
// has it, and until then it can be lost.
Future<wire::RegionT> RegionService::open_region(ClientId client, wire::OpenRegionRequestT request) {
  request.request_id = random_() | 1;
  request.job_id = participant_.get_write_recorder().get_job_id(client);
  request.group = get_client_group(client);
  request.rollback_version = participant_.get_groups().get_rollback_version(request.group);
  if (request.must_create) {
    import_id_by_client_[client] = request.request_id;
  }
  const bool is_stopped = participant_.get_directive().stop_level >= static_cast<uint8_t>(StopLevel::kAllStopped);
  const ClusterRecord& record = replica_.get_record();
  const bool may_be_lost =
      record.version == record.region_version && contains_node(record.controllers, replica_.get_node());
  if (Result<wire::RegionT> region = open_existing_region(record, request);
      participant_.has_lease() && !is_stopped && !may_be_lost && region && is_job_recorded(*region, request.job_id)) {
    co_return region;
  }
  wire::RegionT region = co_await leader_.call_once<wire::RegionT>(leader_.open_request(client), request,
                                                                   participant_.get_generation(), kForever);
  co_await participant_.get_space().wait_for_deletions();  // The region may have the address of a deleted one.
  if (region.creation_id == request.request_id) {
    co_await participant_.get_write_recorder().record_region_change(client, request.group, request.rollback_version);
  }
  co_return std::move(region);
}

Future<> RegionService::complete_import(ClientId client, wire::CompleteImportRequestT request) {
  request.group = get_client_group(client);
  request.rollback_version = participant_.get_groups().get_rollback_version(request.group);
  co_await leader_.call_once(leader_.open_request(client), request, participant_.get_generation(), kForever);
  co_return co_await participant_.get_write_recorder().record_region_change(client, request.group,
                                                                            request.rollback_version);
}

std::string RegionService::get_client_group(ClientId client) const {
  const std::string* group = participant_.get_groups().find_client_group(client);
  return group != nullptr ? *group : kDefaultGroup;
}

wire::FindRegionUsersReplyT RegionService::find_users(uint64_t creation_id) {
  wire::FindRegionUsersReplyT reply;
  reply.is_importing =
      std::ranges::any_of(import_id_by_client_, [&](const auto& entry) { return entry.second == creation_id; });
  for (wire::JobSummaryT& job : participant_.get_jobs().list_jobs()) {
    reply.jobs.push_back(std::make_unique<wire::JobSummaryT>(std::move(job)));
  }
  return reply;
}

// A deletion, like a creation, may wait behind a cut. So it is recorded as a write once it has happened, and before it
// is acknowledged.
Future<> RegionService::delete_region(ClientId client, wire::DeleteRegionRequestT request) {
  const bool is_attached = participant_.get_groups().find_client_group(client) != nullptr;
  if (!is_attached && !replica_.get_record().groups.empty()) {
    co_await with_timeout(clock_, replica_.refresh(), kAnswerTimeout)
        .as_result();  // A command learns the group from the region.
  }
  const wire::RegionT* known_region = find_region(replica_.get_record().regions, request.name);
  request.group = is_attached || known_region == nullptr ? get_client_group(client) : known_region->group;
  request.rollback_version = participant_.get_groups().get_rollback_version(request.group);
  request.known_creation_id = known_region == nullptr ? 0 : known_region->creation_id;
  // An import that has failed does not wait for a thaw, and its deletion can reach no other region.
  const std::optional<ClientId> caller = request.import_id == 0 ? std::optional(client) : std::nullopt;
  co_await leader_.call_once(leader_.open_request(caller), request, participant_.get_generation(), kForever);
  co_await participant_.get_write_recorder().record_region_change(client, request.group, request.rollback_version);
  co_return co_await participant_.get_space().wait_for_deletions();
}

Future<wire::OpenExportReplyT> RegionService::open_export(ClientId client, wire::OpenExportRequestT request) {
  handle_client_closed(client);
  const wire::LeaseExportRequestT lease_request{.region = request.region,
                                                .cut = request.cut,
                                                .lease_id = random_(),
                                                .yields_to_freeze = request.yields_to_freeze};
  return load_export(client, lease_request,
                     leader_.call<wire::LeaseExportReplyT>(lease_request, participant_.get_generation(), kForever));
}

Future<wire::OpenExportReplyT> RegionService::resume_export(ClientId client, wire::ResumeExportRequestT request) {
  std::erase_if(exports_, [&](const auto& entry) { return entry.second->lease_id == request.lease_id; });
  handle_client_closed(client);
  return load_export(client, {.region = request.region, .lease_id = request.lease_id}, resume_lease(request));
}

Future<wire::LeaseExportReplyT> RegionService::resume_lease(wire::ResumeExportRequestT request) {
  co_await leader_.call(request, participant_.get_generation(), kForever);
  wire::LeaseExportReplyT reply;
  reply.root = std::move(request.root);
  co_return std::move(reply);
}

Future<wire::OpenExportReplyT> RegionService::load_export(ClientId client, wire::LeaseExportRequestT request,
                                                          Future<wire::LeaseExportReplyT> leasing) {
  const auto opened = std::make_shared<Export>(Export{.lease_id = request.lease_id});
  exports_[client] = opened;
  const Result<wire::LeaseExportReplyT> reply = co_await std::move(leasing).as_result();
  if (opened.use_count() == 1) {  // The client closed before the lease existed.
    co_await release_export(opened->lease_id);
    co_return make_error(ErrorCode::kDisconnected, "the export was closed");
  }
  const wire::LeaseExportReplyT lease = co_await reply;

  const wire::CutRootT root = co_await read_cut_root(participant_.get_store(), *lease.root);
  const wire::RegionT* region = find_region(root.regions, request.region);
  if (region == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "{} no region named \"{}\"",
                         request.cut == kNoCut ? "there is" : fmt::format("cut {} has", request.cut), request.region);
  }
  co_await check_complete(*region);
  const PageRun pages{region->first_page, count_pages(region->size)};
  std::vector<Future<wire::ManifestT>> manifests;
  manifests.reserve(root.manifests.size());
  for (const auto& reference : root.manifests) {
    manifests.push_back(read_manifest(participant_.get_store(), *reference, [pages](const wire::OwnedExtent& extent) {
      return pages.contains(extent.first_page()) && extent.location().stripe() != 0;
    }));
  }
  std::vector<OwnedExtents> lists;
  for (Future<wire::ManifestT>& pending : manifests) {
    wire::ManifestT manifest = co_await std::move(pending);
    lists.push_back(std::move(manifest.owned));
  }
  auto sort = [](OwnedExtents extents) -> Result<OwnedExtents> {
    std::ranges::sort(extents, {}, &wire::OwnedExtent::first_page);
    return extents;
  };
  opened->extents =
      co_await process_extents<OwnedExtents>(participant_.get_store().get_compute(), std::move(lists), std::move(sort));
  opened->region = *region;
  wire::OpenExportReplyT image;
  image.size = region->size;
  image.lease_id = request.lease_id;
  image.root = std::make_unique<wire::BlobT>(*lease.root);
  co_return std::move(image);
}

Future<wire::WithPayload<wire::AcknowledgementT>> RegionService::read_export(ClientId client,
                                                                             wire::ReadExportRequestT request) {
  const size_t size = std::min<size_t>(request.size, wire::kMaxTransferSize);
  AsyncMutex::Lock lock = co_await export_read_mutex_.lock();
  // A holder serves this node's reads in order, so the copies for a detach would wait behind all of these.
  while (export_read_size_ > 0 &&
         (export_read_size_ + size > wire::kMaxTransferSize || !list_leaving_nodes(replica_.get_record()).empty())) {
    co_await export_read_finished_.wait();
  }
  export_read_size_ += size;
  Future<wire::WithPayload<wire::AcknowledgementT>> read = read_export_block(client, request);
  lock.reset();
  auto result = co_await read.as_result();
  export_read_size_ -= size;
  export_read_finished_.notify_all();
  co_return std::move(result);
}

Future<wire::WithPayload<wire::AcknowledgementT>> RegionService::read_export_block(ClientId client,
                                                                                   wire::ReadExportRequestT request) {
  const auto found = exports_.find(client);
  if (found == exports_.end()) {
    co_return make_ended_export_error();
  }
  const uint64_t region_size = found->second->region.size;
  if (request.offset % kPageSize != 0 || request.size > wire::kMaxTransferSize || request.offset >= region_size ||
      request.size > region_size - request.offset) {
    co_return make_error(ErrorCode::kInvalidArgument, "cannot read {} bytes at offset {} of an export of {} bytes",
                         request.size, request.offset, region_size);
  }
  const Export& opened = *found->second;
  const PageRun range{opened.region.first_page + request.offset / kPageSize, count_pages(request.size)};
  std::vector<std::pair<PageIndex, Future<Buffer>>> reads;
  const auto get_end = [](const wire::OwnedExtent& extent) { return get_run(extent).end(); };
  for (auto extent = std::ranges::upper_bound(opened.extents, range.first, {}, get_end);
       extent != opened.extents.end() && extent->first_page() < range.end(); ++extent) {
    const PageIndex first = std::max(range.first, extent->first_page());
    const auto page_count = static_cast<uint32_t>(std::min(range.end(), get_end(*extent)) - first);
    reads.emplace_back(first, participant_.get_store().read_pages_from_disks(
                                  advance_location(extent->location(), first - extent->first_page()), page_count));
  }

  const Buffer data = Buffer::allocate(range.get_byte_count());
  std::ranges::fill(data.span(), std::byte{0});
  for (auto& read : reads) {
    const Buffer pages = co_await std::move(read.second);
    std::ranges::copy(pages.span(), data.data() + (read.first - range.first) * kPageSize);
  }
  co_return wire::WithPayload<wire::AcknowledgementT>{{}, data.slice(0, request.size)};
}

}  // namespace floe
