#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "env/compute_pool.h"
#include "store/fragment_storage.h"
#include "store/page_store.h"
#include "store/placement.h"
#include "store/stripe_cache.h"
#include "wire/router.h"

namespace floe {

struct StripeHealth {
  /// How many more fragments the stripe can lose. Negative if it is unreadable.
  int redundancy = 0;
  uint32_t damaged_fragment_count = 0;
  /// Names each missing or corrupt fragment and its node, except those of a readable stripe that await a migration.
  std::string problem;
};

/// This node's part of the store in one generation: writer, reader, and server of its FragmentStorage.
class Store : public PageStore, public AsyncScope {
 public:
  Store(wire::Router& router, Random& random, ComputePool& compute, FragmentStorage& storage, Generation generation);
  ~Store() override;

  /// Adopts `map` if it is newer, opens the links that a flush needs, and refuses writes under older layouts from
  /// now on. The caller has already made `map` durable on this disk. Operations wait for the first map.
  void set_placement(const wire::PlacementMapT& map);
  /// Stripes begun from now on carry `epoch`. It is set before the first write, and only increases.
  void set_epoch(Epoch epoch);
  /// Limits the stored bytes that `wait_for_write_capacity` admits in flight, and a stripe to an eighth of that. The
  /// default, 64 MiB, fills a 10 GbE link; 4 MiB fills a link of 25 MB/s.
  void set_buffer_limit(uint64_t byte_count);
  /// Whether `write_stripe` may compress, as it does by default. Blobs are never compressed.
  void set_compression_enabled(bool is_enabled);
  /// While paused, `wait_for_write_capacity` does not complete.
  void set_writes_paused(bool is_paused);
  /// Calls to `nodes`, which are sorted and take no part in the generation, fail at once instead of timing out.
  void set_departed_nodes(std::vector<NodeId> nodes);
  /// While the result exists, reads and verifications also use `holders`, which have departed but have just answered.
  std::shared_ptr<void> permit_reads(const std::vector<NodeId>& holders);
  /// Reads and writes avoid `holders` until they answer a ping.
  void suspect_holders(const std::vector<NodeId>& holders);
  /// Fails the open calls to `holders`, which have restarted. A new process answers pings, but none of those calls.
  void cancel_calls(const std::vector<NodeId>& holders);

  /// Lets `read_pages` use `cache`, which outlives this object, and the caches of other nodes. Each stripe of pages
  /// that is written is offered to it.
  void set_cache(StripeCache& cache, Function<StripeCache::Admission()> get_admission);

  ComputePool& get_compute() const;

  uint32_t get_stripe_capacity() const override;
  void set_pending_page_count(uint64_t page_count) override;
  Future<> wait_for_write_capacity() override;
  Future<wire::Location> write_stripe(Buffer pages) override;
  Future<std::optional<Buffer>> compress_pages(Buffer pages, std::shared_ptr<ArenaAllocator> allocator) override;
  bool expects_compression() const override;
  Future<StripeContents> compress_source(uint64_t page_count, PageSource source,
                                         std::shared_ptr<ArenaAllocator> allocator) override;
  Future<wire::Location> write_compressed_stripe(Buffer blocks, uint64_t page_count) override;
  Future<Buffer> read_pages(wire::Location first, uint32_t page_count) override;
  void expedite_reads(uint64_t stripe_id) override;
  bool may_holder_return(const wire::Location& location) const override;

  /// Like `read_pages`, but bypasses the caches, as blobs, verifications and the scrub do.
  Future<Buffer> read_pages_from_disks(wire::Location first, uint32_t page_count);
  Future<wire::BlobT> write_blob(Buffer bytes);
  /// The result is aligned to 8 bytes.
  Future<Buffer> read_blob(wire::BlobT blob);

