#include "leader/capacity/link_probe_scheduler.h"

#include <array>

#include "base/pages.h"
#include "control/dirty_credit.h"
#include "control/timing.h"
#include "leader/power/power_supervisor.h"

namespace floe {
namespace {

/// A node is hot if its dirty pages take this long at its shared rate, or are half of what it can flush in time.
constexpr double kHotFlushSeconds = 1;
constexpr Duration kMinVerificationGap = 1s;
/// A low result may have had a transient cause, so it is checked again while a node is throttled.
constexpr Duration kVerificationRetryInterval = 5s;
/// They span the reload of a large node.
constexpr std::array<Duration, 8> kFirstProbeRetryDelays = {2s, 2s, 3s, 3s, 5s, 5s, 10s, 20s};
constexpr double kSlowRateFraction = 0.6;

}  // namespace

wire::VerifyDrainRateRequestT make_drain_rate_verification(const LeaderContext& context, bool assumes_full_memory) {
  return {.flush_seconds = to_seconds(get_flush_time_budget(get_cluster_deadline(context))),
          .assumes_full_memory = assumes_full_memory};
}

Future<> LinkProbeScheduler::verify_drain_rates() {
  std::map<NodeId, double> verified_rates;  // The credit of each node for a second of the deadline.
  Schedule schedule;
  TimePoint retry_time;
  while (true) {
    co_await context_.monitor.wait_for_reports();
    wire::VerifyDrainRateRequestT request = make_drain_rate_verification(context_, false);
    const auto get_rate = [&](NodeId node) {
      return static_cast<double>(context_.monitor.get_report(node).dirty_limit_count) /
             std::max(request.flush_seconds, 1e-3);
    };
    const auto is_throttled = [this](NodeId node) { return context_.monitor.get_report(node).is_short_of_credit; };
    bool is_due = false;
    bool is_retry_due = false;
    for (const NodeId node : list_hot_nodes()) {
      const bool has_grown = get_rate(node) > 1.5 * verified_rates[node];
      is_due = is_due || (!is_throttled(node) && (has_grown || schedule.due_time <= context_.clock.now()));
      is_retry_due = is_retry_due || (is_throttled(node) && retry_time <= context_.clock.now());
    }
    if (!(is_due || is_retry_due) || context_.get_record().preparing_cut != kNoCut) {
      continue;
    }
    request.is_retry = !is_due;
    retry_time = context_.clock.now() + kVerificationRetryInterval;
    std::vector<NodeId> nodes = list_participants(context_.get_record());
    std::erase_if(nodes,
                  [&](NodeId node) { return !verified_rates.contains(node) || !context_.monitor.is_reachable(node); });
    for (const NodeId node : nodes) {
      verified_rates[node] = is_throttled(node) ? verified_rates[node] : get_rate(node);
    }
    co_await context_.broadcaster.gather(nodes, request, context_.options.node_timeout).as_result();
    co_await sleep_for(context_.clock, kMinVerificationGap);
    if (schedule.due_time <= context_.clock.now()) {
      schedule.interval *= 2;
      schedule.due_time = context_.clock.now() + schedule.interval;
    }
  }
}

Future<> LinkProbeScheduler::repeat_first_probes() {
  for (const Duration delay : kFirstProbeRetryDelays) {
    co_await sleep_for(context_.clock, delay);
    const std::vector<NodeId> slow_nodes = list_slow_nodes();
    if (slow_nodes.empty() || context_.get_record().preparing_cut != kNoCut) {
      continue;
    }
    const wire::MeasureRatesRequestT probe;
    co_await context_.broadcaster.gather(slow_nodes, probe, context_.options.node_timeout).as_result();
    std::vector<NodeId> nodes = list_participants(context_.get_record());
    std::erase_if(nodes, [this](NodeId node) { return !context_.monitor.is_reachable(node); });
    wire::VerifyDrainRateRequestT verification = make_drain_rate_verification(context_, true);
    verification.is_retry = true;
    co_await context_.broadcaster.gather(nodes, verification, context_.options.node_timeout).as_result();
  }
  co_return Ok{};
}

std::vector<NodeId> LinkProbeScheduler::list_slow_nodes() const {
  const auto get_rate = [this](NodeId node) { return context_.monitor.get_report(node).drain_rate; };
  std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::erase_if(nodes, [&](NodeId node) { return !context_.monitor.is_reachable(node) || get_rate(node) == 0; });
  std::ranges::stable_sort(nodes, {}, get_rate);
  const double median_rate = nodes.empty() ? 0 : get_rate(nodes[nodes.size() / 2]);
  std::erase_if(nodes, [&](NodeId node) {
    return get_rate(node) >= kSlowRateFraction * median_rate ||
           context_.monitor.get_report(node).is_credit_limited_by_memory;
  });
  return nodes;
}

Future<> LinkProbeScheduler::follow_raised_limits() {
  std::map<NodeId, uint64_t> limit_by_node;
  std::optional<TimePoint> due_time;
  while (true) {
    co_await context_.monitor.wait_for_reports();
    std::vector<NodeId> nodes = list_participants(context_.get_record());
    std::erase_if(nodes, [this](NodeId node) { return context_.monitor.get_report(node).drain_rate == 0; });
    for (const NodeId node : nodes) {
      const uint64_t reported_limit = context_.monitor.get_report(node).network_rate_limit;
      const uint64_t limit = reported_limit == 0 ? UINT64_MAX : reported_limit;
      if (limit > std::exchange(limit_by_node.try_emplace(node, limit).first->second, limit)) {
        due_time = context_.clock.now() + kMinVerificationGap;  // Other nodes may be about to follow.
      }
    }
    if (!due_time || context_.clock.now() < *due_time || context_.get_record().preparing_cut != kNoCut) {
      continue;
    }
    due_time.reset();
    // The stripes of a throttled node measure its link, and would keep a verification from lowering its rate.
    std::erase_if(nodes, [this](NodeId node) {
      return !context_.monitor.is_reachable(node) || context_.monitor.get_report(node).is_short_of_credit;
    });
    const wire::MeasureRatesRequestT probe{.is_reset = true};
    co_await context_.broadcaster.gather(nodes, probe, context_.options.node_timeout).as_result();
    const wire::VerifyDrainRateRequestT verification = make_drain_rate_verification(context_, true);
    co_await context_.broadcaster.gather(nodes, verification, context_.options.node_timeout).as_result();
  }
}

Future<> LinkProbeScheduler::run() {
  follow_raised_limits().detach();
  repeat_first_probes().detach();
  verify_drain_rates().detach();
  while (true) {
    std::vector<NodeId> nodes = list_participants(context_.get_record());
    const std::vector<NodeId> hot_nodes = list_hot_nodes();
    const auto is_due = [this](const Schedule& schedule) { return schedule.due_time <= context_.clock.now(); };
    const auto due_node = std::ranges::find_if(hot_nodes, [&](NodeId node) { return is_due(schedules_[node]); });
    const wire::MeasureRatesRequestT request{.is_simultaneous = !has_relays(hot_nodes.size(), nodes.size()) &&
                                                                is_due(simultaneous_schedule_)};
    if (!request.is_simultaneous && due_node == hot_nodes.end()) {
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    if (!request.is_simultaneous) {
      nodes = {*due_node};
    }
    co_await context_.broadcaster.gather(nodes, request, kAnswerTimeout).as_result();
    Schedule& schedule = request.is_simultaneous ? simultaneous_schedule_ : schedules_[*due_node];
    schedule.due_time = context_.clock.now() + schedule.interval;
    schedule.interval *= 2;
  }
}

std::vector<NodeId> LinkProbeScheduler::list_hot_nodes() const {
  const auto get_flush_seconds = [this](NodeId node) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    return static_cast<double>(report.dirty_count * kPageSize) / std::max(1.0, report.shared_drain_rate);
  };
  std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    const bool is_hot = get_flush_seconds(node) >= kHotFlushSeconds || 2 * report.dirty_count > report.max_credit_count;
    return !is_hot || !context_.monitor.is_reachable(node);
  });
  std::ranges::stable_sort(nodes, std::greater(), get_flush_seconds);
  return nodes;
}

}  // namespace floe
