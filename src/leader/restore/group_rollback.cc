#include "leader/restore/group_rollback.h"

#include <algorithm>

#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "leader/request_gate.h"

namespace floe {
namespace {

CutId select_rollback_cut(const ClusterRecord& record, const std::string& group, const RequestedRollback* requested) {
  const bool is_named = requested != nullptr && (requested->request.cut != kNoCut || requested->request.is_empty) &&
                        includes_group(requested->request.groups, group);
  return is_named ? requested->request.cut : get_group(record, group).base_cut;
}

Result<> check_job_names_free(const ClusterRecord& record, const wire::StoredCutT& part) {
  for (const auto& job : part.jobs) {
    if (job->state >= wire::JobState::kDone) {
      continue;
    }
    if (const wire::JobLocationT* location = find_job_location(record, job->name);
        location != nullptr && location->group != part.group) {
      return make_error(ErrorCode::kConflict, "cut {} holds job '{}', whose name now belongs to group {}", part.id,
                        job->name, format_group(location->group));
    }
    FLOE_RETURN_IF_ERROR(check_job_name_unclaimed(record, job->name, part.group));
  }
  return Ok{};
}

}  // namespace

bool can_roll_back_automatically(const ClusterRecord& record, const std::string& group) {
  return !is_after_base_cut(record, group, get_group(record, group).plain_write_epoch) &&
         find_irreplaceable_job_write(record, group) == nullptr && check_jobs_survive_rollback(record, group);
}

Result<> check_group_selection(const ClusterRecord& record, const wire::RestoreRequestT& request) {
  if (request.is_empty && (request.groups.empty() || request.cut != kNoCut)) {
    return make_error(ErrorCode::kInvalidArgument, "a restore to an empty state needs a group, and takes no cut");
  }
  for (const std::string& group : request.groups) {
    if (!has_group(record, group)) {
      return make_error(ErrorCode::kNotFound, "there is no group named '{:.100}'", group);
    }
  }
  if (request.cut != kNoCut) {
    FLOE_RETURN_IF_ERROR(select_parts_to_restore(record, request.cut, request.groups));
  }
  return Ok{};
}

Result<> check_requested_rollback(const ClusterRecord& record, const RequestedRollback& rollback) {
  const wire::RestoreRequestT& request = rollback.request;
  if (rollback.error) {
    return *rollback.error;
  }
  if (record.mode != wire::Mode::kRunning || record.is_alarmed) {
    return make_error(ErrorCode::kConflict, "the cluster is frozen or freezing: run `floe thaw` first");
  }
  if (record.requested_restore_version > request.ticket.record_version() ||
      record.freeze_version > request.ticket.record_version()) {
    return make_overtaken_error("a restore began or a freeze completed");
  }
  FLOE_RETURN_IF_ERROR(check_group_selection(record, request));
  for (const std::string& group : request.groups) {
    if (get_group(record, group).is_rolling_back) {
      return make_error(ErrorCode::kUnavailable, "group {} is being rolled back", format_group(group));
    }
    if (get_group(record, group).rollback_version > request.ticket.record_version()) {
      return make_overtaken_error(fmt::format("group {} was rolled back", format_group(group)));
    }
  }
  if (request.cut == kNoCut) {
    return Ok{};
  }
  const Result<std::vector<wire::StoredCutT>> parts = select_parts_to_restore(record, request.cut, request.groups);
  FLOE_RETURN_IF_ERROR(parts);
  for (const wire::StoredCutT& part : *parts) {
    FLOE_RETURN_IF_ERROR(check_job_names_free(record, part));
  }
  for (const wire::RegionT& region : rollback.regions) {
    FLOE_RETURN_IF_ERROR(check_region_unclaimed(record, region));
  }
  return Ok{};
}

void set_restored_cut(ClusterRecord& record, const std::string& group, CutId cut, bool is_automatic,
                      const wire::RestoreRequestT& request) {
  const MutableGroupState state = find_or_add_group(record, group);
  if (!is_automatic || !check_jobs_survive_rollback(record, group)) {
    state.job_state_changes.clear();
  }
  const bool is_paused = request.is_paused || (is_automatic && state.is_paused() && state.job_writes.empty());
  state.paused_cut = is_paused ? cut : kNoCut;
  state.requested_cut = request.ticket.id() != 0 ? cut : kNoCut;
  state.previous_base_cut = state.get_last_cut();
  state.base_cut = cut;
  clear_recorded_writes(record, group);
}

void open_rollbacks(ClusterRecord& record, const std::vector<std::string>& changed_groups,
                    const RequestedRollback* requested) {
  std::vector<std::string> automatic_groups;
  for (const std::string& group : list_groups(record)) {
    const bool is_requested = requested != nullptr && includes_group(requested->request.groups, group);
    const MutableGroupState state = find_or_add_group(record, group);
    if (is_requested || (!state.is_rolling_back && std::ranges::count(changed_groups, group) > 0)) {
      set_restored_cut(record, group, select_rollback_cut(record, group, requested), !is_requested,
                       is_requested ? requested->request : wire::RestoreRequestT());
      state.is_rolling_back = true;
      if (!is_requested) {
        automatic_groups.push_back(group);
      }
    }
    if (state.is_rolling_back) {
      state.rollback_version = record.version + 1;
    }
  }
  if (requested != nullptr) {
    add_applied_request(record, requested->request.ticket.id());
    record.group_rollback_notice.clear();
  }
  if (!automatic_groups.empty()) {
    record.group_rollback_notice =
        fmt::format("rolled {} back automatically after the failure of {}", describe_groups(automatic_groups),
                    describe_nodes(record.dropping_nodes));
  }
  if (const std::vector<std::string> groups = list_rolling_back_groups(record); !groups.empty()) {
    reset_job_locations(record, groups, record.next_homes, true);
  }
}

void close_rollbacks(ClusterRecord& record) {
  for (const std::string& group : list_rolling_back_groups(record)) {
    const MutableGroupState state = find_or_add_group(record, group);
    state.is_rolling_back = false;
    state.previous_base_cut = kNoCut;
  }
}

std::vector<wire::StoredCutT> list_rollback_cuts(const ClusterRecord& record,
                                                 const std::vector<std::string>& changed_groups,
                                                 const RequestedRollback* requested) {
  std::vector<wire::StoredCutT> parts;
  for (const std::string& group : list_groups(record)) {
    const wire::StoredCutT* part = find_cut_part(record, select_rollback_cut(record, group, requested), group);
    if (part != nullptr && (std::ranges::count(changed_groups, group) > 0 ||
                            (requested != nullptr && includes_group(requested->request.groups, group)))) {
      parts.push_back(*part);
    }
  }
  return parts;
}

}  // namespace floe
