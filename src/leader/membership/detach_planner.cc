#include "leader/membership/detach_planner.h"

#include "base/pages.h"
#include "base/units.h"
#include "control/dirty_credit.h"
#include "leader/capacity/capacity.h"
#include "leader/disks/holder_disks.h"
#include "store/layout.h"
#include "store/placement.h"

namespace floe {
namespace {

/// A migration fills the disks unevenly, and writers get dirty credit only for the room below 85% of each.
constexpr double kMaxFillAfterDetach = 0.75;
/// The last cut and the live space may share no page. With less room, a job that rewrites its pages would stall.
constexpr double kRequiredCopyCount = 2;

double sum_reports(const LeaderContext& context, const std::vector<NodeId>& nodes, uint64_t wire::NodeReportT::*field) {
  double sum = 0;
  for (const NodeId node : nodes) {
    sum += static_cast<double>(context.monitor.get_report(node).*field);
  }
  return sum;
}

/// The disk bytes that `holders` receive in the migration to them.
double estimate_migrated_bytes(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const ClusterRecord& record = context.get_record();
  const double used_bytes = sum_reports(context, list_participants(record), &wire::NodeReportT::disk_used_bytes);
  const double old_amplification = get_write_amplification(*record.placement);
  const double amplification = get_amplification(holders);
  // A narrower code replaces every fragment, and the old ones stay until the migration has ended.
  if (amplification != old_amplification) {
    return used_bytes / old_amplification * amplification;
  }
  return used_bytes - sum_reports(context, holders, &wire::NodeReportT::disk_used_bytes);
}

/// A rebuild reads the other fragments of each stripe, which are most of what the holders of its set have.
Duration predict_rebuild_time(const LeaderContext& context, const std::vector<NodeId>& holders) {
  double seconds = 0;
  for (const NodeId holder : holders) {
    const wire::NodeReportT& report = context.monitor.get_report(holder);
    seconds = std::max(seconds, static_cast<double>(report.disk_used_bytes) / std::max(report.disk_rate, 1.0));
  }
  return from_seconds(seconds);
}

/// The page bytes that the migration to `holders` re-codes: all, if the stripes get fewer data fragments.
double estimate_recoded_bytes(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const ClusterRecord& record = context.get_record();
  const double old_amplification = get_write_amplification(*record.placement);
  // Up to three holders store replicas, which have one data fragment each.
  const bool has_replicas = std::ranges::all_of(
      list_writable_sets(*record.placement), [](const auto& set) { return set.size() <= store::kMaxParityCount + 1; });
  return has_replicas || get_amplification(holders) == old_amplification
             ? 0
             : sum_reports(context, list_participants(record), &wire::NodeReportT::disk_used_bytes) / old_amplification;
}

/// The disk bytes that each of `holders` receives. A fragment stays in its set, whose holders get equal shares.
std::map<NodeId, double> estimate_received_bytes(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const ClusterRecord& record = context.get_record();
  const std::vector<std::vector<NodeId>> sets = list_writable_sets(*record.placement);
  const store::Placement next = *store::Placement::decode(plan_holders(record, holders));
  std::map<NodeId, double> received_bytes;
  double remaining_bytes = estimate_migrated_bytes(context, holders);
  for (size_t index = 0; index < sets.size(); ++index) {
    std::vector<NodeId> leaving_nodes = sets[index];
    std::erase_if(leaving_nodes, [&](NodeId node) { return contains_node(holders, node); });
    const double byte_count = sum_reports(context, leaving_nodes, &wire::NodeReportT::disk_used_bytes);
    const store::Layout& target = next.sets[index].back();
    for (const NodeId node : target.members) {
      received_bytes[node] += byte_count / target.get_node_count();
    }
    remaining_bytes -= byte_count;
  }
  for (const NodeId node : holders) {
    received_bytes[node] += std::max(0.0, remaining_bytes) / static_cast<double>(holders.size());
  }
  return received_bytes;
}

}  // namespace

Result<> check_disk_space(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const std::vector<NodeId> nodes = list_participants(context.get_record());
  const double amplification = get_amplification(holders);
  const double dirty_bytes = sum_dirty_bytes(context, nodes);
  const double migrated_bytes = estimate_migrated_bytes(context, holders);
  const double capacity_bytes = sum_reports(context, holders, &wire::NodeReportT::disk_capacity_bytes);
  const double used_bytes = sum_reports(context, holders, &wire::NodeReportT::disk_used_bytes);
  // Pages that were only read are owned too, but are never stored.
  const double written_bytes = std::min(sum_reports(context, nodes, &wire::NodeReportT::owned_count) * kPageSize,
                                        dirty_bytes + sum_reports(context, nodes, &wire::NodeReportT::disk_used_bytes) /
                                                          get_write_amplification(*context.get_record().placement));

  const double needed_bytes = std::max(used_bytes + migrated_bytes + dirty_bytes * amplification,
                                       kRequiredCopyCount * written_bytes * amplification) /
                              kMaxFillAfterDetach;
  if (needed_bytes > capacity_bytes) {
    return make_error(ErrorCode::kNoSpace, "not enough disk space: the nodes that would stay are {} short ({} of {})",
                      format_size(static_cast<uint64_t>(needed_bytes - capacity_bytes) + 1),
                      format_size(static_cast<uint64_t>(capacity_bytes)),
                      format_size(static_cast<uint64_t>(needed_bytes)));
  }
  // Pages that are not written yet need their room too. A detach that adds capacity is no obstacle to them.
  const double page_capacity = get_page_capacity(context, holders);
  const double needed_capacity = get_needed_page_capacity(context.get_record());
  if (page_capacity < needed_capacity &&
      page_capacity < get_page_capacity(context, list_holders(context.get_record()))) {
    return make_error(ErrorCode::kNoSpace,
                      "not enough disk space: the nodes that would stay are {} short for the regions",
                      format_size(static_cast<uint64_t>((needed_capacity - page_capacity) * amplification) + 1));
  }
  const std::map<NodeId, double> received_bytes = estimate_received_bytes(context, holders);
  for (const NodeId holder : holders) {
    const wire::NodeReportT& report = context.monitor.get_report(holder);
    const uint64_t needed_size = report.disk_used_bytes + static_cast<uint64_t>(received_bytes.at(holder));
    if (needed_size > report.disk_capacity_bytes) {
      return make_error(ErrorCode::kNoSpace, "not enough disk space: node {} would be {} short ({} of {})", holder,
                        format_size(needed_size - report.disk_capacity_bytes), format_size(report.disk_capacity_bytes),
                        format_size(needed_size));
    }
  }
  return Ok{};
}

/// Fails if the cuts could not be restored from those of `holders` whose disks are durable.
Result<> check_durable_disks(const LeaderContext& context, const std::vector<NodeId>& holders) {
  constexpr size_t kMaxLostDiskCount = 2;
  std::vector<NodeId> lost_nodes = holders;
  std::erase_if(lost_nodes, [&](NodeId node) { return has_durable_disk(context, node); });
  if (lost_nodes.size() > std::min(kMaxLostDiskCount, holders.size() - 1)) {
    const wire::NodeReportT& report = context.monitor.get_report(lost_nodes.front());
    return make_error(ErrorCode::kConflict, "the cuts would need disks that are not durable, of {}: {}",
                      describe_nodes(lost_nodes),
                      report.disk_problem.empty() ? report.disk_failure : report.disk_problem);
  }
  return Ok{};
}

namespace {

/// `holders` are the holders with `node`, and `next_holders` those without it.
Result<> check_can_leave(const LeaderContext& context, NodeId node, const std::vector<NodeId>& holders,
                         const std::vector<NodeId>& next_holders) {
  if (context.monitor.has_restarted(node)) {
    return make_error(ErrorCode::kUnavailable, "it has restarted and lost its memory; run `floe restore`");
  }
  // No node is dropped before the thaw, and a reassignment needs every node.
  if (const std::vector<NodeId> nodes = context.monitor.select_restarted(list_participants(context.get_record()));
      !nodes.empty() && context.get_record().mode == wire::Mode::kFrozen) {
    return make_error(ErrorCode::kUnavailable, "{} restarted while the cluster is frozen; run `floe thaw` first",
                      describe_nodes(nodes));
  }
  if (next_holders.empty()) {
    return make_last_node_error();
  }
  if (next_holders != holders && has_durable_disk(context, node)) {
    FLOE_RETURN_IF_ERROR(check_durable_disks(context, next_holders));
  }
  // The dirty pages of a node that holds no fragments already have disk space reserved.
  return next_holders == holders ? Result<>(Ok{}) : check_disk_space(context, next_holders);
}

}  // namespace

bool has_durable_disk(const LeaderContext& context, NodeId node) {
  const wire::NodeReportT& report = context.monitor.get_report(node);
  return report.disk_problem.empty() && report.disk_failure.empty();
}

Error make_last_node_error() {
  return make_error(ErrorCode::kInvalidArgument, "the last node cannot detach; run `floe freeze` to power it off");
}

DetachPlan plan_detach(const LeaderContext& context, std::vector<NodeId> nodes) {
  ClusterRecord record = context.get_record();
  // Battery nodes have the least time, lost and small disks are the cheapest to lose, and the leader is the slowest to
  // replace.
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return std::tuple(!find_member(record, node)->is_battery, has_durable_disk(context, node),
                      context.monitor.get_report(node).disk_capacity_bytes, node == record.leader);
  });
  DetachPlan plan{.holders = list_holders(record)};
  for (const NodeId node : nodes) {
    wire::MemberT& member = *find_member(record, node);
    if (member.state != wire::MemberState::kActive) {
      continue;
    }
    member.state = wire::MemberState::kLeaving;
    std::vector<NodeId> next_holders = list_holders(record);
    if (const Result<> result = check_can_leave(context, node, plan.holders, next_holders)) {
      plan.holders = std::move(next_holders);
    } else {
      member.state = wire::MemberState::kActive;
      plan.refusals.emplace(node, result.error().message);
    }
  }
  return plan;
}

