#pragma once

#include "control/file_sync_agent.h"
#include "control/participant.h"

namespace floe {

/// This node's share of reclaiming disk space and of changing the membership, at the leader's request.
class MaintenanceAgent : public AsyncScope {
 public:
  MaintenanceAgent(wire::Router& router, Participant& participant, FileSyncAgent& files);

 private:
  Future<> list_roots(Epoch epoch);
  Future<wire::MarkReplyT> mark(wire::MarkRequestT request);
  Future<> wait_for_reclamation();
  Future<wire::RewriteUnreadablePagesReplyT> rewrite_unreadable_pages(wire::RewriteUnreadablePagesRequestT request);
  Future<wire::CompactReplyT> compact_stripes(wire::CompactRequestT request);
  Future<> drain(NodeId leader, wire::DrainRequestT request);
  Future<> migrate(NodeId leader, wire::MigrateRequestT request);

  wire::Messenger messenger_;
  Clock& clock_;
  Participant& participant_;
  FileSyncAgent& files_;
  Epoch root_epoch_ = 0;
  std::vector<wire::Location> root_stripes_;
  std::vector<wire::OwnedExtent> root_extents_;
  /// Completes once the space of the last sweep is free.
  Future<> reclamation_ = Ok{};
};

}  // namespace floe
