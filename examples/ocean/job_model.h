#pragma once

#include <floe/floe.h>

#include <memory>

#include "ocean/ocean_region.h"
#include "ocean/run.h"

namespace floe::ocean {

/// One task's part of a model in a job's region. Rows count from the first that the task owns.
class JobModel {
 public:
  virtual ~JobModel() = default;

  virtual int get_row_count() const = 0;
  /// Null if the model is so small that its task need not yield between rows.
  virtual TaskProgress* find_progress() const = 0;
  /// The task's pages of the state after `step_count` time steps.
  virtual std::span<std::byte> get_state_pages(uint64_t step_count) const = 0;

  virtual void initialize_row(const Inputs& inputs, int row) const = 0;
  virtual Result<> advance_step(const floe_task& task, uint64_t step_count) = 0;
  /// Only if `has_summary`.
  virtual Result<> summarize_row(int row) const = 0;

  /// For task 0, at the end: copies the next part of the output to private memory, and returns whether more remain.
  virtual bool collect_output_part() = 0;
  virtual RunOutput take_output() = 0;
};

/// Whether each task hashes and samples its own rows before the output.
inline bool has_summary(const RunOptions& options) { return options.refinement > 1 || options.level_count > 0; }

// `header` starts a region of `get_region_size` bytes. The models copy what they need of it.
size_t get_region_size(const Inputs& inputs, uint32_t task_count);
std::unique_ptr<JobModel> open_job_model(const RunOptions& options, RegionHeader& header, const floe_task& task);

/// Has the message of `floe_get_last_error`.
Error make_api_error(std::string_view operation);

}  // namespace floe::ocean
