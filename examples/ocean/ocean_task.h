#pragma once

#include <floe/floe.h>

#include <chrono>
#include <optional>
#include <string>

#include "ocean/run.h"

namespace floe::ocean {

/// One process's part in the ocean job. For a run of N time steps, the job's steps are:
///
///     0           Task 0 validates the inputs, creates the region and writes its header.
///     1           Each task reads the inputs and initializes its band of rows, and so becomes their owner.
///     2 to N + 1  Each task advances its band by one time step.
///     N + 2       Task 0 writes the output files and prints the digest.
///     N + 3       Task 0 deletes the region.
///
/// Everything that a later step needs is in the region, so a new process can take over at any step. No step overwrites
/// what it reads, so each may be interrupted and repeated.
class OceanTask {
 public:
  /// `region_name` is unique to the job and the same in all of its processes.
  OceanTask(RunOptions options, std::string region_name, Console console);

  Result<floe_step_result> run_step(const floe_task& task);

 private:
  struct RegionHeader;

  Result<> create_region(const floe_task& task);
  Result<> initialize_band(const floe_task& task);
  Result<> advance_band(const floe_task& task);
  Result<> write_results(const floe_task& task);
  Result<> delete_region(const floe_task& task);

  /// Sets `header_` unless it is set. A `size` of 0 opens the existing region.
  Result<> open_region(const floe_task& task, size_t size = 0);
  ModelView get_model() const;
  /// Called by task 0 at the start of each time step, and after the last one.
  void record_step_time();

  RunOptions options_;
  std::string region_name_;
  Console console_;
  RegionHeader* header_ = nullptr;
  std::optional<std::chrono::steady_clock::time_point> step_start_time_;
};

/// Runs this process as a task of the job that `floe run` started, until the task is done or has moved.
Result<> run_job_task(const RunOptions& options, const Console& console);

}  // namespace floe::ocean
