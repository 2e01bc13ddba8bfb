#pragma once

#include <map>
#include <memory>
#include <vector>

#include "coherence/pages/page_access.h"
#include "wire/client.fbs.h"

namespace floe {

/// Serves floe_read and floe_write. The node copies each run of pages within one turn of its event loop, so neither
/// another call nor a cut can see a page half written.
class MemoryService : public AsyncScope {
 public:
  MemoryService(Clock& clock, wire::ClientDispatcher& clients, Generation generation, PageMapping& mapping,
                PageAccess& access);

  /// Abandons the client's calls. A write that waits could otherwise replace what its successor writes.
  void forget_client(ClientId client);

 private:
  Future<wire::WithPayload<wire::AcknowledgementT>> read(ClientId client, wire::ReadMemoryRequestT request);
  /// Copies between `data` and the space at `offset`, in the direction that `access` names.
  Future<> copy(ClientId client, uint64_t offset, Buffer data, Access access, double timeout_seconds);
  /// Copies a non-empty prefix of `data`, and returns its size.
  Future<size_t> copy_prefix(ClientId client, uint64_t offset, Buffer data, Access access, TimePoint deadline);

  Clock& clock_;
  wire::ClientHandlers handlers_;
  PageMapping& mapping_;
  PageAccess& access_;
  /// The requests that wait for a page. It has a key for each client that has made a call and is still connected.
  std::map<ClientId, std::vector<std::weak_ptr<AccessRequest>>> requests_by_client_;
};

}  // namespace floe
