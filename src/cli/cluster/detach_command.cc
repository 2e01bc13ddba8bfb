#include "cli/cluster/detach_command.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/pages.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

constexpr Duration kStatusInterval = 1s;
constexpr size_t kMaxProgressNodeCount = 8;

std::string describe_remaining_work(const wire::StatusReplyT& status, const std::vector<NodeId>& nodes) {
  std::vector<std::string> parts;
  for (const auto& node : status.nodes) {
    if (std::ranges::count(nodes, node->id) == 0) {
      continue;
    }
    if (node->is_disk_needed) {
      parts.push_back(fmt::format("node {}: dropped, and its fragments are being rebuilt", node->id));
    } else if (node->state != wire::NodeState::kDetached) {
      parts.push_back(fmt::format("node {}: {} dirty, {} owned, {} on disk, {}", node->id,
                                  format_size(node->dirty_bytes), format_size(node->owned_pages * kPageSize),
                                  format_size(node->disk_used_bytes), format_count(node->task_count, "task")));
    }
  }
  const size_t remaining_count = parts.size();
  if (parts.size() > kMaxProgressNodeCount) {
    parts.resize(kMaxProgressNodeCount);
    parts.emplace_back("...");
  }
  return fmt::format("detaching, {} of {} left; {}", remaining_count, nodes.size(), fmt::join(parts, "; "));
}

/// Shows the remaining work, without ever blocking the wait for the DetachReply.
class DetachProgress {
 public:
  DetachProgress(ClusterClient& client, const std::vector<NodeId>& nodes) : client_(client), nodes_(nodes) {}

  void update() {
    if (!status_.valid() && get_time() >= next_request_time_) {
      status_ = client_.start_call<wire::StatusReplyT>(wire::StatusRequestT{}, kRequestTimeout);
    } else if (status_.valid() && status_.wait_for(0s) == std::future_status::ready) {
      if (const Result<wire::StatusReplyT> status = status_.get()) {
        text_ = describe_remaining_work(*status, nodes_);
      }
      next_request_time_ = get_time() + kStatusInterval;
    }
    show_progress(text_);
  }

 private:
  ClusterClient& client_;
  const std::vector<NodeId>& nodes_;
  std::future<Result<wire::StatusReplyT>> status_;
  TimePoint next_request_time_;
  std::string text_ = "detaching";
};

Json convert_result_to_json(const wire::DetachResultT& result) {
  return {{"id", to_index(result.id)},
          {"result", result.is_detached  ? "detached"
                     : result.is_leaving ? "unknown"
                                         : "failed"},
          {"seconds", result.seconds},
          {"reason", result.reason}};
}

std::vector<NodeId> select_detached_nodes(const wire::DetachReplyT& reply) {
  std::vector<NodeId> nodes;
  for (const auto& result : reply.nodes) {
    if (result->is_detached) {
      nodes.push_back(result->id);
    }
  }
  return nodes;
}

/// Returns a line for each reason.
std::string describe_failures(const wire::DetachReplyT& reply) {
  std::map<std::string, std::vector<NodeId>> nodes_by_reason;
  for (const auto& result : reply.nodes) {
    if (!result->is_detached) {
      nodes_by_reason[result->reason].push_back(result->id);
    }
  }
  std::string text;
  for (const auto& [reason, nodes] : nodes_by_reason) {
    text += fmt::format("node {} must stay on: {}\n", format_node_list(nodes), reason);
  }
  return text;
}

double get_longest_seconds(const wire::DetachReplyT& reply) {
  double seconds = 0;
  for (const auto& result : reply.nodes) {
    seconds = std::max(seconds, result->is_detached ? result->seconds : 0);
  }
  return seconds;
}

void print_admission(const wire::DetachReplyT& admission) {
  print_message(fmt::format("{}detaching node {}, in about {:.1f} s", describe_failures(admission),
                            format_node_list(select_detached_nodes(admission)), get_longest_seconds(admission)));
}

