// Which node hosts each task, and how the hosts form the barrier tree.
//
// A job starts with a contiguous block of task indexes on each host. Later placements move few tasks, so a host may
// have any set of them.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"

namespace floe {

/// The node of each task.
using TaskPlacement = std::vector<NodeId>;

struct PlacementConstraints {
  /// The nodes that may host tasks, in ascending order.
  std::vector<NodeId> task_hosts;
  std::vector<NodeId> default_hosts;
  /// The nodes that the job named, if any.
  std::vector<NodeId> named_nodes;
};

/// Returns, in ascending order, the nodes among which a job's tasks are placed: the named task hosts, or else the
/// default hosts, or else all task hosts. A job that named nodes also keeps the task hosts in `current`.
std::vector<NodeId> select_destinations(const TaskPlacement& current, const PlacementConstraints& constraints);

struct TaskLoad {
  /// Where the task is now. It need not be one of the hosts.
  NodeId node = NodeId::kNone;
  /// The seconds that a step takes on a free slot of a host whose `slowness` is 1.
  double work = 1;
  uint64_t touched_page_count = 0;
  uint64_t written_page_count = 0;
};

struct HostCapacity {
  NodeId node = NodeId::kNone;
  double slowness = 1;
  /// How many of the job's tasks can compute at the same time.
  size_t slot_count = 1;
  /// The tasks of other jobs.
  size_t other_task_count = 0;
  uint64_t max_touched_page_count = UINT64_MAX;
  uint64_t max_written_page_count = UINT64_MAX;
  /// Whether the host has no task, and was no destination at the job's last placement.
  bool has_joined = false;
  /// The fraction by which the dirty limit is below that of the median host, or 0 if it is about as high. Before a step
  /// has been measured, only that shows a slow link or processor.
  double limit_deficit = 0;

  /// Returns how many times longer a step takes with `task_count` equal tasks than with one task on a free slot.
  double get_sharing_factor(size_t task_count) const;
};

struct PlacementProblem {
  std::vector<TaskLoad> tasks;
  /// In ascending order, and not empty.
  std::vector<HostCapacity> hosts;
  /// Whether the job has named its nodes. No host's share is then a second task while another host has none.
  bool has_named_hosts = false;
  /// Whether each host must keep a contiguous block. Only consecutive MPI ranks share memory.
  bool must_be_contiguous = false;

  TaskPlacement get_current_placement() const;
  /// Returns `hosts.size()` if `node` is no host.
  size_t find_host(NodeId node) const;
};

/// Returns the time that the slowest host computes in a step. `placement` has only hosts of `problem`.
double predict_step_time(const PlacementProblem& problem, const TaskPlacement& placement);

size_t count_moved_tasks(const PlacementProblem& problem, const TaskPlacement& placement);

/// For a new job or a new set of hosts. If some tasks can stay, it moves only those without a host, and those that a
/// joined host takes.
TaskPlacement spread_tasks(const PlacementProblem& problem);
/// Shortens the step by shifting the boundaries of blocks, or by moving single tasks if that moves far fewer. Takes no
/// host further beyond its page limits than it is.
TaskPlacement balance_tasks(const PlacementProblem& problem);

/// The home of a job is the root of its barrier tree. Up to this many hosts are all its children.
inline constexpr size_t kMaxFlatHostCount = 32;

/// Splits `hosts` into the home's subtrees, about as many as each has hosts. The first host of a subtree is the parent
/// of the others. Subtrees are ranges of `hosts`, so that the reductions of neighbouring tasks combine early.
std::vector<std::span<const NodeId>> split_into_subtrees(std::span<const NodeId> hosts);

}  // namespace floe
