#pragma once

#include <map>

#include "control/dirty_credit.h"
#include "leader/capacity.h"

namespace floe {

/// Moves dirty credit to the nodes that need it, within what all disks can flush in time and have room for.
class CreditGranter : public AsyncScope {
 public:
  explicit CreditGranter(const LeaderContext& context) : context_(context) {}

  void add_grants(wire::HeartbeatT& heartbeat);
  /// Returns the credit that the next heartbeats would add for each node whose writers can use it at once.
  PageCounts forecast_credit() const;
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

  CreditDemand get_demand(NodeId node, const NodeGrants& grants) const;
  double get_drain_rate() const;
  /// The part of the boundary delay that does not lower the credit.
  Duration get_boundary_discount() const;
  /// The pages that the cluster can flush in time at its present rates.
  uint64_t estimate_time_limit(size_t node_count) const;
  /// The part of `time_limit` that the disks have room for.
  uint64_t get_total_credit(uint64_t time_limit, const DiskSpace& space) const;
  Future<> run_revisions();

  const LeaderContext& context_;
  std::map<NodeId, NodeGrants> grants_;
  /// The pages that the cluster can flush in time.
  StableLimit time_limit_;
  /// That of the last heartbeat.
  Duration deadline_{};
  BoundaryDiscount boundary_discount_;
  double rate_fraction_ = 1;
  std::vector<Promise<>> revision_waiters_;
  bool is_revising_ = false;
};

}  // namespace floe
