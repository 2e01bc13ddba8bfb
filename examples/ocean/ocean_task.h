#pragma once

#include <floe/floe.h>

#include <chrono>
#include <functional>
#include <future>
#include <optional>
#include <string>

#include "ocean/job_model.h"

namespace floe::ocean {

/// One process's part in the ocean job. docs/ocean.md lists the job's steps.
///
/// Everything that a later step needs is in the region, so a new process can take over at any step or yield. No step
/// overwrites what it reads, so each may be interrupted and repeated.
class OceanTask {
 public:
  /// `region_name` is unique to the job and the same in all of its processes.
  OceanTask(RunOptions options, std::string region_name, Console console);

  Result<floe_step_result> run_step(const floe_task& task);
  /// The cut callback: discards the task's rows of the time level that no later step reads.
  void discard_dead_level(const floe_task& task) const;

 private:
  using StepResult = Result<floe_step_result>;
  using Phase = StepResult (OceanTask::*)(const floe_task&);

  Phase get_phase(uint64_t step_index) const;
  uint64_t get_output_step() const;

  StepResult create_region(const floe_task& task);
  StepResult initialize_model(const floe_task& task);
  StepResult advance_model(const floe_task& task);
  StepResult summarize_model(const floe_task& task);
  StepResult write_results(const floe_task& task);
  StepResult delete_region(const floe_task& task);

  /// Calls `process_row` for the task's rows. A run with a summary yields between rows, and continues after the
  /// count that it saved in `row_counter`.
  StepResult process_rows(const floe_task& task, int TaskProgress::*row_counter,
                          const std::function<Result<>(int row)>& process_row) const;
  /// A `size` of 0 opens the existing region.
  Result<RegionHeader*> open_header(const floe_task& task, size_t size) const;
  /// Sets `header_` and `model_` unless they are set.
  Result<> open_region(const floe_task& task);
  /// Called by task 0 at the start of each step that follows a time step.
  void record_step_time();

  RunOptions options_;
  std::string region_name_;
  Console console_;
  RegionHeader* header_ = nullptr;
  std::unique_ptr<JobModel> model_;
  std::optional<std::chrono::steady_clock::time_point> step_start_time_;

  // Work that outlasts a yield, and that a new process repeats.
  std::optional<Inputs> inputs_;
  std::future<Result<std::string>> written_digest_;
};

/// Runs this process as a task of the job that `floe run` started, until the task is done or has moved.
Result<> run_job_task(const RunOptions& options, const Console& console);

}  // namespace floe::ocean
