#pragma once

#include <map>
#include <set>

#include "leader/capacity/credit_granter.h"
#include "leader/cuts/cut_scheduler.h"
#include "leader/membership/detach_planner.h"
#include "leader/membership/lease_granter.h"
#include "leader/membership/rebalancer.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Admits joins and detaches, and reports on them. The Rebalancer does the work that they cause.
class Membership : public AsyncScope {
 public:
  Membership(const LeaderContext& context, StopController& stops, CreditGranter& credit, LeaseGranter& leases,
             CutScheduler& cuts, Reclaimer& reclaimer, Rebalancer& rebalancer, ViewChanger& views)
      : context_(context),
        stops_(stops),
        credit_(credit),
        leases_(leases),
        cuts_(cuts),
        reclaimer_(reclaimer),
        rebalancer_(rebalancer),
        views_(views) {}

  /// Makes a leaving node active again once the last deadline for its detach has passed. Never completes.
  Future<> run();

  Future<ClusterRecord> join(NodeId node, wire::JoinRequestT request);
  Future<wire::DetachReplyT> detach(wire::DetachRequestT request);

 private:
  /// Marks as leaving those of `nodes` that can leave.
  Future<DetachPlan> admit(std::vector<NodeId> nodes, TimePoint deadline, uint64_t command_id);
  /// Returns no plan if it gave way to a request with an earlier deadline.
  Future<std::optional<DetachPlan>> try_admit(std::vector<NodeId> nodes, TimePoint deadline, uint64_t command_id);
  /// Waits for the right to change the holders, and fails at `deadline`.
  Future<AsyncMutex::Lock> lock_admission(TimePoint deadline);
  /// Plans on fresh reports, after a sweep if there is garbage to spare from the migration or a refusal to avoid.
  Future<DetachPlan> plan_after_sweep(std::vector<NodeId> nodes, TimePoint deadline);
  /// Lowers the dirty credit until `holders` could flush all dirty pages in time, or fails at `deadline`.
  /// It fails with kConflict once a request with an earlier deadline waits.
  Future<> reduce_dirty_pages(std::vector<NodeId> holders, TimePoint deadline);
  /// Also keeps those of `nodes` that have been dropped from joining again by themselves.
  Future<> mark_leaving(std::vector<NodeId> nodes, TimePoint deadline, uint64_t command_id);
  Future<wire::DetachResultT> wait_for_detach(NodeId node, TimePoint start_time, TimePoint deadline);
  /// Keeps the detached battery nodes among `nodes` from joining when they have power again.
  Future<> forbid_rejoins(std::vector<NodeId> nodes);
  /// Completes once the detach of `node` is sealed, and the node has disconnected its clients if it answers.
  Future<> announce_detach(NodeId node);
  Future<> withdraw(NodeId node);
  bool has_later_deadline(NodeId node, TimePoint time) const;

  const LeaderContext& context_;
  StopController& stops_;
  CreditGranter& credit_;
  LeaseGranter& leases_;
  CutScheduler& cuts_;
  Reclaimer& reclaimer_;
  Rebalancer& rebalancer_;
  ViewChanger& views_;
  /// Held while a change of the holders is planned.
  AsyncMutex admission_mutex_;
  std::multiset<TimePoint> waiting_deadlines_;
  /// For each node, the deadlines that this leader was given for its detach, by `DetachRequest.command_id`.
  std::map<NodeId, std::map<uint64_t, TimePoint>> deadlines_by_node_;
};

}  // namespace floe
