#pragma once

#include <map>

#include "base/duration.h"
#include "base/ids.h"

namespace floe {

/// Finds the *throttled* hosts of one job from their surveys: those whose tasks write more pages than their dirty limit
/// holds, and wait for credit.
///
/// A host's limit often recovers once it has fewer tasks. So the limit that has throttled it stays in force for
/// placements, for a period that doubles with each repetition, and tasks do not move back and forth.
class ThrottleTracker {
 public:
  /// A host must exceed its limit for this long. Meanwhile its node measures a lowered rate again.
  static constexpr Duration kMinThrottleDuration = 8s;
  static constexpr Duration kInitialLimitLifetime = 10min;

  struct Reading {
    TimePoint time;
    uint64_t written_page_count = 0;
    uint64_t max_written_page_count = 0;
    /// As in wire::HostSurvey.
    double credit_stall_seconds = 0;
  };

  /// A host without a new reading keeps its state.
  void add_reading(NodeId node, const Reading& reading);
  /// Forgets the readings, but not the limits of `record_relief`.
  void clear_readings() { excesses_.clear(); }
  /// For each throttled host, the highest fraction of a period in which a writer waited.
  std::map<NodeId, double> get_stall_fractions() const;

  /// Tasks have left `node`. Does nothing unless it is throttled.
  void record_relief(NodeId node, TimePoint now);
  /// The most written pages that a placement may give `node`, whatever its present limit.
  uint64_t get_page_limit(NodeId node, TimePoint now) const;

 private:
  /// The state of a host whose written pages exceed its limit.
  struct Excess {
    Reading period_start;
    uint64_t min_limit_count = UINT64_MAX;
    double stall_fraction = 0;
  };
  struct RetainedLimit {
    uint64_t page_count = UINT64_MAX;
    TimePoint expiry_time;
    Duration next_lifetime = kInitialLimitLifetime;
  };

  std::map<NodeId, Excess> excesses_;
  std::map<NodeId, RetainedLimit> retained_limits_;
};

}  // namespace floe
