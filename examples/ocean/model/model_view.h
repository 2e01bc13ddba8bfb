#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "ocean/model/grid.h"

namespace floe::ocean {

/// One row of the prognostic fields on an Arakawa C-grid. Indices -1 and `column_count` are periodic ghost columns.
///
/// `u` and `v` are velocities multiplied by the square root of the depth at their face. Kinetic energy is then a plain
/// sum of squares, so the Coriolis average conserves it and the Laplacian dissipates it over any topography.
struct StateRow {
  double* elevation;  ///< At the cell centre, in m.
  double* u;          ///< Eastward, on the cell's eastern face.
  double* v;          ///< Northward, on the cell's northern face.
};

/// The weights of the neighbours in a five-point Laplacian, multiplied by the viscosity and the time step.
struct ViscosityWeights {
  double zonal;
  double south;
  double north;
};

/// The coefficients that depend only on latitude. Each includes the time step.
struct RowMetrics {
  double zonal_divergence;
  double south_divergence;
  double north_divergence;
  double zonal_gradient;
  double meridional_gradient;
  double u_south_coriolis;
  double u_north_coriolis;
  double v_coriolis;
  ViscosityWeights u_viscosity;
  ViscosityWeights v_viscosity;
};

/// The coefficients of one row of faces. All are zero on a closed face. `root_depth` has a western ghost column.
struct FaceCoefficients {
  float* root_depth;
  float* wind_increment;  ///< What the wind stress adds in one step.
  float* drag_factor;     ///< The fraction that remains after one step of bottom drag.
};

/// The part of one row that is constant during a run.
struct CoefficientRow {
  RowMetrics* metrics;
  FaceCoefficients u;
  FaceCoefficients v;
  float* depth;  ///< At the cell centre, in m. Zero on land.
};

/// Addresses the model's arrays in memory that it does not own: the coefficients and two time levels of the state.
///
/// The layout suits a memory with one writer per page. Each row starts on a page boundary, so tasks that own different
/// rows never write to one page, and a row's fields are adjacent, so a halo is one run of pages. Rows -1 and
/// `row_count` are walls: they exist and stay zero.
class ModelView {
 public:
  static size_t get_byte_count(const Grid& grid);

  /// `memory` has `get_byte_count(grid)` bytes, initially zero, which is an ocean at rest.
  ModelView(const Grid& grid, void* memory);

  const Grid& get_grid() const { return grid_; }
  /// The state after `step_count` time steps. It shares memory with that after `step_count + 2`.
  StateRow get_state_row(uint64_t step_count, int row) const;
  /// The whole pages that hold that state for `rows`.
  std::span<double> get_state_pages(uint64_t step_count, RowRange rows) const {
    return {get_state_row(step_count, rows.begin).elevation - 1, get_state_row(step_count, rows.end).elevation - 1};
  }
  CoefficientRow get_coefficient_row(int row) const;

 private:
  Grid grid_;
  std::byte* memory_;
};

}  // namespace floe::ocean
