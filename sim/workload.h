#pragma once

#include "sim/memory_oracle.h"
#include "sim/simulated_cluster.h"

namespace floe::sim {

enum class WorkloadKind : uint8_t {
  kContention,   ///< Loads, stores and fetch-adds on the hot pages.
  kSweep,        ///< Loads or stores on consecutive pages.
  kTwoPages,     ///< Copies between hot pages, each of which needs two pages at once.
  kTransfer,     ///< ReadMemoryRequests and WriteMemoryRequests, some with a short timeout.
  kRegionChurn,  ///< Creates, fills and deletes a region of its own.
};

struct WorkloadOptions {
  WorkloadKind kind = WorkloadKind::kContention;
  Connection connection;             ///< Attached. Several workloads may share it as its threads.
  uint32_t thread_id = 0;            ///< Unique among the workloads of a generation.
  std::vector<PageIndex> hot_pages;  ///< Among the oracle's tracked pages.
};

/// One client thread. It runs rounds of operations until it is destroyed or one fails.
class Workload : public AsyncScope {
 public:
  Workload(SimulatedCluster& cluster, MemoryOracle& oracle, uint64_t seed, WorkloadOptions options);

  uint64_t get_round_count() const { return round_count_; }
  const std::optional<Error>& get_error() const { return error_; }
  /// Names the workload, and the faults on which its node's threads are blocked.
  std::string describe_state() const;

 private:
  Future<> run_rounds();
  Future<> run_round();
  Future<> access_hot_pages();
  Future<> sweep_pages();
  Future<> transfer_words();
  Future<> write_words(uint64_t offset, size_t word_count, double timeout_seconds);
  Future<> churn_region();
  /// Repeats `request` while it is refused with kUnavailable.
  template <typename Reply, typename Request>
  Future<Reply> call_with_retry(Request request);

  uint64_t draw_offset(PageIndex page);
  uint64_t draw_hot_offset();

  SimulatedCluster& cluster_;
  MemoryOracle& oracle_;
  Random random_;
  WorkloadOptions options_;
  SimulatedMachine& machine_;
  ClientThread thread_;
  uint64_t round_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace floe::sim
