#include "control/record_validation.h"

#include "base/pages.h"
#include "store/placement.h"
#include "store/stripe_id.h"

namespace floe {
namespace {

Error make_record_error(const ClusterRecord& record, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "version {} of the cluster record is malformed: {}", record.version,
                    problem);
}

bool is_strictly_ascending(const std::vector<NodeId>& nodes) {
  return std::ranges::adjacent_find(nodes, std::greater_equal()) == nodes.end();
}

Result<> validate_node_lists(const ClusterRecord& record) {
  const std::vector<NodeId> members = list_members(record, [](const wire::MemberT& /*member*/) { return true; });
  if (!is_strictly_ascending(members) || (!members.empty() && members.back() > NodeId::kLast)) {
    return make_record_error(record, "the ids of its members are out of order or out of range");
  }
  for (const std::vector<NodeId>* nodes :
       {&record.controllers, &record.homes, &record.next_homes, &record.departing_nodes, &record.dropping_nodes}) {
    if (!is_strictly_ascending(*nodes) || !std::ranges::includes(members, *nodes)) {
      return make_record_error(
          record, fmt::format("the list of {} is not an ordered subset of its members", describe_nodes(*nodes)));
    }
  }
  return Ok{};
}

}  // namespace

Result<> validate_record(const ClusterRecord& record) {
  FLOE_RETURN_IF_ERROR(validate_node_lists(record));
  FLOE_RETURN_IF_ERROR(validate_regions(record.regions));
  const std::vector<std::string> groups = list_groups(record);
  if (std::ranges::adjacent_find(groups, std::greater_equal()) != groups.end()) {
    return make_record_error(record, "the names of its groups are out of order");
  }
  for (const auto& cut : record.cuts) {
    if (!std::ranges::binary_search(groups, cut->group)) {
      return make_record_error(record, fmt::format("cut {} belongs to none of its groups", cut->id));
    }
  }
  if (record.epoch > store::kMaxEpoch || record.mode > wire::Mode::MAX || record.next_region_page > kSpacePageCount) {
    return make_record_error(record, fmt::format("epoch {}, mode {} or next_region_page {} is out of range",
                                                 record.epoch, static_cast<int>(record.mode), record.next_region_page));
  }
  if (record.placement) {
    FLOE_RETURN_IF_ERROR(validate_placement(*record.placement));
  }
  const bool has_started =
      record.generation != kAnyGeneration || !list_participants(record).empty() || !record.cuts.empty();
  if (has_started && (record.generation == kAnyGeneration || record.homes.empty() || !record.placement ||
                      record.placement->layouts.empty())) {
    return make_record_error(record, "it lacks a generation, homes or a placement map");
  }
  return Ok{};
}

Result<> validate_homes(const std::vector<NodeId>& homes) {
  if (homes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a reassignment needs at least one home");
  }
  return Ok{};
}

Result<> validate_regions(const std::vector<std::unique_ptr<wire::RegionT>>& regions) {
  for (const auto& region : regions) {
    if (region->size == 0 || region->first_page % kChunkPageCount != 0 || region->first_page >= kSpacePageCount ||
        count_pages(region->size) > kSpacePageCount - region->first_page) {
      return make_error(ErrorCode::kInvalidArgument, "region {} is malformed: {} bytes from page {}", region->name,
                        region->size, region->first_page);
    }
  }
  return Ok{};
}

}  // namespace floe
