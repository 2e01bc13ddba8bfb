#pragma once

#include <map>
#include <set>
#include <vector>

#include "sim/simulated_cluster.h"

namespace floe::sim {

/// Aborts if the owner tables of two nodes of one generation share a page.
///
/// Only a node that takes ownership can cause that. So the checker keeps each node's table as of its last gain, which
/// is a superset of the present one, and reads another node's table again only where the two copies overlap.
class OwnershipChecker {
 public:
  /// `record` is kept equal to the last committed one.
  OwnershipChecker(SimulatedCluster& cluster, const ClusterRecord& record) : cluster_(cluster), record_(record) {}

  /// Call it after every event on `node`. `has_gained` says whether the node took ownership of a page in it.
  void handle_event(NodeId node, bool has_gained);

 private:
  void check_node(NodeId node);
  /// Returns the sorted runs that `node` owns now.
  std::vector<PageRun> list_owned_runs(NodeId node);
  /// False for a node of no generation, and during a reassignment, which copies ownership before it erases it.
  bool is_settled(NodeId node);

  SimulatedCluster& cluster_;
  const ClusterRecord& record_;
  std::map<NodeId, std::vector<PageRun>> runs_by_node_;
  /// These gained or shared a page while they were not settled, and are checked once they are.
  std::set<NodeId> unchecked_nodes_;
};

}  // namespace floe::sim
