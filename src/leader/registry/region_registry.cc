#include "leader/registry/region_registry.h"

#include "base/hash.h"
#include "base/units.h"
#include "coherence/region_map.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/retention.h"
#include "leader/disks/holder_disks.h"
#include "leader/registry/array_layout.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr size_t kMaxRegionCount = 4096;
constexpr size_t kMaxNameSize = 255;
/// The last cut and the live space may share no page. The third copy is the room for compaction and narrow stripes.
constexpr uint64_t kReservedCopyCount = 3;
/// With more than this in `Region.job_ids`, the jobs that have ended are removed.
constexpr size_t kJobCountThreshold = 8;

// Addresses are taken in rotation, with an unused chunk after each region, so that a stale or overrunning pointer
// faults instead of reaching another region. A restore of another group would bring its deleted regions back.
Result<PageIndex> find_free_pages(const ClusterRecord& record, const std::string& group, uint64_t size) {
  const uint64_t page_count = get_region_chunks(0, size).count + kChunkPageCount;
  RegionMap regions;
  for (const auto& region : record.regions) {
    regions.emplace(region->first_page, region->size);
  }
  for (const std::string& other_group : list_groups(record)) {
    for (const wire::DeletedRegion& region : get_group(record, other_group).deleted_regions) {
      if (other_group != group) {
        regions[region.first_page()] = std::max(regions[region.first_page()], region.size());
      }
    }
  }
  // The newest region may have been deleted, and a retained cut may hold it.
  const PageIndex next_page = record.next_region_page == 0 ? 0 : record.next_region_page + kChunkPageCount;
  for (PageIndex candidate : {next_page, PageIndex{0}}) {
    for (const auto& [first_page, region_size] : regions) {
      if (first_page < candidate + page_count) {
        candidate = std::max(candidate, get_region_chunks(first_page, region_size).end() + kChunkPageCount);
      }
    }
    if (candidate + page_count <= kSpacePageCount) {
      return candidate;
    }
  }
  return make_error(ErrorCode::kNoSpace, "the {} space has no free range of {}", format_size(kSpaceSize),
                    format_size(size));
}

/// Fails if an earlier attempt of `request` may have created a region that is gone. While a region exists, it shows
/// which request created it. Its deletion adds that `creation_id` to the applied requests.
Result<> check_not_deleted(const ClusterRecord& record, const wire::OpenRegionRequestT& request) {
  if (is_request_recorded(record, request.request_id)) {
    return make_error(ErrorCode::kTimeout, "region \"{}\" was created, and has been deleted since", request.name);
  }
  FLOE_RETURN_IF_ERROR(is_request_applied(record, request.ticket));
  return Ok{};
}

/// A node that has left still confirms its tickets, but has answered their callers, and records no write for them.
Result<> check_sender_participates(const ClusterRecord& record, const wire::RequestTicket& ticket) {
  if (ticket.id() != 0 && !contains_node(list_participants(record), ticket.sender())) {
    return make_error(ErrorCode::kUnavailable, "node {} has left the cluster", ticket.sender());
  }
  return Ok{};
}

/// Whether an earlier attempt of `request` has deleted a region.
Result<bool> is_deletion_applied(const ClusterRecord& record, const wire::DeleteRegionRequestT& request) {
  const wire::RegionT* region = find_region(record.regions, request.name);
  if (region != nullptr && region->creation_id == request.known_creation_id) {
    return false;
  }
  return is_request_applied(record, request.ticket);
}

/// The page bytes of the live regions of `group`, and those that are reserved for the other groups.
double sum_admitted_bytes(const ClusterRecord& record, const std::string& group) {
  uint64_t byte_count = sum_reserved_bytes(record, group);
  for (const auto& region : record.regions) {
    byte_count += region->group == group ? count_pages(region->size) * kPageSize : 0;
  }
  return static_cast<double>(byte_count);
}

