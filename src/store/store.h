#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "env/disk.h"
#include "store/page_store.h"
#include "wire/router.h"

namespace floe {

/// This node's disk as a holder of fragments. It lives as long as the node process, across generations.
class FragmentStorage : public AsyncScope {
 public:
  /// `size_limit` is the quota for the store's files; 0 leaves only the file system's limit.
  FragmentStorage(Clock& clock, Disk& disk, uint64_t size_limit);

  /// Loads the index of the stored fragments and measures the disk's rate. Call once, before anything else.
  Future<> open();
  /// Deletes every fragment.
  Future<> erase_all();

  /// The highest epoch of any stored stripe, so that a restore can avoid reusing a stripe id.
  Epoch get_highest_epoch() const;
  uint64_t get_used_bytes() const;
  /// The bytes that fragments may occupy in all: the quota, or less if the file system is nearly full.
  uint64_t get_capacity_bytes() const;
  /// Bytes per second of synced writes. It falls at once when the disk slows.
  double get_write_rate() const;
};

struct StripeHealth {
  /// How many more fragments the stripe can lose. Negative if it is unreadable.
  int redundancy = 0;
  uint32_t damaged_fragment_count = 0;
  /// Names each missing or corrupt fragment and its node. Empty for an intact stripe.
  std::string problem;
};

/// This node's part of the store in one generation: writer, reader, and server of its FragmentStorage.
class Store : public PageStore, public AsyncScope {
 public:
  Store(wire::Router& router, Random& random, FragmentStorage& storage, Generation generation);

  /// Adopts `map` if it is newer, opens the links that a flush needs, and refuses writes under older layouts from
  /// now on. The caller has already made `map` durable on this disk. Operations wait for the first map.
  void set_placement(const wire::PlacementMapT& map);
  /// Stripes begun from now on carry `epoch`. It is set before the first write, and only increases.
  void set_epoch(Epoch epoch);

  uint32_t get_stripe_capacity() const override;
  Future<> wait_for_write_capacity() override;
  Future<wire::Location> write_stripe(Buffer pages) override;
  Future<Buffer> read_pages(wire::Location first, uint32_t page_count) override;

  Future<wire::BlobT> write_blob(Buffer bytes);
  /// The result is aligned to 8 bytes.
  Future<Buffer> read_blob(wire::BlobT blob);

  /// Checks every fragment of the stripe against its checksums, reading from the disks.
  Future<StripeHealth> verify_stripe(wire::Location stripe);

  /// Page bytes per second that this node can make durable while no other node writes: the limit of its link and of
  /// the disks that it writes to, parity included. From a probe and every write since; it falls at once.
  double get_drain_rate() const;
  /// Measures the drain rate with transfers that store nothing. Every node may call this at the same time.
  Future<> probe_drain_rate();

  // Reclamation. At the stop point that begins `epoch`, each node lists its roots and calls mark_stripes. Once that has
  // succeeded on every node, each calls sweep_stripes.

  /// The stripes that this node is writing, or whose completion it has not yet delivered.
  std::vector<wire::Location> get_open_stripes() const;
  Future<> mark_stripes(Epoch epoch, std::vector<wire::Location> stripes);
  /// Deletes this node's fragments of the stripes that were begun before `epoch` and not marked for `epoch`.
  Future<> sweep_stripes(Epoch epoch);

  /// Copies, rebuilds or re-codes this node's share of the pending migrations of the current map, which every node has
  /// adopted. It is idempotent, and yields the disks and links to flushes. It fails with kConflict if the map changes.
  /// Fragments that a later map no longer assigns to this node are deleted by the next sweep.
  Future<> migrate_fragments();
};

}  // namespace floe
