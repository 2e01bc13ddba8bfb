#include "leader/capacity/throttle.h"

#include "coherence/writeback/writeback.h"
#include "control/dirty_credit.h"
#include "leader/capacity/capacity.h"
#include "leader/power/power_supervisor.h"

namespace floe {
namespace {

constexpr double kMinStallFraction = 0.05;

double get_excess_factor(uint64_t working_set_count, uint64_t credit_count) {
  return static_cast<double>(get_required_credit(working_set_count)) /
         static_cast<double>(std::max<uint64_t>(credit_count, 1));
}

bool is_limited_by_space(const LeaderContext& context, uint64_t credit_count, uint64_t flushable_count) {
  const DiskSpace space = measure_disk_space(context);
  const double page_size = kPageSize * get_amplification(context);
  return static_cast<double>(space.writable_bytes) < static_cast<double>(credit_count) * page_size ||
         static_cast<double>(space.reservable_bytes) < static_cast<double>(flushable_count) * page_size;
}

}  // namespace

std::unique_ptr<wire::ThrottleT> find_throttle(const LeaderContext& context) {
  auto throttle = std::make_unique<wire::ThrottleT>();
  uint64_t working_set_count = 0;
  uint64_t credit_count = 0;
  const wire::NodeReportT* worst_report = nullptr;
  double node_factor = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    working_set_count += report.working_set_count;
    credit_count += report.dirty_limit_count;
    if (!context.monitor.is_reachable(node) || report.credit_stall_fraction < kMinStallFraction ||
        report.working_set_count <= get_high_watermark(report.dirty_limit_count)) {
      continue;
    }
    throttle->nodes.push_back(node);
    throttle->stall_fraction = std::clamp(report.credit_stall_fraction, throttle->stall_fraction, 1.0);
    if (const double factor = get_excess_factor(report.working_set_count, report.max_credit_count);
        factor > node_factor) {
      node_factor = factor;
      worst_report = &report;
    }
  }
  if (worst_report == nullptr) {
    return nullptr;
  }

  const Duration deadline = get_cluster_deadline(context);
  const double cluster_rate = get_credited_drain_rate(context, list_infrastructure_nodes(context.get_record()));
  const uint64_t flushable_count = get_max_credit(cluster_rate, get_flush_time_budget(deadline), 0);
  double time_factor = get_excess_factor(working_set_count, flushable_count);
  const bool lacks_memory = node_factor > 1 && worst_report->is_credit_limited_by_memory;
  // A node's drain rate that is close to the cluster's is that of the disks.
  const bool is_link_slow =
      node_factor > std::max(1.0, time_factor) && StableLimit::kTolerance * worst_report->drain_rate < cluster_rate;
  if (lacks_memory || is_link_slow) {
    throttle->cause = lacks_memory ? wire::ThrottleCause::kMemory : wire::ThrottleCause::kLink;
    working_set_count = worst_report->working_set_count;
    credit_count = worst_report->max_credit_count;
  } else if (is_limited_by_space(context, credit_count, flushable_count) ||
             count_slowed_pages(context, get_flush_time_budget(deadline)) <
                 std::min(flushable_count, get_required_credit(working_set_count)) / 4 * 3) {
    throttle->cause = wire::ThrottleCause::kSpace;
  }
  time_factor = std::max({1.0, time_factor, lacks_memory ? 0 : node_factor});
  throttle->working_set_bytes = working_set_count * kPageSize;
  throttle->limit_bytes = get_high_watermark(credit_count) * kPageSize;
  throttle->required_deadline_seconds = StableLimit::kTolerance * time_factor * to_seconds(deadline);
  // Otherwise the writers only wait for credit that is on its way from other nodes.
  return throttle->working_set_bytes > throttle->limit_bytes || node_factor > 1 ? std::move(throttle) : nullptr;
}

}  // namespace floe
