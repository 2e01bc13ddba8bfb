#pragma once

#include "control/bootstrap.h"
#include "node/leader_client.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Serves the operator's requests on the client socket, in any generation, by passing them to the leader.
class AdminService : public AsyncScope {
 public:
  AdminService(const NodeOptions& options, Clock& clock, wire::ClientDispatcher& clients, Replica& replica,
               Bootstrap& bootstrap, LeaderClient& leader);

  /// These report by the request's deadline, whatever has failed.
  Future<wire::CutReplyT> save_cut(wire::CutRequestT request);
  Future<wire::DetachReplyT> detach(wire::DetachRequestT request);

 private:
  template <typename Request, typename Reply = Ok>
  void forward(Duration timeout);
  Duration get_timeout(double deadline_seconds) const;

  Future<wire::StatusReplyT> get_status();
  Future<wire::RestoreReplyT> restore(wire::RestoreRequestT request);

  const NodeOptions& options_;
  Clock& clock_;
  wire::ClientHandlers handlers_;
  Replica& replica_;
  Bootstrap& bootstrap_;
  LeaderClient& leader_;
};

}  // namespace floe
