#pragma once

#include <map>

#include "sim/env/simulated_task.h"
#include "sim/memory_oracle.h"
#include "sim/simulated_cluster.h"

namespace floe::sim {

struct RingJobOptions {
  uint32_t task_count = 0;
  Duration max_step_duration = 100ms;
  /// Whether a task that is asked to yield does so between its load and its store.
  bool can_yield = false;
  /// How long a process takes to exit after its last step on a node.
  Duration exit_delay = 0s;
  /// If not 0, a task alternates between two buffers of this many pages, as a stencil does, so that barrier prediction
  /// moves them. It also loads random words with no synchronization, and each must be at least its last completed
  /// store.
  uint32_t buffer_page_count = 0;
  /// Whether the tasks declare the ring as their neighbours, and so drift apart.
  bool has_neighbors = false;
  /// Each step also exchanges messages with both neighbours, and some steps make a sum.
  bool has_messages = false;
  /// Whether each task also has a page that is live only inside a step, and that its cut callback discards.
  bool has_scratch_page = false;
  /// Whether each task keeps a file open, to which it appends a record in each step.
  bool has_file = false;
  /// Whether a wrong value aborts the simulation.
  bool checks_values = true;
  /// Of the job and of its region.
  std::string name = "ring";
  std::string group;
  std::vector<NodeId> nodes;
};

/// A restartable job whose tasks form a ring. In each step a task checks what its neighbour stored in the previous
/// one, and aborts the simulation if it is wrong: a restore must return the job and its memory to the same step.
class RingJob {
 public:
  static constexpr const char* kName = "ring";

  /// Registers the program, so it is constructed before the nodes start.
  /// `has_scratch_page` requires `oracle`.
  RingJob(SimulatedCluster& cluster, RingJobOptions options, MemoryOracle* oracle = nullptr);
  RingJob(const RingJob&) = delete;
  RingJob& operator=(const RingJob&) = delete;

  wire::RunJobRequestT make_request() const;
  const RingJobOptions& get_options() const { return options_; }
  uint64_t get_region_size() const { return get_scratch_offset(options_.has_scratch_page ? options_.task_count : 0); }
  /// The steps that tasks have finished, repeated ones included.
  uint64_t get_finished_step_count() const { return finished_step_count_; }
  /// Aborts unless the file of the `job`, which is done, has each record once. If its status names the file, records
  /// may repeat, but be missing only after `accept_missing_records`.
  void check_file(const wire::JobSummaryT& job) const;
  void accept_missing_records() { may_lack_records_ = true; }
  /// Makes the job end with the step after the highest one that any task has begun.
  void finish() { last_step_index_ = highest_step_index_ + 1; }

 private:
  struct TaskMemory {
    SimulatedMachine& machine;
    Generation generation;
    uint64_t region_offset;
    uint64_t rollback_version;
  };

  /// Returns the offset in the region of a word that the neighbour of `task_index` loads in `step_index`.
  uint64_t get_offset(uint64_t task_index, uint64_t step_index, uint64_t word_index) const;
  uint64_t get_scratch_offset(uint64_t task_index) const {
    return get_offset(options_.task_count, 0, 0) + task_index * kPageSize;
  }
  static Future<> discard_scratch_page(SimulatedProcess& process, RingJob& job, SimulatedTask& task, TaskMemory memory);
  static Future<int> run_program(SimulatedProcess& process, RingJob& job, SimulatedMachine& machine,
                                 uint64_t rollback_version);
  static Future<wire::StepResult> run_step(SimulatedProcess& process, RingJob& job, SimulatedTask& task,
                                           TaskMemory memory);

  SimulatedTaskFiles& files_;
  bool may_lack_records_ = false;
  MemoryOracle* oracle_;
  RingJobOptions options_;
  /// By generation, rollback version and offset.
  std::map<std::tuple<Generation, uint64_t, uint64_t>, uint64_t> stored_values_;
  uint64_t finished_step_count_ = 0;
  uint64_t highest_step_index_ = 0;
  uint64_t last_step_index_ = UINT64_MAX;
};

}  // namespace floe::sim
