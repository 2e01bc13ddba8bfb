#include "leader/status.h"

#include "base/pages.h"
#include "leader/power_supervisor.h"

namespace floe {
namespace {

wire::NodeState get_node_state(wire::MemberState state) {
  switch (state) {
    case wire::MemberState::kLeaving:
      return wire::NodeState::kLeaving;
    case wire::MemberState::kDetached:
      return wire::NodeState::kDetached;
    default:
      return wire::NodeState::kActive;
  }
}

}  // namespace

wire::StatusReplyT describe_record(const ClusterRecord& record, const NodeOptions& options) {
  wire::StatusReplyT status;
  status.state = record.mode == wire::Mode::kFrozen ? wire::ClusterState::kFrozen : wire::ClusterState::kRunning;
  status.generation = record.generation;
  status.last_cut = get_last_cut(record);
  status.deadline_seconds = to_seconds(options.deadline);
  for (const auto& member : record.members) {
    status.nodes.push_back(std::make_unique<wire::NodeStatusT>(
        wire::NodeStatusT{.id = member->id,
                          .state = get_node_state(member->state),
                          .address = member->address,
                          .is_controller = contains_node(record.controllers, member->id)}));
  }
  for (const auto& region : record.regions) {
    status.regions.push_back(std::make_unique<wire::RegionT>(*region));
  }
  return status;
}

void add_reports(const LeaderContext& context, const PageCounts& added_credit, wire::StatusReplyT& status) {
  status.leader = context.options.id;
  status.power = std::make_unique<wire::PowerSummaryT>(summarize_power(context));
  status.deadline_seconds = to_seconds(get_cluster_deadline(context));
  for (const auto& node : status.nodes) {
    if (node->state == wire::NodeState::kDetached) {
      continue;
    }
    // A new leader has not yet timed out a node that died before the election, but has never heard from it either.
    if (!context.monitor.get_health(node->id).report || !context.monitor.is_reachable(node->id) ||
        context.monitor.has_restarted(node->id)) {
      node->state = wire::NodeState::kUnreachable;
    }
    node->has_restarted = context.monitor.is_reachable(node->id) && context.monitor.has_restarted(node->id);
    const wire::NodeReportT& report = context.monitor.get_report(node->id);
    node->dirty_bytes = report.dirty_count * kPageSize;
    node->dirty_peak_bytes = report.dirty_peak_count * kPageSize;
    node->dirty_limit_bytes = report.dirty_limit_count * kPageSize;
    node->dirty_lifetime_peak_bytes = report.dirty_lifetime_peak_count * kPageSize;
    node->dirty_overrun_bytes = report.dirty_overrun_count * kPageSize;
    node->owned_pages = report.owned_count;
    node->resident_bytes = report.resident_count * kPageSize;
    node->disk_used_bytes = report.disk_used_bytes;
    node->task_count = report.task_count;
    node->battery_charge = report.power ? report.power->battery_charge : -1;
    status.dirty_bytes += node->dirty_bytes;
    status.write_stall_seconds += report.stall_seconds;
  }
  if (context.get_record().mode == wire::Mode::kRunning) {
    status.predicted_freeze_seconds = to_seconds(predict_freeze_time(context, added_credit));
  }
}

wire::ListCutsReplyT list_cuts(const ClusterRecord& record) {
  wire::ListCutsReplyT reply;
  reply.last_cut = get_last_cut(record);
  for (const auto& stored : record.cuts) {
    wire::CutSummaryT& cut = *reply.cuts.emplace_back(std::make_unique<wire::CutSummaryT>());
    cut.id = stored->id;
    cut.kind = stored->is_freeze ? wire::CutKind::kFreeze : wire::CutKind::kCheckpoint;
    cut.generation = stored->generation;
    cut.is_pinned = stored->is_pinned;
    cut.stored_bytes = stored->stored_bytes;
    cut.jobs = wire::StoredCutT(*stored).jobs;
  }
  return reply;
}

}  // namespace floe
