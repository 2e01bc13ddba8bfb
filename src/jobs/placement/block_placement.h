// Placements that give each host a contiguous block of task indexes, in ascending order of the hosts. A block may be
// empty. They have the fewest boundaries between hosts, but a change of one block may shift all others.
#pragma once

#include "jobs/placement/host_load.h"

namespace floe {

/// Returns how many tasks `spread_tasks` may give each host. The sum is at least the number of tasks.
TaskCounts compute_spread_limits(const PlacementProblem& problem);

/// Gives every host its share of the tasks, as far as the step time stays near its minimum. Tasks keep their nodes
/// where there is a choice. The page limits apply if all tasks fit within them.
TaskPlacement spread_blocks(const PlacementProblem& problem);
/// Shifts the boundaries of the current blocks only as far as the minimum step time requires. Takes no host further
/// beyond its page limits than it is, if some contiguous placement allows that.
TaskPlacement balance_blocks(const PlacementProblem& problem);

}  // namespace floe
