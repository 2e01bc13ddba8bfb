#include "ocean/baroclinic/columns.h"

#include <algorithm>

namespace floe::ocean {

FLOE_FOR_EACH_INSTRUCTION_SET void ColumnSolver::factorize(ColumnRange columns) {
  for (int level = 0; level < level_count_; ++level) {
    const double* const upper = above[level];
    const double* const previous_factor = below[level - 1];
    double* const pivot = diagonal[level];
    double* const factor = below[level];
    for_each_column(columns, [=](int i) {
      pivot[i] = 1 / (pivot[i] - upper[i] * previous_factor[i]);
      factor[i] *= pivot[i];
    });
  }
}

FLOE_FOR_EACH_INSTRUCTION_SET void ColumnSolver::solve(ColumnRange columns, RowBuffer& values) {
  for (int level = 0; level < level_count_; ++level) {
    const double* const upper = above[level];
    const double* const pivot = diagonal[level];
    const double* const previous = values[level - 1];
    double* const line = values[level];
    for_each_column(columns, [=](int i) { line[i] = (line[i] + upper[i] * previous[i]) * pivot[i]; });
  }
  for (int level = level_count_ - 2; level >= 0; --level) {
    const double* const factor = below[level];
    const double* const following = values[level + 1];
    double* const line = values[level];
    for_each_column(columns, [=](int i) { line[i] += factor[i] * following[i]; });
  }
}

// A row beyond a wall is land, and might be beyond the pole.
BlockMetrics::BlockMetrics(const Block& block)
    : discretization_(block.get_discretization()), interface_depths_(discretization_.list_interface_depths()) {
  const Grid& grid = discretization_.grid;
  for (int row = -kMaxGhostWidth; row < block.get_extent().row_count + kMaxGhostWidth; ++row) {
    const int grid_row = std::clamp(block.get_extent().first_row + row, 0, grid.row_count - 1);
    step_metrics_.push_back(compute_row_metrics(grid, grid_row, get_time_step()));
    substep_metrics_.push_back(compute_row_metrics(grid, grid_row, get_time_step() / get_substep_count()));
  }
}

}  // namespace floe::ocean