/// Replaces the predictions in `admission`, which answers `request` of time `start`, with the results.
Result<> wait_for_admitted_nodes(ClusterClient& client, wire::DetachRequestT request, TimePoint start,
                                 wire::DetachReplyT& admission) {
  const double elapsed_seconds = to_seconds(get_time() - start);
  request.nodes = select_detached_nodes(admission);
  const double total_seconds =
      request.deadline_seconds > 0 ? request.deadline_seconds : to_seconds(client.read_configured_deadline());
  request.deadline_seconds = std::max(total_seconds - elapsed_seconds, 1e-3);
  DetachProgress progress(client, request.nodes);
  const auto update_progress = [&] {
    progress.update();
    return Ok{};
  };
  const Result<wire::DetachReplyT> reply =
      client.call_with_deadline<wire::DetachReplyT>(request, {.is_idempotent = true, .poll = update_progress});
  if (!reply) {
    return Error{ErrorCode::kTimeout, reply.error().message};  // The admitted detach goes on, even after a refusal.
  }
  for (const auto& result : reply->nodes) {
    const auto entry = std::ranges::find(admission.nodes, result->id, [](const auto& node) { return node->id; });
    if (entry != admission.nodes.end()) {
      **entry = *result;
      (*entry)->seconds += elapsed_seconds;
    }
  }
  return Ok{};
}

Report report_detach(const wire::DetachRequestT& request, const wire::DetachReplyT& reply) {
  const std::vector<NodeId> detached = select_detached_nodes(reply);
  const bool is_any_leaving = std::ranges::any_of(reply.nodes, &wire::DetachResultT::is_leaving);
  Report report{
      .exit_code = detached.size() == request.nodes.size() ? ExitCode::kSuccess
                   : is_any_leaving                        ? ExitCode::kOutcomeUnknown
                                                           : ExitCode::kFailure,
      .json = {{"nodes", convert_to_json_array(reply.nodes, convert_result_to_json)}, {"dry_run", request.is_dry_run}}};
  report.text = fmt::format("{} of {} {}", detached.size(), format_count(request.nodes.size(), "node"),
                            request.is_dry_run ? "can detach" : "detached");
  if (!detached.empty()) {
    report.text += fmt::format(" in {:.2f} s: node {}", get_longest_seconds(reply), format_node_list(detached));
  }
  report.text += "\n" + describe_failures(reply);
  return report;
}

Report report_detach_error(const wire::DetachRequestT& request, const Error& error, Duration elapsed) {
  wire::DetachReplyT reply;
  for (const NodeId node : request.nodes) {
    reply.nodes.push_back(std::make_unique<wire::DetachResultT>(
        wire::DetachResultT{.id = node,
                            .seconds = to_seconds(elapsed),
                            .reason = error.message,
                            .is_leaving = !request.is_dry_run && is_outcome_unknown(error)}));
  }
  Report report = report_call_error(error);
  report.json = report_detach(request, reply).json;
  return report;
}

}  // namespace

Result<Report> detach_nodes(const ClusterDirectory& cluster, wire::DetachRequestT request) {
  std::random_device random;
  request.command_id = std::uniform_int_distribution<uint64_t>(1)(random);
  const TimePoint start = get_time();
  if (const Result<> exist = cluster.check_nodes_exist(request.nodes); !exist) {
    return report_detach_error(request, exist.error(), 0s);
  }
  ClusterClient client(cluster, request.nodes);
  wire::DetachRequestT admission = request;
  admission.is_admission_only = !request.is_dry_run;
  // A request for a node that is leaving joins the earlier one, so it can be repeated if the relaying node leaves too.
  Result<wire::DetachReplyT> reply = client.call_with_deadline<wire::DetachReplyT>(
      admission, {.activity = "checking", .is_idempotent = true, .has_effect = !request.is_dry_run});
  if (!reply) {
    return report_detach_error(request, reply.error(), get_time() - start);
  }
  if (request.is_dry_run || select_detached_nodes(*reply).empty()) {
    return report_detach(request, *reply);
  }
  print_admission(*reply);
  if (const Result<> result = wait_for_admitted_nodes(client, request, start, *reply); !result) {
    return report_detach_error(request, result.error(), get_time() - start);
  }
  cluster.set_absent(select_detached_nodes(*reply), true);
  return report_detach(request, *reply);
}

}  // namespace floe::cli