/// Fails with kNoSpace unless the disks have room for a region of `size` bytes beside `other_bytes` of others.
Result<> check_region_fits(const ClusterRecord& record, const DiskSpace& space, const std::string& name, uint64_t size,
                           double other_bytes) {
  if (record.regions.size() >= kMaxRegionCount) {
    return make_error(ErrorCode::kNoSpace, "a cluster can have at most {} regions", kMaxRegionCount);
  }
  const uint64_t disk_bytes = space.configured_bytes;
  const double amplification = get_write_amplification(*record.placement);
  const double region_bytes = (static_cast<double>(size) + other_bytes) * amplification;
  const double needed_bytes = kReservedCopyCount * region_bytes;
  if (size > kSpaceSize || needed_bytes > static_cast<double>(disk_bytes)) {
    return make_error(
        ErrorCode::kNoSpace,
        "region \"{}\" of {} does not fit: {} copies of all regions, with parity, need {} of disk, and the "
        "cluster has {}",
        name, format_size(size), kReservedCopyCount, format_size(static_cast<uint64_t>(std::min(needed_bytes, 1e19))),
        format_size(disk_bytes));
  }
  const double extra_bytes =
      std::min(static_cast<double>(sum_extra_cut_bytes(record)) * amplification, static_cast<double>(space.used_bytes));
  if (extra_bytes > 0 && get_needed_capacity(region_bytes, extra_bytes) > static_cast<double>(space.capacity_bytes)) {
    return make_error(ErrorCode::kNoSpace, "region \"{}\" of {} does not fit beside the {} of disk that are held by {}",
                      name, format_size(size), format_size(static_cast<uint64_t>(extra_bytes)),
                      fmt::join(describe_extra_cuts(record), ", "));
  }
  return Ok{};
}

/// The same for the region that `request` creates.
Result<> check_creation_fits(const ClusterRecord& record, const DiskSpace& space,
                             const wire::OpenRegionRequestT& request) {
  FLOE_RETURN_IF_ERROR(check_region_fits(record, space, request.name, request.size, sum_region_bytes(record)));
  const Result<> room =
      check_region_fits(record, space, request.name, request.size, sum_admitted_bytes(record, request.group));
  if (!room) {
    std::vector<std::string> groups = list_groups(record);
    std::erase_if(groups, [&](const std::string& group) {
      return group == request.group || get_group(record, group).deleted_regions.empty();
    });
    return make_error(ErrorCode::kNoSpace,
                      "{}; a restore would bring back the deleted regions of {}, so run `floe checkpoint` first",
                      room.error().message, describe_groups(groups));
  }
  return Ok{};
}

Result<> add_region(ClusterRecord& record, const wire::OpenRegionRequestT& request, const DiskSpace& space) {
  if (const Result<wire::RegionT> existing = open_existing_region(record, request);
      !existing.has_error(ErrorCode::kNotFound)) {
    return existing ? Result<>(Ok{}) : existing.error();
  }
  FLOE_RETURN_IF_ERROR(check_not_deleted(record, request));
  FLOE_RETURN_IF_ERROR(validate_layout(request));
  FLOE_RETURN_IF_ERROR(check_group_fits(record, request.group));
  FLOE_RETURN_IF_ERROR(check_creation_fits(record, space, request));
  const Result<PageIndex> first_page = find_free_pages(record, request.group, request.size);
  FLOE_RETURN_IF_ERROR(first_page);
  wire::RegionT region{.name = request.name,
                       .first_page = *first_page,
                       .size = request.size,
                       .creation_id = request.request_id,
                       .is_incomplete = request.must_create,
                       .element_type = request.element_type,
                       .shape = request.shape,
                       .is_column_major = request.is_column_major,
                       .is_owned_by_job = request.is_owned_by_job,
                       .group = request.group};
  FLOE_RETURN_IF_ERROR(check_region_unclaimed(record, region));
  find_or_add_group(record, request.group);
  record.regions.push_back(std::make_unique<wire::RegionT>(std::move(region)));
  if (request.job_id != 0) {
    record.regions.back()->job_ids = {request.job_id};
  }
  record.region_version = record.version + 1;
  record.next_region_page = get_region_chunks(*first_page, request.size).end();
  return Ok{};
}

