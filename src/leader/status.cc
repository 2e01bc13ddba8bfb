#include "leader/status.h"

#include <map>
#include <ranges>

#include "base/hash.h"
#include "base/pages.h"
#include "control/disk_state.h"
#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/capacity/flush_calibration.h"
#include "leader/capacity/throttle.h"
#include "leader/cuts/retention.h"
#include "leader/cuts/unsynced_files.h"
#include "leader/disks/disk_health.h"
#include "leader/disks/holder_disks.h"
#include "leader/disks/returned_disks.h"
#include "leader/power/power_supervisor.h"
#include "leader/restore/cut_reader.h"
#include "store/layout.h"
#include "store/placement.h"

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

int get_cut_redundancy(int redundancy, uint32_t volatile_disk_count) {
  return redundancy < 0 ? redundancy : std::max(0, redundancy - static_cast<int>(volatile_disk_count));
}

/// The last cut of each group, in order of id.
using LastCuts = std::vector<const wire::StoredCutT*>;

wire::CutHealthT describe_cut_health(const ClusterRecord& record, const LastCuts& cuts) {
  const uint32_t nonlocal_disk_count =
      std::ranges::max(cuts, {}, &wire::StoredCutT::nonlocal_disk_count)->nonlocal_disk_count;
  wire::CutHealthT health;
  health.redundancy = health.redundancy_with_silent_nodes =
      get_cut_redundancy(predict_redundancy(*record.placement, list_unreliable_disks(record)), nonlocal_disk_count);
  health.target_redundancy =
      std::min<int>(store::kMaxParityCount, static_cast<int>(list_infrastructure_nodes(record).size()) - 1);
  if (std::ranges::any_of(list_pending_migrations(*record.placement), &PendingMigration::is_rebuild)) {
    health.rebuilt_fraction = 0;
  }
  for (const wire::StoredCutT* cut : cuts) {
    for (const auto& job : cut->jobs) {
      if (job->state == wire::JobState::kInterrupted) {
        health.interrupted_jobs.push_back(job->name);
      } else if (job->is_save_behind) {
        health.earlier_save_jobs.push_back(job->name);
      }
    }
  }
  return health;
}

std::vector<NodeId> list_faulty_or_silent_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_faulty_disks(context);
  std::ranges::copy_if(list_attached_nodes(context.get_record()), std::back_inserter(nodes),
                       [&](NodeId node) { return !context.monitor.is_answering(node); });
  return nodes;
}

void add_disk_reports(const LeaderContext& context, const LastCuts& cuts, wire::CutHealthT& health) {
  MigrationProgress progress;
  for (const NodeId node : list_attached_nodes(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    progress.stripe_count += report.migration_stripe_count;
    progress.done_count += report.migrated_stripe_count;
  }
  uint32_t volatile_disk_count = 0;
  for (const wire::StoredCutT* cut : cuts) {
    volatile_disk_count = std::max(volatile_disk_count, count_volatile_disks(context, *cut));
  }
  health.redundancy = get_cut_redundancy(predict_verified_redundancy(context, list_faulty_or_silent_disks(context)),
                                         volatile_disk_count);
  health.redundancy_with_silent_nodes =
      get_cut_redundancy(predict_verified_redundancy(context, list_faulty_disks(context)), volatile_disk_count);
  if (health.rebuilt_fraction >= 0 && progress.stripe_count > 0) {
    health.rebuilt_fraction = static_cast<double>(progress.done_count) / static_cast<double>(progress.stripe_count);
  }
}

/// The time to read every page that its owner lacks in memory. It is taken to be that of writing them.
Duration predict_reload_time(const LeaderContext& context) {
  PageCounts page_counts;
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    page_counts[node] = report.owned_count - std::min(report.resident_count, report.owned_count);
  }
  return predict_flush_time_of(context, page_counts) - predict_fixed_flush_time(context);
}

bool are_files_synced(const LeaderContext& context, const wire::StoredCutT& cut) {
  return cut.generation == context.get_record().generation &&
         std::ranges::all_of(cut.unsynced_file_nodes, [&](NodeId node) {
           return context.monitor.get_report(node).file_sync_epoch >= cut.epoch;
         });
}

