#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "store/migrator.h"

namespace floe::store {

/// Finds and repairs the missing and damaged fragments of this node.
///
/// There are four sources: a slow pass that reads every stored fragment, the marks of a sweep, which name every live
/// fragment and so reveal those that the index lacks, the hints of readers, and failed verifications. A fragment counts
/// as damaged from then until it is repaired or swept, or no layout relies on this node for it. Only a fragment of the
/// target layout is repaired: the migration replaces any other.
class Scrubber : public AsyncScope {
 public:
  Scrubber(wire::Messenger& messenger, HolderClient& client, const Placement& placement, FragmentStorage& storage,
           GarbageCollector& collector, Migrator& migrator, const HolderService& service);

  /// See Store for these three.
  bool has_damaged_fragments() const;
  void require_scrub();
  bool needs_sweep() const;

  void handle_placement_change();
  void handle_sweep();

 private:
  /// Whether some layout relies on this node for `id`, and the last sweep did not find it dead.
  bool is_required(const wire::FragmentId& id) const;
  /// Whether a set in which this node has a slot is migrating, so that marks do not prove a fragment missing.
  bool is_migrating() const;
  void forget_obsolete_fragments();
  void record_damage(const wire::FragmentId& id);
  /// Records `id` unless it may never have been written to this node.
  void record_absence(const wire::FragmentId& id);
  Future<> verify_fragment(wire::FragmentId id, bool is_index_only);

  void enqueue_repair(const FragmentKey& key);
  Future<> run_repair_worker();

  Future<> run_passes();
  /// Returns the time that it spent reading.
  Future<Duration> read_all_fragments();
  Future<> yield_disk(Duration busy_time);

  HolderClient& client_;
  const Placement& placement_;
  FragmentStorage& storage_;
  const GarbageCollector& collector_;
  Migrator& migrator_;
  const HolderService& service_;
  FragmentStorage::DamagedFragments& damaged_ = storage_.get_damaged_fragments();
  std::deque<FragmentKey> repair_queue_;
  /// The damaged fragments that await a new placement map.
  absl::btree_set<FragmentKey> deferred_keys_;
  size_t worker_count_ = 0;
  /// A pass over the stored fragments is required while these differ.
  uint64_t pass_request_count_ = 0;
  uint64_t served_pass_request_count_ = 0;
  Condition pass_requested_;
  /// If set, the marks of a later epoch are required.
  std::optional<Epoch> unmarked_epoch_;
};

}  // namespace floe::store