wire::RegionT* find_created_region(ClusterRecord& record, const std::string& name, uint64_t creation_id) {
  const auto found = std::ranges::find_if(
      record.regions, [&](const auto& region) { return region->name == name && region->creation_id == creation_id; });
  return found == record.regions.end() ? nullptr : found->get();
}

/// `request` has a `name`, a `group` and a `rollback_version`.
Result<wire::RegionT> select_region(const ClusterRecord& record, const auto& request) {
  const std::string& name = request.name;
  FLOE_RETURN_IF_ERROR(check_not_rolled_back(record, request.group, request.rollback_version));
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "a region name has 1 to {} bytes, not {}", kMaxNameSize,
                      name.size());
  }
  const wire::RegionT* region = find_region(record.regions, name);
  if (region == nullptr) {
    return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", name);
  }
  if (region->group != request.group) {
    return make_error(ErrorCode::kInvalidArgument, "region \"{}\" belongs to group {}, and this client to group {}",
                      name, format_group(region->group), format_group(request.group));
  }
  return *region;
}

Result<wire::RegionT> select_region_to_delete(const ClusterRecord& record, const wire::DeleteRegionRequestT& request) {
  Result<wire::RegionT> region = select_region(record, request);
  if (region && request.import_id != 0 && (!region->is_incomplete || region->creation_id != request.import_id)) {
    return make_error(ErrorCode::kNotFound, "region \"{}\" is not the incomplete region of import {}", request.name,
                      request.import_id);
  }
  return region;
}

/// Completes as `step` does, which changes nothing. If it times out, the sender can repeat its request.
template <typename T>
Future<T> make_repeatable(Future<T> step) {
  Result<T> result = co_await step.as_result();
  if (result.has_error(ErrorCode::kTimeout)) {
    co_return Error{ErrorCode::kUnavailable, result.error().message};
  }
  co_return std::move(result);
}

}  // namespace

Result<> check_restored_regions_fit(const LeaderContext& context, const GroupScope& groups,
                                    const std::vector<wire::RegionT>& regions) {
  ClusterRecord restored = context.get_record();
  double restored_bytes = 0;
  for (const std::string& group : groups) {
    replace_regions(restored, group, {});
  }
  for (const wire::RegionT& region : regions) {
    restored_bytes += static_cast<double>(count_pages(region.size) * kPageSize);
  }
  const double total_bytes = restored_bytes + sum_admitted_bytes(restored, groups.front());
  const uint64_t disk_bytes = measure_disk_space(context).configured_bytes;
  const double factor = kReservedCopyCount * get_amplification(context);
  const double max_bytes = static_cast<double>(disk_bytes) / factor;
  if (total_bytes > std::max(max_bytes, sum_admitted_bytes(context.get_record(), groups.front())) &&
      restored_bytes <= max_bytes) {
    return make_error(
        ErrorCode::kNoSpace,
        "the regions of the cut do not fit beside those of the other groups: {} copies, with parity, need "
        "{} of disk, and the cluster has {}; delete regions and run `floe checkpoint`, or add nodes",
        kReservedCopyCount, format_size(static_cast<uint64_t>(total_bytes * factor)), format_size(disk_bytes));
  }
  return Ok{};
}

Result<> check_complete(const wire::RegionT& region) {
  if (region.is_incomplete) {
    return make_error(ErrorCode::kConflict,
                      "region \"{}\" is incomplete: its `floe import` is still running, or was interrupted and must be "
                      "run again",
                      region.name);
  }
  return Ok{};
}

bool is_job_recorded(const wire::RegionT& region, uint64_t job_id) {
  return job_id == 0 || std::ranges::count(region.job_ids, job_id) != 0;
}

