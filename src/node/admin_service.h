#pragma once

#include "control/bootstrap.h"
#include "node/leader_client.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Serves the operator's requests on the client socket, in any generation, by passing them to the leader.
class AdminService : public AsyncScope {
 public:
  AdminService(const NodeOptions& options, Clock& clock, wire::ClientDispatcher& clients, Replica& replica,
               Bootstrap& bootstrap, LeaderClient& leader, Function<const std::string*(ClientId)> find_client_group);

  /// These report by the request's deadline, whatever has failed. `client` is absent for the node's own requests.
  Future<wire::CutReplyT> save_cut(wire::CutRequestT request, std::optional<ClientId> client = std::nullopt);
  Future<wire::DetachReplyT> detach(wire::DetachRequestT request, std::optional<ClientId> client = std::nullopt);

 private:
  template <typename Request, typename Reply = Ok>
  void forward(Duration timeout);
  Duration get_timeout(double deadline_seconds) const;

  Future<wire::StatusReplyT> get_status();

  const NodeOptions& options_;
  Clock& clock_;
  wire::ClientHandlers handlers_;
  Replica& replica_;
  Bootstrap& bootstrap_;
  LeaderClient& leader_;
};

}  // namespace floe
