#pragma once

#include "ocean/baroclinic/block_stepper.h"
#include "ocean/baroclinic/block_summary.h"

namespace floe::ocean {

/// One initialized block in the private memory of a process, for a run without Floe.
class LocalBlock {
 public:
  /// The task has a block in `layout`.
  LocalBlock(const Basin& basin, const Climatology& climatology, const Discretization& discretization,
             const BlockLayout& layout, uint32_t task_index)
      : extent_(layout.get_extent(task_index)),
        memory_(Block::get_byte_count(extent_, discretization.level_count)),
        summary_memory_(BlockSummary::get_byte_count(discretization, basin.refinement, extent_)),
        block_(discretization, extent_, memory_.data()),
        summary_(discretization, basin.refinement, extent_, summary_memory_.data()),
        stepper_(block_, layout, task_index) {
    for (int row = 0; row < extent_.row_count; ++row) {
      block_.initialize_row(basin, climatology, row);
    }
  }

  const Block& get_block() const { return block_; }
  BlockState get_state() const { return block_.get_state(step_count_); }
  Result<> advance_step(HaloExchanger& exchanger) { return stepper_.advance_step(step_count_++, exchanger); }

  Result<BlockSummary> summarize_state() const {
    for (int row = 0; row < extent_.row_count; ++row) {
      FLOE_RETURN_IF_ERROR(summary_.add_row(block_, step_count_, row));
    }
    return summary_;
  }

 private:
  BlockExtent extent_;
  std::vector<std::byte> memory_;
  std::vector<std::byte> summary_memory_;
  Block block_;
  BlockSummary summary_;
  BlockStepper stepper_;
  uint64_t step_count_ = 0;
};

}  // namespace floe::ocean
