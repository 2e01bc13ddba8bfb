#include "leader/membership/drop_policy.h"

#include "base/probe.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "leader/cuts/export_leases.h"
#include "leader/disks/disk_health.h"
#include "leader/disks/returned_disks.h"
#include "store/placement.h"

namespace floe {
namespace {

template <typename Predicate>
std::vector<NodeId> list_failed_nodes(const LeaderContext& context, Predicate is_silent) {
  std::vector<NodeId> nodes = list_participants(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    return !context.monitor.has_restarted(node) && !is_silent(node) &&
           !contains_node(context.get_record().dropping_nodes, node);
  });
  return nodes;
}

bool can_readmit(const LeaderContext& context, NodeId node) {
  const ClusterRecord& record = context.get_record();
  const wire::NodeReportT& report = context.monitor.get_report(node);
  return (context.monitor.has_restarted(node) || is_being_readmitted(record, node)) &&
         context.monitor.is_answering(node) && !context.monitor.has_new_disk(node) &&
         report.initial_generation == record.generation && !report.is_reconfigured && !has_halt_permit(report) &&
         depends_on_node(*record.placement, node);
}

/// Whether one of `groups` has state that neither its last cut nor a partial freeze of this alarm holds. The jobs
/// stay held after that freeze, but a later attempt may admit a plain client's write.
bool needs_freeze(const ClusterRecord& record, const GroupScope& groups) {
  return std::ranges::any_of(groups, [&](const std::string& group) {
    const bool is_in_partial_freeze =
        !record.omitted_groups.empty() && std::ranges::count(record.omitted_groups, group) == 0;
    return is_in_partial_freeze ? is_after_base_cut(record, group, get_group(record, group).plain_write_epoch)
                                : has_unsaved_state(record, group);
  });
}

// An alarm rolls groups back only to save others. Unless a restart has already destroyed the writes, it does that at
// the last moment, and only if no cut has saved the others by then, for whatever reason. A named group whose jobs
// recompute the loss need not wait that long. The default group does, as it would with no other group.
void permit_rollbacks(const LeaderContext& context, DropConditions conditions, DropPlan& plan) {
  const ClusterRecord& record = context.get_record();
  if (record.groups.empty()) {
    return;
  }
  const bool are_writers_lost =
      list_changed_groups(record, subtract_nodes(plan.nodes, list_lost_nodes(context))).empty();
  if (!context.monitor.is_alarmed()) {
    plan.may_roll_back = are_writers_lost || conditions.will_nodes_be_lost;
    return;
  }
  const std::vector<std::string> changed_groups = list_changed_groups(record, plan.nodes);
  const GroupScope other_groups = list_other_groups(record, changed_groups);
  if (!other_groups.empty()) {
    plan.may_discard_writes =
        list_changed_groups(record, context.monitor.select_restarted(plan.nodes)) == changed_groups ||
        (conditions.is_discard_due && needs_freeze(record, other_groups));
    plan.may_roll_back =
        plan.may_discard_writes || (are_writers_lost && std::ranges::count(changed_groups, kDefaultGroup) == 0);
  }
}

bool can_lose_changes(const ClusterRecord& record, const DropPlan& plan, const std::string& group) {
  if (plan.requested && includes_group(plan.requested->request.groups, group)) {
    return true;
  }
  return plan.may_roll_back && record.mode == wire::Mode::kRunning &&
         ((plan.may_discard_writes && record.is_alarmed) || can_roll_back_automatically(record, group));
}

/// `process_id` is the last known process of `node`, which differs from that in `record` after a restart.
void drop_member(ClusterRecord& record, NodeId node, uint64_t process_id) {
  wire::MemberT& member = *find_member(record, node);
  if (member.state == wire::MemberState::kLeaving && member.process_id == process_id) {
    count_probe<"control.leaving_node_dropped">();
  } else {
    member.process_id = 0;
  }
  member.state = wire::MemberState::kDetached;
  member.dropped_process_id = process_id;
  orphan_export_leases(record, node);
}

}  // namespace

std::vector<NodeId> list_lost_nodes(const LeaderContext& context) {
  return list_failed_nodes(
      context, [&](NodeId node) { return context.monitor.get_silence(node) >= context.options.node_timeout; });
}

Result<> check_none_lost(const LeaderContext& context, const std::vector<NodeId>& nodes) {
  for (const NodeId node : list_lost_nodes(context)) {
    if (contains_node(nodes, node)) {
      return make_error(ErrorCode::kUnavailable, "node {} {}", node,
                        context.monitor.has_restarted(node) ? "has restarted" : "did not answer");
    }
  }
  return Ok{};
}

