#pragma once

#include <map>

#include "control/dirty_credit.h"
#include "leader/leader_context.h"

namespace floe {

/// Moves dirty credit to the nodes that need it, within what all disks can flush in time and have room for.
class CreditGranter : public AsyncScope {
 public:
  explicit CreditGranter(const LeaderContext& context) : context_(context) {}

  void add_grants(wire::HeartbeatT& heartbeat);
  /// Sends heartbeats ahead of their period, and completes when the grants reflect the demand at the time of the call.
  Future<> revise_grants();
  /// Grants credit for only `fraction` of the cluster's drain rate, because some holders are about to leave.
  void set_rate_fraction(double fraction) { rate_fraction_ = fraction; }

 private:
  struct Grant {
    uint64_t count = 0;
    uint64_t round = 0;
  };
  struct NodeGrants {
    Grant last;
    /// The highest grant that the node's newest report may not reflect.
    Grant highest_unconfirmed;
  };

  CreditDemand get_demand(NodeId node);
  Future<> run_revisions();

  const LeaderContext& context_;
  std::map<NodeId, NodeGrants> grants_;
  /// The pages that the cluster can flush in time.
  StableLimit time_limit_;
  double rate_fraction_ = 1;
  std::vector<Promise<>> revision_waiters_;
  bool is_revising_ = false;
};

}  // namespace floe
