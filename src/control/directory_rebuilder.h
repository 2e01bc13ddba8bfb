#pragma once

#include "control/participant.h"

namespace floe {

/// Completes once `nodes` have handled every coherence message that this node has sent them.
Future<> flush_links(wire::Messenger& messenger, const std::vector<NodeId>& nodes, Duration timeout);

/// This node's share of a view change. The leader's ViewChanger describes the steps.
class DirectoryRebuilder : public AsyncScope {
 public:
  DirectoryRebuilder(wire::Router& router, const Replica& replica, Participant& participant);

 private:
  /// Fails unless the node is stopped, and `epoch` is that of a new attempt or, if `is_reset`, of the current one.
  Result<> check_attempt(Epoch epoch, bool is_reset) const;

  Future<> end_groups(wire::EndGroupsRequestT request);
  Future<> suspend_transfers(NodeId leader, wire::SuspendTransfersRequestT request);
  Future<> reset_directory(wire::ResetDirectoryRequestT request);
  Future<> adopt_unowned(wire::AdoptUnownedRequestT request);
  Future<> prepare_reassignment(NodeId leader, wire::PrepareReassignmentRequestT request);
  Future<> reassign(wire::ReassignRequestT request);

  wire::Messenger messenger_;
  const Replica& replica_;
  Participant& participant_;
  /// Not 0 while the last messages of ended jobs may be on their way: the rollback whose request flushes them.
  uint64_t unflushed_rollback_version_ = 0;
};

}  // namespace floe
