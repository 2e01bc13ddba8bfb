#pragma once

#include "coherence/page_access.h"
#include "wire/client.fbs.h"

namespace floe {

/// Serves floe_read and floe_write. The node copies each run of pages within one turn of its event loop, so neither
/// another call nor a cut can see a page half written.
class MemoryService : public AsyncScope {
 public:
  MemoryService(Clock& clock, wire::ClientDispatcher& clients, Generation generation, PageMapping& mapping,
                PageAccess& access);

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
};

}  // namespace floe
