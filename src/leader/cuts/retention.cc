#include "leader/cuts/retention.h"

#include <absl/container/flat_hash_set.h>

#include <map>
#include <ranges>

#include "control/job_locations.h"
#include "env/metadata_store.h"
#include "jobs/job_cluster.h"
#include "leader/cuts/export_leases.h"
#include "leader/request_gate.h"
#include "wire/codec.h"

namespace floe {
namespace {

constexpr size_t kRecentCutCount = 2;
/// Every commit writes the whole record, so above this size the cuts give up what no job's work depends on.
constexpr size_t kTargetCutListSize = kMaxMetadataValueSize / 16;
constexpr size_t kMaxCutListSize = kMaxMetadataValueSize / 2;
constexpr size_t kMaxPinnedCutListSize = kMaxCutListSize / 2;
constexpr size_t kShortTextSize = 200;

using PartKey = std::pair<CutId, std::string>;

/// For each restart cut, the one of its jobs that has completed the most steps in it.
using RestartCuts = std::map<PartKey, wire::JobSummaryT>;

PartKey get_part_key(const wire::StoredCutT& cut) { return {cut.id, cut.group}; }

const wire::StoredCutT& get_part(const ClusterRecord& record, const PartKey& key) {
  return *find_cut_part(record, key.first, key.second);
}

bool needs_earlier_cut(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kInterrupted ||
         (job.state == wire::JobState::kFailed && job.reason != "cancelled" && !job.is_removed);
}

/// Returns the parent of each retained cut of `group`.
std::map<CutId, CutId> get_parent_cuts(const ClusterRecord& record, const std::string& group) {
  std::map<CutId, CutId> parents;
  CutId previous_cut = kNoCut;
  for (const auto& cut : record.cuts) {
    if (cut->group == group) {
      parents[cut->id] = cut->parent_cut < 0 ? previous_cut : static_cast<CutId>(cut->parent_cut);
      previous_cut = cut->id;
    }
  }
  return parents;
}

/// Erases the parts that satisfy `is_erased`. The next part of the same cut takes over `saved_groups`.
void erase_parts(ClusterRecord& record, auto is_erased) {
  for (size_t index = 0; index + 1 < record.cuts.size(); ++index) {
    wire::StoredCutT& part = *record.cuts[index];
    if (record.cuts[index + 1]->id == part.id && !part.saved_groups.empty() && is_erased(record.cuts[index])) {
      record.cuts[index + 1]->saved_groups = std::move(part.saved_groups);
    }
  }
  std::erase_if(record.cuts, is_erased);
}

/// Removes the parts in `keys`. Their children then descend from their parents.
void remove_cuts(ClusterRecord& record, const std::set<PartKey>& keys) {
  std::map<std::string, std::map<CutId, CutId>> parents_by_group;
  for (const std::string& group : list_groups(record)) {
    parents_by_group[group] = get_parent_cuts(record, group);
  }
  erase_parts(record, [&](const auto& cut) { return keys.contains(get_part_key(*cut)); });
  for (const auto& cut : record.cuts) {
    const std::map<CutId, CutId>& parents = parents_by_group.at(cut->group);
    for (CutId parent = parents.at(cut->id); keys.contains({parent, cut->group}) && parents.at(parent) < parent;) {
      parent = parents.at(parent);
      cut->parent_cut = static_cast<int64_t>(parent);
    }
    cut->is_partial |= std::ranges::count(keys, cut->id, &PartKey::first) > 0;
  }
}

void add_restart_cuts(const ClusterRecord& record, const wire::StoredCutT& last_cut, uint64_t min_step_index,
                      RestartCuts& cuts) {
  absl::flat_hash_set<uint64_t> broken_jobs;
  for (const auto& job : last_cut.jobs) {
    if (needs_earlier_cut(*job)) {
      broken_jobs.insert(job->id);
    }
  }
  const std::set<CutId> history = list_cut_history(record, last_cut.id, last_cut.group);
  for (const auto& cut : std::views::reverse(record.cuts)) {
    for (const auto& job : cut->jobs) {
      if (history.contains(cut->id) && can_resume(job->state) && broken_jobs.erase(job->id) > 0 &&
          job->step_index >= min_step_index && job->step_index >= cuts[get_part_key(*cut)].step_index) {
        cuts[get_part_key(*cut)] = *job;
      }
    }
  }
}

const wire::StoredCutT* find_last_part(const ClusterRecord& record, const std::string& group) {
  return find_cut_part(record, get_group(record, group).get_last_cut(), group);
}

RestartCuts find_restart_cuts(const ClusterRecord& record, uint64_t min_step_index) {
  RestartCuts cuts;
  for (const std::string& group : list_groups(record)) {
    if (const wire::StoredCutT* last_cut = find_last_part(record, group)) {
      add_restart_cuts(record, *last_cut, min_step_index, cuts);
    }
  }
  return cuts;
}

bool is_current(const ClusterRecord& record, const wire::StoredCutT& cut) {
  const GroupState state = get_group(record, cut.group);
  return cut.id == state.base_cut || cut.id == state.get_last_cut();
}

bool is_required(const ClusterRecord& record, const wire::StoredCutT& cut) {
  return cut.is_pinned || is_current(record, cut);
}

void retain_cuts(ClusterRecord& record, size_t recent_count, const RestartCuts& restart_cuts) {
  std::set<PartKey> expired_cuts;
  for (const std::string& group : list_groups(record)) {
    if (find_last_part(record, group) == nullptr) {
      continue;
    }
    const CutId newest_parent = recent_count > 1 ? get_parent_cuts(record, group).rbegin()->second : kNoCut;
    size_t age = 0;
    for (const auto& cut : std::views::reverse(record.cuts)) {
      if (cut->group == group && age++ >= recent_count && !is_required(record, *cut) && cut->id != newest_parent &&
          !restart_cuts.contains(get_part_key(*cut))) {
        expired_cuts.insert(get_part_key(*cut));
      }
    }
  }
  remove_cuts(record, expired_cuts);
}

/// Whether a restore has abandoned the newest cut of a group, and it is not pinned.
bool has_abandoned_newest_cut(const ClusterRecord& record) {
  std::set<std::string> seen_groups;
  return std::ranges::any_of(std::views::reverse(record.cuts), [&](const auto& cut) {
    return seen_groups.insert(cut->group).second && !is_required(record, *cut);
  });
}

size_t get_entry_size(const wire::StoredCutT& cut) { return wire::serialize(cut).size(); }

size_t get_cut_list_size(const ClusterRecord& record) {
  size_t size = 0;
  for (const auto& cut : record.cuts) {
    size += get_entry_size(*cut);
  }
  return size;
}

void shorten_text(std::string& text) {
  if (text.size() > kShortTextSize) {
    size_t size = kShortTextSize - 3;
    while (size > 0 && (static_cast<uint8_t>(text[size]) & 0xc0U) == 0x80) {  // Inside a UTF-8 sequence.
      --size;
    }
    text.replace(size, std::string::npos, "...");
  }
}

void shorten_texts(wire::StoredCutT& cut) {
  std::ranges::for_each(cut.unsynced_files, shorten_text);
  std::ranges::for_each(cut.failed_files, shorten_text);
  for (const auto& job : cut.jobs) {
    shorten_text(job->reason);
  }
}

void omit_finished_jobs(wire::StoredCutT& cut, const absl::flat_hash_set<uint64_t>& kept_job_ids = {}) {
  std::erase_if(cut.jobs, [&](const auto& job) {
    return (job->state == wire::JobState::kDone || job->state == wire::JobState::kFailed) &&
           !kept_job_ids.contains(job->id);
  });
}

/// Removes restart cuts with at most `max_step_index` steps, the fewest and then the oldest first, down to `max_size`.
void remove_restart_cuts(ClusterRecord& record, uint64_t max_step_index, size_t max_size) {
  std::set<std::pair<uint64_t, PartKey>> candidates;
  for (const auto& [id, job] : find_restart_cuts(record, 0)) {
    if (job.step_index <= max_step_index && !is_required(record, get_part(record, id))) {
      candidates.emplace(job.step_index, id);
    }
  }
  std::set<PartKey> expired_cuts;
  size_t size = get_cut_list_size(record);
  for (const auto& [step_index, id] : candidates) {
    if (size > max_size && expired_cuts.size() + 1 < candidates.size()) {
      size -= get_entry_size(get_part(record, id));
      expired_cuts.insert(id);
    }
  }
  remove_cuts(record, expired_cuts);
}

}  // namespace

std::set<CutId> list_cut_history(const ClusterRecord& record, CutId cut, const std::string& group) {
  const std::map<CutId, CutId> parents = get_parent_cuts(record, group);
  std::set<CutId> history;
  while (parents.contains(cut) && history.insert(cut).second) {
    cut = parents.at(cut);
  }
  return history;
}

void add_cut(ClusterRecord& record, std::vector<wire::StoredCutT> parts) {
  std::ranges::transform(parts, std::back_inserter(parts.front().saved_groups), &wire::StoredCutT::group);
  for (wire::StoredCutT& cut : parts) {
    cut.parent_cut = static_cast<int64_t>(std::exchange(find_or_add_group(record, cut.group).base_cut, cut.id));
    record.cuts.push_back(std::make_unique<wire::StoredCutT>(std::move(cut)));
  }
  expire_cuts(record);
  limit_cut_list_size(record);
}

bool is_group_unused(const ClusterRecord& record, const std::string& group) {
  return is_group_empty(record, group) && !get_group(record, group).is_rolling_back &&
         !has_unsaved_state(record, group) && std::ranges::none_of(record.cuts, [&](const auto& cut) {
           return cut->group == group && (cut->is_pinned || cut->stored_bytes > 0 || !cut->jobs.empty());
         });
}

void remove_unused_groups(ClusterRecord& record, const std::vector<std::string>& kept_groups) {
  for (const std::string& group : list_groups(record)) {
    const auto is_in_group = [&](const auto& cut) { return cut->group == group; };
    // A formation takes a record without cuts for that of a cluster that has never had one.
    if (is_group_unused(record, group) && std::ranges::count(kept_groups, group) == 0 && !record.is_alarmed &&
        (record.cuts.empty() || !std::ranges::all_of(record.cuts, is_in_group))) {
      for (const auto& cut : record.cuts) {  // These parts are empty, so their cuts stay whole.
        if (is_in_group(cut)) {
          std::erase(find_cut(record, cut->id)->saved_groups, group);
        }
      }
      erase_parts(record, is_in_group);
      std::erase_if(record.groups, [&](const auto& entry) { return entry->name == group; });
    }
  }
}

void limit_cut_list_size(ClusterRecord& record) {
  if (get_cut_list_size(record) <= kTargetCutListSize) {
    return;
  }
  absl::flat_hash_set<uint64_t> resumable_job_ids;
  for (const auto& cut : record.cuts) {
    shorten_texts(*cut);
    if (!is_current(record, *cut)) {
      omit_finished_jobs(*cut);
    }
    for (const auto& job : cut->jobs) {
      if (can_resume(job->state) && job->step_index > 0) {
        resumable_job_ids.insert(job->id);
      }
    }
  }
  remove_restart_cuts(record, 0, kTargetCutListSize);
  if (get_cut_list_size(record) > kMaxCutListSize) {
    for (const auto& cut : record.cuts) {
      omit_finished_jobs(*cut, resumable_job_ids);
    }
    remove_restart_cuts(record, UINT64_MAX, kMaxCutListSize);
  }
}

Result<> check_pin_fits(const ClusterRecord& record, const wire::StoredCutT& cut) {
  size_t size = get_entry_size(cut);
  for (const auto& other : record.cuts) {
    size += other->is_pinned ? get_entry_size(*other) : 0;
  }
  if (size > kMaxPinnedCutListSize) {
    return make_error(ErrorCode::kNoSpace,
                      "with cut {}, the pinned cuts would take {} bytes of the cluster record, and the limit is {}: "
                      "run `floe unpin` for another cut",
                      cut.id, size, kMaxPinnedCutListSize);
  }
  return Ok{};
}

Result<> set_cut_pinned(ClusterRecord& record, const wire::PinCutRequestT& request) {
  const std::vector<const wire::StoredCutT*> parts = list_cut_parts(record, request.cut);
  if (request.is_pinned || parts.empty()) {
    FLOE_RETURN_IF_ERROR(select_cut_parts(record, request.cut, request.groups));
  }
  for (const wire::StoredCutT* part : parts) {
    if (!request.is_pinned && part->is_pinned && part->pin_version > request.ticket.record_version()) {
      return make_overtaken_error(fmt::format("cut {} was pinned", part->id));
    }
    if (request.is_pinned && !part->is_pinned) {
      FLOE_RETURN_IF_ERROR(check_pin_fits(record, *part));
    }
    wire::StoredCutT& stored = *find_cut_part(record, part->id, part->group);
    stored.is_pinned = request.is_pinned;
    stored.pin_version = record.version + 1;
  }
  if (!request.is_pinned) {
    expire_cuts(record);
  }
  return Ok{};
}

void expire_cuts(ClusterRecord& record) { retain_cuts(record, kRecentCutCount, find_restart_cuts(record, 0)); }

void expire_optional_cuts(ClusterRecord& record) { retain_cuts(record, 1, find_restart_cuts(record, 1)); }

void expire_one_restart_cut(ClusterRecord& record) {
  RestartCuts cuts = find_restart_cuts(record, 1);
  if (has_abandoned_newest_cut(record)) {
    retain_cuts(record, 0, cuts);
    return;
  }
  std::erase_if(cuts, [&](const auto& entry) { return get_part(record, entry.first).is_pinned; });
  std::map<std::string, size_t> count_by_group;
  for (const PartKey& key : std::views::keys(cuts)) {
    ++count_by_group[key.second];
  }
  auto candidates = std::views::filter(cuts, [&](const auto& entry) { return count_by_group[entry.first.second] > 1; });
  if (!candidates.empty()) {
    cuts.erase(
        std::ranges::min_element(candidates, {}, [](const auto& entry) { return entry.second.step_index; }).base());
  }
  retain_cuts(record, 1, cuts);
}

std::vector<std::string> describe_extra_cuts(const ClusterRecord& record) {
  const RestartCuts restart_cuts = find_restart_cuts(record, 1);
  std::vector<std::string> descriptions;
  for (const auto& cut : record.cuts) {
    if (cut->is_pinned) {
      descriptions.push_back(fmt::format("pinned cut {}", cut->id));
    } else if (restart_cuts.contains(get_part_key(*cut))) {
      descriptions.push_back(
          fmt::format("cut {} (kept to resume job {})", cut->id, restart_cuts.at(get_part_key(*cut)).name));
    }
  }
  descriptions.erase(std::ranges::unique(descriptions).begin(), descriptions.end());
  for (const auto& lease : record.exports) {
    if (lease->node == kOrphanedLeaseNode) {
      descriptions.emplace_back("an export whose node has left");
    } else if (lease->node != NodeId::kNone) {
      descriptions.push_back(fmt::format("an export on node {}", lease->node));
    }
  }
  return descriptions;
}

uint64_t sum_extra_cut_bytes(const ClusterRecord& record) {
  const RestartCuts restart_cuts = find_restart_cuts(record, 1);
  uint64_t byte_count = 0;
  for (const auto& cut : record.cuts) {
    byte_count += cut->is_pinned || restart_cuts.contains(get_part_key(*cut)) ? cut->stored_bytes : 0;
  }
  return byte_count;
}

}  // namespace floe
