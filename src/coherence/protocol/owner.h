#pragma once

#include <map>
#include <vector>

#include "coherence/pages/page_loader.h"
#include "coherence/protocol/grant_window.h"
#include "coherence/protocol/home_map.h"
#include "coherence/protocol/run_messages.h"
#include "coherence/writeback/writeback.h"

namespace floe {

/// The owner's role: it grants read copies, invalidates them before a write, and hands pages to a new owner.
///
/// The node that granted a read copy is always the one that invalidates it, so on their ordered link an invalidation
/// never overtakes its data. A page therefore changes owner with an empty copy set. Only the grant to a prefetch may be
/// overtaken, on another lane, and the Requester then discards it.
class Owner : public AsyncScope {
 public:
  Owner(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages, FrameCache& cache,
        PageLoader& loader, Writeback& writeback, GrantWindow& grants);

  /// Makes a prefix of `window` writable, or starts to invalidate its readers. Its first page is owned, idle and
  /// resident. If this returns kNone, that page is writable.
  Blocker make_writable(PageRun window);
  /// Returns the owned, idle prefix of `window`, which is not empty, if it has no readers. Otherwise starts to
  /// invalidate them and returns an empty run.
  PageRun make_exclusive(PageRun window);

  /// Stops waiting for the acknowledgements of the nodes that have no copy.
  void forget_departed_readers();
  bool has_open_invalidations() const { return !invalidations_.empty(); }

  /// Completes when no invalidation is unacknowledged.
  Future<> wait_for_invalidations();

  /// Returns those of `nodes` to which a page may be on its way.
  std::vector<NodeId> select_grantees(std::vector<NodeId> nodes) const;
  /// Gives no page away until `reset`. Returns `select_grantees(nodes)`.
  std::vector<NodeId> suspend_transfers(std::vector<NodeId> nodes);
  /// Abandons all invalidations, and from now on accepts only messages of `generation`. No page becomes writable until
  /// every node has dropped its read copies.
  void reset(Generation generation);

 private:
  struct Invalidation {
    absl::btree_set<NodeId> readers;  ///< Those that have not acknowledged.
    Callback finish;
    NodeId discarder = NodeId::kNone;
  };

  void serve_read(const wire::ReadRequestT& request);
  void serve_transfer(const wire::TransferRequestT& request);
  /// `has_copy` tells, for each page of `run`, whether the requester has its current contents.
  /// Returns whether `page`, which `requester` is granted, is unused.
  bool record_unused_grant(PageIndex page, NodeId requester, bool is_prefetch);
  void refuse_transfer(const wire::TransferRequestT& request);
  void grant_ownership(PageRun run, const wire::TransferRequestT& request, const std::vector<bool>& has_copy);

  /// Empties the copy sets of `run`, then calls `on_invalidated` with the pages of which `exempt` keeps a copy.
  /// If there are other readers, that happens once they have acknowledged, before the pages' waiters run.
  /// `discarder`, unless it is kNone, counts as a reader, and its acknowledgement confirms its discard of `run`.
  void invalidate_readers(PageRun run, NodeId exempt, Function<void(std::vector<bool>)> on_invalidated,
                          NodeId discarder = NodeId::kNone);
  Future<> send_invalidation(uint64_t number, NodeId reader, wire::InvalidateT invalidation);
  void acknowledge_invalidation(uint64_t number, NodeId reader);

  wire::Messenger messenger_;
  Clock& clock_;
  const HomeMap& homes_;
  LocalPages& pages_;
  FrameCache& cache_;
  PageLoader& loader_;
  Writeback& writeback_;
  GrantWindow& grants_;
  std::map<uint64_t, Invalidation> invalidations_;
  uint64_t invalidation_count_ = 0;
  Condition invalidation_completed_;
  absl::btree_set<PageIndex> refused_discards_;  ///< Their first pages, until the invalidation completes.
  bool are_transfers_suspended_ = false;
  absl::btree_set<NodeId> grantees_;  ///< The nodes that have been given a page since the last reset.
  /// The nodes that have faulted on one of LocalPages::expected_pages, and so may take the others.
  absl::btree_set<NodeId> contenders_;
};

}  // namespace floe
