#pragma once

#include <span>
#include <vector>

#include "coherence/directory.h"
#include "coherence/frame_cache.h"
#include "coherence/home_map.h"

namespace floe {

/// Moves directory entries to their homes, and the pages of departed nodes to those homes as their new owners.
/// Restore, detach and join all use it. It runs while every node is at kAllStopped, and is idempotent.
class Reassignment : public AsyncScope {
 public:
  Reassignment(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages, FrameCache& cache,
               Directory& directory);

  /// Returns this node's owned pages. One that is not yet durable has no location.
  std::vector<wire::OwnedExtent> list_owned_extents();

  /// Installs a manifest that `saved_by` wrote, where only `present_nodes`, which is sorted, remain.
  Future<> restore(NodeId saved_by, std::vector<wire::OwnedExtent> owned, std::vector<wire::DirectoryExtent> directory,
                   std::vector<NodeId> present_nodes);

  /// Shortens a later `reassign` to `homes`, while the cluster runs: opens the links to the new homes, and on a
  /// departing node, which starts no more accesses, frees the frames of clean pages.
  Future<> prepare(std::vector<NodeId> homes, bool is_departing);

  /// Applies a new set of homes, and removes every reference to `departing_nodes`, which is sorted. If this node is one
  /// of them it has no dirty page, and afterwards no page at all.
  Future<> reassign(std::vector<NodeId> departing_nodes);

  // The steps that rebuild the directory from the owner tables. Every node finishes one before any begins the next.

  /// Drops the read copies and copy sets that involve `nodes`, which is sorted, and from now on accepts only messages
  /// of `generation`.
  void reset(Generation generation, std::span<const NodeId> nodes);
  /// Enters this node's pages at their homes.
  Future<> register_pages();
  /// Makes each page of `extents` that has no owner the page of its home.
  Future<> adopt_unowned(std::span<const wire::OwnedExtent> extents);

 private:
  Future<> free_clean_frames();
  Future<> send_to_homes(std::span<const wire::DirectoryExtent> directory, std::span<const wire::OwnedExtent> adopted);
  Future<> send_handovers(absl::btree_map<NodeId, wire::HandoverT> handovers);
  Result<> receive_handover(const wire::HandoverT& handover);
  void take_ownership(const wire::OwnedExtent& extent);
  void forget_nodes(std::span<const NodeId> nodes);

  wire::Messenger messenger_;
  Clock& clock_;
  const HomeMap& homes_;
  LocalPages& pages_;
  FrameCache& cache_;
  Directory& directory_;
};

}  // namespace floe
