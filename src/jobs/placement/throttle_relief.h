// The moves that take written pages off the hosts whose dirty limit throttles a job.
#pragma once

#include <map>

#include "jobs/placement/task_placement.h"

namespace floe {

/// Where slots are free, a relief leaves each host a limit of this many times its written pages.
inline constexpr double kReliefMargin = 1.15;

/// Moves tasks off the hosts in `stall_fractions`, those with the highest excess over `max_written_page_count` first.
///
/// A task goes to the fastest host with a free slot and the margin, or else to one without the margin, or else to one
/// whose slots are taken. No destination exceeds its page limits, or is slower than the stalls make the job. Every task
/// is on a host.
TaskPlacement move_throttled_tasks(const PlacementProblem& problem, const std::map<NodeId, double>& stall_fractions);

}  // namespace floe
