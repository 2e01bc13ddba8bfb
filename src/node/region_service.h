#pragma once

#include <map>

#include "control/participant.h"
#include "node/leader_client.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Serves the client requests of one generation that attach to the space and open, delete and export regions.
class RegionService : public AsyncScope {
 public:
  RegionService(wire::ClientDispatcher& clients, Random& random, Replica& replica, Participant& participant,
                LeaderClient& leader);

  void handle_client_closed(ClientId client);

 private:
  struct Export {
    uint64_t lease_id = 0;
    wire::RegionT region;
    std::vector<wire::OwnedExtent> extents;  ///< The stored pages of the region, in ascending order.
  };

  Future<wire::RegionT> open_region(ClientId client, wire::OpenRegionRequestT request);
  Future<> delete_region(ClientId client, wire::DeleteRegionRequestT request);
  Future<wire::OpenExportReplyT> open_export(ClientId client, wire::OpenExportRequestT request);
  Future<wire::WithPayload<wire::AcknowledgementT>> read_export(ClientId client, wire::ReadExportRequestT request);

  wire::ClientHandlers handlers_;
  Random& random_;
  Replica& replica_;
  Participant& participant_;
  LeaderClient& leader_;
  std::map<ClientId, std::shared_ptr<Export>> exports_;
};

}  // namespace floe
