#include "cli/cluster/lifecycle_commands.h"

#include <unistd.h>

#include <algorithm>

#include "base/units.h"
#include "cli/cluster/detach_command.h"
#include "cli/cluster/process_groups.h"
#include "cli/cluster/readiness.h"
#include "cli/cluster/stored_seals.h"
#include "cli/cluster_client.h"
#include "cli/cuts/cut_commands.h"
#include "cli/cuts/wait_safe_command.h"
#include "cli/files.h"
#include "cli/node/node_cores.h"
#include "cli/quoting.h"
#include "cli/status/status_command.h"
#include "control/cluster_record.h"
#include "control/quorum.h"
#include "control/timing.h"
#include "ipc/rank_directory.h"

namespace floe::cli {
namespace {

/// Returns those of `nodes` whose directories are deleted or have failed, and prints the causes.
std::vector<NodeId> select_unstartable_nodes(const ClusterDirectory& cluster, std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node) {
    const Result<> result = cluster.check_node_directory(node);
    if (!result) {
      print_message(fmt::format("floe: node {} cannot start: {}", node, result.error().message));
    }
    return static_cast<bool>(result);
  });
  return nodes;
}

/// Writes the configuration of a new node, or applies the options of `overrides` to that of an existing one.
Result<> configure_node(const ClusterDirectory& cluster, NodeId node, const NodeConfiguration& overrides) {
  const Path path = cluster.get_configuration_path(node);
  const bool is_new = !std::filesystem::exists(path);
  Result<NodeConfiguration> configuration = is_new ? cluster.read_defaults() : read_node_configuration(path);
  FLOE_RETURN_IF_ERROR(configuration);
  if (overrides.disk_rate != 0) {
    configuration->disk_rate = overrides.disk_rate;
  }
  if (overrides.node.disk_size != 0) {
    configuration->node.disk_size = overrides.node.disk_size;
  }
  configuration->node.is_battery |= overrides.node.is_battery;
  if (is_new) {
    if (!configuration->cores.empty()) {  // A refusal must leave no directory of the node.
      FLOE_RETURN_IF_ERROR(select_node_cores(cluster, configuration->cores.size()));
    }
    configuration->is_founder = false;
    // Until it has joined, a power-on must not start it.
    cluster.set_absent({node}, true);
  }
  if (configuration->node.is_battery) {
    FLOE_RETURN_IF_ERROR(create_private_directory(cluster.get_node_directory(node) / "power_supply"));
  }
  return is_new ? cluster.add_node(*configuration, node) : write_node_configuration(path, *configuration);
}

/// Whether every local node that runs says that it is detached, so that none can give a status.
bool are_running_nodes_detached(const ClusterDirectory& cluster) {
  return std::ranges::all_of(find_running_nodes(cluster, cluster.list_nodes()), [&](NodeId node) {
    const auto connection = NodeConnection::open(cluster.get_socket_path(node));
    return connection && is_node_detached(**connection);
  });
}

/// Whether all members are invited machines, according to the newest local seal.
bool has_only_invited_members(const ClusterDirectory& cluster) {
  const std::vector<NodeId> members = list_attached_nodes(read_newest_record(cluster));
  return !members.empty() && std::ranges::all_of(members, [&](NodeId node) { return cluster.is_invited(node); });
}

/// Returns those of `nodes` that run, and that are detached or, unless `is_detached`, are not.
Result<std::vector<NodeId>> select_running_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes,
                                                 bool is_detached) {
  std::vector<NodeId> running = find_running_nodes(cluster, nodes);
  if (!running.empty()) {
    if (has_only_invited_members(cluster) && are_running_nodes_detached(cluster)) {
      return is_detached ? running : std::vector<NodeId>();
    }
    const Result<wire::StatusReplyT> status = ClusterClient(cluster, nodes).get_status();
    FLOE_RETURN_IF_ERROR(status);
    const std::vector<NodeId> detached = select_nodes(*status, wire::NodeState::kDetached);
    std::erase_if(running, [&](NodeId node) { return contains_node(detached, node) != is_detached; });
  }
  return running;
}

