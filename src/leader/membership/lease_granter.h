#pragma once

#include <map>

#include "leader/leader_context.h"

namespace floe {

/// Grants the nodes' leases, and knows when each has certainly ended.
///
/// A request is granted only after a read of etcd that began later has shown that this node still leads. Every lease of
/// an earlier leader was therefore requested before this one took over.
class LeaseGranter : public AsyncScope {
 public:
  LeaseGranter(const LeaderContext& context, EnsembleHost& ensembles);

  /// Every lease of an earlier leader was requested before `time`. Must precede the first grant.
  void set_last_inherited_grant_time(TimePoint time);
  /// While suspended, as during a restore, no lease is granted.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  /// The time until no client of `node` can access the space without a new grant.
  Duration get_remaining_time(NodeId node) const;
  /// Grants `nodes` nothing from now on, until the next call.
  void set_refused_nodes(std::vector<NodeId> nodes) { refused_nodes_ = std::move(nodes); }
  /// Grants `node` nothing until the next call, which may pass kNone. A power-on waits only for the leases of members,
  /// so a node must have none while the seals do not list it.
  void set_joining_node(NodeId node) { joining_node_ = node; }
  /// Completes once a read of etcd that began after the call shows that this node leads.
  Future<> confirm_leadership();
  /// Calls `answer` once `confirm_leadership` has completed, unless `scope` has ended. For a request that can be
  /// answered from the record with no commit, since a successor may have changed the record.
  template <typename Reply>
  static Future<Reply> answer_as_leader(const AsyncScope& /*scope*/, LeaseGranter& leases,
                                        Function<Future<Reply>()> answer) {
    co_await leases.confirm_leadership();
    co_return co_await answer();
  }

 private:
  Result<> check_holder(NodeId node, const wire::RenewLeaseRequestT& request) const;
  Future<wire::RenewLeaseReplyT> grant(NodeId node, wire::RenewLeaseRequestT request);
  Future<> run_reads();

  const LeaderContext& context_;
  EnsembleHost& ensembles_;
  wire::Messenger messenger_;
  bool is_suspended_ = false;
  std::vector<NodeId> refused_nodes_;
  NodeId joining_node_ = NodeId::kNone;
  /// For nodes that have no entry in `end_time_by_node_`.
  TimePoint inherited_end_time_;
  std::map<NodeId, TimePoint> end_time_by_node_;

  /// The requests that the next read of etcd will confirm.
  std::vector<Promise<>> unconfirmed_requests_;
  bool is_reading_ = false;
};

}  // namespace floe