double sum_dirty_bytes(const LeaderContext& context, const std::vector<NodeId>& nodes) {
  return sum_reports(context, nodes, &wire::NodeReportT::dirty_count) * kPageSize;
}

Duration predict_detach_time(const LeaderContext& context, const DetachPlan& plan, const std::vector<NodeId>& nodes,
                             NodeId node) {
  constexpr Duration kProtocolTime = 200ms;
  constexpr Duration kControllerHandoverTime = 1s;
  const ClusterRecord& record = context.get_record();
  if (is_awaiting_rebuild(record, *find_member(record, node))) {
    return predict_rebuild_time(context, plan.holders) + kProtocolTime;
  }
  if (find_member(record, node)->state == wire::MemberState::kDetached) {
    return 0s;
  }
  const wire::NodeReportT& report = context.monitor.get_report(node);
  const double link_rate = std::max(report.drain_rate, 1.0) / kPredictionMargin;
  const double stored_bytes = sum_dirty_bytes(context, nodes) +
                              estimate_migrated_bytes(context, plan.holders) / get_amplification(plan.holders);
  const double disk_rate = std::min(get_cluster_drain_rate(context, plan.holders),
                                    predict_slowed_rate(context, plan.holders, stored_bytes)) /
                           kPredictionMargin;
  double link_seconds = static_cast<double>(report.dirty_count * kPageSize) / link_rate;
  double disk_seconds = sum_dirty_bytes(context, nodes) / disk_rate;
  if (depends_on_node(*record.placement, node)) {
    // Its disk is read while its pages are sent, and only the link carries both.
    const auto fragment_bytes = static_cast<double>(report.disk_used_bytes);
    link_seconds =
        std::max(link_seconds + fragment_bytes / link_rate, fragment_bytes / std::max(report.disk_rate, 1.0));
    disk_seconds += estimate_migrated_bytes(context, plan.holders) / get_amplification(plan.holders) / disk_rate;
    // A re-coding reads each stripe once for the new data fragments, and once for each parity.
    const double recoded_bytes = estimate_recoded_bytes(context, plan.holders);
    const double read_bytes = (1 + store::kMaxParityCount) * recoded_bytes;
    const auto source_count = static_cast<double>(list_holders(record).size());
    disk_seconds += kPredictionMargin * read_bytes / source_count / std::max(report.disk_rate, 1.0);
    const double received_bytes = std::min(recoded_bytes, read_bytes / static_cast<double>(plan.holders.size()));
    link_seconds = std::max(link_seconds, received_bytes / link_rate);
  }
  const Duration copy_time = from_seconds(std::max(link_seconds, disk_seconds) + report.boundary_delay_seconds);
  return std::max(copy_time, contains_node(record.controllers, node) ? kControllerHandoverTime : 0s) + kProtocolTime;
}

}  // namespace floe
