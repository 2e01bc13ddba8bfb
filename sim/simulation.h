#pragma once

#include <deque>

#include "sim/cut_history.h"
#include "sim/memory_oracle.h"
#include "sim/scenario.h"

namespace floe::sim {

/// Runs a scenario's workloads under a random schedule of cuts, thaws, restores and power cuts, and then requires
/// progress. Every violation aborts the process, as the nodes' own checks do.
class Simulation : public AsyncScope {
 public:
  explicit Simulation(Scenario scenario);

  /// Returns the trace hash.
  uint64_t run();

 private:
  void set_up();
  void run_random_event();
  void check_progress();

  void start_workloads();
  void stop_workloads();
  void check_workloads() const;
  Words read_pages(const std::set<PageIndex>& pages);

  /// Completes with whether the cut was reported completed.
  Future<bool> request_cut(wire::CutKind kind, double deadline_seconds);
  void wait_for_cuts();
  void take_checkpoint();
  void thaw();
  void restore();
  void cycle_power();
  void power_on();
  /// Checks the cut that the cluster has restored, and rolls the model back to it.
  void verify_restore();

  /// Repeats `request` on random nodes while it is refused with kUnavailable.
  template <typename Reply = Ok, typename Request>
  Result<Reply> call_with_retry(const Request& request);
  NodeId draw_node();
  void run_for_random_duration();

  Scenario scenario_;
  SimulatedCluster cluster_;
  Scheduler& scheduler_;
  Random& random_;
  MemoryOracle oracle_;
  CutHistory cuts_;
  size_t pending_cut_count_ = 0;
  bool may_be_frozen_ = false;
  Generation generation_ = kAnyGeneration;
  std::vector<Connection> connections_;
  std::deque<Workload> workloads_;
};

}  // namespace floe::sim
