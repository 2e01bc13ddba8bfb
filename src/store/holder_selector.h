#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "env/random.h"
#include "store/fragment_storage.h"
#include "store/holder_client.h"
#include "store/layout.h"

namespace floe::store {

/// Chooses the placement group of each stripe that this node writes: the holders that are expected to sync it first.
/// It stays in the node's own set until that has a backlog, and narrows a stripe only if no set can take it whole.
class HolderSelector {
 public:
  HolderSelector(HolderClient& client, Random& random, const Placement& placement, const FragmentStorage& storage)
      : client_(client), random_(random), placement_(placement), storage_(storage) {}

  /// Call after each change of the placement.
  void update_set_order();
  /// The writable nodes of the set that this node uses first, starting after its own slot.
  std::vector<NodeId> list_own_holders() const;

  /// Returns nothing if no set has enough holders that answer and have space. `drain_rate` sets how many sets compete.
  std::optional<uint32_t> choose_group(uint32_t page_count, double drain_rate);
  /// Returns one of `holders` that has just reported that its link is not busy with its own stripes, if most have.
  std::optional<NodeId> choose_relay(const std::vector<NodeId>& holders);

  /// Accounts for a stripe in flight.
  void add_load(const StripePlacement& stripe);
  void remove_load(const StripePlacement& stripe);
  void record_outcome(const wire::FragmentOutcome& outcome);

  /// The mean rate of one disk of the own set, in bytes per second.
  double get_mean_disk_rate() const;
  /// The page bytes per second that the disks of the sets that `choose_group` compares can store.
  double get_total_disk_rate(double drain_rate) const;
  /// The data fragments of a full stripe.
  uint32_t get_data_count() const;

 private:
  struct Load {
    uint64_t in_flight_bytes = 0;
    TimePoint excluded_until;
  };
  struct Choice {
    uint32_t group = 0;
    uint32_t width = 0;
    double cost_seconds = 0;
  };

  const Layout& get_layout(uint32_t set_index) const { return placement_.sets[set_index].back(); }
  size_t count_competing_sets(double drain_rate) const;
  /// Whether `holder` has stripes of its own in flight, or nothing if it has not reported recently.
  std::optional<bool> find_writing_state(NodeId holder) const;
  bool is_majority_writing(const std::vector<NodeId>& holders) const;
  /// Pings one fixed node of the set, and returns whether it has recently reported that it does not write.
  bool poll_set_idle(uint32_t set_index);
  std::optional<Choice> choose_in_set(uint32_t set_index, uint32_t page_count, double default_rate);
  /// Returns nothing if `holder` cannot take a fragment of `size` bytes now.
  std::optional<double> estimate_cost_seconds(NodeId holder, uint64_t size, double default_rate);

  HolderClient& client_;
  Random& random_;
  const Placement& placement_;
  const FragmentStorage& storage_;
  /// The writable sets in order of preference, the own set first.
  std::vector<uint32_t> set_order_;
  absl::btree_map<NodeId, Load> loads_;
};

}  // namespace floe::store
