#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "store/fragment_storage.h"
#include "store/holder_client.h"
#include "store/layout.h"

namespace floe::store {

/// Mark and sweep. A mark names one fragment on one holder, in each layout of the marker's map, so a sweep also deletes
/// the copies and codings that a finished migration has made obsolete. The old coding of a stripe is obsolete as soon
/// as the new one is whole, so a re-coding needs no room for both codings of all stripes. A node sends its marks for
/// another set through one holder of that set: after a reassignment, every node has pages in nearly every set.
class GarbageCollector : public AsyncScope {
 public:
  GarbageCollector(wire::Messenger& messenger, HolderClient& client, const Placement& placement,
                   FragmentStorage& storage);

  void set_epoch(Epoch epoch);
  Epoch get_current_epoch() const { return epoch_; }
  /// The last epoch of which this object has received all marks and begun the sweep, or 0.
  Epoch get_swept_epoch() const { return swept_epoch_; }
  Future<> mark_stripes(Epoch epoch, std::vector<wire::Location> stripes);
  Future<> sweep_stripes(Epoch epoch, bool is_short_of_space);
  /// Exempts a fragment that a migration assigns to this node from the sweeps whose marks may predate the assignment.
  void protect_fragment(const FragmentKey& key);
  /// Whether the last sweep has deleted `key`, or would have if it were stored.
  bool is_garbage(const FragmentKey& key) const;
  /// `handler` is called for each marked fragment that an earlier process should have stored, and that the index lacks.
  void set_missing_fragment_handler(Function<void(const wire::FragmentId&)> handler) {
    on_missing_fragment_ = std::move(handler);
  }

 private:
  using StripeIds = absl::btree_set<StripeId>;
  using PlacedStripes = std::vector<std::pair<wire::Location, StripePlacement>>;

  Future<> send_stripes_to_relay(uint32_t set_index, Epoch epoch, std::vector<wire::Location> stripes);
  Future<> mark_on_holders(Epoch epoch, std::vector<wire::Location> stripes);
  /// These two return the stripes of which a marked fragment may be missing.
  Future<StripeIds> mark_placements(Epoch epoch, PlacedStripes stripes);
  Future<StripeIds> send_marks(NodeId holder, Epoch epoch, std::vector<wire::FragmentId> fragments);
  /// Refuses marks that a map older than the stripe may have sent to the wrong holders.
  Result<wire::MarkFragmentsReplyT> receive_marks(const wire::MarkFragmentsRequestT& request);
  void add_mark(const FragmentKey& key, Epoch epoch);

  HolderClient& client_;
  const Placement& placement_;
  FragmentStorage& storage_;
  Generation generation_;
  std::optional<Epoch> first_epoch_;
  Epoch epoch_ = 0;
  /// The last epoch whose sweep each fragment survives. The fragment need not have arrived.
  absl::btree_map<FragmentKey, Epoch> marks_;
  Epoch swept_epoch_ = 0;
  Function<void(const wire::FragmentId&)> on_missing_fragment_;
};

}  // namespace floe::store
