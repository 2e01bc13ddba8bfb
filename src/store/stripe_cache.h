#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/discardable_memory.h"
#include "env/compute_pool.h"
#include "store/location.h"
#include "store/stripe_id.h"
#include "store/stripe_parts.h"

namespace floe {

/// The stored blocks of stripes that this node has written or loaded, so that a restore need not read them from the
/// disks. Stripes are immutable, so the cache outlives generations. Nothing depends on its contents.
///
/// Stripes are appended to *arenas*, which are evicted whole: first the one with the fewest *pinned* bytes, which are
/// those of the last cut. The kernel may discard any page of a full arena, so each read verifies checksums.
class StripeCache : public AsyncScope {
 public:
  enum class Admission : uint8_t {
    kNone,
    /// A new stripe displaces no arena that is mostly pinned.
    kUnpinned,
    /// A new stripe is pinned, and may displace any arena.
    kPinned,
  };

  explicit StripeCache(ComputePool& compute) : compute_(compute) {}
  ~StripeCache() { set_capacity(0); }

  /// Evicts arenas until they take at most `byte_count`.
  void set_capacity(uint64_t byte_count);
  uint64_t get_size() const { return size_; }
  /// Replaces the pinned stripes of `group`. The arenas that then hold no pinned stripe are reused first.
  void pin_stripes(const std::string& group, std::vector<wire::Location> stripes);

  /// `blocks` are all stored blocks of `stripe`. They are copied in the background, or dropped if it is behind.
  void add_stripe(const wire::Location& stripe, Buffer blocks, Admission admission);
  /// Returns the concatenation of `parts`, which are all stored blocks of `stripe`. If there is room, that is also the
  /// pinned copy in the cache, whose arena is neither reused nor discarded while the buffer exists.
  Future<Buffer> add_loaded_stripe(const wire::Location& stripe, store::StripeParts parts);
  bool has_stripe(const wire::Location& stripe) const;
  /// The `page_offset` of `first` is the index of a block. Fails with kNotFound.
  Future<Buffer> read_blocks(wire::Location first, uint32_t block_count);

 private:
  struct Arena {
    /// Shared with the leases and the functions on the compute pool. It may be null after the eviction.
    std::shared_ptr<DiscardableMemory> memory;
    /// Null once the arena is full. The kernel may discard `memory` when the last copy of it is destroyed.
    std::shared_ptr<void> lease;
    size_t used_size = 0;
    size_t pinned_size = 0;
    /// It had no stripe of the last cut.
    bool is_stale = false;
    std::vector<store::StripeId> stripe_ids;
  };
  using ArenaPointer = std::shared_ptr<Arena>;
  struct Entry {
    wire::Location stripe;
    ArenaPointer arena;
    size_t offset = 0;
    /// One for each block. Null until the blocks are copied.
    std::shared_ptr<const std::vector<uint32_t>> checksums;
  };

  /// Returns the last arena, with room for `size` bytes, or null.
  ArenaPointer reserve_arena(size_t size, Admission admission);
  std::list<ArenaPointer>::iterator select_victim();
  ArenaPointer evict_arena(std::list<ArenaPointer>::iterator position);
  /// Adds an entry without checksums, and returns its memory, with a lease. Returns nothing if there is no room.
  std::optional<Buffer> reserve_entry(const wire::Location& stripe, size_t size, Admission admission);
  Future<Buffer> fill_entry(store::StripeId stripe_id, store::StripeParts parts, Buffer destination);

  ComputePool& compute_;
  uint64_t capacity_ = 0;
  uint64_t size_ = 0;
  /// The bytes that `fill_entry` has yet to copy.
  uint64_t backlog_size_ = 0;
  /// The oldest is first.
  std::list<ArenaPointer> arenas_;
  absl::flat_hash_map<store::StripeId, Entry> entries_;
  std::map<std::string, std::vector<wire::Location>> pinned_stripes_by_group_;
};

}  // namespace floe
