#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "store/migrator.h"

namespace floe::store {

/// Finds and repairs the missing and damaged fragments of this node.
///
/// There are four sources: a slow pass that reads every stored fragment, the marks of a sweep, which name every live
/// fragment and so reveal those that the index lacks, the hints of readers, and failed verifications. A fragment counts
/// as damaged from then until it is repaired or swept. One that a pending migration must supply is left to the
/// Migrator.
class Scrubber : public AsyncScope {
 public:
  Scrubber(wire::Messenger& messenger, HolderClient& client, const Placement& placement, FragmentStorage& storage,
           GarbageCollector& collector, Migrator& migrator, const HolderService& service);

  bool has_damaged_fragments() const { return !damaged_.empty(); }
  /// Until then, this object may not know of damage that an earlier process or generation had found.
  bool has_completed_pass() const { return has_completed_pass_; }
  /// Forgets the fragments that this node no longer needs. Call it after a sweep and after a change of the map.
  void forget_obsolete_fragments();

 private:
  /// Whether every layout relies on this node for `id`, and the last sweep did not find it dead.
  bool is_required(const wire::FragmentId& id) const;
  void record_damage(const wire::FragmentId& id);
  void handle_repair_hint(const wire::Location& stripe);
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
  absl::btree_map<FragmentKey, wire::FragmentId> damaged_;
  std::deque<FragmentKey> repair_queue_;
  size_t worker_count_ = 0;
  bool has_completed_pass_ = false;
};

}  // namespace floe::store
