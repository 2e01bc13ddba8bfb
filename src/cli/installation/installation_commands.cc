#include "cli/installation/installation_commands.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>

#include <map>

#include "base/system_error.h"
#include "base/units.h"
#include "cli/cluster/detach_command.h"
#include "cli/cluster/loopback_range.h"
#include "cli/cluster/stored_seals.h"
#include "cli/cluster_client.h"
#include "cli/installation/host_file.h"
#include "cli/installation/machine_deployment.h"
#include "cli/status/status_command.h"
#include "control/revocation.h"
#include "leader/status.h"
#include "linux/network/credentials.h"
#include "linux/network/revocation_list.h"

namespace floe::cli {
namespace {

namespace fs = std::filesystem;

uint16_t get_port(const std::string& address) { return std::stoi(address.substr(address.rfind(':') + 1)); }

std::string to_machine_name(const Host& host) {
  return host.port == 0 ? host.name : fmt::format("{}:{}", host.name, host.port);
}

NodeConfiguration configure_machine(NodeConfiguration configuration, NodeId node, const Host& host) {
  const uint16_t port = host.port != 0 ? host.port : get_port(configuration.node.address);
  configuration.node.id = node;
  configuration.node.address = fmt::format("{}:{}", host.name, port);
  configuration.node.rack = host.rack;
  configuration.node.is_battery = host.is_battery;
  configuration.metrics_address =
      fmt::format("{}:{}", host.name.starts_with("127.") ? host.name : "127.0.0.1", port + kNodePortCount);
  if (host.is_battery) {
    configuration.node.ups_urls.clear();  // It may be far from the UPS server.
  }
  return configuration;
}

/// Two nodes on one host need disjoint ports.
Result<> check_ports_disjoint(const std::vector<NodeAddress>& nodes) {
  std::vector<std::pair<std::string, uint16_t>> endpoints;
  endpoints.reserve(nodes.size());
  for (const NodeAddress& node : nodes) {
    endpoints.emplace_back(get_host(node.address), get_port(node.address));
  }
  std::ranges::sort(endpoints);
  const auto overlap = std::ranges::adjacent_find(endpoints, [](const auto& first, const auto& second) {
    return first.first == second.first && second.second - first.second <= kNodePortCount;
  });
  if (overlap != endpoints.end()) {
    return make_error(ErrorCode::kInvalidArgument, "ports {} and {} of {} are too close: a node uses {} ports",
                      overlap->second, std::next(overlap)->second, overlap->first, kNodePortCount + 1);
  }
  return Ok{};
}

/// Returns a line for each rack and one for the battery machines, since a misspelled word is read as a rack.
std::string describe_host_attributes(const std::vector<Host>& hosts) {
  std::map<std::string, size_t> count_by_attribute;
  for (const Host& host : hosts) {
    if (!host.rack.empty()) {
      ++count_by_attribute["rack " + host.rack];
    }
    if (host.is_battery) {
      ++count_by_attribute["battery"];
    }
  }
  std::string text;
  for (const auto& [attribute, count] : count_by_attribute) {
    text += fmt::format("\n  {}: {}", attribute, format_count(count, "machine"));
  }
  return text;
}

Result<Host> choose_invited_host(const ClusterDirectory& cluster, const NodeConfiguration& defaults, NodeId node,
                                 const InviteOptions& options) {
  std::string address = options.address.empty() ? options.name : options.address;
  if (options.address.empty() && cluster.is_local()) {
    const Result<std::string> loopback_address = get_loopback_address(defaults.node.address, node);
    FLOE_RETURN_IF_ERROR(loopback_address);
    address = *loopback_address;
  }
  Result<Host> host = parse_host(address);
  FLOE_RETURN_IF_ERROR(host);
  host->rack = absl::AsciiStrToLower(options.rack);
  host->is_battery = options.is_battery;
  return host;
}

/// Returns the directory through which a running node can be reached: `cluster`, or else this machine's own.
Result<ClusterDirectory> find_running_cluster(const ClusterDirectory& cluster, const std::string& cluster_id) {
  for (const Path& path : {cluster.get_path(), Path(kMachineDirectory)}) {
    Result<ClusterDirectory> candidate = ClusterDirectory::open(path);
    const Result<NodeConfiguration> defaults = candidate ? candidate->read_defaults() : candidate.error();
    if (!defaults || defaults->node.cluster_id != cluster_id) {
      continue;
    }
    for (const NodeId node : candidate->list_nodes()) {
      const Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(candidate->get_socket_path(node));
      if (connection && !candidate->is_absent(node) && !is_node_detached(**connection)) {
        return candidate;
      }
      if (connection.has_error(ErrorCode::kConflict)) {  // It serves another account.
        return connection.error();
      }
    }
  }
  return make_error(ErrorCode::kNotFound, "no node of the cluster runs on this machine");
}

/// Returns the status according to a running node on this machine, or else to the seals in `cluster`, if any. The
/// other files of `cluster` may be from a backup.
Result<wire::StatusReplyT> read_cluster_status(const ClusterDirectory& cluster,
                                               const Result<ClusterDirectory>& running_cluster,
                                               std::vector<NodeId> avoided_nodes) {
  if (running_cluster) {
    return ClusterClient(*running_cluster, std::move(avoided_nodes)).get_status();
  }
  return describe_record(read_newest_record(cluster), NodeOptions());
}

/// Adds the revocations that `status` has to the directory.
Result<> import_revocations(const ClusterDirectory& cluster, const wire::StatusReplyT& status) {
  Result<absl::btree_set<NodeId>> nodes = cluster.parse_revocation_list(status.revocation_list);
  FLOE_RETURN_IF_ERROR(nodes);
  if (std::ranges::all_of(*nodes, [&](NodeId node) { return cluster.is_revoked(node); })) {
    return Ok{};
  }
  const Result<std::string> list = cluster.extend_revocation_list(*nodes);
  FLOE_RETURN_IF_ERROR(list);
  return cluster.store_revocation_list(*list, *nodes, /*is_distributed=*/true);
}

/// Returns the seeds of an invitation: the nodes with valid credentials, except those that are detached in `status`.
Result<std::vector<NodeAddress>> list_invitation_seeds(const ClusterDirectory& cluster,
                                                       const wire::StatusReplyT& status) {
  const Result<std::vector<NodeAddress>> configured_seeds = read_seeds(cluster.get_seeds_path());
  FLOE_RETURN_IF_ERROR(configured_seeds);
  std::map<NodeId, std::string> addresses;
  for (const auto& [node, address] : *configured_seeds) {
    addresses[node] = address;
  }
  for (const NodeId node : cluster.list_nodes()) {
    if (const Path path = cluster.get_configuration_path(node); !addresses.contains(node) && fs::exists(path)) {
      const Result<NodeConfiguration> configuration = read_node_configuration(path);
      FLOE_RETURN_IF_ERROR(configuration);
      addresses[node] = configuration->node.address;
    }
  }
  for (const auto& node : status.nodes) {
    if (node->state == wire::NodeState::kDetached) {
      addresses.erase(node->id);
    } else if (!node->address.empty()) {
      addresses[node->id] = node->address;
    }
  }
  std::vector<NodeAddress> seeds;
  for (const auto& [node, address] : addresses) {
    if (!cluster.is_revoked(node)) {
      seeds.push_back({node, address});
    }
  }
  if (seeds.empty()) {
    return make_error(ErrorCode::kConflict, "every node of the cluster is revoked or detached");
  }
  return seeds;
}

/// Detaches those of `nodes` whose memory or disk is needed, whether or not they answer.
Result<> detach_needed_nodes(const ClusterDirectory& cluster, const wire::StatusReplyT& status,
                             const std::vector<NodeId>& nodes) {
  wire::DetachRequestT request;
  for (const auto& node : status.nodes) {
    // A frozen cluster can neither detach nor drop a silent node. The leader checks that it needs nothing of it.
    const bool is_lost_while_frozen =
        status.state == wire::ClusterState::kFrozen && node->state == wire::NodeState::kUnreachable;
    if (contains_node(nodes, node->id) && !is_lost_while_frozen &&
        (node->state != wire::NodeState::kDetached || node->is_disk_needed)) {
      request.nodes.push_back(node->id);
    }
  }
  if (request.nodes.empty()) {
    return Ok{};
  }
  const Result<Report> report = detach_nodes(cluster, request);
  FLOE_RETURN_IF_ERROR(report);
  if (report->exit_code != ExitCode::kSuccess) {
    return make_error(ErrorCode::kConflict,
                      "node {} cannot be revoked before it is detached, and its detach failed:\n{}{}",
                      format_node_list(request.nodes), report->text, report->error);
  }
  return Ok{};
}

}  // namespace

Result<Report> initialize_cluster(const InitOptions& options) {
  const Result<std::string> text = read_text_file(options.hosts_path, kMaxConfigurationSize);
  FLOE_RETURN_IF_ERROR(text);
  const Result<std::vector<Host>> hosts = parse_host_file(*text, options.hosts_path);
  FLOE_RETURN_IF_ERROR(hosts);
  NodeConfiguration defaults = options.configuration;
  defaults.node.address = fmt::format("{}:{}", hosts->front().name, options.port);
  std::vector<NodeAddress> seeds;
  for (const Host& host : *hosts) {
    const NodeId node = to_node_id(seeds.size());
    seeds.push_back({node, configure_machine(defaults, node, host).node.address});
  }
  FLOE_RETURN_IF_ERROR(check_ports_disjoint(seeds));

  FLOE_RETURN_IF_ERROR(create_private_directory(options.output_directory));
  const ClusterDirectory cluster(options.output_directory);
  FLOE_RETURN_IF_ERROR(cluster.begin_creation(defaults));
  FLOE_RETURN_IF_ERROR(write_seeds(cluster.get_seeds_path(), seeds));
  const std::string unit = format_service_unit(options.user, get_executable_path());
  Report report{.json = {{"cluster", cluster.get_path()}, {"nodes", Json::array()}}};
  for (const auto& [node, address] : seeds) {
    show_progress(fmt::format("issuing credentials: {} of {} nodes", node, seeds.size()));
    const Host& host = (*hosts)[to_index(node)];
    const Path directory = cluster.get_node_directory(node);
    FLOE_RETURN_IF_ERROR(cluster.write_node(configure_machine(defaults, node, host)));
    FLOE_RETURN_IF_ERROR(cluster.set_machine_name(node, to_machine_name(host)));
    FLOE_RETURN_IF_ERROR(write_text_file(directory / "floe.service", unit));
    fs::copy_file(cluster.get_seeds_path(), directory / defaults.seeds_file);
    report.json["nodes"].push_back({{"id", to_index(node)},
                                    {"name", to_machine_name(host)},
                                    {"address", address},
                                    {"rack", host.rack},
                                    {"battery", host.is_battery},
                                    {"config", cluster.get_configuration_path(node)}});
  }
  FLOE_RETURN_IF_ERROR(cluster.commit_creation());
  report.text = fmt::format(
      "wrote the configuration of {0} to {1}{2}{3}\n"
      "keep this directory private: its authority/ signs the credentials of new machines\n\n{4}",
      format_count(hosts->size(), "machine"), cluster.get_path().native(), describe_host_attributes(*hosts),
      defaults.node.ups_urls.empty() ? "\nwithout --ups, nothing freezes the cluster in an outage" : "",
      format_deployment_commands(cluster.get_path() / "hosts", options.user, unit));
  return report;
}

Result<Report> invite_machine(const ClusterDirectory& cluster, const InviteOptions& options) {
  FLOE_RETURN_IF_ERROR(cluster.check_has_authority());
  FLOE_RETURN_IF_ERROR(cluster.check_is_owner());
  const Result<FileDescriptor> lock = cluster.lock();
  FLOE_RETURN_IF_ERROR(lock);
  const Result<Host> name = parse_host(options.name);
  FLOE_RETURN_IF_ERROR(name);
  const Result<NodeConfiguration> defaults = cluster.read_defaults();
  FLOE_RETURN_IF_ERROR(defaults);
  const Result<wire::StatusReplyT> status =
      read_cluster_status(cluster, find_running_cluster(cluster, defaults->node.cluster_id), {});
  FLOE_RETURN_IF_ERROR(status);
  FLOE_RETURN_IF_ERROR(import_revocations(cluster, *status));
  if (const Result<NodeId> known = cluster.find_machine(options.name); known && !cluster.is_revoked(*known)) {
    return make_error(ErrorCode::kConflict, "{0} is already node {1}; `floe revoke {0}` withdraws its credentials",
                      options.name, *known);
  }
  const NodeId last_node =
      std::max(cluster.list_nodes().back(), status->nodes.empty() ? NodeId::kFirst : status->nodes.back()->id);
  if (last_node == NodeId::kLast) {
    return make_error(ErrorCode::kNoSpace, "all node ids up to {} have been issued", NodeId::kLast);
  }
  const NodeId node = to_node_id(to_index(last_node) + 1);
  const Result<Host> host = choose_invited_host(cluster, *defaults, node, options);
  FLOE_RETURN_IF_ERROR(host);
  Result<std::vector<NodeAddress>> seeds = list_invitation_seeds(cluster, *status);
  FLOE_RETURN_IF_ERROR(seeds);

  NodeConfiguration configuration = configure_machine(*defaults, node, *host);
  if (!configuration.undo_directory.empty()) {  // The invitation is used in another directory.
    configuration.undo_directory =
        (fs::absolute(cluster.get_node_directory(node)) / configuration.undo_directory).lexically_normal();
  }
  configuration.is_founder = false;
  configuration.credentials_directory = cluster.get_credentials_directory(node).filename();
  configuration.node.seeds = *std::move(seeds);
  // The invitation replaces only this empty file.
  if (!FileDescriptor(::open(options.output_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) {
    return make_system_error("--out must name a new file: create {}", options.output_path);
  }
  absl::Cleanup remove_output = [&] { ::unlink(options.output_path.c_str()); };
  cluster.set_absent({node}, true);
  FLOE_RETURN_IF_ERROR(cluster.write_node(configuration));
  for (const auto& entry : fs::directory_iterator(cluster.get_credentials_directory(node))) {
    const Result<std::string> contents = read_text_file(entry.path());
    FLOE_RETURN_IF_ERROR(contents);
    configuration.credential_files.emplace(entry.path().filename(), *contents);
  }
  FLOE_RETURN_IF_ERROR(write_node_configuration(options.output_path, configuration));
  FLOE_RETURN_IF_ERROR(cluster.set_machine_name(node, to_machine_name(*name)));
  FLOE_RETURN_IF_ERROR(cluster.sync_file_system());  // A power cut must not make the id available again.
  FLOE_RETURN_IF_ERROR(sync_file(options.output_path));
  std::move(remove_output).Cancel();
  return Report{
      .text = fmt::format("{} is node {}, at {}\n{} holds its private key: move it to {}/node.toml on that "
                          "machine, and run `systemctl enable --now floe`\n",
                          options.name, node, configuration.node.address, options.output_path, kMachineDirectory),
      .json = {{"name", options.name},
               {"id", to_index(node)},
               {"address", configuration.node.address},
               {"config", options.output_path}}};
}

Result<Report> revoke_machine(const ClusterDirectory& cluster, const std::string& name) {
  FLOE_RETURN_IF_ERROR(cluster.check_has_authority());
  FLOE_RETURN_IF_ERROR(cluster.check_is_owner());
  const Result<FileDescriptor> lock = cluster.lock();
  FLOE_RETURN_IF_ERROR(lock);
  const Result<NodeId> node = cluster.find_machine(name);
  FLOE_RETURN_IF_ERROR(node);
  const Result<NodeConfiguration> defaults = cluster.read_defaults();
  FLOE_RETURN_IF_ERROR(defaults);
  const Result<ClusterDirectory> running_cluster = find_running_cluster(cluster, defaults->node.cluster_id);
  const Result<wire::StatusReplyT> status = read_cluster_status(cluster, running_cluster, {*node});
  FLOE_RETURN_IF_ERROR(status);
  const Result<absl::btree_set<NodeId>> previous_nodes = cluster.parse_revocation_list(status->revocation_list);
  FLOE_RETURN_IF_ERROR(previous_nodes);
  absl::btree_set<NodeId> nodes = *previous_nodes;
  nodes.insert(*node);
  const Result<std::string> list = cluster.extend_revocation_list(nodes);
  FLOE_RETURN_IF_ERROR(list);
  wire::RevokeRequestT request{.revocation_list = *list, .previous_list = status->revocation_list};
  std::ranges::set_difference(nodes, *previous_nodes, std::back_inserter(request.added_nodes));
  if (running_cluster) {
    FLOE_RETURN_IF_ERROR(detach_needed_nodes(*running_cluster, *status, request.added_nodes));
    const Result<> result =
        ClusterClient(*running_cluster, request.added_nodes)
            .call(request, {.activity = "distributing the revocation list", .is_idempotent = true, .has_effect = true});
    if (!result) {
      return report_call_error(result.error());
    }
  } else {
    const ClusterRecord record = read_newest_record(cluster);
    if (cluster.is_local() && record.members.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "no disk of {} shows whether node {} is still needed: mount the disks, or start the cluster",
                        cluster.get_path().native(), *node);
    }
    FLOE_RETURN_IF_ERROR(check_revocable(record, request.added_nodes));
  }
  FLOE_RETURN_IF_ERROR(cluster.store_revocation_list(*list, nodes, static_cast<bool>(running_cluster)));
  FLOE_RETURN_IF_ERROR(remove_unused_seeds(cluster));
  return Report{.text = running_cluster
                            ? fmt::format("revoked {} (node {}): the nodes refuse its certificate\n", name, *node)
                            : fmt::format("revoked {} (node {}) in {} only, since {}\nmachines that are already "
                                          "installed accept it until this command runs again beside a running node\n",
                                          name, *node, cluster.get_path().native(), running_cluster.error().message),
                .json = {{"name", name}, {"id", to_index(*node)}, {"distributed", static_cast<bool>(running_cluster)}}};
}

}  // namespace floe::cli