Result<wire::RegionT> open_existing_region(const ClusterRecord& record, const wire::OpenRegionRequestT& request) {
  Result<wire::RegionT> region = select_region(record, request);
  FLOE_RETURN_IF_ERROR(region);
  if (!request.must_create) {
    FLOE_RETURN_IF_ERROR(check_complete(*region));
  } else if (request.request_id != region->creation_id) {
    return make_error(ErrorCode::kConflict, "region \"{}\" already exists", request.name);
  }
  if (request.size != 0 && request.size != region->size) {
    return make_error(ErrorCode::kInvalidArgument, "region \"{}\" exists with a size of {} bytes, not {}", request.name,
                      region->size, request.size);
  }
  FLOE_RETURN_IF_ERROR(check_layout_matches(*region, request));
  return region;
}

Future<wire::RegionT> RegionRegistry::open_region(wire::OpenRegionRequestT request) {
  const Result<wire::RegionT> existing = select_region(context_.get_record(), request);
  const bool replaces_import =
      request.must_create && existing && existing->is_incomplete && existing->creation_id != request.request_id;
  if (request.size != 0 && (replaces_import || existing.has_error(ErrorCode::kNotFound))) {
    co_await check_not_deleted(context_.get_record(), request);
    co_await create_region(request, replaces_import ? existing->creation_id : 0);
  }
  const bool is_inherited = co_await record_job(request);
  wire::RegionT region = co_await open_existing_region(context_.get_record(), request);
  region.is_inherited = is_inherited;
  co_return std::move(region);
}

wire::RegionCatalogT RegionRegistry::get_catalog() const {
  wire::RegionCatalogT catalog;
  for (const auto& region : context_.get_record().regions) {
    catalog.regions.push_back(std::make_unique<wire::RegionT>(*region));
  }
  return catalog;
}

Future<> RegionRegistry::create_region(wire::OpenRegionRequestT request, uint64_t replaced_import_id) {
  if (request.must_create && stops_.is_frozen()) {
    co_return make_error(ErrorCode::kConflict, "the cluster is frozen; `floe thaw` admits writes again");
  }
  if (replaced_import_id != 0) {
    const wire::DeleteRegionRequestT deletion{.name = request.name,
                                              .must_be_unused = true,
                                              .import_id = replaced_import_id,
                                              .group = request.group,
                                              .rollback_version = request.rollback_version};
    const Result<> deleted = co_await delete_region(deletion).as_result();
    if (!deleted.has_error(ErrorCode::kNotFound)) {
      co_await deleted;
    }
  }
  RoomCheck check = [request](const ClusterRecord& record, const DiskSpace& space) {
    return check_creation_fits(record, space, request);
  };
  co_await wait_for_disk_sizes(std::move(check));
  AsyncMutex::Lock client_lock = co_await admit_change(request.ticket);
  RecordWriter::Mutation create = [request, space = measure_disk_space(context_)](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_sender_participates(record, request.ticket));
    return add_region(record, request, space);
  };
  co_await context_.writer.update_for_client(std::move(client_lock), std::move(create));
  // A node that has not yet heard of the region asks the leader before it refuses an address.
  context_.broadcaster.start_publication();
  // The generation outlives a reboot of most controllers. If their seals time out, the other nodes have the region.
  co_await context_.writer.seal_on_controllers().as_result();
  co_return Ok{};
}

Future<> RegionRegistry::check_room(uint64_t size, std::string name) {
  RoomCheck check = [size, name](const ClusterRecord& record, const DiskSpace& space) {
    return check_region_fits(record, space, name, size, sum_region_bytes(record));
  };
  co_await wait_for_disk_sizes(check);
  co_return check(context_.get_record(), measure_disk_space(context_));
}