  /// Makes `verify_stripe` try each silent holder once more, since it may have returned unnoticed.
  void retry_silent_holders();
  /// Checks every fragment of the stripe against its checksums, reading from the disks. The fragments of
  /// `absent_nodes`, which is sorted, count as missing.
  Future<StripeHealth> verify_stripe(wire::Location stripe, std::vector<NodeId> absent_nodes = {});
  /// Checks that the holders' indexes have the fragments of the stripe, reading no disk. A holder that is not among
  /// `present_nodes`, which is sorted, lacks its fragment; any other that does not answer is assumed to have it.
  Future<StripeHealth> check_stripe_presence(wire::Location stripe, std::vector<NodeId> present_nodes);
  /// Whether a live fragment of this node is known to be missing or corrupt, or a required scrub has not ended. The
  /// store repairs fragments in the background.
  bool has_damaged_fragments() const;
  /// States that the disk may have damage which this process has not found. The scrub ends once every stored fragment
  /// has been read, and the marks of a sweep have named every live one.
  void require_scrub();
  /// Whether that scrub waits only for the sweep, or the writer needs the new epoch that a sweep begins.
  bool needs_sweep() const;

  /// Incompressible page bytes per second that this node can make durable while no other node writes: the limit of its
  /// link and of the disks that it writes to, parity included. From a probe and every write since; it falls at once.
  double get_drain_rate() const;
  /// The same while so many nodes write that none relays, and this node's link carries the parity too.
  double get_shared_drain_rate() const;
  std::optional<double> get_path_rate() const override;
  /// Measures the drain rate with transfers that store nothing. Every node may call this at the same time.
  Future<> probe_drain_rate();
  /// Probes again, unless stripes are in flight. That can only raise the drain rate, until stripes have measured it.
  /// It raises the shared rate only if `is_simultaneous`, which states that all nodes are probing.
  Future<> refine_drain_rate(bool is_simultaneous = false);
  /// Checks that the path to the holders sustains the drain rate, up to `required_rate`, and otherwise lowers it. Nodes
  /// that call this at the same time each find their share of a common bottleneck, such as a rack's uplink.
  /// With `is_retry`, it does nothing unless an earlier call has lowered the rate.
  Future<> verify_drain_rate(double required_rate, bool is_retry);
  /// A checkpoint beside running tasks lowers the drain rate only at its end, unless it is far too slow.
  void set_checkpoint_active(bool is_active);

  // Reclamation. At the stop point that begins `epoch`, each node lists its roots and calls mark_stripes. Once that has
  // succeeded on every node, each calls sweep_stripes. A node calls set_epoch before it lists its roots, and has by
  // then adopted every map that any node had at the stop point.

  /// The stripes that this node is writing, or whose completion it has not yet delivered.
  std::vector<wire::Location> get_open_stripes() const;
  Future<> mark_stripes(Epoch epoch, std::vector<wire::Location> stripes);
  /// Deletes this node's fragments of the stripes that were begun before `epoch` and not marked for `epoch`.
  /// It does nothing for the first epoch that this Store was given, whose marks an earlier process may have received.
  /// With `is_short_of_space`, segments are rewritten even for little garbage.
  Future<> sweep_stripes(Epoch epoch, bool is_short_of_space = false);

  /// Copies, rebuilds or re-codes this node's share of `step`. It is idempotent, and yields the disks and links to
  /// flushes and reads. It fails with kConflict if a holder of the set has another target layout, or on a later call
  /// for the set. Fragments that a later map no longer assigns to this node are deleted by the next sweep. It fails
  /// with kNoSpace if this disk is full, and with kDataLoss, after all other work, for an unreadable stripe.
  Future<> migrate_fragments(MigrationStep step);
  /// While reads are paused and fragments keep arriving, this node's disk serves no read and no verification.
  void set_reads_paused(bool are_reads_paused);
  /// An urgent migration shares the disks and links with flushes instead of yielding them.
  void set_migration_urgent(bool is_urgent);
  MigrationProgress get_migration_progress() const;

 private:
  struct Components;

  Future<> wait_for_placement();
  Future<> wait_for_resumed_write_capacity();
  /// Delivers the result of `write`, and then closes its stripe.
  Future<wire::Location> complete_write(Future<wire::Location> write);
  /// Posts the closing of `stripes`, so that it follows the delivery of a result that was just set.
  void close_stripes_later(std::vector<wire::Location> stripes);
  Future<wire::BlobT> write_blob_stripes(Buffer bytes);

  std::unique_ptr<Components> components_;
  Condition placement_changed_;
  bool is_paused_ = false;
  Condition resumed_;
};

}  // namespace floe
