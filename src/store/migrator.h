#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "base/async_mutex.h"
#include "store/garbage_collector.h"
#include "store/holder_service.h"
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

  Future<> migrate_fragments();
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  /// Does nothing if the target layout gives this node no fragment of `stripe`, or if it has a good one.
  Future<> ensure_fragment(wire::Location stripe, bool is_damage_suspected);
  /// Pauses a worker that has just worked for `busy_time`, if a flush needs this node's disk or link.
  Future<> yield_to_flush(Duration busy_time);

 private:
  struct Migration {
    uint64_t map_version = 0;
    /// The stripes that remain.
    absl::btree_map<StripeId, wire::Location> stripes;
    uint64_t incomplete_stripe_count = 0;
    /// The first error of a stripe that is beyond repair.
    std::optional<Error> data_loss;
  };
  using MigrationPointer = std::shared_ptr<Migration>;

  Result<> check_map_version(uint64_t map_version) const;
  Result<wire::ListStripesReplyT> list_stripes(NodeId destination, const wire::ListStripesRequestT& request) const;
  Future<> collect_stripes(MigrationPointer migration, uint32_t set_index);
  Future<> collect_from_holder(MigrationPointer migration, uint32_t set_index, NodeId holder);
  Future<> run_worker(MigrationPointer migration);
  Future<> migrate_stripe(MigrationPointer migration, wire::Location stripe);
  Future<bool> is_incomplete(wire::Location stripe);

  HolderClient& client_;
  const Placement& placement_;
  FragmentStorage& storage_;
  StripeReader& reader_;
  GarbageCollector& collector_;
  const HolderService& service_;
  Generation generation_;
  bool is_urgent_ = false;
  AsyncMutex migration_mutex_;
  /// The oldest layout version under which this object has copied a fragment.
  uint64_t first_copied_version_ = std::numeric_limits<uint64_t>::max();
};

}  // namespace floe::store
