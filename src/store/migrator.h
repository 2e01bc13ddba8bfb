#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "store/garbage_collector.h"
#include "store/holder_service.h"
#include "store/placement.h"
#include "store/stripe_reader.h"

namespace floe::store {

/// Obtains the fragments that the target layouts assign to this node: for a migration, and for the Scrubber.
///
/// The destination pulls. It learns of a stripe from any holder of any layout, so no single missing fragment hides one.
/// It only adds fragments, so the source layouts stay whole until the map drops them.
class Migrator : public AsyncScope {
 public:
  Migrator(wire::Messenger& messenger, HolderClient& client, const Placement& placement, FragmentStorage& storage,
           StripeReader& reader, GarbageCollector& collector, const HolderService& service);

  /// See Store::migrate_fragments.
  Future<> migrate_fragments(MigrationStep step);
  MigrationProgress get_progress() const;
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  /// Does nothing if the target layout gives this node no fragment of `stripe`, or if it has a good one.
  Future<> ensure_fragment(wire::Location stripe, bool is_damage_suspected);
  /// Pauses a worker that has just worked for `busy_time`, if a flush or a read needs this node's disk or link.
  Future<> yield_to_foreground(Duration busy_time);

 private:
  struct Migration {
    MigrationStep step;
    /// The stripes that remain.
    absl::btree_map<StripeId, wire::Location> stripes;
    uint64_t omitted_stripe_count = 0;
    /// The first error of a stripe that is beyond repair.
    std::optional<Error> data_loss;
    MigrationProgress progress;
  };
  using MigrationPointer = std::shared_ptr<Migration>;

  Result<> check_layout_version(uint32_t set_index, uint64_t layout_version) const;
  /// Fails once a plan or another step has ended `migration`.
  Result<> check_current(const MigrationPointer& migration) const;
  Result<wire::ListStripesReplyT> list_stripes(NodeId destination, const wire::ListStripesRequestT& request) const;
  Future<> collect_stripes(MigrationPointer migration);
  /// Lists the stripes again, and removes from `migration` those that a sweep has freed since its start.
  /// Removes none if a listing fails.
  Future<> remove_swept_stripes(MigrationPointer migration);
  Future<> collect_from_holder(MigrationPointer migration, NodeId holder);
  /// Whether `step` needs this node to have its fragment of `stripe`, given that `holder` has one.
  bool is_in_step(const MigrationStep& step, const wire::Location& stripe, NodeId holder) const;
  /// Whether a flush or a read of pages is running, or was at a recent call. A flush leaves each holder idle at times.
  bool poll_foreground();
  Future<> run_worker(MigrationPointer migration, bool is_first_worker);
  Future<> migrate_stripe(MigrationPointer migration, wire::Location stripe);
  Future<bool> is_incomplete(wire::Location stripe);
  /// Does nothing if this node has a good copy of `id`.
  Future<> copy_fragment(wire::FragmentId id);

  HolderClient& client_;
  const Placement& placement_;
  FragmentStorage& storage_;
  StripeReader& reader_;
  GarbageCollector& collector_;
  const HolderService& service_;
  Generation generation_;
  bool is_urgent_ = false;
  uint64_t migrating_size_ = 0;  ///< The bytes of the stripes in progress.
  TimePoint foreground_end_time_;
  absl::btree_map<uint32_t, MigrationPointer> latest_migration_by_set_;
  /// A step that replaces another waits for the copies that are in progress, and does not repeat them.
  absl::btree_set<FragmentKey> copying_fragments_;
  Condition copy_ended_;
  /// The oldest layout version under which this object has copied a fragment.
  uint64_t first_copied_version_ = std::numeric_limits<uint64_t>::max();
};

}  // namespace floe::store
