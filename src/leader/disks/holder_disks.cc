#include "leader/disks/holder_disks.h"

#include "base/pages.h"
#include "base/units.h"
#include "leader/capacity/capacity.h"
#include "store/fragment.h"
#include "store/holder_space.h"
#include "store/placement.h"

namespace floe {
namespace {

wire::NodeReportT make_recorded_report(const ClusterRecord& record, NodeId node) {
  const wire::MemberT* member = find_member(record, node);
  wire::NodeReportT report;
  report.disk_size_bytes = member != nullptr ? member->disk_size_bytes : 0;
  return report;
}

}  // namespace

wire::PlacementMapT plan_holders(const ClusterRecord& record, const std::vector<NodeId>& holders) {
  return holders.empty() ? *record.placement : plan_placement(*record.placement, make_placement_goal(record, holders));
}

std::optional<wire::PlacementMapT> plan_regrouping(const LeaderContext& context, const ClusterRecord& record) {
  constexpr double kMaxFillFraction = 0.9;
  PlacementGoal goal = make_placement_goal(record, list_holders(record));
  goal.may_regroup = true;
  std::map<NodeId, uint64_t> used_bytes_by_node;
  for (const NodeId node : goal.holders) {
    if (!context.monitor.is_answering(node) || context.monitor.get_report(node).disk_capacity_bytes == 0) {
      return *record.placement;
    }
    used_bytes_by_node[node] = context.monitor.get_report(node).disk_used_bytes;
  }
  wire::PlacementMapT planned = plan_placement(*record.placement, goal);
  const auto has_room = [&](const wire::PlacementMapT& map) {
    return std::ranges::all_of(
        estimate_migration_bytes(*record.placement, map, used_bytes_by_node), [&](const auto& entry) {
          return entry.second <=
                 static_cast<double>(get_free_bytes(context.monitor.get_report(entry.first), kMaxFillFraction));
        });
  };
  if (has_room(planned)) {
    return planned;
  }
  // The estimate omits what a pending migration has yet to copy.
  if (has_pending_migration(*record.placement)) {
    return std::nullopt;
  }
  const wire::PlacementMapT partial = limit_plan_to_sets(*record.placement, planned, has_room);
  return partial.version == record.placement->version ? std::nullopt : std::optional(partial);
}

HolderSpace measure_holders(const LeaderContext& context, const wire::PlacementMapT& placement,
                            const std::function<uint64_t(const wire::NodeReportT&)>& get_size) {
  HolderSpace space;
  for (const std::vector<NodeId>& holders : list_writable_sets(placement)) {
    std::vector<double> sizes;
    sizes.reserve(holders.size());
    for (const NodeId node : holders) {
      const std::optional<wire::NodeReportT>& report = context.monitor.get_health(node).report;
      sizes.push_back(
          static_cast<double>(report ? get_size(*report) : get_size(make_recorded_report(context.get_record(), node))));
    }
    space.add_set(std::move(sizes));
  }
  return space;
}

uint64_t get_free_bytes(const wire::NodeReportT& report, double fill_fraction) {
  const double limit = fill_fraction * static_cast<double>(report.disk_capacity_bytes);
  return static_cast<uint64_t>(std::clamp(limit - static_cast<double>(report.disk_used_bytes), 0.0, 1e19));
}

double get_page_capacity(const LeaderContext& context, const std::vector<NodeId>& holders) {
  return measure_holders(context, plan_holders(context.get_record(), holders), &wire::NodeReportT::disk_capacity_bytes)
      .get_page_bytes();
}

double get_needed_page_capacity(const ClusterRecord& record) {
  return get_needed_capacity(sum_region_bytes(record), 0);
}

double estimate_root_bytes(const LeaderContext& context) {
  constexpr uint64_t kEntryOverheadBytes = 96;
  constexpr uint64_t kMaxInlineBytes = 2048;
  const ClusterRecord& record = context.get_record();
  uint64_t byte_count = 0;
  for (const auto& region : record.regions) {
    byte_count += kEntryOverheadBytes + region->name.size() + region->group.size() +
                  sizeof(uint64_t) * (region->job_ids.size() + region->shape.size());
  }
  // A root holds each short manifest itself.
  for (const NodeId node : list_participants(record)) {
    byte_count += kEntryOverheadBytes + std::min(context.monitor.get_report(node).manifest_bytes, kMaxInlineBytes);
  }
  return byte_count > kMaxInlineBytes ? static_cast<double>(byte_count) : 0;
}

double sum_blob_bytes(const LeaderContext& context) {
  double byte_count = estimate_root_bytes(context);
  for (const NodeId node : list_participants(context.get_record())) {
    byte_count += static_cast<double>(context.monitor.get_report(node).manifest_bytes);
  }
  return byte_count;
}

double sum_flush_bytes(const LeaderContext& context) {
  double byte_count = sum_blob_bytes(context);
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    byte_count += static_cast<double>((report.dirty_count + report.image_count) * kPageSize);
  }
  return byte_count;
}