Future<> RegionRegistry::wait_for_disk_sizes(RoomCheck check) {
  // A new etcd member occupies its preallocated log for about half of this time.
  const TimePoint settled_time = context_.clock.now() + 500ms;
  const auto has_report = [this](NodeId node) { return context_.monitor.get_health(node).report.has_value(); };
  while (true) {
    const ClusterRecord& record = context_.get_record();
    const bool is_certain =
        context_.clock.now() >= settled_time && std::ranges::all_of(list_holders(record), has_report);
    if (are_sharing_counts_applied(context_) && (is_certain || check(record, measure_disk_space(context_)))) {
      co_return Ok{};
    }
    co_await context_.monitor.wait_for_reports();
  }
}

Future<bool> RegionRegistry::record_job(wire::OpenRegionRequestT request) {
  if (request.job_id == 0) {
    co_return false;
  }
  const AsyncMutex::Lock lock = co_await job_mutex_.lock();
  const wire::RegionT region = co_await open_existing_region(context_.get_record(), request);
  if (is_job_recorded(region, request.job_id)) {
    co_return false;
  }
  RecordWriter::Mutation add_job = [region, job_id = request.job_id](ClusterRecord& record) -> Result<> {
    if (wire::RegionT* live = find_created_region(record, region.name, region.creation_id)) {
      live->job_ids.push_back(job_id);
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(add_job));
  context_.broadcaster.start_publication();
  if (region.job_ids.size() >= kJobCountThreshold) {
    run_in_background("removing the ended jobs of a region", remove_ended_jobs(region));
  }
  co_return !region.job_ids.empty() && std::ranges::none_of(region.job_ids, [&](uint64_t job_id) {
    return is_job_unfinished(context_.get_record(), region.group, job_id);
  });
}

Future<> RegionRegistry::remove_ended_jobs(wire::RegionT region) {
  StopController::Permit permit = co_await stops_.acquire();
  const uint64_t rollback_version = get_group(context_.get_record(), region.group).rollback_version;
  const wire::FindRegionUsersReplyT users =
      co_await permit->make_preemptible(with_timeout(context_.clock, find_users(region), kAnswerTimeout));
  permit.reset();
  for (const auto& job : users.jobs) {
    std::erase(region.job_ids, job->id);
  }
  RecordWriter::Mutation remove_jobs = [region, rollback_version](ClusterRecord& record) -> Result<> {
    // A rollback may have brought the ended jobs back.
    if (wire::RegionT* live = find_created_region(record, region.name, region.creation_id);
        live != nullptr && check_not_rolled_back(record, region.group, rollback_version)) {
      std::erase_if(live->job_ids, [&](uint64_t job_id) { return is_job_recorded(region, job_id); });
    }
    return Ok{};
  };
  co_return co_await context_.writer.update(std::move(remove_jobs));
}

Future<wire::FindRegionUsersReplyT> RegionRegistry::find_users(wire::RegionT region) {
  const wire::FindRegionUsersRequestT request{.creation_id = region.creation_id};
  auto replies = co_await context_.broadcaster.gather<wire::FindRegionUsersReplyT>(request, kMaxStopTime);
  wire::FindRegionUsersReplyT users;
  for (wire::FindRegionUsersReplyT& reply : replies) {
    users.is_importing = users.is_importing || (region.is_incomplete && reply.is_importing);
    std::erase_if(reply.jobs, [&](const auto& job) { return !is_job_recorded(region, job->id); });
    std::ranges::move(reply.jobs, std::back_inserter(users.jobs));
  }
  // No home lists a job that is on its way to another, and the homes answer at different instants.
  for (const auto& location : context_.get_record().job_locations) {
    if (location->job_id != 0 && is_job_recorded(region, location->job_id) &&
        std::ranges::count(users.jobs, location->job_id, &wire::JobSummaryT::id) == 0 &&
        is_job_unfinished(context_.get_record(), region.group, location->job_id)) {
      users.jobs.push_back(std::make_unique<wire::JobSummaryT>(
          wire::JobSummaryT{.id = location->job_id, .name = location->name, .state = wire::JobState::kRunning}));
    }
  }
  std::erase_if(users.jobs, [](const auto& job) {
    return job->state != wire::JobState::kRunning && job->state != wire::JobState::kPaused;
  });
  co_return std::move(users);
}

Future<> RegionRegistry::check_unused(wire::RegionT region) {
  const wire::FindRegionUsersReplyT users = co_await find_users(region);
  if (users.is_importing) {
    co_return make_error(ErrorCode::kConflict,
                         "region \"{}\" is being imported; `floe delete --force` deletes it anyway", region.name);
  }
  if (!users.jobs.empty()) {
    std::vector<std::string> jobs;
    jobs.reserve(users.jobs.size());
    for (const auto& job : users.jobs) {
      jobs.push_back(fmt::format("{} job {}", job->state == wire::JobState::kPaused ? "paused" : "running", job->name));
    }
    co_return make_error(ErrorCode::kConflict,
                         "region \"{}\" is used by {}; run `floe cancel` first, or `floe delete --force`", region.name,
                         fmt::join(jobs, " and "));
  }
  co_return Ok{};
}

// A cut that captures the region as complete has all its pages, since they were written before this request.
Future<> RegionRegistry::complete_import(wire::CompleteImportRequestT request) {
  RecordWriter::Mutation complete = [request](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_not_rolled_back(record, request.group, request.rollback_version));
    wire::RegionT* region = find_created_region(record, request.name, request.creation_id);
    if (region == nullptr) {
      return make_error(ErrorCode::kNotFound, "region \"{}\" was deleted during the import", request.name);
    }
    region->is_incomplete = false;
    record.region_version = record.version + 1;
    return Ok{};
  };
  AsyncMutex::Lock client_lock = co_await admit_change(request.ticket);
  co_await context_.writer.update_for_client(std::move(client_lock), apply_once(request.ticket, std::move(complete)));
  context_.broadcaster.start_publication();
  co_await context_.writer.seal_on_controllers().as_result();
  // A freeze that began meanwhile may hold the region as incomplete, so the import must not report success during it.
  co_return co_await wait_until_writable();
}

