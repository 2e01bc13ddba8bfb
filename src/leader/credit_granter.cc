#include "leader/credit_granter.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "base/pages.h"
#include "control/timing.h"
#include "store/placement.h"

namespace floe {
namespace {

/// One heartbeat collects the demand, the next revokes unused credit, and the last grants it.
constexpr int kRevisionRoundCount = 3;

/// Whether no cut, migration or stalled writer needs the disks.
bool are_disks_idle(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return record.preparing_cut == kNoCut && !has_pending_migration(*record.placement) &&
         std::ranges::none_of(list_participants(record), [&](NodeId node) {
           return context.monitor.is_reachable(node) && context.monitor.get_report(node).is_short_of_credit;
         });
}

}  // namespace

CreditDemand CreditGranter::get_demand(NodeId node, const NodeGrants& grants) const {
  const wire::NodeReportT& report = context_.monitor.get_report(node);
  return {.dirty_count = report.dirty_count,
          .held_count = std::max(report.dirty_limit_count, grants.highest_unconfirmed.count),
          .previous_grant = grants.last.count,
          .max_credit = std::min<uint64_t>(report.max_credit_count, std::numeric_limits<uint32_t>::max()),
          .is_short = report.is_short_of_credit,
          .working_set_count = report.working_set_count};
}

double CreditGranter::get_drain_rate() const {
  return rate_fraction_ * get_credited_drain_rate(context_, list_holders(context_.get_record()));
}

// While an alarm's freeze waits for a boundary, the credit is at most what half of its remaining time can flush. Less
// would only keep the jobs from that boundary. A UPS's deadline has already fallen by the time that has passed.
Duration CreditGranter::get_boundary_discount() const {
  const ClusterRecord& record = context_.get_record();
  if (!record.is_alarmed || record.preparing_cut == kNoCut || record.cut_deadline.term() != record.term) {
    return boundary_discount_.get_value();
  }
  const Duration remaining_time = TimePoint(Duration(record.cut_deadline.nanoseconds())) - context_.clock.now();
  const Duration elapsed_time = std::max<Duration>(deadline_ - remaining_time, 0s);
  return std::max(boundary_discount_.get_value(), get_boundary_delay(context_) - elapsed_time / 2);
}

uint64_t CreditGranter::estimate_time_limit(size_t node_count) const {
  const Duration flush_time = get_flush_time_budget(deadline_, get_boundary_delay(context_) - get_boundary_discount());
  return std::max(get_max_credit(get_drain_rate(), flush_time, 0), kMinCreditPageCount * node_count);
}

uint64_t CreditGranter::get_total_credit(uint64_t time_limit, const DiskSpace& space) const {
  const double space_limit = static_cast<double>(space.reservable_bytes) / (get_amplification(context_) * kPageSize);
  return std::min(count_flushable_pages(context_, time_limit), static_cast<uint64_t>(space_limit));
}

void CreditGranter::add_grants(wire::HeartbeatT& heartbeat) {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::vector<CreditDemand> demands;
  uint64_t held_count = 0;
  double stall_fraction = 0;
  for (const NodeId node : nodes) {
    NodeGrants& grants = grants_[node];
    if (context_.monitor.get_health(node).last_round >= grants.highest_unconfirmed.round) {
      grants.highest_unconfirmed = grants.last;
    }
    held_count += demands.emplace_back(get_demand(node, grants)).held_count;
    if (context_.monitor.is_reachable(node)) {
      stall_fraction = std::max(stall_fraction, context_.monitor.get_report(node).credit_stall_fraction);
    }
  }

  deadline_ = from_seconds(heartbeat.deadline_seconds);
  boundary_discount_.update(get_boundary_delay(context_), stall_fraction, deadline_);
  heartbeat.boundary_discount_seconds = to_seconds(get_boundary_discount());
  if (time_limit_.update(estimate_time_limit(nodes.size()), std::ranges::any_of(demands, &CreditDemand::is_short))) {
    spdlog::info("the cluster can flush {} dirty pages in time, at {:.2f} MB/s", time_limit_.get_value(),
                 get_drain_rate() / 1e6);
  }
  const DiskSpace space = measure_disk_space(context_);
  const double stored_page_size = get_amplification(context_) * kPageSize;
  const std::vector<uint64_t> counts = allocate_credit(demands, get_total_credit(time_limit_.get_value(), space));

  double granted_count = 1;
  heartbeat.credit_grants.resize(nodes.empty() ? 0 : to_index(nodes.back()) + 1);
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeGrants& grants = grants_[nodes[index]];
    grants.last = {counts[index], heartbeat.round};
    if (counts[index] > grants.highest_unconfirmed.count) {
      grants.highest_unconfirmed = grants.last;
    }
    heartbeat.credit_grants[to_index(nodes[index])] = static_cast<uint32_t>(counts[index]);
    granted_count += static_cast<double>(counts[index]);
  }
  heartbeat.space_factor = static_cast<double>(space.writable_bytes) / stored_page_size / granted_count;
  heartbeat.reserved_space_fraction = space.get_reserved_fraction();
  const auto battery_writer_count = std::ranges::count_if(nodes, [this](NodeId node) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    return report.is_battery && report.dirty_count > 0;
  });
  if (battery_writer_count > 1) {
    heartbeat.battery_drain_rate = get_drain_rate() / static_cast<double>(battery_writer_count);
  }
  heartbeat.flush_share_bytes =
      get_degraded_share(context_, static_cast<double>(space.get_reserved_bytes()) / get_amplification(context_));
  heartbeat.credit_share_bytes =
      get_degraded_share(context_, std::max(granted_count, static_cast<double>(held_count)) * kPageSize);
  heartbeat.is_overcommitted = held_count > time_limit_.get_value();
  heartbeat.may_write_cold_pages = are_disks_idle(context_) && space.writable_bytes > space.capacity_bytes / 4;
}

