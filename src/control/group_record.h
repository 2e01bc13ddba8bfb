// What the cluster record says of each group: its cuts, and what has changed since. See journal/groups.md.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/groups.h"
#include "base/ids.h"
#include "base/result.h"
#include "wire/cluster_record.fbs.h"

namespace floe {

using ClusterRecord = wire::ClusterRecordT;

/// The fields of one group, which are in the ClusterRecord itself for the default group, and else in a wire::GroupT.
/// The references are valid for as long as the record has the group.
template <bool IsMutable>
struct BasicGroupState {
  template <typename T>
  using Reference = std::conditional_t<IsMutable, T&, const T&>;

  template <typename Fields>
  BasicGroupState(const std::string& name, Fields& fields)
      : name(name),
        base_cut(fields.base_cut),
        previous_base_cut(fields.previous_base_cut),
        plain_write_epoch(fields.plain_write_epoch),
        plain_writer(fields.plain_writer),
        job_writes(fields.job_writes),
        job_state_changes(fields.job_state_changes),
        job_failures(fields.job_failures),
        rollback_version(fields.rollback_version),
        is_rolling_back(fields.is_rolling_back),
        paused_cut(fields.paused_cut),
        requested_cut(fields.requested_cut),
        obsolete_root_count(fields.obsolete_root_count),
        published_nodes(fields.published_nodes),
        deleted_regions(fields.deleted_regions) {}

  /// The cut that was last saved or restored, and that a power-on restores.
  CutId get_last_cut() const { return previous_base_cut != kNoCut ? previous_base_cut : base_cut; }
  /// Whether the jobs that are loaded from the base cut are paused.
  bool is_paused() const { return base_cut != kNoCut && paused_cut == base_cut; }

