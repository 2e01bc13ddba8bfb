#include "leader/link_probe_scheduler.h"

#include "base/pages.h"
#include "control/timing.h"

namespace floe {
namespace {

/// A node is hot if its dirty pages take this long to flush, or are half of what it can flush in time.
constexpr double kHotFlushSeconds = 1;

}  // namespace

Future<> LinkProbeScheduler::run() {
  while (true) {
    const std::optional<NodeId> node = select_node();
    if (!node) {
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    const std::vector<NodeId> nodes = {*node};
    const wire::MeasureRatesRequestT request;
    co_await context_.broadcaster.gather(nodes, request, kAnswerTimeout).as_result();
    Schedule& schedule = schedules_[*node];
    schedule.due_time = context_.clock.now() + schedule.interval;
    schedule.interval *= 2;
  }
}

std::optional<NodeId> LinkProbeScheduler::select_node() {
  std::optional<NodeId> selected_node;
  double longest_seconds = 0;
  for (const NodeId node : list_participants(context_.get_record())) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    const double seconds = static_cast<double>(report.dirty_count * kPageSize) / std::max(1.0, report.drain_rate);
    const bool is_hot = seconds >= kHotFlushSeconds || 2 * report.dirty_count >= report.max_credit_count;
    if (is_hot && seconds > longest_seconds && context_.monitor.is_reachable(node) &&
        schedules_[node].due_time <= context_.clock.now()) {
      selected_node = node;
      longest_seconds = seconds;
    }
  }
  return selected_node;
}

}  // namespace floe
