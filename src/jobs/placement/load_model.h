// How measured times become the `work` of tasks and the `slowness` of hosts.
#pragma once

#include "jobs/placement/task_placement.h"

namespace floe {

/// The means of one task's steps over some period, in seconds. wire::TaskTimes defines the first three.
struct TaskSample {
  double compute_time = 0;
  double cpu_time = 0;
  double host_busy_time = 0;
  /// From the start of one step to that of the next.
  double step_time = 0;
};

/// Returns each task's *cost*: the time of its step on a free slot of its present host. Every task is on a host.
std::vector<double> estimate_costs(const PlacementProblem& problem, std::span<const TaskSample> samples);

/// Returns `problem` with the `work` and `slowness` whose products are `costs`.
///
/// One placement cannot tell a slow host from heavy tasks. Tasks that have moved can: `earlier_nodes` has the nodes on
/// which the values of `problem` were measured, or is empty if they were not. Elsewhere, adjacent tasks are assumed to
/// have kept the ratio of their work.
PlacementProblem fit_load_model(PlacementProblem problem, const TaskPlacement& earlier_nodes,
                                std::span<const double> costs);

}  // namespace floe
