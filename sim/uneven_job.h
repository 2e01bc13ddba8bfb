#pragma once

#include "sim/checked_cluster.h"
#include "sim/env/simulated_task.h"
#include "sim/operator.h"

namespace floe::sim {

/// A restartable job that uses no memory. Task 0 runs until `finish`, and each other task is done in one of the first
/// steps, often long before task 0 ends that step. Its host then holds nothing of the job.
class UnevenJob {
 public:
  /// Registers the program, so it is constructed before the nodes start.
  UnevenJob(CheckedCluster& cluster, Operator& cluster_operator, std::string group);
  UnevenJob(const UnevenJob&) = delete;
  UnevenJob& operator=(const UnevenJob&) = delete;

  /// Runs a new job with one task on each of `hosts`.
  void start(std::vector<NodeId> hosts);
  /// Ends the job of the last `start`, if it is unfinished, and aborts the simulation unless all its tasks succeed.
  void finish();

 private:
  std::string get_name() const { return fmt::format("uneven{}", run_index_); }
  static Future<wire::StepResult> run_step(SimulatedProcess& process, UnevenJob& job, SimulatedTask& task,
                                           SimulatedMachine& machine);

  CheckedCluster& cluster_;
  Operator& operator_;
  std::string group_;
  /// Task 0 of a job with another index, which a restore can resume, is done at once.
  uint64_t run_index_ = 0;
  bool is_started_ = false;
};

}  // namespace floe::sim
