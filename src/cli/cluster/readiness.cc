#include "cli/cluster/readiness.h"

#include <algorithm>

#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

bool is_thawing_after_restart(const wire::StatusReplyT& status) {
  return status.power && status.power->is_restart_complete;
}

/// Returns what the cluster waits for according to `status`, or an empty string if `nodes` should serve.
std::string describe_obstacle(const wire::StatusReplyT& status, std::vector<NodeId> nodes, bool is_joining) {
  const bool is_outage = status.state == wire::ClusterState::kFrozen && status.power && status.power->is_power_freeze;
  if ((is_joining && !is_thawing_after_restart(status)) || is_outage ? status.state == wire::ClusterState::kRestoring
                                                                     : status.state != wire::ClusterState::kRunning) {
    return fmt::format("{}{}{}", get_name(status.state), status.reason.empty() ? "" : ": ", status.reason);
  }
  const std::vector<NodeId> active = select_nodes(status, wire::NodeState::kActive);
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::binary_search(active, node); });
  return nodes.empty() ? "" : fmt::format("waiting for node {} to become active", format_node_list(nodes));
}

/// Whether `nodes` all answer, and some have lost memory that only a thaw or a restore can make up for.
bool needs_operator(const wire::StatusReplyT& status, const std::vector<NodeId>& nodes) {
  size_t active_count = 0;
  size_t restarted_count = 0;
  for (const auto& node : status.nodes) {
    if (std::ranges::count(nodes, node->id) > 0) {
      active_count += node->state == wire::NodeState::kActive ? 1 : 0;
      restarted_count += node->has_restarted ? 1 : 0;
    }
  }
  return (status.state == wire::ClusterState::kFrozen || status.state == wire::ClusterState::kDegraded) &&
         restarted_count > 0 && active_count + restarted_count == nodes.size();
}

/// Removes from `nodes` those that accept a client, up to the first that does not. The status alone is not enough: it
/// may describe the earlier process of a restarted node.
void remove_serving_nodes(const ClusterDirectory& cluster, std::vector<NodeId>& nodes) {
  while (!nodes.empty()) {
    const auto connection = NodeConnection::open(cluster.get_socket_path(nodes.back()));
    if (!connection || !(*connection)->call<wire::AttachReplyT>(wire::AttachRequestT{}, 1s)) {
      return;
    }
    nodes.pop_back();
  }
}

}  // namespace

Result<wire::StatusReplyT> wait_until_serving(const NodeLauncher& launcher, ReadinessOptions options) {
  const TimePoint deadline = get_time() + options.timeout;
  const std::vector<NodeId> nodes = launcher.get_nodes();
  // A status costs a message to every node.
  const Duration poll_interval = kPollInterval + static_cast<int64_t>(nodes.size()) * 500us;
  const auto check_nodes = [&] { return launcher.check_nodes_running(); };
  std::vector<NodeId> unconfirmed_nodes = nodes;
  ClusterClient client(launcher.get_cluster(), options.is_joining ? nodes : std::vector<NodeId>());
  while (true) {
    Result<wire::StatusReplyT> status =
        client.call<wire::StatusReplyT>(wire::StatusRequestT{}, {.retry_timeout = 1s, .reply_timeout = 10s});
    FLOE_RETURN_IF_ERROR(check_interrupt());
    FLOE_RETURN_IF_ERROR(check_nodes());
    std::string obstacle =
        status ? describe_obstacle(*status, nodes, options.is_joining) : "starting: " + status.error().message;
    const bool has_restore_failed = status && status->has_restore_failed && !options.is_joining;

    // While an invited machine has kept its memory, the leader does not restore an operator's freeze by itself.
    const bool awaits_thaw = status && !options.is_joining && status->state == wire::ClusterState::kFrozen &&
                             status->power && !status->power->is_power_freeze && needs_operator(*status, nodes);
    // A node that `launcher` did not start may have led the power-on.
    const bool has_ended = has_restore_failed || obstacle.empty();
    if (has_ended && !options.groups.empty() && (options.cut != kNoCut || options.is_empty)) {
      const wire::RestoreRequestT request{.cut = std::exchange(options.cut, kNoCut),
                                          .groups = std::exchange(options.groups, {}),
                                          .is_empty = options.is_empty};
      FLOE_RETURN_IF_ERROR(
          client.call<wire::RestoreReplyT>(request, {.activity = "restoring " + describe_groups(request.groups),
                                                     .reply_timeout = deadline - get_time(),
                                                     .poll = check_nodes}));
      continue;
    }
    const bool has_other_cut = options.cut != kNoCut && has_ended && status->restored_cut != options.cut;
    if (awaits_thaw || has_other_cut) {
      // An invited machine has a directory before it is a member.
      std::erase_if(options.absent_nodes,
                    [&](NodeId node) { return std::ranges::count(status->nodes, node, &wire::NodeStatusT::id) == 0; });
      const wire::RestoreRequestT request{.cut = options.groups.empty() ? std::exchange(options.cut, kNoCut) : kNoCut,
                                          .absent_nodes = options.absent_nodes};
      FLOE_RETURN_IF_ERROR(client.call<wire::RestoreReplyT>(
          request, {.activity = fmt::format("restoring cut {}", request.cut == kNoCut ? status->last_cut : request.cut),
                    .reply_timeout = deadline - get_time(),
                    .poll = check_nodes}));
      continue;
    }
    if (has_restore_failed) {
      return make_error(ErrorCode::kDataLoss, "the restore failed: {}\n`floe up --cut ID` restores an older cut",
                        status->reason);
    }
    if (status && options.is_joining && !is_thawing_after_restart(*status) && needs_operator(*status, nodes)) {
      return status;
    }
    if (obstacle.empty()) {
      remove_serving_nodes(launcher.get_cluster(), unconfirmed_nodes);
      if (unconfirmed_nodes.empty()) {
        return status;
      }
      obstacle = fmt::format("waiting for node {} to accept clients", unconfirmed_nodes.back());
    }
    if (get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "the cluster does not serve after --timeout {}: {}",
                        format_exact_duration(options.timeout), obstacle);
    }
    show_progress(obstacle);
    FLOE_RETURN_IF_ERROR(sleep_for(poll_interval));
  }
}

}  // namespace floe::cli
