#pragma once

#include "base/pages.h"
#include "ocean/baroclinic/discretization.h"
#include "ocean/model/sha256.h"
#include "ocean/model/summary.h"

namespace floe::ocean {

/// The start of a job's region. Frozen jobs of earlier releases have the same offsets, with zeros in the fields that
/// they lack.
struct RegionHeader {
  Grid grid;
  double time_step;
  Grid relief_grid;
  Sha256 input_digest;
  Discretization discretization;  ///< Only of the three-dimensional model.

  /// The time steps that one process of task 0 saw from start to end, waits included, and their total duration. Time
  /// without a process, such as a power cut, is therefore not counted. Task 0 writes these in every step, so they have
  /// a page that no other task reads.
  alignas(kPageSize) uint64_t timed_step_count;
  double timed_seconds;
};

/// How many rows of its own a task had completed when it last yielded.
struct alignas(kPageSize) TaskProgress {
  int initialized_row_count;
  int summarized_row_count;
};

/// Addresses the region of a two-dimensional job: the header and the model, then for a refined run its Summary and each
/// TaskProgress. It copies what it needs of the header, so computing an address accesses no shared page.
class OceanRegion {
 public:
  static size_t get_byte_count(const Grid& relief_grid, int refinement, uint32_t task_count) {
    const size_t size = sizeof(RegionHeader) + ModelView::get_byte_count(refine_grid(relief_grid, refinement));
    return refinement == 1
               ? size
               : size + Summary::get_byte_count(relief_grid, refinement) + task_count * sizeof(TaskProgress);
  }

  OceanRegion(RegionHeader& header, int refinement)
      : header_(&header),
        relief_grid_(header.relief_grid),
        time_step_(header.time_step),
        refinement_(refinement),
        model_(header.grid, &header + 1) {}

  double get_time_step() const { return time_step_; }
  const ModelView& get_model() const { return model_; }

  // Only for a refined run.
  Summary get_summary() const { return {relief_grid_, refinement_, get_model_end()}; }
  TaskProgress& get_progress(uint32_t task_index) const {
    std::byte* const summary_end = get_model_end() + Summary::get_byte_count(relief_grid_, refinement_);
    return reinterpret_cast<TaskProgress*>(summary_end)[task_index];
  }

 private:
  std::byte* get_model_end() const {
    return reinterpret_cast<std::byte*>(header_ + 1) + ModelView::get_byte_count(model_.get_grid());
  }

  RegionHeader* header_;
  Grid relief_grid_;
  double time_step_;
  int refinement_;
  ModelView model_;
};

}  // namespace floe::ocean