Future<> RegionRegistry::delete_region(wire::DeleteRegionRequestT request) {
  const bool is_applied = co_await is_deletion_applied(context_.get_record(), request);
  if (is_applied) {
    co_return co_await context_.broadcaster.publish();
  }
  const wire::RegionT target = co_await select_region_to_delete(context_.get_record(), request);
  co_await wait_for_participants();
  StopController::Permit permit;
  while (!permit || stops_.is_frozen()) {
    permit.reset();
    co_await wait_until_writable();
    permit = co_await stops_.acquire();
  }
  // An earlier attempt of this request may have held the permit.
  if (is_request_recorded(context_.get_record(), request.ticket.id())) {
    permit.reset();
    co_return co_await context_.broadcaster.publish();
  }
  const wire::RegionT checked = co_await select_region_to_delete(context_.get_record(), request);
  if (checked.creation_id != target.creation_id) {
    co_return make_error(ErrorCode::kNotFound, "another request has deleted region \"{}\"", request.name);
  }
  if (request.known_creation_id != 0 && checked.creation_id != request.known_creation_id && request.import_id == 0) {
    co_return make_overtaken_error(fmt::format("region \"{}\" was deleted and created again", request.name));
  }
  if (request.must_be_unused) {
    co_await permit->make_preemptible(make_repeatable(check_unused(checked)), ErrorCode::kUnavailable);
  }
  // A home that saw neither the creation nor the deletion would keep its directory entries of the region.
  co_await permit->make_preemptible(context_.broadcaster.publish(), ErrorCode::kUnavailable);
  Future<Epoch> stop = stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime);
  const Result<Epoch> stopped = co_await permit->make_preemptible(make_repeatable(std::move(stop))).as_result();
  if (stopped.has_error(ErrorCode::kConflict)) {  // It was preempted, or there is a newer leader. The caller retries.
    co_return Error{ErrorCode::kUnavailable, stopped.error().message};
  }
  co_await stopped;
  co_await permit->make_preemptible(context_.router.get_requests().confirm_ticket(request.ticket),
                                    ErrorCode::kUnavailable);
  RecordWriter::Mutation remove = [request, checked](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_sender_participates(record, request.ticket));
    const Result<wire::RegionT> live = select_region_to_delete(record, request);
    FLOE_RETURN_IF_ERROR(live);
    const auto is_checked = [&](uint64_t job_id) { return is_job_recorded(checked, job_id); };
    if (request.must_be_unused && !std::ranges::all_of(live->job_ids, is_checked)) {
      return make_error(ErrorCode::kConflict, "a job opened region \"{}\" during the deletion", request.name);
    }
    std::erase_if(record.regions, [&](const auto& region) { return region->name == request.name; });
    if (live->is_saved) {
      find_or_add_group(record, live->group)
          .deleted_regions.emplace_back(hash_bytes(live->name), live->first_page, live->size);
    }
    add_applied_request(record, live->creation_id);
    add_applied_request(record, request.ticket.id());
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(remove));
  // Each node answers once it has freed the frames. One whose stop point ends sooner blocks until it has.
  wire::StopRequestT stop_request;
  stop_request.directive = stops_.get_directive();
  Future<std::vector<Ok>> freeing = context_.broadcaster.supervise(
      list_participants(context_.get_record()), kAnswerTimeout, context_.broadcaster.gather(stop_request, kForever));
  co_await permit->make_preemptible(std::move(freeing)).as_result();
  co_return Ok{};
}

