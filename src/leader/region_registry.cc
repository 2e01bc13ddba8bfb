#include "leader/region_registry.h"

#include "base/units.h"
#include "coherence/region_map.h"
#include "leader/capacity.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr size_t kMaxRegionCount = 4096;
constexpr size_t kMaxNameSize = 255;
/// The last cut, the one before it and the live space may share no page.
constexpr uint64_t kReservedCopyCount = 3;

// Addresses are taken in rotation, with an unused chunk after each region, so that a stale or overrunning pointer
// faults instead of reaching another region.
Result<PageIndex> find_free_pages(const ClusterRecord& record, uint64_t size) {
  const uint64_t page_count = get_region_chunks(0, size).count + kChunkPageCount;
  RegionMap regions;
  for (const auto& region : record.regions) {
    regions.emplace(region->first_page, region->size);
  }
  for (PageIndex candidate : {record.next_region_page, PageIndex{0}}) {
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

Result<> add_region(ClusterRecord& record, const wire::OpenRegionRequestT& request, uint64_t disk_bytes) {
  if (const Result<wire::RegionT> existing = open_existing_region(record, request);
      !existing.has_error(ErrorCode::kNotFound)) {
    return existing ? Result<>(Ok{}) : existing.error();
  }
  if (record.regions.size() >= kMaxRegionCount) {
    return make_error(ErrorCode::kNoSpace, "a cluster can have at most {} regions", kMaxRegionCount);
  }
  auto page_bytes = static_cast<double>(request.size);
  for (const auto& region : record.regions) {
    page_bytes += static_cast<double>(count_pages(region->size) * kPageSize);
  }
  const double needed_bytes = page_bytes * kReservedCopyCount * get_write_amplification(*record.placement);
  if (request.size > kSpaceSize || needed_bytes > static_cast<double>(disk_bytes)) {
    return make_error(
        ErrorCode::kNoSpace,
        "region \"{}\" of {} does not fit: {} copies of all regions, with parity, need {} of disk, and the "
        "cluster has {}",
        request.name, format_size(request.size), kReservedCopyCount,
        format_size(static_cast<uint64_t>(std::min(needed_bytes, 1e19))), format_size(disk_bytes));
  }
  const Result<PageIndex> first_page = find_free_pages(record, request.size);
  FLOE_RETURN_IF_ERROR(first_page);
  record.regions.push_back(std::make_unique<wire::RegionT>(wire::RegionT{
      .name = request.name, .first_page = *first_page, .size = request.size, .creation_id = request.request_id}));
  record.region_version = record.version + 1;
  record.next_region_page = get_region_chunks(*first_page, request.size).end();
  return Ok{};
}

}  // namespace

Result<wire::RegionT> open_existing_region(const ClusterRecord& record, const wire::OpenRegionRequestT& request) {
  if (request.name.empty() || request.name.size() > kMaxNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "a region name has 1 to {} bytes, not {}", kMaxNameSize,
                      request.name.size());
  }
  const wire::RegionT* region = find_region(record.regions, request.name);
  if (region == nullptr) {
    return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", request.name);
  }
  if (request.must_create && request.request_id != region->creation_id) {
    return make_error(ErrorCode::kConflict, "region \"{}\" already exists", request.name);
  }
  if (request.size != 0 && request.size != region->size) {
    return make_error(ErrorCode::kInvalidArgument, "region \"{}\" exists with a size of {} bytes, not {}", request.name,
                      region->size, request.size);
  }
  return *region;
}

Future<wire::RegionT> RegionRegistry::open_region(wire::OpenRegionRequestT request) {
  if (Result<wire::RegionT> existing = open_existing_region(context_.get_record(), request);
      !existing.has_error(ErrorCode::kNotFound) || request.size == 0) {
    co_return existing;
  }
  if (request.must_create && stops_.is_frozen()) {
    co_return make_error(ErrorCode::kConflict, "the cluster is frozen; `floe thaw` admits writes again");
  }
  co_await wait_until_writable();
  const uint64_t disk_bytes = measure_disk_space(context_).configured_bytes;
  RecordWriter::Mutation create = [request, disk_bytes](ClusterRecord& record) {
    return add_region(record, request, disk_bytes);
  };
  co_await context_.writer.update(std::move(create));
  // A node that has not yet heard of the region asks the leader before it refuses an address.
  context_.broadcaster.publish().detach();
  co_return open_existing_region(context_.get_record(), request);
}

Future<> RegionRegistry::delete_region(std::string name) {
  const wire::OpenRegionRequestT lookup{.name = name};
  co_await open_existing_region(context_.get_record(), lookup);
  StopController::Permit permit;
  while (!permit || stops_.is_frozen()) {
    permit.reset();
    co_await wait_until_writable();
    permit = co_await stops_.acquire();
  }
  // A home that saw neither the creation nor the deletion would keep its directory entries of the region.
  co_await context_.broadcaster.publish();
  const Result<Epoch> stopped =
      co_await stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime).as_result();
  if (stopped.has_error(ErrorCode::kConflict)) {  // A node obeys a newer leader, to which the caller must turn.
    co_return Error{ErrorCode::kUnavailable, stopped.error().message};
  }
  co_await stopped;
  RecordWriter::Mutation remove = [lookup](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(open_existing_region(record, lookup));
    std::erase_if(record.regions, [&](const auto& region) { return region->name == lookup.name; });
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(remove));
  co_return Ok{};
}

Future<> RegionRegistry::wait_until_writable() {
  while (stops_.are_writes_stopped()) {
    co_await stops_.wait_for_change();
  }
  co_return Ok{};
}

}  // namespace floe
