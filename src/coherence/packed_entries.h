#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "coherence/page_entry.h"

namespace floe {

/// Run-length encoded blocks of page entries: 12 bytes for each run of pages of one block that have equal states and
/// consecutive locations, and none for default entries. Runs name their stripe by its index in a shared table.
///
/// It keeps every entry exactly, except for unspecified locations, and for the hints that `collect_garbage` discards.
class PackedEntries {
 public:
  /// Replaces the entries of `block`.
  void store_block(uint64_t block, const EntryBlock& entries);
  /// `entries` has only default entries.
  void load_block(uint64_t block, EntryBlock& entries) const;
  /// `range` consists of whole blocks.
  void erase(PageRun range);
  /// Returns the lowest block, from `first_block`, with an entry that is not the default.
  std::optional<uint64_t> find_block(uint64_t first_block) const;

  /// Calls `visit(run, entry)` for the runs of `range`, which consists of whole blocks, in order. `entry` is that of
  /// the run's first page. Changes to its state are kept, but must leave `role` and `storage` as they are.
  void for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit);

  size_t get_run_count() const { return run_count_; }
  size_t get_stripe_count() const { return stripes_.size(); }

  /// Discards the hints if they are many beside the other runs, and the stripes that no run names if the table has
  /// doubled. It takes amortized constant time for each stored run.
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
  /// A location without its page offset.
  using Stripe = std::tuple<uint64_t, uint32_t, uint16_t>;

  /// Returns those of a group's `runs` that belong to `block`.
  static auto find_block_runs(auto& runs, uint64_t block);
  uint32_t intern_stripe(const Stripe& stripe);
  void replace_runs(uint64_t block, std::span<const Run> runs);
  void discard_hints();
  void discard_unused_stripes();

  /// Each is in ascending order, is not empty and has no spare capacity.
  absl::btree_map<uint64_t, Runs> runs_by_group_;
  size_t run_count_ = 0;
  size_t hint_count_ = 0;

  std::vector<Stripe> stripes_;
  absl::flat_hash_map<Stripe, uint32_t> index_by_stripe_;
  /// As of the last `discard_unused_stripes`.
  size_t used_stripe_count_ = 0;
};

}  // namespace floe
