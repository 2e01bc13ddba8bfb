#pragma once

#include <map>

#include "base/async_mutex.h"
#include "control/participant.h"
#include "node/leader_client.h"
#include "wire/admin.fbs.h"
#include "wire/export_lease.fbs.h"

namespace floe {

/// Repeats the request until a leader has applied it, or `scope`, which ends with `generation`, is destroyed.
Future<> release_export_lease(const AsyncScope& scope, Clock& clock, LeaderClient& leader, Generation generation,
                              uint64_t lease_id);

/// Serves the client requests of one generation that attach to the space and open, import, delete and export regions.
class RegionService : public AsyncScope {
 public:
  RegionService(wire::Router& router, wire::ClientDispatcher& clients, Random& random, Replica& replica,
                Participant& participant, LeaderClient& leader);

  void handle_client_closed(ClientId client);

 private:
  struct Export {
    uint64_t lease_id = 0;
    wire::RegionT region;
    std::vector<wire::OwnedExtent> extents;  ///< The stored pages of the region, in ascending order.
  };

  Future<wire::RegionT> open_region(ClientId client, wire::OpenRegionRequestT request);
  Future<> complete_import(ClientId client, wire::CompleteImportRequestT request);
  std::string get_client_group(ClientId client) const;
  wire::FindRegionUsersReplyT find_users(uint64_t creation_id);
  Future<> delete_region(ClientId client, wire::DeleteRegionRequestT request);
  Future<wire::OpenExportReplyT> open_export(ClientId client, wire::OpenExportRequestT request);
  Future<wire::OpenExportReplyT> resume_export(ClientId client, wire::ResumeExportRequestT request);
  Future<wire::LeaseExportReplyT> resume_lease(wire::ResumeExportRequestT request);
  /// Makes the image of `leasing` the export of `client`.
  Future<wire::OpenExportReplyT> load_export(ClientId client, wire::LeaseExportRequestT request,
                                             Future<wire::LeaseExportReplyT> leasing);
  Future<> release_export(uint64_t lease_id);
  Future<wire::WithPayload<wire::AcknowledgementT>> read_export(ClientId client, wire::ReadExportRequestT request);
  Future<wire::WithPayload<wire::AcknowledgementT>> read_export_block(ClientId client,
                                                                      wire::ReadExportRequestT request);

  wire::ClientHandlers handlers_;
  wire::Messenger messenger_;
  Clock& clock_;
  Random& random_;
  Replica& replica_;
  Participant& participant_;
  LeaderClient& leader_;
  std::map<ClientId, std::shared_ptr<Export>> exports_;
  /// Orders the reads of exports that wait for those in progress, which have `export_read_size_` bytes in total.
  AsyncMutex export_read_mutex_;
  size_t export_read_size_ = 0;
  Condition export_read_finished_;
  /// The `creation_id` of the region that each client has last asked to create for an import.
  std::map<ClientId, uint64_t> import_id_by_client_;
};

}  // namespace floe
