#pragma once

#include <set>

#include "sim/checked_cluster.h"

namespace floe::sim {

/// Gives a cluster the commands that a person would, through random nodes, and checks every reply. Commands may
/// overlap each other and any fault. Each completes with the error, if any, that the person would see.
class Operator : public AsyncScope {
 public:
  explicit Operator(CheckedCluster& cluster);

  /// The commands that have had no reply.
  size_t get_open_command_count() const { return open_command_count_; }
  /// Sends all later commands to `node`, or to random nodes for kNone.
  void set_entry_node(NodeId node) { entry_node_ = node; }

  /// Runs the simulation until the region exists, and aborts on a failure.
  wire::RegionT create_region(const std::string& group, const std::string& name, uint64_t size);
  Future<wire::CutReplyT> save_cut(wire::CutRequestT request);
  Future<> thaw();
  Future<wire::RestoreReplyT> restore(wire::RestoreRequestT request = {});
  /// Powers off each node that is reported detached, and wipes its disk.
  Future<wire::DetachReplyT> detach(wire::DetachRequestT request);
  /// Reads `region` as of `cut`, or live for kNoCut, and checks that it is the memory of one instant.
  Future<> export_region(wire::RegionT region, CutId cut);
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(Request request) {
    return call_node<Reply>(draw_node(), std::move(request));
  }

  /// Starts a node that was powered off after its detach, or else a new one.
  NodeId join(bool is_battery, bool may_reuse_id);
  /// Configures the present members as the seeds of `node`, which is not one of them, as `floe invite` does.
  void invite_node(NodeId node);
  /// The nodes that have not been powered off after a detach.
  std::vector<NodeId> list_installed_nodes() const;

 private:
  template <typename Reply, typename Request>
  Future<Reply> call_node(NodeId node, Request request) {
    ++open_command_count_;
    Result<Reply> reply = co_await cluster_.call<Reply>(node, request).as_result();
    --open_command_count_;
    co_return std::move(reply);
  }

  /// Also checks that the reply comes by the request's deadline, unless the node's own clock was stopped.
  template <typename Reply, typename Request>
  Future<Reply> call_by_deadline(NodeId node, Request request);
  /// The first attempt of `floe export`.
  Future<> read_watched_region(Connection connection, wire::RegionT region);
  Future<> read_export(Connection connection, wire::RegionT region, CutId cut);
  NodeId draw_node();

  CheckedCluster& cluster_;
  CutOracle& cuts_;
  Random random_;
  NodeId entry_node_ = NodeId::kNone;
  std::set<NodeId> removed_nodes_;
  size_t open_command_count_ = 0;
};

}  // namespace floe::sim