// The other nodes are assumed to confirm the loss of their unused credit at once.
PageCounts CreditGranter::forecast_credit() const {
  std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::erase_if(nodes, [this](NodeId node) { return !grants_.contains(node); });
  const auto can_use_credit = [](const wire::NodeReportT& report) {
    return report.is_short_of_credit || report.dirty_forecast_count >= report.dirty_limit_count;
  };
  std::vector<CreditDemand> demands;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    CreditDemand& demand = demands.emplace_back(get_demand(node, grants_.at(node)));
    demand.is_short = can_use_credit(report);
    demand.held_count = demand.is_short ? report.dirty_limit_count : report.dirty_forecast_count;
  }
  StableLimit time_limit = time_limit_;
  time_limit.update(estimate_time_limit(nodes.size()), std::ranges::any_of(demands, &CreditDemand::is_short));
  const std::vector<uint64_t> counts =
      allocate_credit(demands, get_total_credit(time_limit.get_value(), measure_disk_space(context_)));
  PageCounts added_counts;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const uint64_t held_count = std::max(demands[index].held_count, demands[index].dirty_count);
    if (demands[index].is_short && counts[index] > held_count) {
      added_counts[nodes[index]] = counts[index] - held_count;
    }
  }
  return added_counts;
}

Future<> CreditGranter::revise_grants() {
  Future<> revised = revision_waiters_.emplace_back().get_future();
  if (!is_revising_) {
    run_in_background("revising the dirty credit", run_revisions());
  }
  return revised;
}

// Requests that arrive together share a revision, and the delay between revisions bounds the extra heartbeats.
Future<> CreditGranter::run_revisions() {
  is_revising_ = true;
  while (!revision_waiters_.empty()) {
    std::vector<Promise<>> waiters = std::exchange(revision_waiters_, {});
    const size_t node_count = context_.get_record().members.size();
    for (int round = 0; round < kRevisionRoundCount; ++round) {
      co_await context_.monitor.poll(get_heartbeat_period(node_count));
    }
    for (Promise<>& waiter : waiters) {
      waiter.set(Ok{});
    }
    co_await sleep_for(context_.clock, 1ms * node_count);
  }
  is_revising_ = false;
  co_return Ok{};
}

}  // namespace floe
