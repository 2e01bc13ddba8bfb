// Which cuts are retained. The *restart cut* of a job that has crashed or is interrupted is the newest that can resume
// it.
#pragma once

#include "control/cluster_record.h"

namespace floe {

/// Removes the cuts that are not retained. Retained are the newest two, pinned cuts, the cut that the live space
/// descends from, and restart cuts.
void expire_cuts(ClusterRecord& record);
/// Also removes the cut before the newest, and the restart cuts in which their jobs have not completed a step.
void expire_optional_cuts(ClusterRecord& record);
/// Also removes the restart cut with the fewest completed steps, unless it is the only one.
void expire_one_restart_cut(ClusterRecord& record);

/// Names the exports, and the pinned and restart cuts that `expire_optional_cuts` retains.
std::vector<std::string> describe_extra_cuts(const ClusterRecord& record);
/// The page bytes of those cuts, as if they shared no page.
uint64_t sum_extra_cut_bytes(const ClusterRecord& record);

}  // namespace floe