/// Detaches those of `nodes` that run and may hold the only copy of a page, so that a restart loses nothing.
Result<> prepare_restart(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes) {
  // A node that was dropped may join again at any moment. After SIGTERM it exits first, or else it detaches itself.
  constexpr Duration kExitTimeout = 2s;
  const Result<std::vector<NodeId>> detached = select_running_nodes(cluster, nodes, true);
  FLOE_RETURN_IF_ERROR(detached);
  terminate_nodes(cluster, *detached, kExitTimeout);

  const Result<std::vector<NodeId>> selection = select_running_nodes(cluster, nodes, false);
  FLOE_RETURN_IF_ERROR(selection);
  const std::vector<NodeId>& members = *selection;
  if (members.empty()) {
    return Ok{};
  }
  const Result<wire::StatusReplyT> status = ClusterClient(cluster, members).get_status();
  FLOE_RETURN_IF_ERROR(status);
  if (subtract_nodes(select_nodes(*status, wire::NodeState::kActive), members).empty()) {
    return make_error(ErrorCode::kConflict,
                      "node {} is running, and cannot be restarted before it is detached, but the last node cannot "
                      "detach: name fewer nodes, or run `floe down` and `floe up`",
                      format_node_list(members));
  }
  const Result<Report> report = detach_nodes(cluster, {.nodes = members});
  if (Result<> interrupt = check_interrupt(); !interrupt) {
    print_message("floe: the nodes start again once their detach has ended; another interrupt leaves them detached");
    clear_interrupt();
    FLOE_RETURN_IF_ERROR(detach_nodes(cluster, {.nodes = members}));
    return interrupt;
  }
  FLOE_RETURN_IF_ERROR(report);
  if (report->exit_code != ExitCode::kSuccess) {
    return make_error(ErrorCode::kConflict, "node {} is running, and cannot be restarted before it is detached:\n{}{}",
                      format_node_list(members), report->text, report->error);
  }
  return Ok{};
}

Result<wire::StatusReplyT> join_nodes(NodeLauncher& launcher, const std::vector<NodeId>& nodes, Duration timeout) {
  FLOE_RETURN_IF_ERROR(launcher.start_nodes(nodes, {}));
  Result<wire::StatusReplyT> status = wait_until_serving(launcher, {.is_joining = true, .timeout = timeout});
  FLOE_RETURN_IF_ERROR(status);
  launcher.get_cluster().set_absent(nodes, false);
  return status;
}

/// Starts those of `members` that a failed restart has detached, since the cuts would have fewer disks without them.
Result<> undo_partial_detach(const ClusterDirectory& cluster, const std::vector<NodeId>& members, Duration timeout) {
  clear_interrupt();
  const Result<std::vector<NodeId>> attached = select_running_nodes(cluster, members, false);
  FLOE_RETURN_IF_ERROR(attached);
  const std::vector<NodeId> detached = subtract_nodes(members, *attached);
  if (detached.empty()) {
    return Ok{};
  }
  NodeLauncher launcher(cluster);
  launcher.set_persistent_nodes(detached);
  cluster.set_absent(detached, false);
  FLOE_RETURN_IF_ERROR(join_nodes(launcher, detached, timeout));
  return Ok{};
}

/// `members` are the named nodes that run and are attached. They keep running even if this fails.
Result<wire::StatusReplyT> restart_nodes(NodeLauncher& launcher, const UpOptions& options,
                                         const std::vector<NodeId>& members) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  FLOE_RETURN_IF_ERROR(prepare_restart(cluster, options.named_nodes));
  for (const NodeId node : options.named_nodes) {
    FLOE_RETURN_IF_ERROR(configure_node(cluster, node, options.configuration));
  }
  launcher.set_persistent_nodes(members);
  cluster.set_absent(members, false);
  return join_nodes(launcher, options.named_nodes, options.timeout);
}

