#include "control/group_record.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "coherence/region_map.h"
#include "control/cluster_record.h"
#include "control/job_locations.h"
#include "control/job_state_changes.h"

namespace floe {
namespace {

auto find_group_position(const ClusterRecord& record, std::string_view group) {
  return std::ranges::lower_bound(record.groups, group, {},
                                  [](const auto& entry) -> std::string_view { return entry->name; });
}

wire::GroupT* find_named_group(const ClusterRecord& record, std::string_view group) {
  const auto found = find_group_position(record, group);
  return found != record.groups.end() && (*found)->name == group ? found->get() : nullptr;
}

wire::GroupT& find_or_add_named_group(ClusterRecord& record, const std::string& group) {
  if (wire::GroupT* entry = find_named_group(record, group)) {
    return *entry;
  }
  wire::GroupT& entry = **record.groups.insert(find_group_position(record, group), std::make_unique<wire::GroupT>());
  entry.name = group;
  return entry;
}

std::vector<std::string> select_groups(const ClusterRecord& record, const GroupScope& scope, auto is_selected) {
  std::vector<std::string> groups = list_groups(record, scope);
  std::erase_if(groups, [&](const std::string& group) { return !is_selected(get_group(record, group)); });
  return groups;
}

Error make_missing_cut_error(const ClusterRecord& record, CutId cut, const GroupScope& scope) {
  std::set<CutId> retained_ids;
  for (const auto& stored : record.cuts) {
    if (includes_group(scope, stored->group)) {
      retained_ids.insert(stored->id);
    }
  }
  if (retained_ids.empty() || cut == kNoCut) {
    return make_error(ErrorCode::kNotFound, "{} has no completed cut",
                      scope.empty() ? "the cluster" : describe_groups(scope));
  }
  return make_error(ErrorCode::kNotFound, "cut {} is not a retained, completed cut{}; those are {}", cut,
                    scope.empty() ? "" : " of " + describe_groups(scope), fmt::join(retained_ids, ", "));
}

std::vector<std::string> list_part_groups(const std::vector<const wire::StoredCutT*>& parts) {
  std::vector<std::string> groups;
  std::ranges::transform(parts, std::back_inserter(groups), &wire::StoredCutT::group);
  return groups;
}

/// `parts` are all the retained parts of one cut.
Result<> check_no_part_expired(const std::vector<const wire::StoredCutT*>& parts) {
  const wire::StoredCutT& first_part = *parts.front();
  const std::vector<std::string> groups = list_part_groups(parts);
  std::vector<std::string> expired_groups;
  std::ranges::set_difference(first_part.saved_groups, groups, std::back_inserter(expired_groups));
  if (!expired_groups.empty()) {
    return make_error(ErrorCode::kNotFound, "cut {} has expired for {}, so it holds only {}: add `{}`", first_part.id,
                      describe_groups(expired_groups), describe_groups(groups), format_group_options(groups));
  }
  // A periodic checkpoint saves one group.
  if (first_part.saved_groups.empty() && first_part.is_partial && first_part.cause != wire::CutCause::kPeriodic) {
    return make_error(ErrorCode::kNotFound, "cut {} holds only {}, and may have expired for others: add `{}`",
                      first_part.id, describe_groups(groups), format_group_options(groups));
  }
  return Ok{};
}

/// Whether the live space or the last cut has a region or a job of `group`.
bool has_contents(const ClusterRecord& record, const std::string& group) {
  const wire::StoredCutT* part = find_cut_part(record, get_group(record, group).get_last_cut(), group);
  return has_region_or_job(record, group) ||
         (part != nullptr &&
          (part->stored_bytes > 0 || !std::ranges::all_of(part->jobs, &wire::JobSummaryT::is_removed)));
}

}  // namespace

bool has_group(const ClusterRecord& record, std::string_view group) {
  return group == kDefaultGroup || find_named_group(record, group) != nullptr;
}

GroupState get_group(const ClusterRecord& record, const std::string& group) {
  static const wire::GroupT empty_group;
  if (group == kDefaultGroup) {
    return {group, record};
  }
  const wire::GroupT* entry = find_named_group(record, group);
  return {group, entry != nullptr ? *entry : empty_group};
}

MutableGroupState find_or_add_group(ClusterRecord& record, const std::string& group) {
  return group == kDefaultGroup ? MutableGroupState(group, record)
                                : MutableGroupState(group, find_or_add_named_group(record, group));
}

Result<> check_group_fits(const ClusterRecord& record, std::string_view group) {
  if (!has_group(record, group) && record.groups.size() >= kMaxGroupCount) {
    return make_error(ErrorCode::kNoSpace,
                      "the cluster has {} groups, which is the limit: reuse one, or delete its regions and jobs",
                      record.groups.size());
  }
  return Ok{};
}

std::vector<std::string> list_groups(const ClusterRecord& record, const GroupScope& scope) {
  std::vector<std::string> groups{kDefaultGroup};
  std::ranges::transform(record.groups, std::back_inserter(groups), [](const auto& entry) { return entry->name; });
  std::erase_if(groups, [&](const std::string& group) { return !includes_group(scope, group); });
  return groups;
}

std::vector<std::string> list_other_groups(const ClusterRecord& record, const std::vector<std::string>& groups) {
  const auto is_other = [&](const std::string& group) { return std::ranges::count(groups, group) == 0; };
  if (std::ranges::none_of(record.regions, is_other, &wire::RegionT::group) &&
      std::ranges::none_of(record.job_locations, is_other, &wire::JobLocationT::group)) {
    return {};
  }
  return select_groups(record, {}, [&](const GroupState& state) { return is_other(state.name); });
}

bool has_region_or_job(const ClusterRecord& record, const std::string& group) {
  return group != kDefaultGroup ? !is_group_empty(record, group)
                                : std::ranges::count(record.regions, group, &wire::RegionT::group) > 0 ||
                                      std::ranges::count(record.job_locations, group, &wire::JobLocationT::group) > 0;
}

std::vector<std::string> list_rolling_back_groups(const ClusterRecord& record) {
  return select_groups(record, {}, [](const GroupState& state) { return state.is_rolling_back; });
}

std::vector<std::string> list_groups_rolled_back_after(const ClusterRecord& record, const GroupScope& scope,
                                                       uint64_t version) {
  return select_groups(record, scope, [version](const GroupState& state) { return state.rollback_version > version; });
}

std::vector<std::string> list_unsaved_groups(const ClusterRecord& record) {
  return select_groups(record, {}, [&](const GroupState& state) {
    return record.is_alarmed &&
           (state.rollback_version > record.alarm_version || std::ranges::count(record.omitted_groups, state.name) > 0);
  });
}

Result<> check_not_rolled_back(const ClusterRecord& record, const std::string& group, uint64_t rollback_version) {
  return get_group(record, group).rollback_version > rollback_version ? Result<>(make_group_rollback_error(group))
                                                                      : Ok{};
}

Error make_group_rollback_error(std::string_view group) {
  return make_error(ErrorCode::kRolledBack, "group {} has been rolled back: disconnect and connect again",
                    format_group(group));
}

void set_alarmed(ClusterRecord& record, bool is_alarmed) {
  if (!std::exchange(record.is_alarmed, is_alarmed) && is_alarmed) {
    record.alarm_version = record.version + 1;
    record.omitted_groups.clear();
    record.cut_deadline = {};
  }
}

wire::StoredCutT* find_cut_part(const ClusterRecord& record, CutId cut, std::string_view group) {
  const auto found =
      std::ranges::find_if(record.cuts, [&](const auto& part) { return part->id == cut && part->group == group; });
  return found == record.cuts.end() ? nullptr : found->get();
}

wire::StoredCutT* find_base_cut(const ClusterRecord& record, const std::string& group) {
  return find_cut_part(record, get_group(record, group).base_cut, group);
}

std::map<std::string, CutId> list_last_cuts(const ClusterRecord& record) {
  std::map<std::string, CutId> cuts;
  for (const std::string& group : list_groups(record)) {
    if (const CutId cut = get_group(record, group).get_last_cut(); cut != kNoCut) {
      cuts.emplace(group, cut);
    }
  }
  return cuts;
}

std::vector<wire::StoredCutT> list_base_cuts(const ClusterRecord& record) {
  std::vector<wire::StoredCutT> parts;
  for (const std::string& group : list_groups(record)) {
    if (const wire::StoredCutT* part = find_base_cut(record, group)) {
      parts.push_back(*part);
    }
  }
  return parts;
}

std::vector<const wire::StoredCutT*> list_cut_parts(const ClusterRecord& record, CutId cut, const GroupScope& scope) {
  std::vector<const wire::StoredCutT*> parts;
  for (const auto& part : record.cuts) {
    if (includes_group(scope, part->group) &&
        part->id == (cut == kNoCut ? get_group(record, part->group).get_last_cut() : cut)) {
      parts.push_back(part.get());
    }
  }
  return parts;
}

Result<std::vector<wire::StoredCutT>> select_cut_parts(const ClusterRecord& record, CutId cut,
                                                       const GroupScope& scope) {
  const std::vector<const wire::StoredCutT*> parts = list_cut_parts(record, cut, scope);
  for (const std::string& group : scope) {
    if (std::ranges::count(parts, group, &wire::StoredCutT::group) == 0) {
      return make_missing_cut_error(record, cut, {group});
    }
  }
  if (parts.empty()) {
    return make_missing_cut_error(record, cut, scope);
  }
  if (scope.empty() && cut != kNoCut) {
    FLOE_RETURN_IF_ERROR(check_no_part_expired(parts));
  }
  std::vector<wire::StoredCutT> copies;
  std::ranges::transform(parts, std::back_inserter(copies), [](const wire::StoredCutT* part) { return *part; });
  return copies;
}

Result<std::vector<wire::StoredCutT>> select_parts_to_restore(const ClusterRecord& record, CutId cut,
                                                              const GroupScope& scope) {
  if (const auto parts = list_cut_parts(record, cut); scope.empty() && cut != kNoCut && !parts.empty()) {
    const std::vector<std::string> groups = list_part_groups(parts);
    const std::vector<std::string> missing_groups = select_groups(record, {}, [&](const GroupState& state) {
      return std::ranges::count(groups, state.name) == 0 && has_contents(record, state.name);
    });
    if (parts.front()->is_partial || !missing_groups.empty()) {
      return make_error(ErrorCode::kNotFound, "cut {} holds only {}{}: run `floe restore --cut {} {}`", cut,
                        describe_groups(groups),
                        missing_groups.empty() ? "" : ", and not " + describe_groups(missing_groups), cut,
                        format_group_options(groups));
    }
  }
  return select_cut_parts(record, cut, scope);
}

Result<> check_part_retained(const ClusterRecord& record, CutId cut, const std::string& group) {
  if (find_cut_part(record, cut, group) == nullptr) {
    return make_missing_cut_error(record, cut, record.groups.empty() ? GroupScope() : GroupScope{group});
  }
  return Ok{};
}

std::string describe_last_cuts(const ClusterRecord& record) {
  const std::vector<const wire::StoredCutT*> parts = list_cut_parts(record, kNoCut);
  if (parts.empty()) {
    return "the creation of the cluster";
  }
  return parts.size() == list_groups(record).size() && parts.front()->id == parts.back()->id
             ? fmt::format("cut {}", parts.front()->id)
             : "the last cut of each group";
}

CutId get_newest_base_cut(const ClusterRecord& record) {
  CutId cut = record.base_cut;
  for (const auto& group : record.groups) {
    cut = std::max(cut, group->base_cut);
  }
  return cut;
}

bool is_after_base_cut(const ClusterRecord& record, const std::string& group, Epoch epoch) {
  if (epoch == 0) {
    return false;
  }
  const wire::StoredCutT* cut = find_base_cut(record, group);
  return cut == nullptr || epoch >= cut->epoch;
}

Epoch get_change_epoch(const ClusterRecord& record, const std::string& group, NodeId node) {
  if (group == kDefaultGroup) {
    return find_member(record, node)->change_epoch;
  }
  const wire::GroupT* entry = find_named_group(record, group);
  if (entry == nullptr) {
    return 0;
  }
  const auto mark = std::ranges::lower_bound(entry->marks, node, {}, &wire::ChangeMark::node);
  return mark != entry->marks.end() && mark->node() == node ? mark->epoch() : 0;
}

void set_change_epoch(ClusterRecord& record, const std::string& group, NodeId node, Epoch epoch) {
  if (group == kDefaultGroup) {
    find_member(record, node)->change_epoch = epoch;
    return;
  }
  std::vector<wire::ChangeMark>& marks = find_or_add_named_group(record, group).marks;
  std::erase_if(marks, [node](const wire::ChangeMark& mark) { return mark.node() == node; });
  if (epoch != 0) {
    marks.emplace(std::ranges::lower_bound(marks, node, {}, &wire::ChangeMark::node), epoch, node);
  }
}

void raise_change_epoch(ClusterRecord& record, const std::string& group, NodeId node, Epoch epoch) {
  set_change_epoch(record, group, node, std::max(epoch, get_change_epoch(record, group, node)));
}

bool has_changed_group(const ClusterRecord& record, const std::string& group, NodeId node) {
  return is_after_base_cut(record, group, get_change_epoch(record, group, node));
}

bool has_changed_since_base_cut(const ClusterRecord& record, NodeId node) {
  return has_changed_group(record, kDefaultGroup, node) || std::ranges::any_of(record.groups, [&](const auto& group) {
           return has_changed_group(record, group->name, node);
         });
}

void clear_published_roots(ClusterRecord& record) {
  record.published_roots.clear();
  for (const std::string& group : list_groups(record)) {
    find_or_add_group(record, group).obsolete_root_count = 0;
  }
}

void withdraw_published_pages(ClusterRecord& record, const std::string& group) {
  const MutableGroupState state = find_or_add_group(record, group);
  state.obsolete_root_count = record.published_roots.size();
  state.published_nodes.clear();
  if (std::ranges::all_of(list_groups(record),
                          [&](const std::string& other) { return get_group(record, other).published_nodes.empty(); })) {
    clear_published_roots(record);
  }
}

void clear_recorded_writes(ClusterRecord& record, const std::string& group) {
  const MutableGroupState state = find_or_add_group(record, group);
  state.plain_write_epoch = 0;
  state.job_writes.clear();
  for (const auto& member : record.members) {
    set_change_epoch(record, group, member->id, 0);
  }
  withdraw_published_pages(record, group);
}

void add_published_node(ClusterRecord& record, const std::string& group, NodeId node) {
  std::vector<NodeId>& nodes = find_or_add_group(record, group).published_nodes;
  if (!std::ranges::binary_search(nodes, node)) {
    nodes.insert(std::ranges::lower_bound(nodes, node), node);
  }
}

bool can_resume_job(const ClusterRecord& record, const std::string& group, uint64_t job_id) {
  const wire::StoredCutT* cut = find_base_cut(record, group);
  return cut != nullptr && std::ranges::any_of(cut->jobs, [job_id](const auto& job) {
           return job->id == job_id &&
                  (job->state == wire::JobState::kRunning || job->state == wire::JobState::kPaused);
         });
}

const wire::JobWrite* find_irreplaceable_job_write(const ClusterRecord& record, const std::string& group) {
  const std::vector<wire::JobWrite>& writes = get_group(record, group).job_writes;
  // A job writes while the first cut that holds it is being flushed, so that is decided only now.
  const auto found = std::ranges::find_if(writes, [&](const wire::JobWrite& write) {
    return is_after_base_cut(record, group, write.epoch()) && !can_resume_job(record, group, write.job_id());
  });
  return found == writes.end() ? nullptr : &*found;
}

bool has_irreplaceable_write(const ClusterRecord& record) {
  return std::ranges::any_of(list_groups(record), [&](const std::string& group) {
    return is_after_base_cut(record, group, get_group(record, group).plain_write_epoch) ||
           find_irreplaceable_job_write(record, group) != nullptr;
  });
}

bool has_unsaved_state(const ClusterRecord& record, const std::string& group) {
  const GroupState state = get_group(record, group);
  const auto is_new = [&](Epoch epoch) { return is_after_base_cut(record, group, epoch); };
  return is_new(state.plain_write_epoch) || !state.published_nodes.empty() || !state.deleted_regions.empty() ||
         std::ranges::any_of(state.job_writes, is_new, &wire::JobWrite::epoch) ||
         std::ranges::any_of(state.job_state_changes, is_new, &wire::JobStateChange::epoch) ||
         std::ranges::any_of(list_participants(record),
                             [&](NodeId node) { return has_changed_group(record, group, node); }) ||
         std::ranges::any_of(record.regions,
                             [&](const auto& region) { return region->group == group && !region->is_saved; }) ||
         std::ranges::any_of(record.job_locations, [&](const auto& location) {
           return location->group == group && (!location->hosts.empty() || is_new(location->change_epoch));
         });
}

bool may_differ_from_base_cut(const ClusterRecord& record, const std::string& group) {
  const wire::StoredCutT* cut = find_base_cut(record, group);
  // Only a new cut ends the report of the unsynced files of an earlier generation.
  const bool is_cut_outdated = cut != nullptr && !cut->unsynced_files.empty();
  return record.groups.empty() || is_cut_outdated || has_unsaved_state(record, group) ||
         std::ranges::any_of(record.job_locations, [&](const auto& location) {
           return location->group == group && is_job_unfinished(record, group, location->job_id);
         });
}

uint64_t sum_reserved_bytes(const ClusterRecord& record, const std::string& excluded_group) {
  std::map<std::string, uint64_t> unsaved_pages_by_group;
  uint64_t page_count = 0;
  for (const auto& region : record.regions) {
    if (region->group != excluded_group) {
      (region->is_saved ? page_count : unsaved_pages_by_group[region->group]) += count_pages(region->size);
    }
  }
  for (const std::string& group : list_groups(record)) {
    uint64_t deleted_page_count = 0;
    for (const wire::DeletedRegion& region : get_group(record, group).deleted_regions) {
      deleted_page_count += count_pages(region.size());
    }
    page_count += group != excluded_group ? std::max(deleted_page_count, unsaved_pages_by_group[group]) : 0;
  }
  return page_count * kPageSize;
}

Result<> check_region_unclaimed(const ClusterRecord& record, const wire::RegionT& region) {
  const PageRun pages = get_region_chunks(region.first_page, region.size);
  const auto overlaps = [pages](PageIndex first_page, uint64_t size) {
    return first_page <= pages.end() && pages.first <= get_region_chunks(first_page, size).end();
  };
  for (const auto& other : record.regions) {
    if (other->group != region.group && (other->name == region.name || overlaps(other->first_page, other->size))) {
      return make_error(ErrorCode::kConflict, "region \"{}\" of group {} has the name or the address of region \"{}\"",
                        other->name, format_group(other->group), region.name);
    }
  }
  for (const std::string& group : list_groups(record)) {
    for (const wire::DeletedRegion& other : get_group(record, group).deleted_regions) {
      if (group != region.group &&
          (other.name_hash() == hash_bytes(region.name) || overlaps(other.first_page(), other.size()))) {
        return make_error(ErrorCode::kConflict,
                          "the last cut of group {0} has the name or the address of region \"{1}\": run `floe "
                          "checkpoint --group {0}` first",
                          format_group(group), region.name);
      }
    }
  }
  return Ok{};
}

void replace_regions(ClusterRecord& record, const std::string& group,
                     const std::vector<std::unique_ptr<wire::RegionT>>& regions) {
  std::erase_if(record.regions, [&](const auto& region) { return region->group == group; });
  for (const auto& region : regions) {
    record.regions.emplace_back(std::make_unique<wire::RegionT>(*region))->is_saved = true;
  }
  find_or_add_group(record, group).deleted_regions.clear();
}

}  // namespace floe
