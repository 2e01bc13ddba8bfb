#pragma once

#include <map>

#include "leader/rebalancer.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Admits joins and detaches, and reports on them. The Rebalancer does the work that they cause.
class Membership : public AsyncScope {
 public:
  Membership(const LeaderContext& context, StopController& stops, Reclaimer& reclaimer, Rebalancer& rebalancer)
      : context_(context), stops_(stops), reclaimer_(reclaimer), rebalancer_(rebalancer) {}

  /// Makes a leaving node active again once the last deadline for its detach has passed. Never completes.
  Future<> run();

  Future<ClusterRecord> join(NodeId node, wire::JoinRequestT request);
  Future<wire::DetachReplyT> detach(wire::DetachRequestT request);

 private:
  /// Returns why each of `nodes` that cannot leave cannot. The others fit on the nodes that stay.
  std::map<NodeId, std::string> find_refusals(std::vector<NodeId> nodes) const;
  Result<> check_fit(const ClusterRecord& record) const;
  Duration predict_detach_time(NodeId node) const;
  Future<std::map<NodeId, std::string>> admit(wire::DetachRequestT request, TimePoint deadline);
  Future<wire::DetachResultT> wait_for_detach(NodeId node, TimePoint start_time, TimePoint deadline);
  Future<> withdraw(NodeId node);

  const LeaderContext& context_;
  StopController& stops_;
  Reclaimer& reclaimer_;
  Rebalancer& rebalancer_;
  AsyncMutex admission_mutex_;
  std::map<NodeId, TimePoint> deadline_by_node_;
};

}  // namespace floe