Result<wire::StatusReplyT> start_named_nodes(NodeLauncher& launcher, const UpOptions& options) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  if (has_only_invited_members(cluster)) {
    FLOE_RETURN_IF_ERROR(cluster.update_seeds());  // No other seed could admit a new node.
    FLOE_RETURN_IF_ERROR(remove_unused_seeds(cluster));
  } else if (find_running_nodes(cluster, cluster.list_nodes()).empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the cluster in {} is not running; `floe up` without --node powers it on",
                      cluster.get_path().native());
  }
  const Result<std::vector<NodeId>> members = select_running_nodes(cluster, options.named_nodes, false);
  FLOE_RETURN_IF_ERROR(members);
  for (const NodeId node : *members) {  // Otherwise it would stay detached.
    FLOE_RETURN_IF_ERROR(cluster.check_node_directory(node));
  }
  Result<wire::StatusReplyT> status = restart_nodes(launcher, options, *members);
  if (!status) {
    if (const Result<> undone =
            undo_partial_detach(cluster, subtract_nodes(*members, launcher.get_nodes()), options.timeout);
        !undone) {
      print_message("floe: the detached nodes may not have joined again: " + undone.error().message);
    }
    return status;
  }
  FLOE_RETURN_IF_ERROR(cluster.update_seeds());
  FLOE_RETURN_IF_ERROR(remove_unused_seeds(cluster));
  return status;
}

Report report_started_nodes(const NodeLauncher& launcher, const wire::StatusReplyT& status) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  const std::vector<NodeId> nodes = launcher.get_nodes();
  Report report{.text = fmt::format("{}started node {}\n\n"
                                    "  export FLOE_CLUSTER={}\n"
                                    "  export FLOE_SOCKET=\"$FLOE_CLUSTER/node{}/socket\"\n"
                                    "  floe status\n",
                                    format_verdict(status), format_node_list(nodes),
                                    quote_for_shell(cluster.get_path()), nodes.front()),
                .json = convert_to_json(status)};
  report.json["cluster"] = cluster.get_path();
  return report;
}

/// Makes a later power-on start exactly the members, and the dropped nodes whose disks are needed.
/// Without a status, the records stay as they are.
void record_membership(const ClusterDirectory& cluster) {
  const Result<wire::StatusReplyT> status = ClusterClient(cluster).get_status(1s);
  if (!status) {
    return;
  }
  for (const auto& node : status->nodes) {
    if (node->state == wire::NodeState::kDetached && !node->is_disk_needed) {
      cluster.set_absent({node->id}, true);
    }
  }
  cluster.set_absent(find_running_nodes(cluster, select_nodes(*status, wire::NodeState::kActive)), false);
}

bool are_all_safe(const std::vector<Result<wire::SafetyReplyT>>& replies, const std::vector<Path>& sockets) {
  return replies.size() == sockets.size() &&
         std::ranges::all_of(replies, [](const auto& reply) { return reply && reply->is_safe; });
}

/// Repeats the freeze of `report` until the leader has a halt permit, or all local nodes have one, since an invited
/// machine may lead. No thaw can then admit a write on them.
/// Returns the report of the last freeze, which may be one of failure.
Result<Report> take_halt_permits(const ClusterDirectory& cluster, const std::vector<Path>& sockets, Report report) {
  const TimePoint deadline = get_time() + kRequestTimeout;
  while (report.exit_code == ExitCode::kSuccess) {
    record_membership(cluster);
    const auto replies = query_safety(sockets, {.will_halt = true}, get_time() + kAnswerTimeout);
    FLOE_RETURN_IF_ERROR(replies);
    const bool has_permit =
        std::ranges::any_of(*replies, [](const auto& reply) { return reply && reply->is_leader && reply->is_safe; });
    if (has_permit || are_all_safe(*replies, sockets)) {
      break;
    }
    if (get_time() >= deadline) {
      return make_error(ErrorCode::kConflict,
                        "the leader did not become safe to power off within {}, so the cluster keeps running; see "
                        "`floe wait-safe`",
                        format_exact_duration(kRequestTimeout));
    }
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
    Report next = save_cut(cluster, {.kind = wire::CutKind::kFreeze});
    if (next.exit_code != ExitCode::kSuccess || next.json["cut"] != report.json["cut"]) {
      report = std::move(next);
    }
  }
  return report;
}

