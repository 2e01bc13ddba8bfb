#pragma once

#include <map>
#include <optional>

#include "control/dirty_credit.h"
#include "leader/capacity/capacity.h"

namespace floe {

/// Moves dirty credit to the nodes that need it, within what all disks can flush in time and have room for.
class CreditGranter : public AsyncScope {
 public:
  explicit CreditGranter(const LeaderContext& context) : context_(context) {}

  /// `max_flush_time` is set while a freeze waits for jobs, and then replaces the countdown of a UPS as the limit.
  /// With `may_free_space`, the working sets keep their credit despite a lack of space, and writers wait for the space.
  /// A lower credit would force writeback, which fills the disks with pages that the next step replaces. Returns
  /// whether any credit was kept.
  bool add_grants(wire::HeartbeatT& heartbeat, std::optional<Duration> max_flush_time, bool may_free_space);
  /// Returns the credit that the next heartbeats would add for each node whose writers can use it at once.
  PageCounts forecast_credit() const;
  /// Sends heartbeats ahead of their period, and completes when the grants reflect the demand at the time of the call.
  Future<> revise_grants();
  /// The pages that may be dirty at once if the disks have room, and the time in which they are flushed.
  uint64_t get_time_limit() const { return time_limit_.get_value(); }
  Duration get_flush_time() const { return flush_time_; }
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
  /// The pages that the cluster can flush in `flush_time` at its present rates.
  uint64_t count_pages_in_time(Duration flush_time, size_t node_count) const;
  /// Updates `stable_limit`, and returns its value, or less if `max_flush_time_` or `count_slowed_pages` requires
  /// that. Those have no hysteresis.
  uint64_t update_time_limit(StableLimit& stable_limit, std::span<const CreditDemand> demands) const;
  /// The part of `time_limit` that the disks have room for, and that the saves of MPI jobs leave.
  uint64_t get_total_credit(uint64_t time_limit, const DiskSpace& space) const;
  Future<> run_revisions();

  const LeaderContext& context_;
  std::map<NodeId, NodeGrants> grants_;
  /// The pages that the cluster can flush in time.
  StableLimit time_limit_;
  /// Those of the last heartbeat.
  Duration flush_time_{};
  std::optional<Duration> max_flush_time_;
  double rate_fraction_ = 1;
  /// The sum of the working sets. It does not fall while a cut cleans their pages, or while writers are stalled.
  uint64_t peak_working_set_count_ = 0;
  std::vector<Promise<>> revision_waiters_;
  bool is_revising_ = false;
};

}  // namespace floe