Future<> RegionRegistry::delete_regions_of_ended_jobs() {
  const AsyncMutex::Lock lock = co_await cleanup_mutex_.lock();
  std::vector<wire::DeleteRegionRequestT> requests;
  for (const auto& region : context_.get_record().regions) {
    if (region->is_owned_by_job && std::ranges::none_of(region->job_ids, [&](uint64_t job_id) {
          return is_job_unfinished(context_.get_record(), region->group, job_id);
        })) {
      requests.push_back({.name = region->name,
                          .must_be_unused = true,
                          .known_creation_id = region->creation_id,
                          .group = region->group,
                          .rollback_version = get_group(context_.get_record(), region->group).rollback_version});
    }
  }
  for (const wire::DeleteRegionRequestT& request : requests) {
    co_await delete_region(request);
  }
  co_return Ok{};
}

Future<> RegionRegistry::run() {
  while (true) {
    Future<> change = context_.writer.wait_for_change();
    const Result<> result = co_await delete_regions_of_ended_jobs().as_result();
    if (!result) {
      change = sleep_for(context_.clock, kRetryDelay);
    }
    co_await std::move(change);
  }
}

Future<AsyncMutex::Lock> RegionRegistry::admit_change(wire::RequestTicket ticket) {
  while (true) {
    co_await context_.router.get_requests().confirm_ticket(ticket);
    AsyncMutex::Lock client_lock = co_await context_.writer.lock_client_queue();
    if (!stops_.are_writes_stopped()) {
      co_return std::move(client_lock);
    }
    client_lock.reset();
    co_await wait_until_writable();
  }
}

// A stop point that waits for a silent node stalls every other node.
Future<> RegionRegistry::wait_for_participants() {
  const TimePoint deadline = context_.clock.now() + 2 * context_.options.node_timeout;
  while (true) {
    std::vector<NodeId> nodes = list_participants(context_.get_record());
    std::erase_if(nodes, [this](NodeId node) {
      return context_.monitor.is_reachable(node) && !context_.monitor.has_restarted(node);
    });
    if (nodes.empty()) {
      co_return Ok{};
    }
    if (context_.clock.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "{} did not answer, or restarted", describe_nodes(nodes));
    }
    co_await context_.monitor.wait_for_reports();
  }
}

Future<> RegionRegistry::wait_until_writable() {
  while (stops_.are_writes_stopped()) {
    co_await stops_.wait_for_change();
  }
  co_return Ok{};
}

}  // namespace floe
