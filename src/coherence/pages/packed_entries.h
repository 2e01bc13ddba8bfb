#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "coherence/pages/page_entry.h"

namespace floe {

/// What the erased entries of a range held.
struct ErasedEntries {
  uint64_t owned_count = 0;
  uint64_t resident_count = 0;
  uint64_t dirty_count = 0;
  /// They include every resident page.
  std::vector<PageRun> resident_ranges;
};

/// Run-length encoded blocks of page entries: 12 bytes for each run of pages of one block that have equal states and
/// consecutive locations, and none for default entries. Runs name their stripe by its index in a shared table.
///
/// It keeps every entry exactly, except for unspecified locations, and for the hints that `collect_garbage` discards.
class PackedEntries {
 public:
  PackedEntries() = default;
  PackedEntries(const PackedEntries&) = delete;
  PackedEntries& operator=(const PackedEntries&) = delete;
  ~PackedEntries();

  /// Replaces the entries of `block`.
  void store_block(uint64_t block, const EntryBlock& entries);
  /// `entries` has only default entries.
  void load_block(uint64_t block, EntryBlock& entries) const;
  PageState get_state(PageIndex page) const;
  /// `range` consists of whole blocks. It visits only the runs of the two groups at its ends.
  ErasedEntries erase(PageRun range);
  /// Returns the lowest block, from `first_block`, with an entry that is not the default.
  std::optional<uint64_t> find_block(uint64_t first_block) const;

  /// Calls `visit(run, entry)` for the runs of `range`, which consists of whole blocks, in order. `entry` is that of
  /// the run's first page. Changes to its state are kept, but must leave `role` and `storage` as they are.
  void for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit);

  size_t get_run_count() const { return run_count_; }
  size_t get_stripe_count() const { return index_by_stripe_.size(); }

  /// Discards the hints if they are many beside the other runs, and the stripes that no run names if the table has
  /// doubled. Each call visits a bounded number of runs, and the next one continues.
  void collect_garbage();

 private:
  /// The runs of so many pages share an allocation. Smaller ones would each pin a page of the heap, between buffers.
  static constexpr uint64_t kGroupPageCount = 4096;
  static constexpr uint64_t kBlockSize = std::tuple_size_v<EntryBlock>;
  static constexpr uint64_t kBlocksPerGroup = kGroupPageCount / kBlockSize;

#pragma pack(push, 4)
  struct Run {
    PageState state;
    uint64_t first : 12 = 0;  ///< In the group.
    uint64_t count : 7 = 0;
    uint64_t stripe_index : 29 = 0;
    uint64_t page_offset : 16 = 0;  ///< In the stripe.
  };
#pragma pack(pop)
  static_assert(sizeof(Run) == 12);
  using Runs = std::vector<Run>;
  struct Group {
    /// In ascending order. It is not empty and has no spare capacity.
    Runs runs;
    uint16_t owned_count = 0;
    uint16_t resident_count = 0;
    uint16_t dirty_count = 0;
    uint16_t hint_count = 0;  ///< Of runs.
  };
  using Groups = absl::btree_map<uint64_t, Group>;
  /// A pass of `collect_garbage` over all groups.
  struct Collection {
    uint64_t next_group = 0;
    bool discards_hints = false;
  };
  /// A location without its page offset.
  using Stripe = std::tuple<uint64_t, uint32_t, uint16_t>;

  /// Returns those of a group's `runs` that belong to `block`.
  static auto find_block_runs(auto& runs, uint64_t block);
  uint32_t intern_stripe(const Stripe& stripe);
  void replace_runs(uint64_t block, std::span<const Run> runs);
  /// Adds `run` to the counts if `sign` is 1, and subtracts it if `sign` is -1.
  void count_run(Group& group, const Run& run, int sign);
  /// Returns the next group.
  Groups::iterator erase_runs(Groups::iterator group, absl::FunctionRef<bool(const Run&)> predicate);
  void discard_unused_stripes();

  Groups groups_;
  size_t run_count_ = 0;
  size_t hint_count_ = 0;

  std::vector<Stripe> stripes_;
  absl::flat_hash_map<Stripe, uint32_t> index_by_stripe_;
  std::vector<uint32_t> free_stripe_indexes_;
  /// By index, whether a run that names the stripe was stored or visited since the last collection began.
  std::vector<bool> is_stripe_used_;
  /// As of the end of the last collection.
  size_t used_stripe_count_ = 0;
  std::optional<Collection> collection_;
};

}  // namespace floe
