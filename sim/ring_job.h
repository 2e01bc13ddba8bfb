#pragma once

#include "sim/env/simulated_task.h"
#include "sim/simulated_cluster.h"

namespace floe::sim {

struct RingJobOptions {
  uint32_t task_count = 0;
  Duration max_step_duration = 100ms;
  /// Whether a task that is asked to yield does so between its load and its store.
  bool can_yield = false;
  /// How long a process takes to exit after its last step on a node.
  Duration exit_delay = 0s;
};

/// A restartable job whose tasks form a ring. In each step a task checks what its neighbour stored in the previous
/// one, and aborts the simulation if it is wrong: a restore must return the job and its memory to the same step.
class RingJob {
 public:
  static constexpr const char* kName = "ring";

  /// Registers the program, so it is constructed before the nodes start.
  RingJob(SimulatedCluster& cluster, RingJobOptions options);
  RingJob(const RingJob&) = delete;
  RingJob& operator=(const RingJob&) = delete;

  wire::RunJobRequestT make_request() const;
  /// The steps that tasks have finished, repeated ones included.
  uint64_t get_finished_step_count() const { return finished_step_count_; }
  /// Makes the job end with the step after the highest one that any task has begun.
  void finish() { last_step_index_ = highest_step_index_ + 1; }

 private:
  static Future<int> run_program(SimulatedProcess& process, RingJob& job, SimulatedMachine& machine);
  static Future<wire::StepResult> run_step(SimulatedProcess& process, RingJob& job, SimulatedTask& task,
                                           SimulatedMachine& machine, PageIndex first_page);

  RingJobOptions options_;
  uint64_t finished_step_count_ = 0;
  uint64_t highest_step_index_ = 0;
  uint64_t last_step_index_ = UINT64_MAX;
};

}  // namespace floe::sim
