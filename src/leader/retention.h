#pragma once

#include "control/cluster_record.h"

namespace floe {

inline constexpr size_t kRecentCutCount = 2;

/// Removes the cuts that are not retained. Retained are the newest `recent_count` cuts, pinned cuts, the cut that the
/// live space descends from, and for each job that has crashed or is interrupted the newest cut that can resume it.
void expire_cuts(ClusterRecord& record, size_t recent_count);

}  // namespace floe
