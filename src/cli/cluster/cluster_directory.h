#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "cli/node/node_configuration.h"

namespace floe::cli {

/// Where the service unit expects a machine's node.toml.
inline constexpr const char* kMachineDirectory = "/var/lib/floe";

/// The files of a cluster, as `floe up` or `floe init` wrote them. docs/cli.md shows the layout. Copies refer to the
/// same directory.
///
/// The directory of one node, as installed on its machine, stands for a cluster of which only that node is known.
class ClusterDirectory {
 public:
  /// Does not require a cluster there. Symbolic links are resolved, so that a cluster has one path.
  explicit ClusterDirectory(const Path& path);
  /// Fails with kNotFound unless `path` holds a cluster.
  static Result<ClusterDirectory> open(const Path& path);

  /// True if `floe up` created the cluster.
  bool is_local() const;
  /// Whether `node` is from `floe invite`, and so runs on its own machine.
  bool is_invited(NodeId node) const;

  const Path& get_path() const { return path_; }
  Path get_node_directory(NodeId node) const { return machine_ ? path_ : path_ / fmt::format("node{}", node); }
  Path get_socket_path(NodeId node) const { return machine_ ? machine_->socket : get_node_directory(node) / "socket"; }
  Path get_configuration_path(NodeId node) const { return get_node_directory(node) / "node.toml"; }
  Path get_log_path(NodeId node) const { return get_node_directory(node) / "log"; }
  Path get_pid_path(NodeId node) const { return get_node_directory(node) / "pid"; }
  Path get_disk_directory(NodeId node) const { return get_node_directory(node) / "disk"; }
  Path get_credentials_directory(NodeId node) const { return get_node_directory(node) / "credentials"; }
  Path get_seeds_path() const { return path_ / "seeds.toml"; }

  /// Excludes other commands that start or stop nodes, while the descriptor is open. The directory exists.
  Result<FileDescriptor> lock() const;

  /// True from `commit_creation` on. Until then the cluster holds no data, and `create` may replace it.
  bool has_cluster() const;
  /// Writes the credentials and the configuration of `node_count` nodes with the limits and times of `defaults`.
  Result<> create(NodeConfiguration defaults, size_t node_count) const;
  /// The first part of `create`: gives `defaults` a cluster id, and writes them and the certificate authority.
  Result<> begin_creation(NodeConfiguration& defaults) const;
  Result<> commit_creation() const;

  /// Returns the configuration that was given at creation.
  Result<NodeConfiguration> read_defaults() const;
  /// Writes the credentials and the configuration of a new node, which `update_seeds` makes known to the others.
  /// The node gets as many free cores as `configuration` has `cores`.
  Result<> add_node(NodeConfiguration configuration, NodeId node) const;
  /// The same, with the id and the address that `configuration` has. Before `commit_creation`, either also gives the
  /// node a creation token.
  Result<> write_node(const NodeConfiguration& configuration) const;
  /// Lists all nodes in the seeds file, and makes the configuration of the cluster durable.
  Result<> update_seeds() const;

  /// Returns, in ascending order, every node that was created or added.
  std::vector<NodeId> list_nodes() const;
  /// Fails with kNotFound, naming those of `nodes` that the cluster does not have.
  Result<> check_nodes_exist(const std::vector<NodeId>& nodes) const;
  /// Fails if `node` cannot start, because its directory is deleted, unreadable or read-only.
  Result<> check_node_directory(NodeId node) const;

  /// An absent node is detached, or was named in --without. A power-on neither starts it nor waits for it.
  bool is_absent(NodeId node) const;
  /// Only warns if it cannot change a marker, since the node may be absent because its directory has failed.
  void set_absent(const std::vector<NodeId>& nodes, bool is_absent) const;

  /// Makes hosts/NAME a symbolic link to the node's directory.
  Result<> set_machine_name(NodeId node, const std::string& name) const;
  /// Accepts a machine's name, a node's id, or the name of a node's directory.
  Result<NodeId> find_machine(const std::string& name) const;

  /// Root would leave files in another account's cluster that the owner cannot open.
  Result<> check_is_owner() const;
  Result<> check_has_authority() const;
  /// Returns the nodes that `list`, the PEM text of a cluster record, revokes.
  Result<absl::btree_set<NodeId>> parse_revocation_list(const std::string& list) const;
  /// Adds to `nodes` those that any list in this directory revokes, and returns a signed list of all. Writes nothing.
  Result<std::string> extend_revocation_list(absl::btree_set<NodeId>& nodes) const;
  /// Gives `list`, which revokes `nodes`, to the authority and to every node's directory. If `is_distributed`, the
  /// cluster record has it, so a node's copy that cannot be written is only a warning.
  Result<> store_revocation_list(const std::string& list, const absl::btree_set<NodeId>& nodes,
                                 bool is_distributed) const;
  bool is_revoked(NodeId node) const;

  Result<> sync_file_system() const;

 private:
  Path get_defaults_path() const { return path_ / (machine_ ? "node.toml" : "cluster.toml"); }
  Path get_names_directory() const { return path_ / "hosts"; }
  Path get_creation_marker_path() const { return path_ / "creating"; }
  Path get_authority_directory() const { return path_ / "authority"; }
  Path get_absence_marker_path(NodeId node) const { return get_node_directory(node) / "absent"; }

  Result<> remove_uncommitted_cluster() const;
  Result<> write_absence_marker(NodeId node, bool must_exist) const;

  Path path_;
  std::optional<NodeConfiguration> machine_;
};

}  // namespace floe::cli