/// A small cluster that SIGTERM has frozen has no leader once most controllers have exited. If all its members are
/// local, no thaw can follow the permits of all `running_nodes`. Returns whether it has taken those. In any other case
/// the leader must check that the cut is readable.
bool take_permits_without_leader(const ClusterDirectory& cluster, const std::vector<NodeId>& running_nodes,
                                 const std::vector<Path>& sockets) {
  const ClusterRecord record = read_newest_record(cluster);
  const std::vector<NodeId> stopped_members = subtract_nodes(list_attached_nodes(record), running_nodes);
  const std::vector<NodeId> nodes = cluster.list_nodes();
  if (running_nodes.empty() || record.mode != wire::Mode::kFrozen || record.exiting_process_id == 0 ||
      2 * subtract_nodes(record.controllers, stopped_members).size() > record.controllers.size() ||
      std::ranges::any_of(stopped_members,
                          [&](NodeId node) { return !contains_node(nodes, node) || cluster.is_invited(node); })) {
    return false;
  }
  const auto replies = query_safety(sockets, {.will_halt = true}, get_time() + kRequestTimeout);
  return replies && are_all_safe(*replies, sockets);
}

/// Starts the stopped local members of a frozen cluster that has no leader without them. Only a leader can check that
/// the cut is readable, and it needs their disks for that.
Result<> start_nodes_for_leader(NodeLauncher& launcher, const std::vector<NodeId>& running_nodes) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  const ClusterRecord record = read_newest_record(cluster);
  const std::vector<NodeId> members = list_attached_nodes(record);
  std::vector<NodeId> nodes = subtract_nodes(members, running_nodes);
  const bool is_any_member_running = nodes.size() < members.size();
  std::erase_if(nodes, [&](NodeId node) { return cluster.is_invited(node) || cluster.is_revoked(node); });
  if (record.mode != wire::Mode::kFrozen || !is_any_member_running || has_majority_without(record.controllers, nodes)) {
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(cluster.check_is_owner());
  FLOE_RETURN_IF_ERROR(launcher.start_nodes(subtract_nodes(nodes, select_unstartable_nodes(cluster, nodes)), {}));
  const Duration timeout = kRequestTimeout + from_seconds(record.node_timeout_seconds);
  FLOE_RETURN_IF_ERROR(wait_until_serving(launcher, {.is_joining = true, .timeout = timeout}));
  return Ok{};
}

/// Freezes and takes the halt permits of `nodes`, and of those that it starts. Cancels them if it then fails.
Result<Report> prepare_halt(NodeLauncher& launcher, std::vector<NodeId> nodes) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  const auto get_socket_path = [&](NodeId node) { return cluster.get_socket_path(node); };
  // A node whose directory was deleted cannot be asked. The permit of any other node bars a thaw too.
  std::erase_if(nodes, [&](NodeId node) {
    return ::access(get_socket_path(node).c_str(), F_OK) != 0 && !cluster.check_node_directory(node);
  });
  std::vector<Path> sockets;
  std::ranges::transform(nodes, std::back_inserter(sockets), get_socket_path);
  if (take_permits_without_leader(cluster, nodes, sockets)) {
    return report_cut(wire::CutKind::kFreeze, describe_sealed_cut(cluster));
  }
  FLOE_RETURN_IF_ERROR(start_nodes_for_leader(launcher, nodes));
  std::ranges::transform(launcher.get_nodes(), std::back_inserter(sockets), get_socket_path);
  Result<Report> report = take_halt_permits(cluster, sockets, save_cut(cluster, {.kind = wire::CutKind::kFreeze}));
  if (!report || report->exit_code != ExitCode::kSuccess) {
    static_cast<void>(query_safety(sockets, {.cancels_halt = true}, get_time()));  // A thaw names any that remains.
  }
  return report;
}

