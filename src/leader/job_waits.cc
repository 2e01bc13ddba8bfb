#include "leader/job_waits.h"

#include "control/job_locations.h"
#include "leader/membership/drop_policy.h"

namespace floe {
namespace {

/// A job that has ended a step more recently counts as waiting only if one of its own nodes is silent.
constexpr double kMinStallSeconds = 1;

struct JobWait {
  wire::JobWaitCause cause = wire::JobWaitCause::kNone;
  std::vector<NodeId> nodes;
  double progress = -1;
};

/// Returns the fraction of the pages of `nodes` that they have in memory.
double get_resident_fraction(const LeaderContext& context, const std::vector<NodeId>& nodes) {
  uint64_t owned_count = 0;
  uint64_t resident_count = 0;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    owned_count += report.owned_count;
    resident_count += std::min(report.resident_count, report.owned_count);
  }
  return static_cast<double>(resident_count) / static_cast<double>(std::max<uint64_t>(owned_count, 1));
}

JobWait find_wait(const LeaderContext& context, const wire::JobSummaryT& job, const wire::JobLocationT& location,
                  const std::vector<NodeId>& silent_nodes) {
  std::vector<NodeId> nodes = silent_nodes;
  std::erase_if(nodes, [&](NodeId node) { return node != location.home && !contains_node(location.hosts, node); });
  if (!nodes.empty()) {
    return {wire::JobWaitCause::kSilentNodes, std::move(nodes)};
  }
  if (job.wait_cause != wire::JobWaitCause::kNone || job.seconds_since_step < kMinStallSeconds) {
    return {job.wait_cause, job.awaited_nodes};  // The home knows of the waits for moved pages.
  }
  const auto is_awaiting_peers = [&](NodeId host) { return context.monitor.get_report(host).is_awaiting_peers; };
  const bool needs_peers = std::ranges::any_of(location.hosts, is_awaiting_peers);
  const bool is_stopped = location.hosts.empty() || context.get_record().is_reassigning ||
                          !context.get_record().dropping_nodes.empty() || context.get_record().preparing_cut != kNoCut;
  if (!silent_nodes.empty() && (needs_peers || is_stopped)) {
    return {wire::JobWaitCause::kSilentNodes, silent_nodes};
  }
  nodes = subtract_nodes(needs_peers ? list_participants(context.get_record()) : location.hosts, silent_nodes);
  std::erase_if(nodes, [&](NodeId node) { return !context.monitor.get_report(node).is_loading_pages; });
  if (nodes.empty()) {
    return {};
  }
  std::vector<NodeId> owners;
  std::ranges::set_union(nodes, location.hosts, std::back_inserter(owners));
  return {wire::JobWaitCause::kReload, std::move(nodes), get_resident_fraction(context, owners)};
}

}  // namespace

void add_job_waits(const LeaderContext& context, wire::StatusReplyT& status) {
  const std::vector<NodeId> silent_nodes = list_unavailable_nodes(context);
  for (const auto& job : status.jobs) {
    const wire::JobLocationT* location = find_job_location(context.get_record(), job->name);
    const bool is_running = job->state == wire::JobState::kRunning && context.get_record().mode == wire::Mode::kRunning;
    JobWait wait = is_running && location != nullptr ? find_wait(context, *job, *location, silent_nodes) : JobWait();
    job->wait_cause = wait.cause;
    job->awaited_nodes = std::move(wait.nodes);
    job->wait_progress = wait.progress;
  }
}

}  // namespace floe
