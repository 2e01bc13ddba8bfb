#pragma once

#include <map>
#include <vector>

#include "cli/cluster/cluster_directory.h"

namespace floe::cli {

/// Starts node processes that outlive this process only after `commit`.
///
/// Every node holds the read end of one pipe. If the write end closes with no byte in the pipe, as when this process
/// is killed, each node exits as on SIGTERM. The destructor of an uncommitted launcher kills their process groups.
class NodeLauncher {
 public:
  explicit NodeLauncher(ClusterDirectory cluster) : cluster_(std::move(cluster)) {}
  NodeLauncher(const NodeLauncher&) = delete;
  NodeLauncher& operator=(const NodeLauncher&) = delete;
  ~NodeLauncher();

  const ClusterDirectory& get_cluster() const { return cluster_; }
  std::vector<NodeId> get_nodes() const;

  /// Makes the nodes that start later power on with `cut` instead of the last cut.
  void set_power_on_cut(CutId cut) { power_on_cut_ = cut; }

  /// Makes `nodes` outlive this process with no `commit`.
  void set_persistent_nodes(std::vector<NodeId> nodes) { persistent_nodes_ = std::move(nodes); }

  /// Kills what remains of the earlier processes of `nodes`, then starts them. Call it once.
  Result<> start_nodes(const std::vector<NodeId>& nodes, const std::vector<NodeId>& absent_nodes);

  /// Fails, quoting its log, if a node process has exited.
  Result<> check_nodes_running() const;

  /// Makes the nodes exit as on SIGTERM, and waits for that. After an interrupt they are left to finish by themselves.
  Result<> stop_nodes();

  Result<> commit();

 private:
  struct NodeProcess {
    pid_t id = 0;
    off_t log_offset = 0;  ///< The size of the log before the process started.
  };

  Result<> start_node(NodeId node, const std::vector<NodeId>& absent_nodes);
  void release_persistent_nodes();

  ClusterDirectory cluster_;
  CutId power_on_cut_ = kNoCut;
  std::vector<NodeId> persistent_nodes_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::map<NodeId, NodeProcess> processes_;
};

/// For a node that a NodeLauncher started: watches the pipe `descriptor` on a new thread, and takes ownership of it.
void watch_launcher(int descriptor);

}  // namespace floe::cli
