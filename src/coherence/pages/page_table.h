#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <limits>
#include <memory>
#include <vector>

#include "base/async_scope.h"
#include "base/page_set.h"
#include "coherence/pages/packed_entries.h"

namespace floe {

using BlockIndex = uint32_t;

inline constexpr PageRun kWholeSpace{0, kSpacePageCount};

/// This node's entries and copy sets. Its size follows the runs of pages that the node holds.
///
/// A block of entries is unpacked into an array when it is used. Once there are many arrays, a posted callback packs
/// them all again. So a reference to an entry is valid only within one callback of the event loop, and until a call
/// of `erase_block_if_unused` or `erase`.
class PageTable : public AsyncScope {
 public:
  static constexpr uint64_t kBlockPageCount = std::tuple_size_v<EntryBlock>;
  /// The limit of the arrays, besides those of `set_extra_block_count`.
  static constexpr size_t kMaxUnpackedBlockCount = 512;
  static_assert(kSpacePageCount / kBlockPageCount < std::numeric_limits<BlockIndex>::max());
  static constexpr BlockIndex get_block(PageIndex page) { return static_cast<BlockIndex>(page / kBlockPageCount); }
  static constexpr PageRun get_block_run(uint64_t block) { return {block * kBlockPageCount, kBlockPageCount}; }

  PageTable() = default;
  ~PageTable();

  PageEntry& operator[](PageIndex page) { return get_entries(get_block(page))[page % kBlockPageCount]; }

  /// Unlike `operator[]`, it unpacks no block.
  PageState get_state(PageIndex page) const;

  /// Returns the longest prefix of `run` whose pages satisfy `predicate(page, entry)`.
  template <typename Predicate>
  PageRun take_while(PageRun run, Predicate predicate) {
    PageIndex page = run.first;
    while (page < run.end() && predicate(page, (*this)[page])) {
      ++page;
    }
    return {run.first, page - run.first};
  }

  /// Returns the maximal runs, in order, of the pages of `range` that have entries and satisfy `predicate`.
  template <typename Predicate>
  std::vector<PageRun> find_runs(PageRun range, Predicate predicate) {
    std::vector<PageRun> runs;
    for_each(range, [&](PageIndex page, PageEntry& entry) {
      if (predicate(page, entry)) {
        append_run(runs, {page, 1});
      }
    });
    return runs;
  }

  /// Calls `visit(page, entry)` for the entries of `range`, in order. It may skip default entries. `visit` must not
  /// keep a reference, or call a function that invalidates them.
  template <typename Visitor>
  void for_each(PageRun range, Visitor visit) {
    for (PageIndex page = find_next_page(range); page < range.end();
         page = find_next_page({page, range.end() - page})) {
      const uint64_t block = get_block(page);
      const size_t unpacked_count = blocks_.size();
      EntryBlock& entries = get_entries(block);
      // A long scan does not leave every block unpacked.
      std::optional<EntryBlock> packed_entries;
      if (blocks_.size() > std::max(unpacked_count, max_unpacked_count_)) {
        packed_entries = entries;
      }
      for (const PageIndex end = std::min(get_block_run(block).end(), range.end()); page < end; ++page) {
        visit(page, entries[page % kBlockPageCount]);
      }
      if (packed_entries) {
        pack_block(block, *packed_entries);
      }
    }
  }

  /// Calls `visit(run, entry)`, in order, for runs of `range` whose pages have one state and consecutive locations, and
  /// lie in one block. It may skip default entries. `entry` is that of the first page. `visit` may change the state of
  /// the run through it, except for `role` and `storage`, and must not use the table. No whole block is unpacked.
  void for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit);

  /// Returns a prefix of `range` with about `max_page_count` entries. Unless it is `range`, it ends with a chunk.
  PageRun find_slice(PageRun range, uint64_t max_page_count) const;
  /// The entries that have been unpacked, and the runs that have been visited. It measures processor time.
  uint64_t get_visit_count() const { return visit_count_; }

  void set_awaiting(PageRun run, Awaiting awaiting);

  /// Makes this node the owner of an unshared page, or ends its ownership and leaves `new_owner` as the hint.
  void take_ownership(PageIndex page, Storage storage, const wire::Location& location);
  void release_ownership(PageIndex page, NodeId new_owner);
  uint64_t get_owned_count() const { return owned_count_; }
  /// Returns the maximal runs of the owned pages of `range`, in ascending order.
  std::vector<PageRun> list_owned_runs(PageRun range = kWholeSpace);
  size_t get_unpacked_block_count() const { return blocks_.size(); }
  /// Raises the limit of the unpacked blocks, for a caller that cycles through more of them.
  void set_extra_block_count(size_t count) { max_unpacked_count_ = kMaxUnpackedBlockCount + count; }

  void set_writable(PageRun run);
  /// Returns the shortest run that includes the pages of `range` that were writable.
  PageRun clear_writable(PageRun range);
  const PageSet& get_writable_pages() const { return writable_pages_; }

  // The copy set of an owned page: a superset of the nodes that have a read copy.
  void add_reader(PageIndex page, NodeId reader);
  void remove_reader(PageIndex page, NodeId reader);
  bool has_reader(PageIndex page, NodeId reader);
  std::vector<NodeId> take_readers(PageIndex page);

  void erase_block_if_unused(uint64_t block);
  /// Erases the blocks of `range`, which is aligned to blocks and has no writable page. It does not visit their runs.
  ErasedEntries erase(PageRun range);

 private:
  /// The readers beyond `peer` of the pages of one block.
  using BlockReaders = absl::flat_hash_map<PageIndex, absl::InlinedVector<NodeId, 8>>;

  EntryBlock& get_entries(uint64_t block) {
    return cached_entries_ != nullptr && cached_block_ == block ? *cached_entries_ : unpack_block(block);
  }
  EntryBlock& unpack_block(uint64_t block);
  /// `packed_entries` are those that `packed_` has for `block`.
  void pack_block(uint64_t block, const EntryBlock& packed_entries);
  void pack_all_blocks();
  /// Returns the first page of `range` whose block has entries, or a page beyond `range`.
  PageIndex find_next_page(PageRun range) const;

  /// The unpacked blocks, which supersede their entries in `packed_`.
  absl::btree_map<uint64_t, std::unique_ptr<EntryBlock>> blocks_;
  PackedEntries packed_;
  size_t max_unpacked_count_ = kMaxUnpackedBlockCount;
  bool is_packing_posted_ = false;
  uint64_t cached_block_ = 0;
  EntryBlock* cached_entries_ = nullptr;
  absl::btree_map<uint64_t, BlockReaders> more_readers_;  ///< By block. None is empty.
  uint64_t owned_count_ = 0;
  uint64_t visit_count_ = 0;
  /// Spares a stop point, during which every writer waits, a scan of all entries.
  PageSet writable_pages_;
};

}  // namespace floe
