#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "jobs/steps/arrival_set.h"

namespace floe {

struct ProgressSummary {
  /// The lowest sequences that the reports answer.
  uint64_t limit_sequence = UINT64_MAX;
  uint64_t yield_sequence = UINT64_MAX;
  /// UINT64_MAX if there is no task.
  uint64_t min_step_index = UINT64_MAX;
  /// The first step that no task has begun.
  uint64_t end_step_index = 0;
  /// The task with the highest step.
  wire::TaskPosition leading_task;
};

/// As in TaskSegment::Header. The default defers no task.
struct YieldDeferral {
  uint64_t step_index = 0;
  uint64_t min_wait_count = 0;
};

/// The `ReportedTask.awaited_task` of a running task that is blocked in a collective or an exchange.
inline constexpr int32_t kAwaitsPeersOfCall = -2;

/// The last ProgressReport of each host of one job, at the job's home. A reported position is a lower bound.
class ProgressTable {
 public:
  /// Of the tasks that are not done.
  void add_report(NodeId host, wire::ProgressReportT report);
  void remove_host(NodeId host) { hosts_.erase(host); }
  /// Returns nothing until `host_count` hosts have reported.
  std::optional<ProgressSummary> summarize_reports(size_t host_count) const;

  /// Whether a task has yielded to the request `yield_sequence`.
  bool has_yielded_task(uint64_t yield_sequence) const;
  /// Returns the last call that a running task has entered, if a task has yielded before it to that request.
  std::optional<YieldDeferral> find_yield_deferral(uint64_t yield_sequence) const;
  /// Whether `host_count` hosts have answered that request, and none of their tasks computes.
  bool are_all_tasks_blocked(uint64_t yield_sequence, size_t host_count) const;
  /// Returns the position of every task if some have yielded, and none can run until one of those does. A task cannot
  /// begin `blocked_step` or a later step. Requires that all reports answer the same request to yield.
  std::optional<std::vector<wire::TaskPosition>> find_yield_positions(uint64_t blocked_step) const;
  /// Returns some tasks that wait in the newest collective, and some that have ended its step without it.
  ArrivalSet collect_arrivals() const;

 private:
  struct Host {
    wire::ProgressReportT report;
    ProgressSummary summary;
  };

  absl::btree_map<NodeId, Host> hosts_;
};

}  // namespace floe
