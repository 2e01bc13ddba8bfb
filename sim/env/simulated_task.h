// The task API of libfloe, for simulated programs.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "sim/env/simulated_launcher.h"
#include "sync/task_synchronizer.h"

namespace floe::sim {

class SimulatedTask;

/// A coroutine that it calls must take `process` as its first parameter, so that a kill stops it.
using StepFunction = std::function<Future<wire::StepResult>(SimulatedProcess& process, SimulatedTask& task)>;

/// The counterparts of floe_set_neighbors and floe_set_cut_callback.
struct TaskOptions {
  std::optional<std::vector<uint32_t>> neighbors;
  std::function<Future<>(SimulatedProcess& process, SimulatedTask& task)> cut_callback;
};

/// The counterpart of floe_run_task. Completes with exit code 0, so it may be the whole of a program.
Future<int> run_task(SimulatedProcess& process, StepFunction step, TaskOptions options = {});

/// The counterpart of floe_task. It is destroyed when `run_task` completes or its process ends.
class SimulatedTask : public AsyncScope {
 public:
  explicit SimulatedTask(SimulatedProcess& process)
      : process_(process), token_(process.get_number(kTaskTokenVariable)) {}

  SimulatedProcess& get_process() const { return process_; }
  uint32_t get_index() const { return static_cast<uint32_t>(process_.get_number(kTaskIndexVariable)); }
  uint32_t get_count() const { return static_cast<uint32_t>(process_.get_number(kTaskCountVariable)); }
  uint64_t get_step_index() const { return synchronizer_->get_step_index(); }
  bool should_yield() const {
    TaskSegment::Slot& slot = synchronizer_->get_segment().get_slot(get_index());
    slot.yield_poll_time = process_.get_clock().now();
    return slot.should_yield;
  }

  Future<> wait_at_barrier();
  /// `values` has at most kMaxCollectiveValueCount elements.
  Future<std::vector<double>> reduce_values(std::vector<double> values, wire::CollectiveKind kind);
  Future<> wait_for_neighbors() { return run_neighbor_barrier(process_, *this); }
  /// The memory of the transfers stays valid until it completes.
  Future<> exchange(std::span<const Transfer> sends, std::span<const Transfer> receives);
  /// Follows each release. A step calls it again to leave a wait for a core out of the task's compute time.
  void record_compute_start();

 private:
  friend Future<int> run_task(SimulatedProcess& process, StepFunction step, TaskOptions options);

  // This object lives in a suspended coroutine, which may outlast the process. So the coroutines belong to `process`.

  /// Completes with false if the segment was closed, and with true if the task is done.
  static Future<bool> run_steps(SimulatedProcess& process, SimulatedTask& task, const StepFunction& step,
                                const TaskOptions& options);
  static Future<std::vector<double>> run_collective(SimulatedProcess& process, SimulatedTask& task,
                                                    std::vector<double> values, wire::CollectiveKind kind);
  static Future<> run_neighbor_barrier(SimulatedProcess& process, SimulatedTask& task);
  static Future<> wait_for_exchange(SimulatedProcess& process, SimulatedTask& task);
  static Future<> open_channels(SimulatedProcess& process, SimulatedTask& task);
  static Future<TaskSynchronizer::Status> wait_for_status(
      SimulatedProcess& process, SimulatedTask& task, std::function<TaskSynchronizer::Status(TaskSynchronizer&)> poll);
  void record_compute_end();
  Future<> drain_output(bool must_reach_home);
  Future<> end_task(std::string failure_cause);

  SimulatedProcess& process_;
  uint64_t token_;
  std::shared_ptr<SimulatedSharedMemory> memory_;
  std::optional<TaskSynchronizer> synchronizer_;
};

}  // namespace floe::sim
