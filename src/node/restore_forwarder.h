#pragma once

#include <optional>

#include "control/bootstrap.h"
#include "node/leader_client.h"
#include "node/leaderless_restore_check.h"

namespace floe {

/// Passes an operator's restore to the leader. If there is none, it checks the cut, and then makes this node form a
/// leader without the request's absent nodes. They count as absent only for as long as the request lasts.
class RestoreForwarder : public AsyncScope {
 public:
  RestoreForwarder(wire::Router& router, wire::ClientDispatcher& clients, const NodeOptions& options,
                   const Replica& replica, Bootstrap& bootstrap, LeaderClient& leader, Function<Store*()> find_store);

  void handle_record_change();

  /// The request for which this node forms a leader. That leader must apply it, even if its caller has just gone.
  std::optional<wire::RestoreRequestT> get_formation_request() const;
  /// `NodeOptions::power_on_cut` until this process has served a generation, and then kNoCut.
  CutId get_power_on_cut() const { return power_on_cut_; }

 private:
  Future<wire::RestoreReplyT> forward_restore(ClientId client, wire::RestoreRequestT request);
  /// Completes with the verdict on `request` once there is no leader, or fails once `open` is cancelled.
  Future<wire::RestoreReplyT> validate_without_leader(wire::RestoreRequestT request,
                                                      std::shared_ptr<wire::OpenRequest> open);
  /// Fails if the check of the cut does, if too few nodes answer for the node timeout, or once `open` is cancelled.
  Future<wire::RestoreReplyT> form_leader(wire::RestoreRequestT request, std::shared_ptr<wire::OpenRequest> open);
  bool has_leader() const;

  Clock& clock_;
  const NodeOptions& options_;
  wire::ClientHandlers handlers_;
  const Replica& replica_;
  Bootstrap& bootstrap_;
  LeaderClient& leader_;
  LeaderlessRestoreCheck check_;
  CutId power_on_cut_;
  std::optional<wire::RestoreRequestT> formation_request_;
};

}  // namespace floe