/// Returns the group in which `request` asks for the last cut: that of the live region, or else that whose last cut
/// holds the deleted one.
std::optional<std::string> find_requested_group(const ClusterRecord& record, const wire::ListCutsRequestT& request) {
  if (request.region.empty()) {
    return request.groups.empty() ? std::nullopt : std::optional(request.groups.front());
  }
  if (const wire::RegionT* region = find_region(record.regions, request.region)) {
    return region->group;
  }
  for (const std::string& group : list_groups(record)) {
    const std::vector<wire::DeletedRegion>& regions = get_group(record, group).deleted_regions;
    if (std::ranges::count(regions, hash_bytes(request.region), &wire::DeletedRegion::name_hash) > 0) {
      return group;
    }
  }
  return std::nullopt;
}

}  // namespace

wire::StatusReplyT describe_record(const ClusterRecord& record, const NodeOptions& options) {
  wire::StatusReplyT status;
  status.state = record.mode == wire::Mode::kFrozen ? wire::ClusterState::kFrozen : wire::ClusterState::kRunning;
  status.generation = record.generation;
  status.revocation_list = record.revocation_list;
  status.deadline_seconds = to_seconds(options.deadline);
  for (const auto& member : record.members) {
    status.nodes.push_back(std::make_unique<wire::NodeStatusT>(
        wire::NodeStatusT{.id = member->id,
                          .state = get_node_state(member->state),
                          .address = member->address,
                          .is_controller = contains_node(record.controllers, member->id),
                          .is_dropped = get_member_status(*member) == MemberStatus::kDropped ||
                                        (is_dropped(*member) && is_awaiting_rebuild(record, *member)),
                          .is_disk_needed = is_awaiting_rebuild(record, *member)}));
  }
  for (const std::string& group : list_groups(record)) {
    status.groups.push_back(std::make_unique<wire::GroupStatusT>(
        wire::GroupStatusT{.name = group, .last_cut = get_group(record, group).get_last_cut()}));
  }
  status.unsaved_groups = list_unsaved_groups(record);
  if (const LastCuts cuts = list_cut_parts(record, kNoCut); !cuts.empty()) {
    status.last_cut = cuts.back()->id;
    status.cut_health = std::make_unique<wire::CutHealthT>(describe_cut_health(record, cuts));
    for (const wire::StoredCutT* cut : cuts) {
      add_paths(cut->unsynced_files, status.unsynced_files);
    }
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
    if (!context.monitor.is_answering(node->id) || context.monitor.has_restarted(node->id)) {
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
    node->disk_problem = report.disk_problem;
    node->disk_failure = report.disk_failure;
    node->task_count = report.task_count;
    node->page_wait_seconds = report.page_wait_seconds;
    node->battery_charge = report.power ? report.power->battery_charge : -1;
    status.dirty_bytes += node->dirty_bytes;
    status.write_stall_seconds += report.stall_seconds;
  }
  if (const LastCuts cuts = list_cut_parts(context.get_record(), kNoCut); !cuts.empty()) {
    add_disk_reports(context, cuts, *status.cut_health);
    status.unsynced_files.clear();
    for (const wire::StoredCutT* cut : cuts) {
      add_paths(are_files_synced(context, *cut) ? cut->failed_files : cut->unsynced_files, status.unsynced_files);
      add_unflushed_files(*cut, status.unsynced_files);
    }
  }
  if (context.get_record().mode == wire::Mode::kRunning) {
    status.predicted_freeze_seconds = to_seconds(predict_freeze_time(context, added_credit));
    status.expected_freeze_seconds = to_seconds(estimate_freeze_time(context));
    status.predicted_degraded_freeze_seconds = to_seconds(predict_degraded_freeze_time(context, added_credit));
    status.throttle = find_throttle(context);
    status.space_risk = describe_space_risk(context);
  }
}

void add_stop_times(const LeaderContext& context, wire::StatusReplyT& status) {
  if (context.get_record().mode != wire::Mode::kRunning) {
    return;
  }
  double added_seconds = 0;
  for (const auto& job : status.jobs) {
    added_seconds = std::max(added_seconds, job->exit_seconds);
  }
  if (std::ranges::any_of(status.jobs, &wire::JobSummaryT::may_reload_in_step)) {
    added_seconds += to_seconds(predict_reload_time(context));
  }
  status.predicted_freeze_seconds += added_seconds;
  status.predicted_degraded_freeze_seconds += added_seconds;
  const Duration deadline = get_cluster_deadline(context);
  const Duration total_time = deadline - get_report_margin(deadline);
  status.may_cut_mid_step =
      predict_boundary_wait(context) + from_seconds(added_seconds) + get_freeze_reserve(context, total_time) >
      total_time;
}

void add_missing_jobs(const ClusterRecord& record, const Monitor::Jobs& reported_jobs, wire::StatusReplyT& status) {
  std::map<std::string, wire::JobSummaryT> job_by_name;
  for (const auto& job : status.jobs) {
    job_by_name.try_emplace(job->name, *job);
  }
  for (const auto& job : reported_jobs) {
    job_by_name.try_emplace(job->name, *job);
  }
  const LastCuts cuts = list_cut_parts(record, kNoCut);
  for (const wire::StoredCutT* cut : std::views::reverse(cuts)) {
    for (const auto& job : cut->jobs) {
      if (const wire::JobLocationT* location = find_job_location(record, job->name);
          location != nullptr && location->job_id != job->id) {
        continue;  // Another job has taken its name.
      }
      const auto [entry, is_added] = job_by_name.try_emplace(job->name, *job);
      if (is_added && job->is_interrupted_by_cut && cut->generation == record.generation) {
        entry->second.state = wire::JobState::kRunning;
        entry->second.reason.clear();
      }
    }
  }
  status.jobs.clear();
  for (const auto& location : record.job_locations) {
    const std::optional<RecordedJobState> change = find_changed_job_state(record, location->group, location->job_id);
    const wire::JobSummaryT unreported_job{.id = location->job_id,
                                           .name = location->name,
                                           .state = change ? change->state : wire::JobState::kRunning,
                                           .task_count = location->task_count,
                                           .group = location->group};
    job_by_name.try_emplace(location->name, unreported_job);
  }
  for (auto& [name, job] : job_by_name) {
    status.jobs.push_back(std::make_unique<wire::JobSummaryT>(std::move(job)));
  }
}

void limit_redundancy(const LeaderContext& context, wire::CutReplyT& reply) {
  if (const wire::StoredCutT* cut = find_cut(context.get_record(), reply.cut)) {
    const int redundancy =
        get_cut_redundancy(predict_verified_redundancy(context, list_faulty_or_silent_disks(context)),
                           count_volatile_disks(context, *cut));
    reply.redundancy = std::min<uint32_t>(reply.redundancy, std::max(redundancy, 0));
  }
}

wire::ListCutsReplyT list_cuts(const ClusterRecord& record, const wire::ListCutsRequestT& request, CutId pending_cut) {
  wire::ListCutsReplyT reply;
  reply.pending_cut = pending_cut;
  if (const std::optional<std::string> group = find_requested_group(record, request)) {
    reply.last_cut = get_group(record, *group).get_last_cut();
    return reply;
  }
  std::map<std::string, std::set<CutId>> history_by_group;
  for (const auto& [group, cut] : list_last_cuts(record)) {
    reply.last_cut = std::max(reply.last_cut, cut);
    history_by_group[group] = list_cut_history(record, cut, group);
  }
  for (const auto& part : record.cuts) {
    if (reply.cuts.empty() || reply.cuts.back()->id != part->id) {
      wire::CutSummaryT& cut = *reply.cuts.emplace_back(std::make_unique<wire::CutSummaryT>());
      cut.id = part->id;
      cut.kind = part->is_freeze ? wire::CutKind::kFreeze : wire::CutKind::kCheckpoint;
      cut.generation = part->generation;
      cut.is_pinned = part->is_pinned;
      cut.is_partial = part->is_partial;
      cut.cause = part->cause;
      cut.unix_seconds = part->unix_seconds;
      cut.is_abandoned = true;
    }
    wire::CutSummaryT& cut = *reply.cuts.back();
    if (history_by_group[part->group].contains(cut.id)) {
      cut.is_abandoned = false;
    } else {
      cut.abandoned_groups.push_back(part->group);
    }
    cut.stored_bytes += part->stored_bytes;
    cut.groups.push_back(part->group);
    for (const auto& job : part->jobs) {
      cut.jobs.push_back(std::make_unique<wire::JobSummaryT>(*job));
    }
  }
  return reply;
}

}  // namespace floe
