#include "leader/restore/restore.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/disk_state.h"
#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/capacity/link_probe_scheduler.h"
#include "leader/power/power_supervisor.h"
#include "leader/registry/unrecorded_jobs.h"
#include "leader/restore/backup_load.h"
#include "leader/restore/group_rollback.h"
#include "leader/restore/restore_check.h"
#include "power/power_summary.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr Duration kUpsStartTimeout = 5s;

/// Lets a later leader finish the restore of `record.base_cut`, and recognize a repetition of `request`.
void record_restore_request(ClusterRecord& record, const wire::RestoreRequestT& request) {
  if (request.ticket.id() != 0 && request.ticket.id() != record.restore_request_id) {
    record.requested_restore_version = record.version + 1;
  }
  add_applied_request(record, request.ticket.id());
  record.thaw_version = record.version + 1;
  record.restore_request_id = request.ticket.id();
  if (!request.keeps_base_cuts || record.mode != wire::Mode::kRestoring) {
    record.restored_cut = kNoCut;
    for (const std::string& group : list_groups(record, request.groups)) {
      record.restored_cut = std::max(record.restored_cut, get_group(record, group).base_cut);
    }
  }
  record.group_rollback_notice.clear();
  record.is_restore_paused = request.is_paused;
  record.restore_absent_nodes = request.absent_nodes;
}

CutId select_restored_cut(const ClusterRecord& record, const std::string& group, const wire::RestoreRequestT& request) {
  const GroupState state = get_group(record, group);
  if (request.keeps_base_cuts) {
    return state.base_cut;
  }
  if (!includes_group(request.groups, group)) {
    const auto choice = std::ranges::find(record.restore_choices, group, &wire::RestoreChoiceT::group);
    const bool is_chosen = choice != record.restore_choices.end() &&
                           ((*choice)->cut == kNoCut || find_cut_part(record, (*choice)->cut, group) != nullptr);
    return is_chosen ? (*choice)->cut : state.get_last_cut();
  }
  if (request.cut == kNoCut && !request.is_empty) {
    return state.get_last_cut();
  }
  return find_cut_part(record, request.cut, group) != nullptr ? request.cut : kNoCut;
}

// The last cuts of all groups fit together, but an older cut of one group may not fit those of the others.

Result<> check_job_names_distinct(const ClusterRecord& record) {
  std::map<std::string, std::string> group_by_job;
  for (const wire::StoredCutT& cut : list_base_cuts(record)) {
    for (const auto& job : cut.jobs) {
      if (job->state < wire::JobState::kDone && !group_by_job.emplace(job->name, cut.group).second) {
        return make_error(ErrorCode::kConflict, "the cuts of groups {} and {} both hold an unfinished job '{}'",
                          format_group(group_by_job.at(job->name)), format_group(cut.group), job->name);
      }
    }
  }
  return Ok{};
}

Result<> check_regions_distinct(const wire::CutRootT& root, const std::map<std::string, wire::CutRootT>& other_roots) {
  ClusterRecord others;
  for (const auto& [group, other_root] : other_roots) {
    replace_regions(others, group, other_root.regions);
  }
  for (const auto& region : root.regions) {
    FLOE_RETURN_IF_ERROR(check_region_unclaimed(others, *region));
  }
  return Ok{};
}

void begin_group_restore(ClusterRecord& record, const std::string& group, const wire::RestoreRequestT& request,
                         bool is_power_on) {
  const MutableGroupState state = find_or_add_group(record, group);
  const CutId cut = select_restored_cut(record, group, request);
  if (std::ranges::count(request.groups, group) > 0) {
    std::erase_if(record.restore_choices, [&](const auto& choice) { return choice->group == group; });
    record.restore_choices.push_back(
        std::make_unique<wire::RestoreChoiceT>(wire::RestoreChoiceT{.group = group, .cut = cut}));
  }
  const bool is_automatic = !is_power_on && request.ticket.id() == 0 && cut == state.base_cut;
  set_restored_cut(record, group, cut, is_automatic, request);
  state.is_rolling_back = false;
}

}  // namespace

wire::RestoreRequestT get_recorded_restore(const ClusterRecord& record) {
  return {.absent_nodes = record.restore_absent_nodes,
          .is_paused = record.is_restore_paused,
          .ticket = wire::OpenRequest{.id = record.restore_request_id}.make_ticket(),
          .keeps_base_cuts = true};
}

Restore::Restore(const LeaderContext& context, LeaseGranter& leases, Function<Store&()> get_store,
                 wire::RestoreRequestT request, std::shared_ptr<const LoadedCut> loaded_cut)
    : context_(context),
      leases_(leases),
      get_store_(std::move(get_store)),
      request_(std::move(request)),
      loaded_cut_(std::move(loaded_cut)) {}

