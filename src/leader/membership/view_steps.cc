#include "leader/membership/view_steps.h"

#include <ranges>

#include "control/cut_format.h"
#include "control/job_locations.h"
#include "leader/cuts/export_leases.h"
#include "leader/restore/cut_reader.h"
#include "store/placement.h"
#include "wire/job_standby.fbs.h"

namespace floe {
namespace {

/// Has `nodes` adopt those pages of the root `blob` that are in live regions of `groups` and have no owner.
Future<> adopt_unowned(const AsyncScope& /*scope*/, const LeaderContext& context, Store& store,
                       std::vector<NodeId> nodes, wire::BlobT blob, GroupScope groups,
                       wire::AdoptUnownedRequestT common) {
  const wire::CutRootT root = co_await read_cut_root(store, std::move(blob));
  for (const auto& region : root.regions) {
    if (const wire::RegionT* live = find_region(context.get_record().regions, region->name);
        live != nullptr && includes_group(groups, live->group) && live->creation_id == region->creation_id &&
        live->first_page == region->first_page) {
      common.regions.push_back(std::make_unique<wire::RegionT>(*region));
    }
  }
  std::map<NodeId, wire::AdoptUnownedRequestT> requests;
  for (const auto& manifest : root.manifests) {
    requests.emplace(select_manifest_reader(*manifest, nodes), common);
  }
  assign_manifests(root, nodes, requests);
  co_await context.broadcaster.call_each(requests, kForever);
  co_return Ok{};
}

/// A lost node may have adopted the pages of any manifest. The first adoption of a page counts.
Future<> adopt_stored_pages(const AsyncScope& scope, const LeaderContext& context, Store& store,
                            std::vector<NodeId> nodes, ClusterRecord record) {
  const std::vector<std::string> groups =
      record.dropping_nodes.empty() ? list_rolling_back_groups(record) : list_groups(record);
  wire::AdoptUnownedRequestT common;
  common.epoch = record.epoch;
  common.rollback_version = record.rollback_version;
  for (size_t index = record.published_roots.size(); index-- > 0;) {
    GroupScope published_groups = groups;
    std::erase_if(published_groups,
                  [&](const std::string& group) { return index < get_group(record, group).obsolete_root_count; });
    if (!published_groups.empty()) {
      co_await adopt_unowned(scope, context, store, nodes, *record.published_roots[index], published_groups, common);
    }
  }
  for (const std::string& group : groups) {
    if (const wire::StoredCutT* cut = find_base_cut(record, group)) {
      common.job_names = list_orphaned_jobs(record, group);
      common.is_paused = get_group(record, group).is_paused();
      common.group = group;
      common.rollback_version = get_group(record, group).rollback_version;
      co_await adopt_unowned(scope, context, store, nodes, *cut->root, GroupScope(), common);
    }
  }
  co_return Ok{};
}

/// The nodes have deleted the pages of the live regions of `groups`, which the regions of their base cuts now replace.
Future<> restore_regions(const AsyncScope& /*scope*/, const LeaderContext& context, Store& store,
                         std::vector<std::string> groups) {
  std::map<std::string, wire::CutRootT> roots;
  for (const std::string& group : groups) {
    wire::CutRootT& root = roots[group];
    if (const wire::StoredCutT* cut = find_base_cut(context.get_record(), group)) {
      root = co_await read_cut_root(store, *cut->root);
    }
  }
  RecordWriter::Mutation replace =
      [roots = std::move(roots),
       version = get_group(context.get_record(), groups.front()).rollback_version](ClusterRecord& record) -> Result<> {
    for (const auto& [group, root] : roots) {
      if (const GroupState state = get_group(record, group);
          !state.is_rolling_back || state.rollback_version != version) {
        return make_error(ErrorCode::kConflict, "the rollback of group {} has begun again", format_group(group));
      }
      replace_regions(record, group, root.regions);
    }
    return Ok{};
  };
  co_return co_await context.writer.update(std::move(replace));
}

/// Has the standbys that `record` has made homes continue their jobs.
Future<std::vector<Ok>> resume_job_copies(const LeaderContext& context, const ClusterRecord& record) {
  std::map<NodeId, wire::ResumeJobCopiesRequestT> requests;
  for (const auto& location : record.job_locations) {
    if (location->standby == location->home) {
      requests[location->home].names.push_back(location->name);
    }
  }
  return context.broadcaster.call_each(requests, kForever);
}

/// The next homes have adopted the pages of `former_owners`.
void pass_on_published_pages(ClusterRecord& record, const std::vector<NodeId>& former_owners) {
  for (const std::string& group : list_groups(record)) {
    if (subtract_nodes(former_owners, get_group(record, group).published_nodes) != former_owners) {
      for (const NodeId home : record.next_homes) {
        add_published_node(record, group, home);
      }
    }
  }
}

}  // namespace

Result<> open_planned_view(ClusterRecord& record, const std::vector<NodeId>& departing_nodes, uint64_t ready_version) {
  if (!std::ranges::includes(list_leaving_nodes(record), departing_nodes)) {
    return make_error(ErrorCode::kConflict, "a detach was withdrawn");
  }
  for (const NodeId node : departing_nodes) {
    if (has_changed_since_base_cut(record, node)) {
      return make_error(ErrorCode::kUnavailable, "node {} could not store the locations of its pages", node);
    }
  }
  record.is_reassigning = true;
  record.reassignment_version = ready_version;
  record.departing_nodes = departing_nodes;
  record.next_homes = list_infrastructure_nodes(record);
  ++record.epoch;
  return Ok{};
}

Result<> open_view_without(ClusterRecord& record, const DropPlan& plan) {
  const std::vector<NodeId> survivors = subtract_nodes(list_participants(record), plan.nodes);
  if (survivors.size() + plan.nodes.size() != list_participants(record).size()) {
    return make_error(ErrorCode::kConflict, "a node has meanwhile been dropped as a reader");
  }
  FLOE_RETURN_IF_ERROR(check_droppable(record, plan));
  if (const Result<> check = plan.requested ? check_requested_rollback(record, *plan.requested) : Ok{}; !check) {
    plan.requested->error = check.error();
    return check;
  }
  const std::vector<std::string> changed_groups =
      list_changed_groups(record, subtract_nodes(plan.nodes, record.dropping_nodes));
  // Homes are only ever removed, so a page that an earlier attempt gave to a surviving home keeps that home.
  record.next_homes = subtract_nodes(record.is_reassigning ? record.next_homes : record.homes, plan.nodes);
  record.departing_nodes = subtract_nodes(record.departing_nodes, plan.nodes);
  if (record.next_homes.empty()) {
    record.next_homes = survivors;
    record.departing_nodes.clear();
  }
  record.is_reassigning = true;
  record.dropping_nodes = plan.nodes;
  open_rollbacks(record, changed_groups, plan.requested.get());
  remove_lost_hosts(record, plan.nodes);
  orphan_jobs(record, plan.nodes, record.next_homes);
  for (const NodeId node : plan.list_removed_nodes()) {
    find_member(record, node)->readmission_epoch = 0;
  }
  for (const auto& [node, process_id] : plan.readmitted_process_ids) {
    wire::MemberT& member = *find_member(record, node);
    member.process_id = process_id;
    member.state = wire::MemberState::kActive;  // A detach applies to one process.
    member.readmission_epoch = ++record.epoch;
  }
  ++record.epoch;
  return Ok{};
}

Result<> withdraw_view(ClusterRecord& record) {
  record.is_reassigning = false;
  record.departing_nodes.clear();
  record.next_homes.clear();
  return Ok{};
}

RecordWriter::Mutation make_closing_mutation(const LeaderContext& context, std::vector<NodeId> removed_nodes,
                                             Epoch directory_epoch) {
  return [removed_nodes, directory_epoch,
          drop = make_drop_mutation(context, removed_nodes)](ClusterRecord& record) mutable -> Result<> {
    const std::vector<NodeId> lost_nodes = std::exchange(record.dropping_nodes, {});
    FLOE_RETURN_IF_ERROR(drop(record));
    for (const NodeId node : lost_nodes) {
      orphan_export_leases(record, node);
    }
    for (const NodeId node : record.departing_nodes) {
      wire::MemberT& member = *find_member(record, node);
      // A node that was withdrawn, and began to leave again, during the view change may have been given tasks.
      if (member.state == wire::MemberState::kLeaving && member.leave_version <= record.reassignment_version &&
          !is_holder_or_controller(record, node) && !is_used_by_jobs(record, node)) {
        member.state = wire::MemberState::kDetached;
        orphan_export_leases(record, node);
      }
    }
    pass_on_published_pages(record, lost_nodes);
    pass_on_published_pages(record, record.departing_nodes);
    close_rollbacks(record);
    record.homes = record.next_homes;
    record.directory_epoch = directory_epoch;
    clear_orphaned_jobs(record);
    if (!lost_nodes.empty()) {
      *record.placement =
          plan_placement(*record.placement, make_placement_goal(record, list_holders(record), removed_nodes));
    }
    return withdraw_view(record);
  };
}

Future<> rebuild_directory(const AsyncScope& scope, const LeaderContext& context, StopController& stops, Store& store,
                           std::vector<NodeId> nodes) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the record changes across the suspensions.
  const ClusterRecord record = context.get_record();
  co_await context.broadcaster.sync_record(nodes, kForever);
  const std::vector<std::string> rolled_back_groups = list_rolling_back_groups(record);
  if (!rolled_back_groups.empty()) {
    const wire::EndGroupsRequestT end{
        .rollback_version = get_group(record, rolled_back_groups.front()).rollback_version, .nodes = nodes};
    co_await context.broadcaster.gather(nodes, end, kForever);
    // The ended tasks may have changed files in the epoch of the stop, and the rollback of those must follow them.
    if (stops.get_directive()->epoch < context.get_record().epoch) {
      stops.stop(nodes, StopLevel::kAllStopped, kMaxStopTime, true).detach();
    }
  }
  wire::SuspendTransfersRequestT suspend;
  suspend.directive = stops.get_directive();
  suspend.epoch = record.epoch;
  suspend.nodes = nodes;
  co_await context.broadcaster.gather(nodes, suspend, kForever);
  const wire::ResetDirectoryRequestT reset{.epoch = record.epoch, .homes = record.next_homes};
  co_await context.broadcaster.gather(nodes, reset, kForever);
  if (!rolled_back_groups.empty()) {
    co_await restore_regions(scope, context, store, rolled_back_groups);
    co_await context.broadcaster.sync_record(nodes, kForever);
  }
  const wire::RegisterPagesRequestT register_pages{.epoch = record.epoch};
  co_await context.broadcaster.gather(subtract_nodes(nodes, record.departing_nodes), register_pages, kForever);
  co_await resume_job_copies(context, record);
  co_return co_await adopt_stored_pages(scope, context, store, nodes, record);
}

Future<> hand_over_pages(const AsyncScope& /*scope*/, const LeaderContext& context, const StopController& stops,
                         std::vector<NodeId> nodes, Epoch directory_epoch) {
  const wire::ReassignRequestT request{.epoch = stops.get_directive()->epoch,
                                       .directory_epoch = directory_epoch,
                                       .homes = context.get_record().next_homes,
                                       .departing_nodes = context.get_record().departing_nodes};
  // A reset has already given the other nodes their homes and entries.
  const bool is_rebuilt = directory_epoch != context.get_record().directory_epoch;
  const std::vector<NodeId> senders = is_rebuilt ? request.departing_nodes : nodes;
  co_await context.broadcaster.gather(senders, request, kForever);
  const wire::CheckOwnershipRequestT check;
  const auto summaries = co_await context.broadcaster.gather<wire::OwnershipSummaryT>(nodes, check, kForever);
  co_await check_single_ownership(summaries);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (contains_node(request.departing_nodes, nodes[index]) && summaries[index] != wire::OwnershipSummaryT()) {
      co_return make_error(ErrorCode::kUnavailable, "node {} still has pages or directory entries", nodes[index]);
    }
  }
  co_return Ok{};
}

}  // namespace floe
