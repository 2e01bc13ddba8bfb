#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/checked_cluster.h"

namespace floe::sim {

enum class WorkloadKind : uint8_t {
  kContention,   ///< Loads, stores and fetch-adds on the hot pages.
  kSweep,        ///< Loads or stores on consecutive, strided or random pages.
  kTwoPages,     ///< Copies between hot pages, each of which needs two pages at once.
  kTransfer,     ///< ReadMemoryRequests and WriteMemoryRequests, some with a short timeout, and discards.
  kRegionChurn,  ///< Creates, fills and deletes a region of its own.
};

/// What all threads share.
struct WorkloadOptions {
  PageRun region;
  std::vector<PageIndex> hot_pages;  ///< Inside `region`.
  Duration think_time = 20ms;        ///< A thread sleeps for up to this long before each round.
  /// While false, the rounds that begin only read. So do all rounds on battery nodes, unless `do_batteries_write`.
  bool is_writing = true;
  bool do_batteries_write = true;
  std::vector<NodeId> idle_nodes;  ///< The rounds that begin on these only read.
};

/// One client thread. It runs rounds of operations until it is destroyed or one fails.
class Workload : public AsyncScope {
 public:
  /// `connection` is attached, `thread_id` is unique in the simulation, and `options` outlives this object.
  Workload(CheckedCluster& cluster, const WorkloadOptions& options, WorkloadKind kind, Connection connection,
           uint32_t thread_id);

  uint64_t get_round_count() const { return round_count_; }
  void reset_round_count() { round_count_ = 0; }
  const std::optional<Error>& get_error() const { return error_; }
  /// Names the workload, and the faults on which its node's threads are blocked.
  std::string describe_state() const;

 private:
  bool may_write() const;
  Future<> run_rounds();
  Future<> run_round();
  Future<> access_hot_pages();
  Future<> sweep_pages();
  Future<> transfer_words();
  Future<> write_words(uint64_t offset, size_t word_count, double timeout_seconds);
  Future<> discard_pages(PageIndex first_page);
  Future<> churn_region();
  /// Repeats `request` while it is refused, times out or finds the disks full.
  template <typename Reply, typename Request>
  Future<Reply> call_with_retry(Request request);

  uint64_t draw_offset(PageIndex page);
  uint64_t draw_hot_offset();

  CheckedCluster& cluster_;
  MemoryOracle& oracle_;
  Random random_;
  const WorkloadOptions& options_;
  WorkloadKind kind_;
  Connection connection_;
  SimulatedMachine& machine_;
  ClientThread thread_;
  uint64_t round_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace floe::sim
