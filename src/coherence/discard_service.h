#pragma once

#include <map>
#include <memory>

#include "coherence/pages/page_access.h"
#include "wire/client.fbs.h"

namespace floe {

/// Serves floe_discard: a write of zeros that leaves its pages owned, unshared and kZero, so it takes no dirty credit
/// and no frame.
///
/// A resident page keeps its frame, which is cleared at its next use. A freeze therefore pays only for the page table,
/// and a write after a checkpoint allocates nothing. A page of another node is zeroed by the transfer of its ownership.
class DiscardService : public AsyncScope {
 public:
  DiscardService(Clock& clock, wire::ClientDispatcher& clients, Generation generation, const RegionMap& regions,
                 LocalPages& pages, FrameCache& cache, Writeback& writeback, Owner& owner, Requester& requester,
                 PageAccess& access);

  /// Abandons the client's discards, which could otherwise erase what its successor writes.
  void forget_client(ClientId client) { clients_.erase(client); }

 private:
  /// The part of a request that lies in one chunk.
  struct ChunkDiscard {
    ClientId client;
    PageRun remaining_pages;
    Promise<> promise;
  };

  Future<> discard_range(ClientId client, wire::DiscardMemoryRequestT request);
  bool is_connected(ClientId client) { return clients_.contains(client) && !pages_.mapping.has_client_hung_up(client); }
  void advance_discard(const std::shared_ptr<ChunkDiscard>& discard);
  /// Zeroes the first `page_count` remaining pages, which are owned and idle and have no readers.
  void zero_pages(ChunkDiscard& discard, uint64_t page_count);

  Clock& clock_;
  wire::ClientHandlers handlers_;
  const RegionMap& regions_;
  LocalPages& pages_;
  FrameCache& cache_;
  Writeback& writeback_;
  Owner& owner_;
  Requester& requester_;
  PageAccess& access_;
  absl::btree_set<ClientId> clients_;  ///< Those that have sent a request and are still connected.
};

}  // namespace floe