  std::string name;
  Reference<CutId> base_cut;
  Reference<CutId> previous_base_cut;
  Reference<Epoch> plain_write_epoch;
  Reference<NodeId> plain_writer;
  Reference<std::vector<wire::JobWrite>> job_writes;
  Reference<std::vector<wire::JobStateChange>> job_state_changes;
  Reference<std::vector<std::unique_ptr<wire::JobFailureT>>> job_failures;
  Reference<uint64_t> rollback_version;
  Reference<bool> is_rolling_back;
  Reference<CutId> paused_cut;
  Reference<CutId> requested_cut;
  Reference<uint32_t> obsolete_root_count;
  Reference<std::vector<NodeId>> published_nodes;
  Reference<std::vector<wire::DeletedRegion>> deleted_regions;
};
using GroupState = BasicGroupState<false>;
using MutableGroupState = BasicGroupState<true>;

bool has_group(const ClusterRecord& record, std::string_view group);
/// A group that the record lacks is empty, and has no cut.
GroupState get_group(const ClusterRecord& record, const std::string& group);
MutableGroupState find_or_add_group(ClusterRecord& record, const std::string& group);
/// Fails with kNoSpace if `group` is new, and the record has its limit of groups.
Result<> check_group_fits(const ClusterRecord& record, std::string_view group);
/// The groups of the record that are in `scope`, in order of name. The default group always exists.
std::vector<std::string> list_groups(const ClusterRecord& record, const GroupScope& scope = {});
/// The groups outside `groups`, or none unless one of them has a region or a job.
std::vector<std::string> list_other_groups(const ClusterRecord& record, const std::vector<std::string>& groups);
bool has_region_or_job(const ClusterRecord& record, const std::string& group);
std::vector<std::string> list_rolling_back_groups(const ClusterRecord& record);
/// The groups of `scope` whose last rollback began after `version` of the record.
std::vector<std::string> list_groups_rolled_back_after(const ClusterRecord& record, const GroupScope& scope,
                                                       uint64_t version);
/// During an alarm, the groups that its last cut has left out, or that it has rolled back to save the others.
std::vector<std::string> list_unsaved_groups(const ClusterRecord& record);
/// Fails with kRolledBack if `group` has begun a rollback after that of `rollback_version`.
Result<> check_not_rolled_back(const ClusterRecord& record, const std::string& group, uint64_t rollback_version);
Error make_group_rollback_error(std::string_view group);
/// Sets `is_alarmed`, and the fields that depend on it.
void set_alarmed(ClusterRecord& record, bool is_alarmed);

/// Returns the part of `cut` that holds `group`, or null.
wire::StoredCutT* find_cut_part(const ClusterRecord& record, CutId cut, std::string_view group);
wire::StoredCutT* find_base_cut(const ClusterRecord& record, const std::string& group);
/// By group, for those that have one.
std::map<std::string, CutId> list_last_cuts(const ClusterRecord& record);
/// The base cut of each group that has one.
std::vector<wire::StoredCutT> list_base_cuts(const ClusterRecord& record);
/// The retained parts of `cut` or, for kNoCut, the last cut of each group, in order of id. They may not be the whole
/// cut.
std::vector<const wire::StoredCutT*> list_cut_parts(const ClusterRecord& record, CutId cut,
                                                    const GroupScope& scope = {});
/// The same for a command. Fails with kNotFound, and names the group, unless the result has each group of `scope` or,
/// without a scope, each group that `cut` has saved.
Result<std::vector<wire::StoredCutT>> select_cut_parts(const ClusterRecord& record, CutId cut,
                                                       const GroupScope& scope = {});
/// The same for a restore. Without a scope, it also fails if `cut` lacks a group that has regions or jobs.
Result<std::vector<wire::StoredCutT>> select_parts_to_restore(const ClusterRecord& record, CutId cut,
                                                              const GroupScope& scope = {});
/// Fails with kNotFound if the part of `cut` for `group` has expired.
Result<> check_part_retained(const ClusterRecord& record, CutId cut, const std::string& group);
/// Returns "cut 5" or, if the groups differ, "the last cut of each group".
std::string describe_last_cuts(const ClusterRecord& record);
/// The highest id among the base cuts.
CutId get_newest_base_cut(const ClusterRecord& record);

/// Whether the group's base cut lacks what was written after the stop point of `epoch`. 0 stands for no write.
bool is_after_base_cut(const ClusterRecord& record, const std::string& group, Epoch epoch);
Epoch get_change_epoch(const ClusterRecord& record, const std::string& group, NodeId node);
/// An `epoch` of 0 removes the mark.
void set_change_epoch(ClusterRecord& record, const std::string& group, NodeId node, Epoch epoch);
void raise_change_epoch(ClusterRecord& record, const std::string& group, NodeId node, Epoch epoch);
/// Whether the member `node` is *marked* in `group`: it may hold a page of it that neither its base cut nor a published
/// manifest has.
bool has_changed_group(const ClusterRecord& record, const std::string& group, NodeId node);
/// Whether it is marked in any group.
bool has_changed_since_base_cut(const ClusterRecord& record, NodeId node);
void clear_published_roots(ClusterRecord& record);
/// Makes the base cut, and no published root, the source of the unchanged pages of `group`.
void withdraw_published_pages(ClusterRecord& record, const std::string& group);
/// Removes all that the record knows of the writes of `group` since its base cut, which is about to be restored.
void clear_recorded_writes(ClusterRecord& record, const std::string& group);
void add_published_node(ClusterRecord& record, const std::string& group, NodeId node);
/// Whether a restore of the group's base cut would let the job run again.
bool can_resume_job(const ClusterRecord& record, const std::string& group, uint64_t job_id);
/// Finds a write since the group's base cut by a job that this cut cannot resume.
const wire::JobWrite* find_irreplaceable_job_write(const ClusterRecord& record, const std::string& group);
/// Whether a plain client, or a job that its base cut cannot resume, may have written since that cut, in any group.
bool has_irreplaceable_write(const ClusterRecord& record);
/// False only if the group's base cut holds all of its present state.
bool has_unsaved_state(const ClusterRecord& record, const std::string& group);
/// False only if there are named groups, and a new cut of `group` would equal its base cut. The record does not show
/// every change of an unfinished job, such as the size of its append-only files.
bool may_differ_from_base_cut(const ClusterRecord& record, const std::string& group);

/// The page bytes of the regions that the groups other than `excluded_group` can have at once. Each counts with its
/// live regions or with those of its base cut, which a restore brings back, whichever are larger.
uint64_t sum_reserved_bytes(const ClusterRecord& record, const std::string& excluded_group);

/// Fails with kConflict if the live space or the base cut of another group has the name or a page of `region`.
Result<> check_region_unclaimed(const ClusterRecord& record, const wire::RegionT& region);
/// Makes `regions`, which are those of a cut, the regions of `group`.
void replace_regions(ClusterRecord& record, const std::string& group,
                     const std::vector<std::unique_ptr<wire::RegionT>>& regions);

}  // namespace floe