Result<> check_is_local(const ClusterDirectory& cluster) {
  if (cluster.read_defaults() && !cluster.is_local()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to a cluster of real machines, whose services start and stop its nodes; run "
                      "`floe freeze` before stopping them all",
                      cluster.get_path().native());
  }
  return Ok{};
}

/// Ends the nodes of a failed `floe up`, which may already have acknowledged writes.
Result<> stop_started_nodes(NodeLauncher& launcher, bool is_power_on) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  const std::vector<NodeId> nodes = launcher.get_nodes();
  Result<> result = launcher.stop_nodes();
  if (!nodes.empty() && !is_power_on) {
    // A power-on needs the new nodes that a freeze has kept as members.
    std::vector<NodeId> members = list_attached_nodes(read_newest_record(cluster));
    std::erase_if(members, [&](NodeId node) { return !contains_node(nodes, node); });
    cluster.set_absent(members, false);
  }
  return result;
}

}  // namespace

Result<wire::StatusReplyT> create_cluster(NodeLauncher& launcher, const UpOptions& options) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  if (cluster.has_cluster()) {
    return make_error(ErrorCode::kConflict,
                      "a cluster already exists in {}; `floe up` without --nodes powers it on with its options",
                      cluster.get_path().native());
  }
  FLOE_RETURN_IF_ERROR(select_free_cores(options.node_count, options.cores_per_node));
  NodeConfiguration defaults = options.configuration;
  defaults.cores = *select_free_cores(1, options.cores_per_node);
  FLOE_RETURN_IF_ERROR(cluster.create(defaults, options.node_count));
  FLOE_RETURN_IF_ERROR(launcher.start_nodes(cluster.list_nodes(), {}));
  Result<wire::StatusReplyT> status = wait_until_serving(launcher, {.timeout = options.timeout});
  FLOE_RETURN_IF_ERROR(status);
  FLOE_RETURN_IF_ERROR(cluster.commit_creation());
  return status;
}

Result<wire::StatusReplyT> power_on_cluster(NodeLauncher& launcher, const UpOptions& options) {
  const ClusterDirectory& cluster = launcher.get_cluster();
  FLOE_RETURN_IF_ERROR(cluster.check_nodes_exist(options.absent_nodes));
  const std::vector<NodeId> detached_nodes = list_sealed_detached_nodes(cluster);
  const std::vector<NodeId> marked_nodes = list_absent_nodes(cluster, options.absent_nodes);
  std::vector<NodeId> present_nodes;
  std::vector<NodeId> absent_nodes;
  for (const NodeId node : cluster.list_nodes()) {
    if (contains_node(marked_nodes, node) || contains_node(detached_nodes, node) ||
        contains_node(options.absent_nodes, node)) {
      absent_nodes.push_back(node);
    } else if (!cluster.is_absent(node) || !cluster.is_invited(node)) {  // An invited machine starts its own node.
      present_nodes.push_back(node);
    }
  }
  if (present_nodes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no node is left to start without node {}",
                      format_node_list(absent_nodes));
  }
  // The idle process of a detached node may have outlived the cluster.
  std::vector<NodeId> members = cluster.list_nodes();
  std::erase_if(members, [&](NodeId node) { return contains_node(detached_nodes, node); });
  if (const std::vector<NodeId> running = find_running_nodes(cluster, members); !running.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the cluster in {} is already running (node {}); `floe up --node LIST` starts single nodes, and "
                      "`floe down` stops all",
                      cluster.get_path().native(), format_node_list(running));
  }
  // These count as silent, not as absent: their directories may only be unmounted, and hold newer cuts.
  const std::vector<NodeId> unstartable_nodes = select_unstartable_nodes(cluster, present_nodes);
  FLOE_RETURN_IF_ERROR(check_quorum_without(cluster, unstartable_nodes, absent_nodes));
  FLOE_RETURN_IF_ERROR(check_stored_state_exists(cluster, present_nodes));
  present_nodes = subtract_nodes(std::move(present_nodes), unstartable_nodes);
  FLOE_RETURN_IF_ERROR(kill_nodes(cluster, absent_nodes));
  launcher.set_power_on_cut(options.groups.empty() ? options.cut : kNoCut);
  FLOE_RETURN_IF_ERROR(launcher.start_nodes(present_nodes, absent_nodes));
  Result<wire::StatusReplyT> status = wait_until_serving(launcher, {.cut = options.cut,
                                                                    .groups = options.groups,
                                                                    .is_empty = options.is_empty,
                                                                    .absent_nodes = absent_nodes,
                                                                    .timeout = options.timeout});
  FLOE_RETURN_IF_ERROR(status);
  // Not earlier: while the other disks are unmounted, the stale seal of an absent node looks like that of a rejoin.
  cluster.set_absent(present_nodes, false);
  cluster.set_absent(options.absent_nodes, true);
  FLOE_RETURN_IF_ERROR(remove_unused_seeds(cluster));
  return status;
}

