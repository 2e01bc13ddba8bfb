#pragma once

#include <deque>
#include <span>
#include <vector>

#include "coherence/pages/frame_cache.h"
#include "coherence/protocol/directory.h"
#include "coherence/protocol/home_map.h"

namespace floe {

/// Moves directory entries to their homes, and the pages of departed nodes to those homes as their new owners.
/// A restore and a view change use it, while every node is at kAllStopped.
/// It works in slices. A `reassign` or a `reset` makes every earlier call fail before its next slice or message.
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
  Future<> reset(Generation generation, std::vector<NodeId> nodes);
  /// Enters this node's pages at their homes.
  Future<> register_pages();
  /// Makes each page of `extents` that has no owner the page of its home.
  Future<> adopt_unowned(std::vector<wire::OwnedExtent> extents);

 private:
  /// The messages for one home, with about a slice of work in each.
  struct HandoverQueue {
    std::deque<wire::HandoverT> messages;
    uint64_t last_entry_count = 0;  ///< Of the last message.
  };
  using Handovers = absl::btree_map<NodeId, HandoverQueue>;

  Result<> check_attempt(uint64_t attempt) const;
  Future<> for_each_slice(uint64_t attempt, LocalPages::SliceVisitor visit);
  /// Returns the message to which an extent of `entry_count` entries from `page` is to be added.
  wire::HandoverT& select_handover(Handovers& handovers, PageIndex page, uint64_t entry_count) const;
  Future<> send_handovers(uint64_t attempt, Handovers handovers);
  Future<> send_to_home(uint64_t attempt, NodeId home, std::deque<wire::HandoverT> messages);
  Result<> receive_handover(const wire::HandoverT& handover);
  void take_ownership(const wire::OwnedExtent& extent);
  void forget_nodes(PageRun slice, std::span<const NodeId> nodes);
  void free_clean_frames(PageRun slice);
  void release_pages(PageRun slice);

  wire::Messenger messenger_;
  const HomeMap& homes_;
  LocalPages& pages_;
  FrameCache& cache_;
  Directory& directory_;
  uint64_t attempt_count_ = 0;  ///< The calls of `reassign` and `reset`.
};

}  // namespace floe
