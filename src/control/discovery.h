#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "control/replica.h"

namespace floe {

inline constexpr Duration kFirstProbeTimeout = 250ms;

using ProbeReplies = absl::btree_map<NodeId, wire::ProbeReplyT>;

/// The peers that a node without a leader knows of, and the probes that it sends them.
class Discovery : public AsyncScope {
 public:
  Discovery(wire::Router& router, const NodeOptions& options, Replica& replica);

  /// Nodes that never come back. They are neither probed nor awaited.
  const std::vector<NodeId>& get_absent_nodes() const { return absent_nodes_; }
  void set_absent_nodes(std::vector<NodeId> nodes) { absent_nodes_ = std::move(nodes); }

  /// Prefers the configured addresses to those of the sealed record, since machines may be renumbered while off.
  void use_seed_addresses();
  /// Makes `sender` a seed if it has a newer record. All the nodes that an empty or old disk knows of may have left.
  void record_probe(NodeId sender, const wire::ProbeRequestT& request);
  void clear_learned_seeds() { learned_seeds_.clear(); }

  /// Returns the configured and the learned seeds, in ascending order.
  std::vector<NodeId> list_seeds() const;
  /// Returns this node, the attached members, and the seeds that may be members, in ascending order.
  std::vector<NodeId> list_known_nodes() const;

  /// A nonzero `term` asks for a promise: see ProbeRequest. Fails if `node` is of an unrelated lineage.
  Future<wire::ProbeReplyT> probe_node(NodeId node, uint64_t term, Duration timeout,
                                       std::vector<NodeId> failed_disks = {}, bool must_mark_disks = false);
  /// Omits the nodes for which `probe_node` fails.
  Future<ProbeReplies> probe_nodes(std::vector<NodeId> nodes, uint64_t term, Duration timeout,
                                   std::vector<NodeId> failed_disks = {}, bool must_mark_disks = false);
  /// Returns the nodes whose last reply named an unrelated lineage.
  std::vector<NodeId> list_unrelated_nodes() const { return {unrelated_nodes_.begin(), unrelated_nodes_.end()}; }
  /// Returns the disk error with which `node` refused the last request for a promise, or an empty string.
  std::string get_promise_error(NodeId node) const;

 private:
  wire::Messenger messenger_;
  Network& network_;
  const NodeOptions& options_;
  Replica& replica_;
  std::vector<NodeId> absent_nodes_;
  absl::btree_set<NodeId> learned_seeds_;
  absl::btree_set<NodeId> unrelated_nodes_;
  absl::btree_map<NodeId, std::string> promise_error_by_node_;
};

}  // namespace floe
