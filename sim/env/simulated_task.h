// The task API of libfloe, for simulated programs.
#pragma once

#include <functional>
#include <vector>

#include "sim/env/simulated_launcher.h"
#include "wire/task_protocol.h"

namespace floe::sim {

/// The counterpart of floe_task. It is destroyed when `run_task` completes or its process ends.
class SimulatedTask : public AsyncScope {
 public:
  explicit SimulatedTask(SimulatedProcess& process);

  SimulatedProcess& get_process() const { return process_; }
  uint32_t get_index() const { return static_cast<uint32_t>(process_.get_number(kTaskIndexVariable)); }
  uint32_t get_count() const { return static_cast<uint32_t>(process_.get_number(kTaskCountVariable)); }
  uint64_t get_step_index() const { return step_index_; }
  bool should_yield() const { return should_yield_; }

  Future<> wait_at_barrier();
  /// `values` has at most kMaxCollectiveValueCount elements.
  Future<std::vector<double>> reduce_values(std::vector<double> values, wire::CollectiveKind kind);

  /// Reports `result`. Completes with true if the task must run a step, and with false if its process should exit.
  Future<bool> wait_for_step(wire::StepResult result);

 private:
  Future<> watch_yield_flag();

  SimulatedProcess& process_;
  uint64_t token_;
  uint64_t step_index_ = 0;
  bool should_yield_ = false;
};

/// A coroutine that it calls must take `process` as its first parameter, so that a kill stops it.
using StepFunction = std::function<Future<wire::StepResult>(SimulatedProcess& process, SimulatedTask& task)>;

/// The counterpart of floe_run_task. Completes with exit code 0, so it may be the whole of a program.
Future<int> run_task(SimulatedProcess& process, StepFunction step);

}  // namespace floe::sim
