#pragma once

#include <optional>

#include "leader/cuts/stop_controller.h"

namespace floe {

/// Takes a disk out of the placement map if it blocks the others, and returns it once it has room.
///
/// A stripe needs three disks while its set has three, and a migration gives every holder an equal share. So a small or
/// full disk can block a flush or a migration for which the other disks have room. The Rebalancer acts on the result.
class DiskExcluder : public AsyncScope {
 public:
  DiskExcluder(const LeaderContext& context, const StopController& stops) : context_(context), stops_(stops) {}

  /// Never completes.
  Future<> run();

 private:
  /// Returns the successor of `holders`. Every infrastructure node has reported.
  std::vector<NodeId> choose_holders(const std::vector<NodeId>& holders);

  const LeaderContext& context_;
  const StopController& stops_;
  /// The holders of the previous call of `choose_holders`.
  std::vector<NodeId> previous_holders_;
  /// Since when the flush of a freeze has lacked space.
  std::optional<TimePoint> shortage_start_time_;
};

}  // namespace floe
