#pragma once

#include <map>

#include "leader/cuts/stop_controller.h"
#include "store/store.h"

namespace floe {

/// In ascending order.
enum class SpacePressure : uint8_t {
  kNone,
  /// Writers have less than an eighth of the disks left.
  kShort,
  /// Also, a writer waits for disk space.
  kExhausted,
};

/// The replies to the marks of one sweep.
using UsageReports = std::map<NodeId, wire::MarkReplyT>;

/// Rewrites sparse and narrow stripes, for the live space and for the retained cuts alike, so that the next sweep frees
/// them. It needs no cut, no step boundary and no stop.
///
/// A cut keeps its id and its contents, and gets new manifests and a new root in one commit. Its old stripes stay whole
/// until a sweep has published that commit, and has refreshed the published manifests. The caller runs no sweep during
/// `compact_stripes`, since no root names the new manifests before the commit.
class Compactor : public AsyncScope {
 public:
  Compactor(const LeaderContext& context, StopController& stops, Store& store)
      : context_(context), stops_(stops), store_(store) {}

  /// Whether the next marks must list the usage of each stripe.
  bool needs_usage(SpacePressure pressure) const { return is_sparse_ || pressure != SpacePressure::kNone; }
  /// Whether a freeze, an export or a verification is running. `compact_stripes` then does nothing.
  bool is_suspended() const;
  /// Runs one round of a few seconds, and returns whether another sweep should follow at once.
  Future<bool> compact_stripes(UsageReports reports, SpacePressure pressure);

 private:
  using Requests = std::map<NodeId, wire::CompactRequestT>;

  /// Returns the requests, with only their stripes, of the nodes that have pages to copy.
  Requests select_stripes(const UsageReports& reports, SpacePressure pressure);
  /// The disk bytes that one round may write.
  double get_round_budget() const;
  /// Completes as `write` does, or fails once the disks are full and have stored nothing for some time. A write waits
  /// for space without end, and the round would block the sweep that frees some.
  template <typename T>
  Future<T> fail_without_space(Future<T> write);
  Future<> run_round(Requests requests);

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  bool is_sparse_ = false;
  double referenced_block_count_ = 0;
  /// The wasted disk bytes above which the last round has failed, as it does if its own stripes are narrow too.
  std::optional<double> max_expected_waste_;
  /// The failed rounds since `referenced_block_count_` last changed.
  int failed_round_count_ = 0;
};

}  // namespace floe
