#include "leader/capacity.h"

#include <limits>

#include "base/pages.h"
#include "control/dirty_credit.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Up to this many holders, most stripes need the slowest of them.
constexpr size_t kMaxLockstepHolderCount = 12;
constexpr double kPredictionMargin = 1.2;

double get_amplification(const LeaderContext& context) {
  return get_write_amplification(*context.get_record().placement);
}

// Page bytes per second.
double get_cluster_drain_rate(const LeaderContext& context) {
  const std::vector<NodeId> holders = list_infrastructure_nodes(context.get_record());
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
  return std::max(total_rate / get_amplification(context), 1.0);
}

}  // namespace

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
  double total_bytes = 0;
  double seconds = 0;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    const auto dirty_bytes = static_cast<double>(report.dirty_count * kPageSize);
    total_bytes += dirty_bytes;
    seconds = std::max(seconds, dirty_bytes / std::max(report.drain_rate, 1.0));
  }
  seconds = std::max(seconds, total_bytes / get_cluster_drain_rate(context));
  const Duration protocol_time = 250ms + 1ms * nodes.size();
  return from_seconds(seconds * kPredictionMargin) + protocol_time;
}

Duration get_boundary_delay(const LeaderContext& context) {
  double seconds = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    seconds = std::max(seconds, context.monitor.get_report(node).boundary_delay_seconds);
  }
  return from_seconds(seconds);
}

void CreditGranter::add_grants(wire::HeartbeatT& heartbeat) {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::vector<CreditDemand> demands;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    demands.push_back({.dirty_count = report.dirty_count,
                       .held_count = std::max(report.granted_count, previous_grants_[node]),
                       .previous_grant = previous_grants_[node],
                       .max_credit = std::min<uint64_t>(report.max_credit_count, std::numeric_limits<uint32_t>::max()),
                       .is_short = report.is_short_of_credit});
  }

  const Duration flush_time = get_flush_time_budget(context_.options.deadline, get_boundary_delay(context_));
  const double time_limit = std::max(get_cluster_drain_rate(context_) * to_seconds(flush_time) / kPageSize,
                                     static_cast<double>(kMinCreditPageCount * nodes.size()));
  const double space_limit =
      static_cast<double>(measure_disk_space(context_).writable_bytes) / get_amplification(context_) / kPageSize;
  const std::vector<uint64_t> grants =
      allocate_credit(demands, static_cast<uint64_t>(std::min(time_limit, space_limit)));

  double granted_count = 1;
  heartbeat.credit_grants.resize(nodes.empty() ? 0 : to_index(nodes.back()) + 1);
  for (size_t index = 0; index < nodes.size(); ++index) {
    previous_grants_[nodes[index]] = grants[index];
    heartbeat.credit_grants[to_index(nodes[index])] = static_cast<uint32_t>(grants[index]);
    granted_count += static_cast<double>(grants[index]);
  }
  heartbeat.space_factor = space_limit / granted_count;
}

}  // namespace floe
