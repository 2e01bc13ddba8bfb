// A node's part of the compaction of sparse and narrow stripes.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "coherence/pages/extents.h"
#include "coherence/pages/local_pages.h"
#include "store/page_store.h"

namespace floe {

/// Consecutive pages of one stripe.
struct StoredRun {
  wire::Location first;
  uint64_t page_count = 0;
};

/// Returns the maximal runs of the stored pages of `extents`, which may overlap, ordered by stripe and offset.
std::vector<StoredRun> list_stored_runs(std::vector<wire::OwnedExtent> extents);

/// Maps the locations of stored pages to those of their copies.
class Relocations {
 public:
  void add_run(const StoredRun& source, const wire::Location& destination);
  std::optional<wire::Location> find_copy(const wire::Location& source) const;
  /// Makes `extents` refer to the copies.
  void update_extents(std::vector<wire::OwnedExtent>& extents) const;

 private:
  /// By the stripe id and the page offset of the source.
  absl::btree_map<std::pair<uint64_t, uint64_t>, StoredRun> destinations_;
};

/// Copies stored pages from stripe to stripe. No page becomes dirty, so it needs no frame, no dirty credit and no write
/// access. A page that misses its update, because it is loading or has left, keeps its old stripe from being swept.
class PageRelocator : public AsyncScope {
 public:
  PageRelocator(LocalPages& pages, PageStore& store) : pages_(pages), store_(store) {}

  /// Copies each stored page of `extents` once, into full stripes, and updates the owner table as each becomes durable.
  /// Fails with kConflict once `is_cancelled` returns true.
  Future<Relocations> relocate_pages(std::vector<wire::OwnedExtent> extents, Function<bool()> is_cancelled);
  /// Like `relocate_pages` for the pages of one stripe, but copies only the resident ones, and from their frames.
  Future<> rewrite_resident_pages(std::vector<wire::OwnedExtent> extents, Function<bool()> is_cancelled);
  /// Returns the pages that the owner table still has at their locations in `extents`.
  std::vector<PageIndex> list_unchanged_pages(const std::vector<wire::OwnedExtent>& extents);

 private:
  struct Operation {
    /// Ordered by stripe.
    std::vector<wire::OwnedExtent> extents;
    Function<bool()> is_cancelled;
    Relocations relocations;
  };

  Future<> copy_to_stripe(std::shared_ptr<Operation> operation, std::vector<StoredRun> runs, uint64_t page_count);
  void update_owner_table(const Operation& operation, uint64_t first_stripe_id, uint64_t last_stripe_id);

  LocalPages& pages_;
  PageStore& store_;
};

}  // namespace floe
