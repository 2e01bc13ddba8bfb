#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "env/random.h"
#include "store/fragment_storage.h"
#include "store/holder_client.h"
#include "store/layout.h"
#include "store/write_window.h"
#include "store/writer_lag.h"

namespace floe::store {

/// Returns the page bytes per second of a set whose disks have `rates`. A disk takes at most one fragment of a stripe,
/// so the fastest disks may not be saturated.
double compute_set_rate(std::vector<double> rates);

/// Chooses the placement group of each stripe that this node writes: the holders that are expected to sync it first.
/// It spares a holder whose own flush lags, since receiving takes that node's processor from its flush.
/// It stays in the node's own set until that is saturated and another is not, and narrows a stripe only if no set can
/// take it whole. A narrow stripe takes up to 2.4 times the space, so it waits for a holder that may regain space.
class HolderSelector {
 public:
  HolderSelector(HolderClient& client, Random& random, const Placement& placement, const FragmentStorage& storage)
      : client_(client), random_(random), placement_(placement), storage_(storage) {}

  /// Call after each change of the placement.
  void update_set_order();
  /// The writable nodes of the set that this node uses first, starting after its own slot.
  std::vector<NodeId> list_own_holders() const;

  /// Returns nothing if no set has enough holders that answer and have space. `drain_rate` sets how many sets compete.
  std::optional<uint32_t> choose_group(uint32_t page_count, double drain_rate, uint64_t pending_bytes);
  /// Returns one of `holders` that has just reported far fewer than this node's `pending_bytes`, if most have.
  std::optional<NodeId> choose_relay(const std::vector<NodeId>& holders, uint64_t pending_bytes);
  WriteWindow::Competitors get_competitors() const { return sum_writers(list_own_holders()); }
  /// Whether most of `holders` have too little space for the garbage of abandoned stripes.
  bool is_nearly_full(const std::vector<NodeId>& holders) const;

  /// Accounts for a stripe that `relay` is writing.
  void add_load(NodeId relay, const StripePlacement& stripe);
  void remove_load(NodeId relay, const StripePlacement& stripe);
  /// Avoids a relay that takes several times as long as the others, since its link may be slow.
  void record_relay_latency(NodeId relay, Duration latency);
  void exclude_relay(NodeId relay);
  void record_failure(const wire::FragmentOutcome& outcome);
  /// `latency` is the longest that a fragment of a completed stripe has waited for its disk.
  void record_disk_latency(Duration latency);

  /// The lesser of the mean and the median rate of the own set's disks, in bytes per second. A few fast disks do not
  /// raise it.
  double get_typical_disk_rate() const;
  /// The page bytes per second that the disks of the sets that `choose_group` compares can store.
  double get_total_disk_rate(double drain_rate) const;
  /// The data fragments of a full stripe.
  uint32_t get_data_count() const;

 private:
  struct Load {
    /// The fragments that relays are sending to the holder, and the stripes that it is relaying itself.
    uint64_t relayed_bytes = 0;
    uint32_t relaying_count = 0;
    /// The holder is not chosen as a relay before this time.
    TimePoint next_relay_time;
    TimePoint excluded_until;
    /// The start of the holder's latest series of timeouts, and until when it is avoided for them.
    std::optional<TimePoint> first_straggle_time;
    TimePoint straggling_end_time;
    /// The first and the last of the holder's latest series of refusals for lack of space.
    TimePoint first_refusal_time;
    std::optional<TimePoint> last_refusal_time;
    /// What the holder reported when it became full. Absent once it has regained space.
    std::optional<uint64_t> free_bytes_when_full;
  };
  enum class Space : uint8_t {
    kSufficient,
    /// Insufficient only by an outdated report, or until open writes or a sweep end.
    kUncertain,
    kFull,
  };
  struct Choice {
    uint32_t group = 0;
    uint32_t width = 0;
    double cost_seconds = 0;
    /// Of all the disks of the set together.
    double used_fraction = 0;
  };

  const Layout& get_layout(uint32_t set_index) const { return placement_.sets[set_index].back(); }
  size_t count_competing_sets(double drain_rate) const;
  /// How many other sets this node may compare while the competing sets are saturated.
  size_t count_overflow_sets(uint64_t pending_bytes) const;
  /// Whether the last stripe has waited for its disks.
  bool are_disks_saturated() const;
  /// Returns nothing for this node, and for a holder that has not reported recently.
  std::optional<wire::HolderStatus> find_recent_status(NodeId holder) const;
  /// Sums the recent reports of those of `holders` that write.
  WriteWindow::Competitors sum_writers(const std::vector<NodeId>& holders) const;
  /// Whether the flush is long, or the disks of the own set are saturated, or one is half full.
  bool needs_other_sets(uint64_t pending_bytes, double drain_rate) const;
  double get_highest_used_fraction(const std::vector<NodeId>& holders) const;
  double get_total_used_fraction(const std::vector<NodeId>& holders) const;
  /// Whether a stripe may go to a set other than the own. It may ping one fixed node of that set.
  bool poll_overflow_set(uint32_t set_index, uint64_t pending_bytes, double drain_rate);
  Space check_space(NodeId holder, uint64_t size);
  bool is_excluded(NodeId holder);
  void record_straggler(NodeId holder);
  bool is_straggling(NodeId holder);
  WriterLag compare_writers(const std::vector<NodeId>& holders, double disk_rate) const;
  /// How much longer a fragment may wait for another holder, to leave the processor and the link of `holder` to its own
  /// flush.
  double get_lag_penalty_seconds(NodeId holder, const WriterLag& lag);
  /// Asks those of `holders` whose space is kUncertain for their status, and returns whether there are any.
  bool poll_full_holders(std::vector<NodeId> holders, uint64_t size);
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
  /// When each set that has been admitted for overflow was last considered.
  absl::btree_map<uint32_t, TimePoint> overflow_times_;
  /// When a holder last became full or regained space.
  TimePoint space_change_time_;
  Duration relay_latency_ = kForever;  ///< The last one that was not far above its predecessor.
  Duration disk_latency_{};
  TimePoint disk_latency_time_;
};

}  // namespace floe::store