bool can_store_flush(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const HolderSpace space = measure_holders(context, plan_holders(context.get_record(), holders),
                                            [](const wire::NodeReportT& report) { return get_free_bytes(report); });
  return sum_flush_bytes(context) <= space.get_page_bytes();
}

std::vector<uint16_t> count_sharing_holders(const LeaderContext& context) {
  std::map<uint64_t, uint16_t> count_by_file_system;
  bool is_complete = true;
  for (const NodeId node : list_holders(context.get_record())) {
    ++count_by_file_system[context.monitor.get_report(node).file_system_id];
    is_complete = is_complete && context.monitor.get_health(node).report;
  }
  std::vector<uint16_t> counts;
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    // A holder that has not answered this leader may share any file system.
    const uint16_t count =
        std::max<uint16_t>(count_by_file_system[report.file_system_id], is_complete ? 1 : report.sharing_count);
    if (report.file_system_id != 0 && count != report.sharing_count) {
      counts.resize(to_index(node) + 1);
      counts.back() = count;
    }
  }
  return counts;
}

bool are_sharing_counts_applied(const LeaderContext& context) {
  const std::vector<uint16_t> counts = count_sharing_holders(context);
  return std::ranges::none_of(list_holders(context.get_record()), [&](NodeId node) {
    return to_index(node) < counts.size() && counts[to_index(node)] != 0 && context.monitor.is_answering(node);
  });
}

std::string describe_space_risk(const LeaderContext& context) {
  const std::vector<NodeId> holders = list_holders(context.get_record());
  if (holders.empty() ||
      !std::ranges::all_of(holders, [&](NodeId node) { return context.monitor.is_answering(node); })) {
    return "";
  }
  if (!can_store_flush(context, holders)) {
    const auto get_room = [&](NodeId node) { return get_free_bytes(context.monitor.get_report(node)); };
    const NodeId fullest = std::ranges::min(holders, {}, get_room);
    return fmt::format(
        "the disks lack the space or the inodes for the {} that a freeze would write; node {} has room for {}",
        format_size(static_cast<uint64_t>(sum_flush_bytes(context))), fullest, format_size(get_room(fullest)));
  }
  std::vector<NodeId> thin_holders = holders;
  std::erase_if(thin_holders, [&](NodeId node) { return !context.monitor.get_report(node).has_unknown_free_space; });
  if (!thin_holders.empty()) {
    return fmt::format(
        "the free space of the thin pool below the disk of {} is unknown; set disk_size to what the pool can provide",
        describe_nodes(thin_holders));
  }
  const std::vector<NodeId> excluded_nodes = subtract_nodes(list_infrastructure_nodes(context.get_record()), holders);
  if (!excluded_nodes.empty() && holders.size() <= store::kMaxParityCount) {
    return fmt::format("cuts are on only {} of the disks, for lack of disk space on {}", holders.size(),
                       describe_nodes(excluded_nodes));
  }
  return "";
}

}  // namespace floe