// A step may wait forever for a node that a later restore has dropped, so the reply is not the coroutine's own.
Future<wire::RestoreReplyT> Restore::run(Duration known_silence, bool is_power_on, Precondition precondition) {
  run_steps(known_silence, is_power_on, precondition).then(guard([this](Result<wire::RestoreReplyT> reply) {
    reply_.set(std::move(reply));
  }));
  return reply_.get_future();
}

Future<wire::RestoreReplyT> Restore::run_steps(Duration known_silence, bool is_power_on, Precondition precondition) {
  co_await find_present_nodes(known_silence);
  for (const auto& [node, report] : reports_) {
    if (precondition == Precondition::kNoMemory && context_.get_record().mode == wire::Mode::kRunning &&
        !context_.monitor.has_restarted(node)) {
      co_return make_error(ErrorCode::kConflict,
                           "node {} has its memory, but the others lost theirs, so run `floe restore`, which discards "
                           "every write since {}",
                           node, describe_last_cuts(context_.get_record()));
    }
  }
  co_await apply_power_on_cut(precondition);
  progress_ = "waiting for the leases of lost nodes to end";
  co_await sleep_for(context_.clock, get_remaining_lease_time(is_power_on));
  if (precondition == Precondition::kReadableCut) {
    co_await check_cut();
  }
  co_await begin_generation();
  co_await publish_record();
  // Such a node lacks the record, and refuses the requests of the new generation if it answers again.
  const bool is_any_unreachable =
      !context_.monitor.select_unreachable(list_participants(context_.get_record())).empty();
  const wire::RestoreReplyT reply{.cut = context_.get_record().restored_cut,
                                  .generation = context_.get_record().generation};
  std::map<std::string, wire::CutRootT> roots;
  for (const wire::StoredCutT& cut : list_base_cuts(context_.get_record())) {
    Result<wire::CutRootT> loaded = co_await load_cut(cut, roots).as_result();
    if (!loaded && is_any_unreachable) {
      co_return make_error(ErrorCode::kUnavailable, "{}", loaded.error().message);
    }
    if (!loaded) {
      co_await fail_for_unreadable_cut(cut, loaded.error());
    }
    roots[cut.group] = *std::move(loaded);
  }
  if (!roots.empty()) {
    co_await check_other_cuts();
    co_await wait_for_ups_servers();
  }
  co_await commit(std::move(roots));
  co_await publish_record();

  progress_ = "measuring the disks and links";
  const wire::MeasureRatesRequestT measure;
  co_await context_.gather_supervised(measure);
  const wire::VerifyDrainRateRequestT verify = make_drain_rate_verification(context_, true);
  co_await context_.gather_supervised(verify);
  spdlog::info("generation {} starts from cut {}", reply.generation, reply.cut);
  count_probe<"control.restore">();
  co_return reply;
}

