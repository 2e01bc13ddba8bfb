#include "leader/capacity.h"

#include <limits>

#include "base/pages.h"
#include "control/dirty_credit.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Up to this many holders, most stripes need the slowest of them.
constexpr size_t kMaxLockstepHolderCount = 12;
/// The fraction of the disks' rate that a flush attains: batches are not all full, nor queues all equal.
constexpr double kDiskEfficiency = 0.88;
constexpr double kPredictionMargin = 1.05;
/// The time that the first stripe takes to reach the disks, and the last to be acknowledged.
constexpr Duration kPipelineLatency = 70ms;

}  // namespace

double get_amplification(const LeaderContext& context) {
  return get_write_amplification(*context.get_record().placement);
}

double get_amplification(const std::vector<NodeId>& holders) {
  return get_write_amplification(plan_placement({}, {.holders = holders}));
}

double get_cluster_drain_rate(const LeaderContext& context) {
  return get_cluster_drain_rate(context, list_infrastructure_nodes(context.get_record()));
}

double get_cluster_drain_rate(const LeaderContext& context, const std::vector<NodeId>& holders) {
  double total_rate = 0;
  double lowest_rate = std::numeric_limits<double>::max();
  for (const NodeId node : holders) {
    const double rate = context.monitor.is_reachable(node) ? context.monitor.get_report(node).disk_rate : 0;
    total_rate += rate;
    lowest_rate = rate > 0 ? std::min(lowest_rate, rate) : lowest_rate;
  }
  if (holders.size() <= kMaxLockstepHolderCount) {
    total_rate = std::min(total_rate, lowest_rate * static_cast<double>(holders.size()));
  }
  double link_rate = 0;
  for (const NodeId node : holders) {
    link_rate += context.monitor.get_report(node).shared_drain_rate;
  }
  return std::max(std::min(kDiskEfficiency * total_rate / get_amplification(holders), link_rate), 1.0);
}

DiskSpace measure_disk_space(const LeaderContext& context, const std::vector<NodeId>& holders) {
  DiskSpace space;
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    space.used_bytes += report.disk_used_bytes;
    if (std::ranges::binary_search(holders, node)) {
      space.configured_bytes += report.disk_size_bytes;
      space.capacity_bytes += report.disk_capacity_bytes;
    }
  }

  // A stripe needs room on several disks at once, so space beyond the median's is not counted.
  std::vector<uint64_t> free_sizes;
  uint64_t pending_bytes = space.used_bytes;
  for (const NodeId node : holders) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    const uint64_t usable_bytes = report.disk_capacity_bytes - report.disk_capacity_bytes / 10;
    free_sizes.push_back(usable_bytes - std::min(usable_bytes, report.disk_used_bytes));
    pending_bytes -= std::min(pending_bytes, report.disk_used_bytes);
  }
  std::ranges::sort(free_sizes);
  const size_t limiting_index = holders.size() <= kMaxLockstepHolderCount ? 0 : holders.size() / 2;
  for (const uint64_t free_size : free_sizes) {
    space.writable_bytes += std::min(free_size, free_sizes[limiting_index]);
  }
  space.writable_bytes -= std::min(space.writable_bytes, pending_bytes);
  return space;
}

DiskSpace measure_disk_space(const LeaderContext& context) {
  return measure_disk_space(context, list_infrastructure_nodes(context.get_record()));
}

Duration predict_flush_time(const LeaderContext& context) {
  const std::vector<NodeId> nodes = list_participants(context.get_record());
  std::vector<FlushLoad> loads;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    // Stalled writers take every page of credit that becomes available before the stop.
    const uint64_t dirty_count = std::max(report.dirty_count, report.is_short_of_credit ? report.dirty_limit_count : 0);
    loads.push_back({.byte_count = static_cast<double>(dirty_count * kPageSize + report.manifest_bytes),
                     .drain_rate = std::max(1.0, report.drain_rate),
                     .shared_drain_rate = std::max(1.0, report.shared_drain_rate)});
  }
  const double seconds = predict_drain_seconds(std::move(loads), get_cluster_drain_rate(context));
  // A cut commits twice, and its broadcasts, manifests and root take about as long as a third commit.
  const Duration protocol_time = kPipelineLatency + 1ms * nodes.size() + 3 * context.broadcaster.get_commit_time();
  return from_seconds(seconds * kPredictionMargin) + protocol_time;
}

Duration get_boundary_delay(const LeaderContext& context) {
  double seconds = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    seconds = std::max(seconds, context.monitor.get_report(node).boundary_delay_seconds);
  }
  return from_seconds(seconds);
}

}  // namespace floe
