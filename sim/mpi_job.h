#pragma once

#include "sim/checked_cluster.h"
#include "sim/env/simulated_task.h"
#include "sim/operator.h"

namespace floe::sim {

struct MpiJobOptions {
  /// No job runs if it is 0.
  uint32_t rank_count = 0;
  Duration max_step_duration = 100ms;
  /// How long the ranks run before their first call of floe_should_save.
  Duration start_duration = 0s;
  double invalid_save_probability = 0;
  /// Whether the ranks exit at each save, as on a signal.
  bool exits_at_save = false;
  std::string group;
};

/// An MPI job, whose tasks treat their home as the agents of src/mpi do. Each rank keeps its step in private memory,
/// and appends a record to the job's file in each step. The simulation aborts if a rank restarts from another save than
/// its peers, or if the file does not end up with each record once.
class MpiJob {
 public:
  /// Registers the program, so it is constructed before the nodes start.
  MpiJob(CheckedCluster& cluster, Operator& cluster_operator, MpiJobOptions options);
  MpiJob(const MpiJob&) = delete;
  MpiJob& operator=(const MpiJob&) = delete;

  void start();
  void set_invalid_save_probability(double probability) { options_.invalid_save_probability = probability; }
  /// Makes `describe_stall` require further steps.
  void reset_progress() { step_count_ = 0; }
  /// Makes `describe_stall` require that the job is done, and check its file.
  void finish() { must_finish_ = true; }
  /// Returns what is missing, or an empty string. Aborts if the job has failed.
  std::string describe_stall();

 private:
  /// The private memory of one process.
  struct Rank {
    SimulatedMachine& machine;
    uint64_t region_offset = 0;
    /// Absent until the process has read its save.
    std::optional<uint64_t> save_count;
    uint64_t step_index = 0;
    TimePoint first_call_time;
    bool has_called = false;
  };

  static Future<int> run_program(SimulatedProcess& process, MpiJob& job, SimulatedMachine& machine);
  static Future<> load_save(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank);
  void run_rank_step(SimulatedProcess& process, Rank& rank);
  /// Follows a valid save. If every agent `may_continue`, the ranks run a step before that save is in the space.
  static Future<> continue_ranks(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank,
                                 bool may_continue);
  /// Returns why the output cannot be read, or an empty string. Aborts if a step's line repeats or is missing.
  std::string check_output();
  static Future<wire::StepResult> run_step(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank);
  /// The region has a page of directories, and then each rank's page with its two slots.
  static uint64_t get_address(const Rank& rank, uint64_t page_index, uint64_t number) {
    return rank.region_offset + page_index * kPageSize + number % 2 * sizeof(uint64_t);
  }

  CheckedCluster& cluster_;
  Operator& operator_;
  MpiJobOptions options_;
  uint64_t step_count_ = 0;
  bool must_finish_ = false;
};

}  // namespace floe::sim
