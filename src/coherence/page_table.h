#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/page_set.h"
#include "base/pages.h"
#include "wire/store_format.fbs.h"

namespace floe {

enum class Role : uint8_t { kNone, kReader, kOwner };

/// Where an owner's page is, apart from its frame.
enum class Storage : uint8_t {
  kZero,      ///< Never written.
  kClean,     ///< At `location`.
  kDirty,     ///< Only in its frame.
  kFlushing,  ///< Unchanged since it was copied to the writeback slot whose number is `location.stripe()`.
};

/// The event that must arrive before anything else may change the page.
enum class Awaiting : uint8_t { kNothing, kReadGrant, kOwnershipGrant, kInvalidationAcks, kLoad };

/// One node's state for one page.
///
/// Invariants: a reader is resident; a dirty or flushing page is resident; a writable page is owned, dirty, has no
/// readers and is not captured.
struct PageEntry {
  wire::Location location;
  /// For an owner, one of its readers. For a reader, the owner. Otherwise a hint of the owner. May be kNone.
  NodeId peer = NodeId::kNone;
  Role role = Role::kNone;
  Storage storage = Storage::kZero;
  Awaiting awaiting = Awaiting::kNothing;
  bool is_resident : 1 = false;
  bool is_writable : 1 = false;  ///< Changed only by PageTable.
  /// The frame holds an image that the current capture needs and has not yet copied.
  bool is_captured : 1 = false;
  bool has_more_readers : 1 = false;
  /// Set only while the waiters of a failed load are told of it.
  bool is_unreadable : 1 = false;
  /// The last read, or write, of this page continued a sequential run, so the two pages are fetched together.
  bool continues_read : 1 = false;
  bool continues_write : 1 = false;
  /// The copy was released to `peer`, so the next read request must follow that release on the same link.
  bool must_ask_peer : 1 = false;

  bool is_owned() const { return role == Role::kOwner; }
  bool is_idle() const { return awaiting == Awaiting::kNothing; }
  bool has_readers() const { return is_owned() && peer != NodeId::kNone; }
  bool allows(Access access) const { return access == Access::kWrite ? is_writable : is_resident; }
  /// Whether `access` needs neither a grant nor a frame.
  bool is_local_for(Access access) const { return is_resident && (access == Access::kRead || is_owned()); }
};
static_assert(sizeof(PageEntry) == 24, "metadata must stay under 1% of the space");

/// This node's entries and copy sets, allocated in blocks on first use. A reference to an entry stays valid until
/// `erase_block_if_unused` or `erase` removes its block.
class PageTable {
 public:
  static constexpr uint64_t kBlockPageCount = 64;
  static constexpr uint64_t get_block(PageIndex page) { return page / kBlockPageCount; }
  static constexpr PageRun get_block_run(uint64_t block) { return {block * kBlockPageCount, kBlockPageCount}; }

  PageEntry& operator[](PageIndex page);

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
      if (!predicate(page, entry)) {
        return;
      }
      if (runs.empty() || runs.back().end() != page) {
        runs.push_back({page, 0});
      }
      ++runs.back().count;
    });
    return runs;
  }

  /// Calls `visit(page, entry)` for the existing entries of `range`, in order. `visit` must not add or erase blocks.
  template <typename Visitor>
  void for_each(PageRun range, Visitor visit) {
    for (auto block = blocks_.lower_bound(get_block(range.first)); block != blocks_.end(); ++block) {
      const PageRun run = get_block_run(block->first);
      if (run.first >= range.end()) {
        break;
      }
      for (PageIndex page = std::max(run.first, range.first); page < std::min(run.end(), range.end()); ++page) {
        visit(page, (*block->second)[page - run.first]);
      }
    }
  }

  void set_awaiting(PageRun run, Awaiting awaiting);

  /// Makes this node the owner of an unshared page, or ends its ownership and leaves `new_owner` as the hint.
  void take_ownership(PageIndex page, Storage storage, const wire::Location& location);
  void release_ownership(PageIndex page, NodeId new_owner);
  uint64_t get_owned_count() const { return owned_count_; }
  const PageSet& get_owned_pages() const { return owned_pages_; }

  void set_writable(PageRun run);
  /// Returns the runs of `range` that were writable.
  std::vector<PageRun> clear_writable(PageRun range);

  // The copy set of an owned page: a superset of the nodes that have a read copy.
  void add_reader(PageIndex page, NodeId reader);
  void remove_reader(PageIndex page, NodeId reader);
  bool has_reader(PageIndex page, NodeId reader);
  std::vector<NodeId> take_readers(PageIndex page);

  void erase_block_if_unused(uint64_t block);
  /// Erases the blocks of `range`, which is aligned to blocks and has no owned or resident page.
  void erase(PageRun range);

 private:
  using Block = std::array<PageEntry, kBlockPageCount>;

  absl::btree_map<uint64_t, std::unique_ptr<Block>> blocks_;
  absl::flat_hash_map<PageIndex, std::vector<NodeId>> more_readers_;
  uint64_t cached_index_ = 0;
  Block* cached_block_ = nullptr;
  uint64_t owned_count_ = 0;
  // These spare a stop point, during which every writer waits, two scans of all entries.
  PageSet owned_pages_;
  PageSet writable_pages_;
};

inline constexpr PageRun kWholeSpace{0, kSpacePageCount};

}  // namespace floe
