#pragma once

#include <vector>

#include "ocean/model/model_view.h"

namespace floe::ocean {

inline constexpr double kWaterDensity = 1025;        ///< kg/m^3
inline constexpr double kBottomDragVelocity = 1e-3;  ///< m/s: bottom stress is density * this * velocity.

/// The physical problem. Each array has one value for each cell centre, indexed by Grid::get_cell_index.
struct Basin {
  Grid grid;                            ///< No cell touches a pole.
  std::vector<float> depth;             ///< In m. Zero on land.
  std::vector<float> eastward_stress;   ///< Of the wind, in Pa.
  std::vector<float> northward_stress;  ///< Of the wind, in Pa.
  /// The model has this many cells across each cell of `grid`. They keep the coastline of `grid`, and interpolate the
  /// arrays bilinearly between its ocean cells.
  int refinement = 1;

  Grid get_model_grid() const { return refine_grid(grid, refinement); }
};

struct CellInputs {
  float depth = 0;
  float eastward_stress = 0;
  float northward_stress = 0;
};

/// Returns the inputs of a cell of the model's grid. `column` wraps around a periodic grid. Beyond a wall is land.
CellInputs sample_basin(const Basin& basin, int column, int row);

RowMetrics compute_row_metrics(const Grid& grid, int row, double time_step);

/// Returns a time step, in seconds, that satisfies the stability limits of gravity waves, rotation and viscosity in
/// every cell.
double compute_time_step(const Basin& basin);

/// Writes the coefficients of `rows`, and an ocean at rest in both time levels. Touches no other row of `model`.
void initialize_rows(const Basin& basin, double time_step, RowRange rows, const ModelView& model);

}  // namespace floe::ocean
