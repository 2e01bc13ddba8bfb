// Changes of a placement that move single tasks, and leave all others on their hosts.
#pragma once

#include "jobs/placement/host_load.h"

namespace floe {

/// Moves the tasks whose node is no host: to free memory and slots first, and then to the hosts with the shortest step.
/// Other tasks move only to a host that `has_joined`, until it has its share. No host gets more tasks than its entry of
/// `max_task_counts`, if another has room.
TaskPlacement move_displaced_tasks(const PlacementProblem& problem, const TaskCounts& max_task_counts);

/// Moves tasks off the hosts with the longest steps, as far as the others have room. Takes no host further beyond its
/// page limits than it is. Every task is on a host.
TaskPlacement move_excess_tasks(const PlacementProblem& problem);

}  // namespace floe