Future<> Restore::find_present_nodes(Duration known_silence) {
  progress_ = "contacting the nodes";
  const TimePoint start_time = context_.clock.now() - known_silence;
  context_.monitor.mark_unreachable(request_.absent_nodes);
  while (true) {
    // The commit of a detach or a join may still be in flight when the restore begins.
    std::vector<NodeId> nodes = list_attached_nodes(context_.get_record());
    std::erase_if(nodes, [this](NodeId node) {
      return node != context_.options.id && contains_node(request_.absent_nodes, node);
    });
    const uint64_t first_round = context_.monitor.get_round() + 1;
    co_await context_.monitor.poll(kAnswerTimeout);
    reports_.clear();
    std::vector<NodeId> silent_nodes;
    bool have_timed_out = true;
    for (const NodeId node : nodes) {
      if (context_.monitor.get_health(node).last_round >= first_round) {
        reports_.emplace(node, context_.monitor.get_report(node));
      } else {
        silent_nodes.push_back(node);
        const Duration silence = std::max(context_.monitor.get_silence(node), context_.clock.now() - start_time);
        have_timed_out = have_timed_out && silence >= context_.options.node_timeout;
      }
    }
    if (const Result<> no_permit = context_.halt_gate.check_no_permit(); !no_permit) {
      progress_ = no_permit.error().message;
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    const Result<> silence = check_silent_count(context_.get_record(), silent_nodes);
    const bool needs_operator = !silence;
    silence_error_ = have_timed_out && needs_operator ? silence.error().message : "";
    if (have_timed_out && !needs_operator && reports_.contains(context_.options.id)) {
      context_.monitor.mark_unreachable(silent_nodes);
      co_return Ok{};
    }
    progress_ = fmt::format("waiting for {}{}", describe_nodes(silent_nodes),
                            needs_operator ? "; name nodes that will not come back in --without" : "");
    co_await sleep_for(context_.clock, kRetryDelay);
  }
}

// `floe up --cut` gives its cut only to the nodes that it starts, and this leader may be another.
Result<> Restore::apply_power_on_cut(Precondition precondition) {
  for (const auto& [node, report] : reports_) {
    if (request_.ticket.id() != 0 || report.power_on_cut == kNoCut) {
      continue;
    }
    if (const auto cut = select_cut_parts(context_.get_record(), report.power_on_cut)) {
      request_.cut = report.power_on_cut;
      request_.keeps_base_cuts = false;
      request_.groups.clear();
      if (!select_parts_to_restore(context_.get_record(), request_.cut)) {  // The other groups keep their last cuts.
        std::ranges::transform(*cut, std::back_inserter(request_.groups), &wire::StoredCutT::group);
      }
    } else if (precondition == Precondition::kNoMemory) {
      // Not kNotFound, after which the leader restores the last cut.
      return Error{ErrorCode::kInvalidArgument, cut.error().message};
    }
  }
  return Ok{};
}

Duration Restore::get_remaining_lease_time(bool is_power_on) const {
  // The nodes of an earlier release gave their clients no lock, by which a later process could detect them.
  const bool can_detect_clients = is_power_on && context_.get_record().node_timeout_seconds > 0;
  Duration remaining_time{};
  for (const NodeId node : list_participants(context_.get_record())) {
    if (!reports_.contains(node) ||
        (context_.monitor.has_restarted(node) && (!can_detect_clients || reports_.at(node).has_orphaned_clients))) {
      remaining_time = std::max(remaining_time, leases_.get_remaining_time(node));
    }
  }
  return remaining_time;
}

// The dry run may have seen other nodes, or an earlier cut. Now the generation's leader is gone, so the cuts are final.
Future<> Restore::check_cut() {
  co_await context_.writer.wait_for_queued_updates();
  if (context_.get_record().mode == wire::Mode::kRestoring) {
    co_return Ok{};  // An earlier attempt has discarded the live space.
  }
  const std::vector<wire::StoredCutT> parts = co_await select_parts_to_restore(context_.get_record(), request_.cut);
  progress_ = fmt::format("checking cut {}", parts.back().id);
  std::vector<NodeId> absent_nodes = request_.absent_nodes;
  std::ranges::copy_if(list_attached_nodes(context_.get_record()), std::back_inserter(absent_nodes),
                       [this](NodeId node) { return !reports_.contains(node); });
  co_return co_await check_parts_restorable(*this, context_, get_store_(), parts, absent_nodes, VerifyDepth::kIndexes);
}

Future<> Restore::begin_generation() {
  progress_ = "starting a generation";
  return context_.writer.update(
      [reports = reports_, request = request_, cut = loaded_cut_](ClusterRecord& record) -> Result<> {
        if (cut && !is_request_recorded(record, request.ticket.id())) {
          FLOE_RETURN_IF_ERROR(add_loaded_cut(record, *cut));
        }
        FLOE_RETURN_IF_ERROR(check_group_selection(record, request));
        // The other groups may have new writes.
        if (!request.groups.empty() && request.ticket.id() != 0 && record.mode != wire::Mode::kRestoring) {
          return make_overtaken_error("another restore completed");
        }
        upgrade_disk_states(record);
        const bool is_power_on = std::ranges::none_of(record.members, [&](const auto& member) {
          return reports.contains(member->id) && reports.at(member->id).process_id == member->process_id;
        });
        for (const std::string& group : list_groups(record)) {
          begin_group_restore(record, group, request, is_power_on);
        }
        if (!request.groups.empty()) {
          FLOE_RETURN_IF_ERROR(check_job_names_distinct(record));
        }
        for (const auto& member : record.members) {
          if (member->state == wire::MemberState::kDetached) {
            continue;
          }
          const auto report = reports.find(member->id);
          member->state = wire::MemberState::kActive;

          if (report == reports.end()) {
            member->dropped_process_id = std::max(std::exchange(member->process_id, 0), member->dropped_process_id);
          } else {
            member->process_id = report->second.process_id;
            member->dropped_process_id = 0;
            member->is_battery = report->second.is_battery;
            member->rack = report->second.rack;
            member->address = report->second.is_reconfigured ? report->second.address : member->address;
            record.epoch = std::max(record.epoch, report->second.highest_epoch);
          }
        }
        ++record.generation;
        record.epoch += kEpochGap;
        record_restore_request(record, request);
        record.mode = wire::Mode::kRestoring;
        record.preparing_cut = kNoCut;
        record.directory_epoch = 0;
        record.is_alarmed = record.is_reassigning = false;
        record.exiting_process_id = 0;
        record.departing_nodes.clear();
        record.dropping_nodes.clear();
        record.regions.clear();
        record.exports.clear();

        record.homes = list_infrastructure_nodes(record);
        reset_job_locations(record, {}, record.homes, false);
        if (record.cuts.empty()) {
          wire::PlacementMapT empty_map;
          empty_map.version = record.placement ? record.placement->version : 0;
          const PlacementGoal goal = make_placement_goal(record, list_holders(record));
          record.placement = std::make_unique<wire::PlacementMapT>(plan_placement(empty_map, goal));
        }
        return Ok{};
      });
}

// A cluster of three nodes or fewer needs the seal of each, so the death of one must end the attempt.
Future<> Restore::publish_record() { return context_.supervise(context_.broadcaster.publish()); }

std::vector<NodeId> Restore::list_lost_disks() const {
  const ClusterRecord& record = context_.get_record();
  return list_members(record, [&](const wire::MemberT& member) {
    const auto report = reports_.find(member.id);
    return !record.cuts.empty() && depends_on_node(*record.placement, member.id) &&
           (report == reports_.end() || report->second.disk_id != member.disk_id);
  });
}

Future<wire::CutRootT> Restore::load_cut(wire::StoredCutT cut,
                                         const std::map<std::string, wire::CutRootT>& other_roots) {
  // Pages load on demand, so their absence must be ruled out now.
  progress_ = fmt::format("checking cut {}", cut.id);
  const std::vector<NodeId> lost_disks = list_lost_disks();
  const VerifyDepth depth = lost_disks.empty() ? VerifyDepth::kIndexes : choose_verify_depth(context_, lost_disks);
  Future<wire::VerifyReplyT> verification = verify_cut(*this, context_, get_store_(), cut, depth);
  const wire::VerifyReplyT verdict = co_await std::move(verification);
  if (!verdict.is_restorable) {
    co_return make_error(ErrorCode::kDataLoss, "{}", describe_unreadable_cut(verdict, lost_disks));
  }

  progress_ = fmt::format("loading cut {}", cut.id);
  wire::CutRootT root = co_await read_cut_root(get_store_(), *cut.root);
  if (!context_.get_record().restore_choices.empty()) {
    co_await check_regions_distinct(root, other_roots);
  }
  std::map<NodeId, wire::LoadManifestsRequestT> requests;
  assign_manifests(root, list_participants(context_.get_record()), requests);
  for (auto& [node, request] : requests) {
    request.is_paused = get_group(context_.get_record(), cut.group).is_paused();
  }
  co_await context_.supervise(context_.broadcaster.call_each(requests, kForever));

  const wire::CheckOwnershipRequestT check;
  const auto summaries = co_await context_.gather_supervised<wire::OwnershipSummaryT>(check);
  const uint64_t page_count = co_await check_single_ownership(summaries);
  uint64_t previous_page_count = 0;
  for (const auto& [group, other_root] : other_roots) {
    previous_page_count += other_root.page_count;
  }
  if (page_count != previous_page_count + root.page_count) {
    co_return make_error(ErrorCode::kDataLoss, "{} pages have an owner, but the cut has {}",
                         page_count - previous_page_count, root.page_count);
  }
  co_return std::move(root);
}

// The commit gives up the lost disks, although they may be only late or unmounted. That is for the operator to decide.
Future<> Restore::check_other_cuts() {
  const ClusterRecord record = context_.get_record();
  const std::vector<NodeId> lost_disks = list_lost_disks();
  const bool has_older_cut = std::ranges::any_of(list_groups(record), [&](const std::string& group) {
    return get_group(record, group).base_cut != get_group(record, group).get_last_cut();
  });
  if (request_.ticket.id() != 0 || has_older_cut || subtract_nodes(lost_disks, request_.absent_nodes).empty() ||
      predict_redundancy(*record.placement, lost_disks) >= 0) {
    co_return Ok{};
  }
  for (const auto& cut : record.cuts) {
    const wire::VerifyReplyT verdict = co_await verify_cut(*this, context_, get_store_(), *cut, VerifyDepth::kIndexes);
    if (!verdict.is_restorable) {
      co_return make_error(ErrorCode::kDataLoss,
                           "the retained cut {} would be lost: {}; mount the disks, or restore {}, which is whole",
                           cut->id, describe_unreadable_cut(verdict, lost_disks), describe_last_cuts(record));
    }
  }
  co_return Ok{};
}

Future<std::vector<NodeId>> Restore::readmit_former_holders() {
  std::vector<NodeId> nodes = co_await find_former_holders(*this, context_, request_.absent_nodes);
  RecordWriter::Mutation attach = [nodes](ClusterRecord& record) -> Result<> {
    for (const NodeId node : nodes) {
      count_probe<"control.former_holder_readmitted">();
      wire::MemberT& member = *find_member(record, node);
      member.state = wire::MemberState::kActive;
      member.process_id = member.dropped_process_id = 0;
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(attach));
  co_return std::move(nodes);
}

Future<> Restore::fail_for_unreadable_cut(wire::StoredCutT cut, Error cause) {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  const bool has_node_failed =
      !context_.monitor.select_unreachable(nodes).empty() || !context_.monitor.select_restarted(nodes).empty();
  // A node that was paused while the generation began refuses requests until it has caught up.
  if (has_node_failed || cause.code == ErrorCode::kUnavailable) {
    co_return make_error(ErrorCode::kUnavailable, "{}", cause.message);
  }
  const std::vector<NodeId> readmitted_nodes = co_await readmit_former_holders();
  if (!readmitted_nodes.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "cut {} needs the disks of {}, which had been dropped", cut.id,
                         describe_nodes(readmitted_nodes));
  }
  co_return co_await report_unreadable_cut(*this, context_, get_store_(), cut, cause.message, std::vector<NodeId>());
}

Future<> Restore::wait_for_ups_servers() {
  const ClusterRecord& record = context_.get_record();
  const auto has_running_job = [](const wire::StoredCutT& cut) {
    return std::ranges::count(cut.jobs, wire::JobState::kRunning, &wire::JobSummaryT::state) > 0;
  };
  if (!record.is_power_freeze || request_.is_paused || request_.ticket.id() != 0 ||
      std::ranges::none_of(list_base_cuts(record), has_running_job)) {
    co_return Ok{};
  }
  for (const TimePoint deadline = context_.clock.now() + kUpsStartTimeout; context_.clock.now() < deadline;) {
    const wire::PowerSummaryT summary = summarize_power(context_);
    const auto unread = std::ranges::find(summary.ups, std::string(), &wire::UpsReportT::status);
    if (unread == summary.ups.end() || find_outage(summary, false) != nullptr) {
      // As after any outage, the jobs wait until a battery that Floe can only estimate could carry another freeze.
      may_outage_continue_ = std::ranges::any_of(
          summary.ups, [](const auto& ups) { return ups->drained_fraction > 0 && !ups->is_recovered; });
      co_return Ok{};
    }
    progress_ = fmt::format("waiting for {} to tell whether the outage has ended", (*unread)->url);
    co_await context_.monitor.wait_for_reports();
  }
  may_outage_continue_ = true;
  co_return Ok{};
}

Future<> Restore::commit(std::map<std::string, wire::CutRootT> roots) {
  return context_.writer.update([reports = reports_, lost_disks = list_lost_disks(),
                                 node_timeout_seconds = to_seconds(context_.options.node_timeout),
                                 is_outage =
                                     may_outage_continue_ || find_outage(summarize_power(context_), false) != nullptr,
                                 roots = std::move(roots)](ClusterRecord& record) mutable -> Result<> {
    for (const auto& member : record.members) {
      if (const auto report = reports.find(member->id); report != reports.end()) {
        if (std::exchange(member->disk_id, report->second.disk_id) != report->second.disk_id) {
          member->disk_suspect_version = 0;  // The map marks its slots as lost instead.
        }
        member->disk_size_bytes = report->second.disk_size_bytes;
      } else {
        member->state = wire::MemberState::kDetached;
      }
    }
    *record.placement =
        plan_placement(*record.placement, make_placement_goal(record, list_holders(record), lost_disks));
    for (const std::string& group : list_groups(record)) {
      replace_regions(record, group, roots[group].regions);
      find_or_add_group(record, group).previous_base_cut = kNoCut;
    }
    record.restore_choices.clear();
    add_unrecorded_jobs(record, roots[kDefaultGroup].format_version);
    record.mode = wire::Mode::kRunning;
    if (is_outage) {  // The freeze could interrupt a step, so none begins.
      set_alarmed(record, true);
      record.is_power_freeze = true;
    }
    // Only the loading of a cut proves that every participant has left the previous generation, and so its lease.
    record.node_timeout_seconds = std::max(node_timeout_seconds, record.cuts.empty() ? record.node_timeout_seconds : 0);
    return Ok{};
  });
}

}  // namespace floe
