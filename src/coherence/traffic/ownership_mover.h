#pragma once

#include "coherence/protocol/owner.h"
#include "coherence/protocol/requester.h"
#include "coherence/region_map.h"

namespace floe {

/// Moves pages between nodes although no client accesses them, with ordinary ownership transfers.
class OwnershipMover : public AsyncScope {
 public:
  OwnershipMover(LocalPages& pages, const Owner& owner, Requester& requester, const RegionMap& regions)
      : pages_(pages), owner_(owner), requester_(requester), regions_(regions) {}

  /// Returns the owned pages that are not writable, as runs inside one chunk each, and write-protects the others.
  Future<std::vector<PageRun>> protect_and_list_idle_pages();
  /// Makes this node the owner of each page of `run`, which is inside one chunk, without making it writable or dirty.
  /// Fails once `may_request`, which is checked before each request, returns false.
  Future<> acquire_pages(PageRun run, Function<bool()> may_request);

  /// Completes once no page is on its way to this node.
  Future<> wait_for_incoming_pages() { return requester_.wait_for_requests(Access::kWrite); }
  /// See Owner::select_grantees.
  std::vector<NodeId> select_grantees(std::vector<NodeId> nodes) const {
    return owner_.select_grantees(std::move(nodes));
  }

 private:
  LocalPages& pages_;
  const Owner& owner_;
  Requester& requester_;
  const RegionMap& regions_;
};

}  // namespace floe
