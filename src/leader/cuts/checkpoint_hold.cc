#include "leader/cuts/checkpoint_hold.h"

#include <ranges>

#include "base/probe.h"
#include "control/job_locations.h"
#include "control/timing.h"

namespace floe {
namespace {

/// Within this time of the horizon, every job is held.
constexpr double kCommonHoldSeconds = 0.5;
/// A job runs another step only if one that is this much longer than its last would still end within the horizon.
constexpr double kStepTimeMargin = 1.25;
constexpr Duration kMinPollPeriod = 250ms;
constexpr Duration kMaxPollPeriod = 1s;

}  // namespace

std::vector<NodeId> list_needed_nodes(const LeaderContext& context, const GroupScope& groups) {
  const ClusterRecord& record = context.get_record();
  const auto has_changed_only_others = [&](NodeId node) {
    const std::vector<std::string> changed_groups = list_changed_groups(record, {node});
    return !changed_groups.empty() && std::ranges::none_of(changed_groups, [&](const std::string& group) {
      return includes_group(groups, group);
    });
  };
  std::vector<NodeId> nodes = list_participants(record);
  std::erase_if(nodes, [&](NodeId node) {
    const bool is_dead = !context.monitor.is_reachable(node) || context.monitor.has_restarted(node);
    return is_dead && !contains_node(record.homes, node) && !contains_node(list_job_homes(record, groups), node) &&
           (context.monitor.get_report(node).owned_count == 0 || has_changed_only_others(node));
  });
  return nodes;
}

bool CheckpointHold::has_lost_node() const {
  return std::ranges::any_of(list_needed_nodes(context_, groups_), [this](NodeId node) {
    return context_.monitor.has_restarted(node) || context_.monitor.get_silence(node) >= context_.options.node_timeout;
  });
}

Future<bool> CheckpointHold::advance_hold(Duration remaining_time) {
  const std::vector<NodeId> nodes = list_needed_nodes(context_, groups_);
  const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(nodes);
  const std::vector<NodeId> restarted_nodes = context_.monitor.select_restarted(nodes);
  if (!silent_nodes.empty() || !restarted_nodes.empty()) {
    count_probe<"control.checkpoint_awaits_node">();
    contact_ = Contact::kFailed;
    obstacle_ = silent_nodes.empty() ? fmt::format("{} restarted and lost its memory", describe_nodes(restarted_nodes))
                                     : fmt::format("{} did not answer", describe_nodes(silent_nodes));
  }
  if (contact_ == Contact::kConfirmed) {
    co_return co_await wait_for_jobs(nodes, remaining_time);
  }
  if (contact_ == Contact::kFailed) {
    stops_.set_holding_jobs(groups_, false);
    co_await sleep_for(context_.clock, std::min(kRetryDelay, remaining_time));
  }
  if (silent_nodes.empty() && restarted_nodes.empty()) {
    co_await contact_nodes(nodes, remaining_time);
  }
  co_return false;
}

// The monitor notices a silent node only after a timeout, for which no job must be held.
Future<> CheckpointHold::contact_nodes(std::vector<NodeId> nodes, Duration remaining_time) {
  wire::DirectiveRequestT request;
  request.directive = stops_.get_directive();
  const auto replies =
      co_await context_.broadcaster.gather(nodes, request, std::min(kAnswerTimeout, remaining_time)).as_result();
  contact_ = replies ? Contact::kConfirmed : Contact::kFailed;
  if (!replies) {
    obstacle_ = replies.error().message;
  }
  co_return Ok{};
}

Future<bool> CheckpointHold::wait_for_jobs(std::vector<NodeId> nodes, Duration remaining_time) {
  double horizon_seconds = 0;
  for (const wire::JobTimingT& job : timings_) {
    horizon_seconds = std::max(horizon_seconds, std::min(job.wait_seconds, to_seconds(remaining_time)));
  }
  std::vector<std::string> scope;
  for (const wire::JobTimingT& job : timings_) {
    if (horizon_seconds > kCommonHoldSeconds &&
        kStepTimeMargin * job.step_seconds + kCommonHoldSeconds >= horizon_seconds) {
      count_probe<"control.hold_narrowed">();
      scope.push_back(job.name);
    }
  }
  stops_.set_holding_jobs(groups_, true, scope);

  const Duration wait_time =
      std::min(std::clamp(from_seconds(horizon_seconds / 8), kMinPollPeriod, kMaxPollPeriod), remaining_time);
  wire::HoldJobsRequestT request;
  request.directive = stops_.take_directive();
  request.timeout_seconds = to_seconds(wait_time);
  request.groups = groups_;
  const auto replies =
      co_await context_.broadcaster.gather<wire::HoldJobsReplyT>(nodes, request, wait_time + kAnswerTimeout)
          .as_result();
  if (!replies) {
    contact_ = Contact::kFailed;
    obstacle_ = replies.error().message;
    co_return false;
  }
  record_replies(*replies);
  for (const wire::HoldJobsReplyT& reply : *replies) {
    if (!reply.save_failures.empty()) {
      save_failure_ = reply.save_failures.front();
      co_return true;
    }
  }
  if (!unheld_since_.empty()) {
    obstacle_ = fmt::format("job {} has not ended its step", fmt::join(std::views::keys(unheld_since_), ", "));
  }
  co_return unheld_since_.empty() && scope.empty();
}

void CheckpointHold::record_replies(const std::vector<wire::HoldJobsReplyT>& replies) {
  const TimePoint now = context_.clock.now();
  const std::map<std::string, TimePoint> previous_times = std::exchange(unheld_since_, {});
  timings_.clear();
  for (const wire::HoldJobsReplyT& reply : replies) {
    for (const std::string& name : reply.unheld_jobs) {
      unheld_since_[name] = previous_times.contains(name) ? previous_times.at(name) : now;
    }
    for (const auto& timing : reply.timings) {
      wire::JobTimingT& job = timings_.emplace_back(*timing);
      // A job may need more than one step: its tasks have drifted apart, or a process is starting or exiting.
      if (const auto found = unheld_since_.find(job.name); found != unheld_since_.end()) {
        job.wait_seconds = std::max(job.wait_seconds, (to_seconds(now - found->second) - job.step_seconds) / 2);
        job.step_seconds = std::max(job.step_seconds, job.wait_seconds);
      }
      // Two jobs whose processes exit slowly would otherwise release each other in turn.
      if (const auto since = previous_times.find(job.name); since != previous_times.end()) {
        stop_seconds_[job.name] = std::max(stop_seconds_[job.name], to_seconds(now - since->second));
      }
      job.step_seconds = std::max(job.step_seconds, stop_seconds_[job.name]);
    }
  }
}

}  // namespace floe