std::vector<NodeId> list_drop_candidates(const LeaderContext& context) {
  const Duration lease_time = get_lease_time(context.options.node_timeout, context.get_record().members.size());
  // After a failure of the whole network, the nodes reconnect one by one, and the last of them are not dead.
  if (context.monitor.get_quorum_contact_time() < lease_time) {
    return list_lost_nodes(context);
  }
  const bool is_urgent = context.monitor.is_alarmed() || context.monitor.has_urgent_detach();
  return list_failed_nodes(context, [&](NodeId node) {
    const bool stalls_view = context.get_record().is_reassigning && find_member(context.get_record(), node)->is_battery;
    return context.monitor.get_silence(node) >= (is_urgent || stalls_view ? lease_time : context.options.node_timeout);
  });
}

std::vector<NodeId> list_unavailable_nodes(const LeaderContext& context) {
  return list_failed_nodes(context, [&](NodeId node) { return !context.monitor.is_reachable(node); });
}

std::vector<NodeId> DropPlan::list_removed_nodes() const {
  std::vector<NodeId> removed_nodes = nodes;
  std::erase_if(removed_nodes, [this](NodeId node) { return readmitted_process_ids.contains(node); });
  return removed_nodes;
}

DropPlan plan_drop(const LeaderContext& context, std::vector<NodeId> nodes, DropConditions conditions) {
  DropPlan plan{.nodes = std::move(nodes), .damaged_nodes = list_faulty_disks(context)};
  for (const NodeId node : list_participants(context.get_record())) {
    if (contains_node(plan.nodes, node) && can_readmit(context, node)) {
      plan.readmitted_process_ids.emplace(node, context.monitor.get_report(node).process_id);
    }
  }
  std::vector<NodeId> missing_nodes = plan.list_removed_nodes();
  std::ranges::copy(plan.damaged_nodes, std::back_inserter(missing_nodes));
  plan.are_stripes_verified = predict_redundancy(*context.get_record().placement, missing_nodes) < 0 &&
                              predict_verified_redundancy(context, missing_nodes, conditions.will_nodes_be_lost) >= 0;
  permit_rollbacks(context, conditions, plan);
  return plan;
}

Result<> check_droppable(const ClusterRecord& record, const DropPlan& plan) {
  const std::vector<NodeId> new_nodes = subtract_nodes(plan.nodes, record.dropping_nodes);
  for (const NodeId node : new_nodes) {
    if (!std::ranges::all_of(list_changed_groups(record, {node}),
                             [&](const std::string& group) { return can_lose_changes(record, plan, group); })) {
      return make_error(ErrorCode::kConflict, "node {} may hold pages or jobs that are newer than the last cut", node);
    }
  }
  const std::vector<NodeId> removed_nodes = plan.list_removed_nodes();
  if (new_nodes.empty() &&
      std::ranges::none_of(removed_nodes, [&](NodeId node) { return is_being_readmitted(record, node); })) {
    return Ok{};
  }
  if (subtract_nodes(list_participants(record), plan.nodes).empty() ||
      (!plan.are_stripes_verified && !can_lose_disks(*record.placement, removed_nodes, plan.damaged_nodes))) {
    return make_error(ErrorCode::kConflict, "stored pages may need the disks that are missing");
  }
  if (record.mode != wire::Mode::kRunning && !plan.precedes_thaw) {
    return make_error(ErrorCode::kConflict, "the space is frozen");
  }
  return Ok{};
}

bool is_drop_expected(const LeaderContext& context) {
  const auto can_drop = [&](const DropPlan& plan) {
    return !plan.nodes.empty() && check_droppable(context.get_record(), plan);
  };
  const std::vector<NodeId> lost_nodes = list_lost_nodes(context);
  DropPlan plan =
      plan_drop(context, list_unavailable_nodes(context), {.will_nodes_be_lost = true, .is_discard_due = true});
  for (const NodeId node : subtract_nodes(plan.nodes, lost_nodes)) {
    plan.readmitted_process_ids.emplace(node, 0);
  }
  return can_drop(plan) || (!lost_nodes.empty() && can_drop(plan_drop(context, lost_nodes, {.is_discard_due = true})));
}

RecordWriter::Mutation make_drop_mutation(const LeaderContext& context, const std::vector<NodeId>& nodes) {
  std::map<NodeId, uint64_t> process_id_by_node;
  for (const NodeId node : nodes) {
    process_id_by_node[node] = context.monitor.has_restarted(node)
                                   ? context.monitor.get_report(node).process_id
                                   : find_member(context.get_record(), node)->process_id;
  }
  return [process_id_by_node](ClusterRecord& record) -> Result<> {
    for (const auto& [node, process_id] : process_id_by_node) {
      drop_member(record, node, process_id);
    }
    // The detaches that relied on the last active node are withdrawn.
    if (list_active_nodes(record).empty()) {
      for (const NodeId leaving_node : list_leaving_nodes(record)) {
        find_member(record, leaving_node)->state = wire::MemberState::kActive;
      }
    }
    return Ok{};
  };
}

}  // namespace floe
