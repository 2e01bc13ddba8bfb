#pragma once

#include <map>

#include "leader/leader_context.h"
#include "wire/drain_rate.fbs.h"

namespace floe {

wire::VerifyDrainRateRequestT make_drain_rate_verification(const LeaderContext& context, bool assumes_full_memory);

/// Lets the nodes with many dirty pages probe their links again: one at a time, and all at once if they are many.
///
/// The first probes run on all nodes at once, so they measure a share of the fabric and of any common processors, and
/// compete with the start-up. That understates a hot node's rate, which lowers its dirty limit and raises the predicted
/// freeze time.
///
/// Those probes are short and reach few peers, so they overstate the rates of nodes behind one uplink. The nodes that
/// have been hot therefore verify their rates together, whenever the credit of one has grown.
class LinkProbeScheduler : public AsyncScope {
 public:
  explicit LinkProbeScheduler(const LeaderContext& context) : context_(context) {}

  /// Never completes.
  Future<> run();

 private:
  /// A node's own work may disturb a probe, so it is repeated while the node is hot, at intervals that double.
  struct Schedule {
    TimePoint due_time;
    Duration interval = 1s;
  };

  /// Never completes.
  Future<> verify_drain_rates();
  /// The probes of a restore compete with the reload. Slow nodes repeat them, before their tasks need the credit.
  Future<> repeat_first_probes();
  /// Returns the nodes whose rate limits their dirty pages, and is far below the median.
  std::vector<NodeId> list_slow_nodes() const;
  /// Measures and verifies all links at once, as a restore does, after a configured limit has risen. Never completes.
  Future<> follow_raised_limits();
  /// Returns the nodes with many dirty pages, the longest flush first.
  std::vector<NodeId> list_hot_nodes() const;

  const LeaderContext& context_;
  std::map<NodeId, Schedule> schedules_;
  Schedule simultaneous_schedule_;
};

}  // namespace floe
