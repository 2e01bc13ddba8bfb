#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bitset>
#include <memory>
#include <vector>

#include "coherence/pages/local_pages.h"
#include "coherence/protocol/run_messages.h"

namespace floe {

/// The home's role: it knows the owner of each page of its shards, and lets one transfer of a page run at a time.
///
/// A page that was never touched has no owner. Its first writer gets it from the home. If it is read first, the home
/// itself becomes the owner, in one local step, so that reads never move ownership and may go on during a cut.
class Directory : public AsyncScope {
 public:
  Directory(wire::Router& router, Generation generation, LocalPages& pages);

  /// Makes this node the owner of the untouched, idle prefix of `run`. Returns false if there is none.
  bool claim_untouched(PageRun run);

  /// `range` consists of whole chunks.
  bool has_open_transfers(PageRun range = kWholeSpace) const {
    return transfers_.lower_bound(range.first) != transfers_.lower_bound(range.end());
  }
  /// Includes every chunk that `range` overlaps.
  std::vector<wire::DirectoryExtent> list_extents(PageRun range = kWholeSpace) const;
  uint64_t get_max_extent_count() const { return chunks_.size() * kChunkPageCount; }
  /// See LocalPages::for_each_slice. A slice also has a bounded number of directory entries.
  Future<> for_each_slice(PageRun range, LocalPages::SliceVisitor visit);

  /// Defers the requests of `nodes` for ownership until the next call. Those of departed nodes are then discarded.
  void set_suspected_nodes(std::vector<NodeId> nodes);
  /// Returns the suspected nodes that own a page of these shards, or are being given one.
  Future<std::vector<NodeId>> find_suspected_owners();

  // Only while every node is stopped.
  /// Discards every entry, transfer and request, and from now on accepts only messages of `generation`.
  void reset(Generation generation);
  NodeId get_owner(PageIndex page) { return get_page_chunk(page).owners[page % kChunkPageCount]; }
  void set_owner(PageRun run, NodeId owner);
  /// `range` is aligned to chunks.
  void erase(PageRun range);

 private:
  /// See PageTable::find_slice.
  PageRun find_slice(PageRun range, uint64_t max_page_count) const;

  struct Chunk {
    Chunk() { owners.fill(NodeId::kNone); }
    std::array<NodeId, kChunkPageCount> owners;
    std::bitset<kChunkPageCount> is_transferring;
  };
  struct Transfer {
    uint64_t page_count;
    NodeId requester;
  };
  struct OwnedRun {
    PageRun run;
    NodeId owner;
  };

  Chunk& get_page_chunk(PageIndex page);
  /// Returns the prefix of `run` that has one owner, or none, and is in no transfer.
  OwnedRun find_settled_prefix(PageRun run);
  void set_transferring(PageRun run, bool is_transferring);

  void accept_read(NodeId sender, const wire::FindOwnerT& request);
  void find_owner(const wire::FindOwnerT& request);
  void start_transfer(NodeId requester, const wire::OwnershipRequestT& request);
  Result<> commit_transfer(NodeId requester, const wire::CommitTransferT& commit);

  wire::Messenger messenger_;
  LocalPages& pages_;
  absl::btree_map<uint64_t, std::unique_ptr<Chunk>> chunks_;
  absl::btree_map<PageIndex, Transfer> transfers_;  ///< By first page.
  PageWaiters transfer_waiters_;
  std::vector<NodeId> suspected_nodes_;
  uint64_t change_count_ = 0;  ///< Of `suspected_nodes_`, and of the resets and erasures.
  std::vector<std::pair<NodeId, wire::OwnershipRequestT>> deferred_requests_;
};

}  // namespace floe
