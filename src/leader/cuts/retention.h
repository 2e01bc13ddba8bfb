// Which cuts are retained. The *restart cut* of a job that has crashed or is interrupted is the newest in the history
// of the last cut that can resume it. Each rule applies to each group, and retains only its part of a cut.
#pragma once

#include <set>

#include "control/cluster_record.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Returns `cut` and the retained cuts that it descends from. The others were abandoned by a restore.
std::set<CutId> list_cut_history(const ClusterRecord& record, CutId cut, const std::string& group = kDefaultGroup);

/// Makes each of `parts` the last cut of its group, and expires those that it replaces.
void add_cut(ClusterRecord& record, std::vector<wire::StoredCutT> parts);

/// Whether `is_group_empty`, and the group's retained cuts are empty too, and not pinned.
bool is_group_unused(const ClusterRecord& record, const std::string& group);
/// Removes the unused groups other than `kept_groups`, with their cuts.
void remove_unused_groups(ClusterRecord& record, const std::vector<std::string>& kept_groups);
/// Bounds the bytes that the cuts take in the record. As far as necessary, it shortens their texts, omits the finished
/// jobs from their lists, and removes restart cuts, the fewest steps first. Their manifests keep every job.
void limit_cut_list_size(ClusterRecord& record);
/// Fails with kNoSpace if the record has no room to keep `cut` for good.
Result<> check_pin_fits(const ClusterRecord& record, const wire::StoredCutT& cut);
/// Pins or unpins every retained part of `request.cut`.
Result<> set_cut_pinned(ClusterRecord& record, const wire::PinCutRequestT& request);

/// Removes the cuts that are not retained. Retained are the newest two, the parent of the newest, pinned cuts, the cut
/// that the live space descends from, and restart cuts.
void expire_cuts(ClusterRecord& record);
/// Also removes the cut before the newest and its parent, and the restart cuts in which their jobs have not completed a
/// step.
void expire_optional_cuts(ClusterRecord& record);
/// Also removes the newest cut if a restore has abandoned it, and otherwise the restart cut with the fewest completed
/// steps, unless it is the only one of its group.
void expire_one_restart_cut(ClusterRecord& record);

/// Names the exports, and the pinned and restart cuts that `expire_optional_cuts` retains.
std::vector<std::string> describe_extra_cuts(const ClusterRecord& record);
/// The page bytes of those cuts, as if they shared no page.
uint64_t sum_extra_cut_bytes(const ClusterRecord& record);

}  // namespace floe
