#include "leader/capacity/credit_granter.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <numeric>

#include "base/pages.h"
#include "base/probe.h"
#include "control/timing.h"
#include "leader/disks/holder_disks.h"
#include "store/placement.h"

namespace floe {
namespace {

/// One heartbeat collects the demand, the next revokes unused credit, and the last grants it.
constexpr int kRevisionRoundCount = 3;

/// Returns what the saves of MPI jobs leave of `page_count`. Each of `node_count` nodes keeps the least credit.
uint64_t subtract_reserve(uint64_t page_count, uint64_t reserved_count, size_t node_count) {
  return page_count -
         std::min(reserved_count, page_count - std::min<uint64_t>(page_count, kMinCreditPageCount * node_count));
}

uint64_t sum_reserved_pages(const LeaderContext& context) {
  uint64_t page_count = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    page_count += context.monitor.get_report(node).reserved_page_count;
  }
  return page_count;
}

/// Whether no cut, migration or stalled writer needs the disks.
bool are_disks_idle(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return record.preparing_cut == kNoCut && !has_pending_migration(*record.placement) &&
         std::ranges::none_of(list_participants(record), [&](NodeId node) {
           return context.monitor.is_reachable(node) && context.monitor.get_report(node).is_short_of_credit;
         });
}

/// Returns the part of its grant for which each node gets disk space, so that all take at most `space_count` pages. A
/// node that holds more than its part keeps those pages, so the others get less.
double find_space_factor(std::span<const uint64_t> grants, std::span<const uint64_t> held_counts, double space_count) {
  constexpr int kBisectionCount = 16;
  double low = 0;
  double high = space_count / static_cast<double>(std::reduce(grants.begin(), grants.end(), uint64_t{1}));
  for (int round = 0; round < kBisectionCount; ++round) {
    const double factor = (low + high) / 2;
    double page_count = 0;
    for (size_t index = 0; index < grants.size(); ++index) {
      page_count += std::max(factor * static_cast<double>(grants[index]), static_cast<double>(held_counts[index]));
    }
    (page_count <= space_count ? low : high) = factor;
  }
  return low;
}

}  // namespace

CreditDemand CreditGranter::get_demand(NodeId node, const NodeGrants& grants) const {
  const wire::NodeReportT& report = context_.monitor.get_report(node);
  const uint64_t max_credit = subtract_reserve(report.max_credit_count, report.reserved_page_count, 1);
  return {.dirty_count = report.dirty_count,
          .held_count = std::max(report.dirty_limit_count, grants.highest_unconfirmed.count),
          .previous_grant = grants.last.count,
          .max_credit = std::min<uint64_t>(max_credit, std::numeric_limits<uint32_t>::max()),
          .is_short = report.is_short_of_credit,
          .working_set_count = report.working_set_count};
}

double CreditGranter::get_drain_rate() const {
  return rate_fraction_ * get_credited_drain_rate(context_, list_holders(context_.get_record()));
}

uint64_t CreditGranter::count_pages_in_time(Duration flush_time, size_t node_count) const {
  const auto blob_bytes = static_cast<uint64_t>(sum_blob_bytes(context_));
  return std::max(get_max_credit(get_drain_rate(), flush_time, blob_bytes), kMinCreditPageCount * node_count);
}

uint64_t CreditGranter::update_time_limit(StableLimit& stable_limit, std::span<const CreditDemand> demands) const {
  stable_limit.update(count_pages_in_time(flush_time_, demands.size()),
                      std::ranges::any_of(demands, &CreditDemand::is_short));
  return std::min({stable_limit.get_value(), count_pages_in_time(max_flush_time_.value_or(kForever), demands.size()),
                   count_slowed_pages(context_, std::min(flush_time_, max_flush_time_.value_or(kForever)))});
}

uint64_t CreditGranter::get_total_credit(uint64_t time_limit, const DiskSpace& space) const {
  const double space_limit = static_cast<double>(space.reservable_bytes) / (get_amplification(context_) * kPageSize);
  return subtract_reserve(std::min(count_flushable_pages(context_, time_limit), static_cast<uint64_t>(space_limit)),
                          sum_reserved_pages(context_), list_participants(context_.get_record()).size());
}

bool CreditGranter::add_grants(wire::HeartbeatT& heartbeat, std::optional<Duration> max_flush_time,
                               bool may_free_space) {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::vector<CreditDemand> demands;
  std::vector<uint64_t> unwritten_counts;
  uint64_t held_count = 0;
  uint64_t working_set_count = 0;
  uint64_t dirty_count = 0;
  uint64_t image_count = 0;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    working_set_count += report.working_set_count;
    dirty_count += report.dirty_count;
    image_count += report.image_count;
    unwritten_counts.push_back(report.dirty_count + report.image_count);
    NodeGrants& grants = grants_[node];
    if (context_.monitor.get_health(node).last_round >= grants.highest_unconfirmed.round) {
      grants.highest_unconfirmed = grants.last;
    }
    held_count += demands.emplace_back(get_demand(node, grants)).held_count;
  }

  max_flush_time_ = max_flush_time;
  if (!max_flush_time || flush_time_ == 0s) {
    // The freeze of a shutdown is predicted to end before the kill, with no allowance for a slowdown.
    flush_time_ = std::min(get_flush_time_budget(from_seconds(heartbeat.deadline_seconds)),
                           context_.options.kill_timeout / 8 * 5);
  }
  heartbeat.flush_seconds = to_seconds(flush_time_);
  heartbeat.max_flush_seconds = to_seconds(max_flush_time.value_or(0s));
  const uint64_t previous_limit = time_limit_.get_value();
  const uint64_t time_limit = update_time_limit(time_limit_, demands);
  if (time_limit_.get_value() != previous_limit) {
    spdlog::info("the cluster can flush {} dirty pages in time, at {:.2f} MB/s", time_limit_.get_value(),
                 get_drain_rate() / 1e6);
  }
  const DiskSpace space = measure_disk_space(context_);
  const double stored_page_size = get_amplification(context_) * kPageSize;
  uint64_t total_count = get_total_credit(time_limit, space);
  double writable_count = static_cast<double>(space.writable_bytes) / stored_page_size;
  peak_working_set_count_ = std::max(working_set_count, are_disks_idle(context_) ? 0 : peak_working_set_count_);
  const uint64_t kept_count = std::min(peak_working_set_count_ + peak_working_set_count_ / 2,
                                       subtract_reserve(time_limit, sum_reserved_pages(context_), nodes.size()));
  // Pages that no longer fit in the narrow stripes after a loss of holders must be written now.
  const bool is_credit_kept =
      may_free_space && kept_count > total_count &&
      (dirty_count <= total_count + total_count / 8 + image_count || space.reservable_bytes >= space.writable_bytes);
  if (is_credit_kept) {
    count_probe<"control.credit_kept_without_space">();
    writable_count = std::min(writable_count, static_cast<double>(total_count + image_count));
    total_count = kept_count;
  }
  const std::vector<uint64_t> counts = allocate_credit(demands, total_count);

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
  heartbeat.space_factor =
      is_credit_kept ? find_space_factor(counts, unwritten_counts, writable_count) : writable_count / granted_count;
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
  heartbeat.is_overcommitted = held_count > time_limit;
  heartbeat.may_write_cold_pages = are_disks_idle(context_) && space.writable_bytes > space.capacity_bytes / 4;
  return is_credit_kept;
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
  StableLimit stable_limit = time_limit_;
  const std::vector<uint64_t> counts = allocate_credit(
      demands, get_total_credit(update_time_limit(stable_limit, demands), measure_disk_space(context_)));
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