Result<Report> bring_cluster_up(const Path& directory, const UpOptions& options) {
  catch_interrupts();
  const bool is_creation = options.node_count != 0;
  if (is_creation) {
    FLOE_RETURN_IF_ERROR(create_private_directory(directory));
  } else {
    const Result<ClusterDirectory> existing = ClusterDirectory::open(directory);
    FLOE_RETURN_IF_ERROR(existing);
    FLOE_RETURN_IF_ERROR(check_is_local(*existing));
    FLOE_RETURN_IF_ERROR(existing->check_is_owner());
  }
  const ClusterDirectory cluster(directory);
  const Result<FileDescriptor> lock = cluster.lock();
  FLOE_RETURN_IF_ERROR(lock);
  NodeLauncher launcher(cluster);
  const auto start = is_creation ? create_cluster : options.named_nodes.empty() ? power_on_cluster : start_named_nodes;
  const Result<wire::StatusReplyT> status = start(launcher, options);
  if (!status && !is_creation) {
    if (const Result<> stopped = stop_started_nodes(launcher, options.named_nodes.empty()); !stopped) {
      return make_error(status.error().code, "{}\n{}", status.error().message, stopped.error().message);
    }
    if (!options.named_nodes.empty() && read_newest_record(cluster).mode == wire::Mode::kFrozen &&
        !launcher.get_nodes().empty()) {
      return make_error(status.error().code, "{}\nthe cluster is frozen: start the nodes again, and run `floe thaw`",
                        status.error().message);
    }
  }
  FLOE_RETURN_IF_ERROR(status);
  Report report = report_started_nodes(launcher, *status);
  FLOE_RETURN_IF_ERROR(launcher.commit());
  return report;
}

Result<Report> bring_cluster_down(const ClusterDirectory& cluster, bool is_forced) {
  FLOE_RETURN_IF_ERROR(check_is_local(cluster));
  const Result<FileDescriptor> lock = cluster.lock();
  FLOE_RETURN_IF_ERROR(lock);
  const std::vector<NodeId> running = find_running_nodes(cluster, cluster.list_nodes());
  Report report;
  NodeLauncher launcher(cluster);
  if (!is_forced && !running.empty()) {
    Result<Report> freeze = prepare_halt(launcher, running);
    if ((!freeze || freeze->exit_code != ExitCode::kSuccess) && !launcher.get_nodes().empty()) {
      FLOE_RETURN_IF_ERROR(launcher.commit());  // The cluster keeps running, and their disks may be needed.
    }
    FLOE_RETURN_IF_ERROR(freeze);
    report = *std::move(freeze);
    if (report.exit_code != ExitCode::kSuccess) {
      report.exit_code = ExitCode::kFailure;
      report.error =
          "the freeze did not complete, so the cluster keeps running; `floe down --force` kills it, and "
          "loses every write since the last cut";
      return report;
    }
  }
  FLOE_RETURN_IF_ERROR(kill_nodes(cluster, cluster.list_nodes()));
  ipc::remove_unused_rank_directories();
  report.text += running.empty() ? "the cluster is not running\n"
                                 : fmt::format("stopped {}\n", format_count(running.size(), "node"));
  report.json["stopped_node_count"] = running.size();
  return report;
}

}  // namespace floe::cli
