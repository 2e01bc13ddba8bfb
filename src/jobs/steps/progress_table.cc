#include "jobs/steps/progress_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace floe {
namespace {

void merge_summary(ProgressSummary& total, const ProgressSummary& part) {
  total.limit_sequence = std::min(total.limit_sequence, part.limit_sequence);
  total.yield_sequence = std::min(total.yield_sequence, part.yield_sequence);
  total.min_step_index = std::min(total.min_step_index, part.min_step_index);
  total.end_step_index = std::max(total.end_step_index, part.end_step_index);
  total.leading_task = std::ranges::max(total.leading_task, part.leading_task, {}, &wire::TaskPosition::step_index);
}

}  // namespace

void ProgressTable::add_report(NodeId host, wire::ProgressReportT report) {
  ProgressSummary summary{.limit_sequence = report.limit_sequence, .yield_sequence = report.yield_sequence};
  for (const wire::ReportedTask& task : report.tasks) {
    const wire::TaskPosition& position = task.position();
    const bool has_begun = position.state() != wire::TaskState::kWaiting;
    merge_summary(summary, {.min_step_index = position.step_index(),
                            .end_step_index = position.step_index() + (has_begun ? 1 : 0),
                            .leading_task = position});
  }
  hosts_[host] = {std::move(report), summary};
}

std::optional<ProgressSummary> ProgressTable::summarize_reports(size_t host_count) const {
  if (hosts_.size() < host_count) {
    return std::nullopt;
  }
  ProgressSummary summary;
  for (const auto& [node, host] : hosts_) {
    merge_summary(summary, host.summary);
  }
  return summary;
}

bool ProgressTable::has_yielded_task(uint64_t yield_sequence) const {
  const auto is_yielded = [](const auto& task) { return task.position().state() == wire::TaskState::kYielded; };
  return std::ranges::any_of(hosts_, [&](const auto& entry) {
    const wire::ProgressReportT& report = entry.second.report;
    return report.yield_sequence == yield_sequence && std::ranges::any_of(report.tasks, is_yielded);
  });
}

std::optional<YieldDeferral> ProgressTable::find_yield_deferral(uint64_t yield_sequence) const {
  struct WaitCounts {
    uint64_t min_yielded = UINT64_MAX;
    uint64_t max_running = 0;
  };
  absl::btree_map<uint64_t, WaitCounts> counts_by_step;
  for (const auto& [node, host] : hosts_) {
    if (host.report.yield_sequence != yield_sequence) {
      continue;
    }
    for (const wire::ReportedTask& task : host.report.tasks) {
      WaitCounts& counts = counts_by_step[task.position().step_index()];
      if (task.position().state() == wire::TaskState::kYielded) {
        counts.min_yielded = std::min(counts.min_yielded, task.wait_count());
      } else if (task.position().state() == wire::TaskState::kRunning) {
        counts.max_running = std::max(counts.max_running, task.wait_count());
      }
    }
  }
  for (const auto& [step_index, counts] : counts_by_step) {
    if (counts.min_yielded < counts.max_running) {
      return YieldDeferral{step_index, counts.max_running};
    }
  }
  return std::nullopt;
}

bool ProgressTable::are_all_tasks_blocked(uint64_t yield_sequence, size_t host_count) const {
  const auto is_blocked = [](const wire::ReportedTask& task) {
    return task.position().state() != wire::TaskState::kRunning || task.awaited_task() == kAwaitsPeersOfCall;
  };
  return hosts_.size() >= host_count && std::ranges::all_of(hosts_, [&](const auto& entry) {
           const wire::ProgressReportT& report = entry.second.report;
           return report.yield_sequence == yield_sequence && std::ranges::all_of(report.tasks, is_blocked);
         });
}

// The reports are from different instants. But if each task waits for one whose reported position does not satisfy it,
// none can be the first to leave its reported position.
std::optional<std::vector<wire::TaskPosition>> ProgressTable::find_yield_positions(uint64_t blocked_step) const {
  std::vector<wire::ReportedTask> tasks;
  absl::flat_hash_map<int64_t, uint64_t> step_by_task;
  bool has_yielded_task = false;
  for (const auto& [node, host] : hosts_) {
    for (const wire::ReportedTask& task : host.report.tasks) {
      const wire::TaskState state = task.position().state();
      if (state != wire::TaskState::kYielded && state != wire::TaskState::kWaiting) {
        return std::nullopt;
      }
      has_yielded_task = has_yielded_task || state == wire::TaskState::kYielded;
      step_by_task[task.position().task_index()] = task.position().step_index();
      tasks.push_back(task);
    }
  }
  std::vector<wire::TaskPosition> positions;
  for (const wire::ReportedTask& task : tasks) {
    const wire::TaskPosition& position = positions.emplace_back(task.position());
    const auto awaited = step_by_task.find(task.awaited_task());
    const bool awaits_neighbor = awaited != step_by_task.end() && awaited->second < position.step_index();
    if (position.state() == wire::TaskState::kWaiting && position.step_index() < blocked_step && !awaits_neighbor) {
      return std::nullopt;
    }
  }
  return has_yielded_task ? std::optional(std::move(positions)) : std::nullopt;
}

ArrivalSet ProgressTable::collect_arrivals() const {
  const wire::ProgressReportT* waiting = nullptr;
  for (const auto& [node, host] : hosts_) {
    if (host.report.collective_task >= 0 &&
        (waiting == nullptr || host.report.completed_count > waiting->completed_count)) {
      waiting = &host.report;
    }
  }
  ArrivalSet arrivals;
  for (const auto& [node, host] : hosts_) {
    if (waiting != nullptr && host.report.collective_task >= 0 &&
        host.report.completed_count == waiting->completed_count) {
      arrivals.add_collective_task(host.report.collective_task, host.report.signature, {});
    }
  }
  for (const auto& [node, host] : hosts_) {
    if (waiting != nullptr && host.report.completed_count == waiting->completed_count &&
        host.summary.leading_task.step_index() > arrivals.get_signature().step_index()) {
      arrivals.add_finished_task(host.summary.leading_task.task_index());
    }
  }
  return arrivals;
}

}  // namespace floe
