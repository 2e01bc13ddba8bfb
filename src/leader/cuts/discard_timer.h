#pragma once

#include <vector>

#include "leader/leader_context.h"

namespace floe {

/// Finds the last moment at which an alarm can drop silent nodes, and so discard the writes of the groups that they
/// have changed, and still save the other groups by its deadline.
///
/// The time that must remain is that of the drop and the flush, and a tenth of the alarm's time. If the other groups'
/// jobs are overdue, or every node is lost and one is a home, the jobs count as stalled, and it also includes one step
/// and the flush of its writes. The first half of the alarm's time is always spent waiting.
class DiscardTimer : public AsyncScope {
 public:
  explicit DiscardTimer(const LeaderContext& context);

  /// Also false while the UPSes that caused the alarm report that the mains is back.
  bool is_discard_due(const std::vector<NodeId>& nodes) const;

 private:
  Future<> watch_reports();

  const LeaderContext& context_;
  /// When this leader first saw the present alarm.
  TimePoint alarm_time_ = TimePoint::max();
  /// A slowly decaying peak of the wait for a step boundary, from the reports that no silent node can have inflated.
  Duration step_time_{};
  /// The same for the flush at that boundary.
  Duration flush_time_{};
};

}  // namespace floe
