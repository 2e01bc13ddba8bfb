#include "leader/cuts/cut_commit.h"

#include <algorithm>

#include "control/disk_state.h"
#include "leader/cuts/retention.h"
#include "leader/cuts/unsynced_files.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Makes the writes that `record` shows after the base cut of `group` count as made after the stop point of `epoch`.
void extend_recorded_writes(ClusterRecord& record, const std::string& group, Epoch epoch) {
  const auto extend = [&](Epoch write_epoch) {
    return is_after_base_cut(record, group, write_epoch) ? std::max(write_epoch, epoch) : write_epoch;
  };
  const MutableGroupState state = find_or_add_group(record, group);
  state.plain_write_epoch = extend(state.plain_write_epoch);
  for (wire::JobWrite& write : state.job_writes) {
    write = {write.job_id(), extend(write.epoch())};
  }
}

void record_saved_group(ClusterRecord& record, const SavedGroup& saved, const std::vector<NodeId>& stopped_nodes) {
  const std::string& group = saved.part.group;
  withdraw_published_pages(record, group);
  // A node that was left out still relies on the writes that it has had recorded.
  if (std::ranges::any_of(list_participants(record), [&](NodeId node) {
        return !std::ranges::binary_search(stopped_nodes, node) && has_changed_group(record, group, node);
      })) {
    extend_recorded_writes(record, group, saved.part.epoch);
  }
  for (const auto& member : record.members) {
    if (has_changed_group(record, group, member->id) && !std::ranges::binary_search(saved.saved_nodes, member->id)) {
      raise_change_epoch(record, group, member->id, saved.part.epoch);
    }
  }
  // No region is deleted between the capture and the commit, since that takes a stop point too.
  find_or_add_group(record, group).deleted_regions.clear();
  for (const auto& region : record.regions) {
    region->is_saved |= std::ranges::binary_search(saved.region_pages, region->first_page);
  }
  erase_named_files(record, saved.part);
}

}  // namespace

Result<> commit_cut(ClusterRecord& record, const SavedCut& cut) {
  const wire::StoredCutT& first_part = cut.groups.front().part;
  if (record.preparing_cut != first_part.id) {
    return make_error(ErrorCode::kConflict, "cut {} is no longer being prepared", first_part.id);
  }
  for (const NodeId node : cut.damaged_nodes) {
    mark_disk_suspect(record, node);
  }
  std::vector<wire::StoredCutT> parts;
  for (const SavedGroup& saved : cut.groups) {
    record_saved_group(record, saved, cut.stopped_nodes);
    parts.push_back(saved.part);
  }
  record.preparing_cut = kNoCut;
  record.omitted_groups = cut.omitted_groups;
  add_cut(record, std::move(parts));
  if (first_part.is_freeze) {
    record.mode = wire::Mode::kFrozen;
    record.freeze_version = record.version + 1;
  }
  return Ok{};
}

wire::CutReplyT describe_last_cut(const ClusterRecord& record) {
  const wire::StoredCutT& cut = *record.cuts.back();
  const uint32_t redundancy = std::max(0, predict_redundancy(*record.placement, list_unreliable_disks(record)));
  wire::CutReplyT reply{.outcome = wire::CutOutcome::kCompleted,
                        .cut = cut.id,
                        .redundancy = redundancy - std::min(redundancy, cut.nonlocal_disk_count)};
  for (const auto& part : record.cuts) {
    if (part->id != cut.id) {
      continue;
    }
    std::ranges::copy_if(part->unsynced_files, std::back_inserter(reply.unsynced_files),
                         [&](const std::string& path) { return std::ranges::count(reply.unsynced_files, path) == 0; });
    for (const auto& job : part->jobs) {
      if (job->is_output_truncated) {
        reply.truncated_output_jobs.push_back(job->name);
      }
      if (job->state == wire::JobState::kInterrupted || job->is_save_behind) {
        reply.interrupted_jobs.push_back(job->name);
      }
      if (job->is_save_behind) {
        reply.earlier_save_jobs.push_back(job->name);
      }
    }
  }
  return reply;
}

void report_rolled_back_groups(const ClusterRecord& record, const wire::CutRequestT& request, wire::CutReplyT& reply) {
  uint64_t version = request.ticket.id() != 0 ? request.ticket.record_version() : record.version;
  version = request.is_alarm && record.is_alarmed ? std::min(version, record.alarm_version) : version;
  std::vector<std::string> groups;
  std::ranges::set_union(reply.unsaved_groups, list_groups_rolled_back_after(record, request.groups, version),
                         std::back_inserter(groups));
  if (groups != reply.unsaved_groups) {
    report_unsaved_groups(reply, std::move(groups), "a rollback has discarded them");
  }
}

void report_unsaved_groups(wire::CutReplyT& reply, std::vector<std::string> groups, std::string_view cause) {
  if (!groups.empty()) {
    reply.outcome = wire::CutOutcome::kPartial;
    reply.reason = fmt::format("cut {} lacks the last writes of {}: {}", reply.cut, describe_groups(groups), cause);
    reply.unsaved_groups = std::move(groups);
  }
}

}  // namespace floe
