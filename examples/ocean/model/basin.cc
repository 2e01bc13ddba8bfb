#include "ocean/model/basin.h"

#include <algorithm>
#include <cmath>

namespace floe::ocean {
namespace {

constexpr double kCourantNumber = 0.9;
/// The viscosity is at least this speed, in m/s, times the cell width, which damps noise on fine grids.
constexpr double kViscousVelocity = 0.05;

/// The geometry of a circle of latitude, at an integer `row` for cell centres or between two for faces.
struct Parallel {
  Parallel(const Grid& grid, double row) {
    // The last bit of sin and cos depends on the processor and the C library. Rounding to float discards it.
    const double latitude = grid.get_latitude(row) * kRadiansPerDegree;
    const double cosine = static_cast<float>(std::cos(latitude));
    const double sine = static_cast<float>(std::sin(latitude));
    const double equatorial_width = grid.longitude_spacing * kMetresPerDegree;
    cell_width = equatorial_width * cosine;
    coriolis_parameter = 2 * kRotationRate * sine;
    // Makes the Munk boundary layer, cbrt(viscosity / beta), at least one cell wide.
    const double beta = 2 * kRotationRate * cosine / kEarthRadius;
    viscosity = std::max(beta * cell_width * cell_width * equatorial_width, kViscousVelocity * cell_width);
  }

  double cell_width;
  double coriolis_parameter;
  double viscosity;
};

double get_cell_height(const Grid& grid) { return grid.latitude_spacing * kMetresPerDegree; }

ViscosityWeights compute_viscosity_weights(const Grid& grid, double row, double time_step) {
  const Parallel centre(grid, row);
  const double height = get_cell_height(grid);
  const auto get_meridional_weight = [&](const Parallel& edge) {
    return time_step * edge.viscosity * edge.cell_width / (centre.cell_width * height * height);
  };
  return {.zonal = time_step * centre.viscosity / (centre.cell_width * centre.cell_width),
          .south = get_meridional_weight(Parallel(grid, row - 0.5)),
          .north = get_meridional_weight(Parallel(grid, row + 0.5))};
}

RowMetrics compute_row_metrics(const Grid& grid, int row, double time_step) {
  const Parallel south(grid, row - 0.5);
  const Parallel centre(grid, row);
  const Parallel north(grid, row + 0.5);
  const double height = get_cell_height(grid);
  const double south_ratio = south.cell_width / centre.cell_width;
  const double north_ratio = north.cell_width / centre.cell_width;
  return {.zonal_divergence = time_step / centre.cell_width,
          .south_divergence = time_step * south_ratio / height,
          .north_divergence = time_step * north_ratio / height,
          .zonal_gradient = time_step * kGravity / centre.cell_width,
          .meridional_gradient = time_step * kGravity / height,
          .u_south_coriolis = time_step * south.coriolis_parameter * south_ratio / 4,
          .u_north_coriolis = time_step * north.coriolis_parameter * north_ratio / 4,
          .v_coriolis = -time_step * north.coriolis_parameter / 4,
          .u_viscosity = compute_viscosity_weights(grid, row, time_step),
          .v_viscosity = compute_viscosity_weights(grid, row + 0.5, time_step)};
}

void initialize_coefficients(const Basin& basin, double time_step, int row, const CoefficientRow& output) {
  const Grid& grid = basin.grid;
  *output.metrics = compute_row_metrics(grid, row, time_step);
  for (int column = 0; column < grid.column_count; ++column) {
    const size_t cell = grid.get_cell_index(column, row);
    const auto initialize_face = [&](const FaceCoefficients& face, const std::vector<float>& stress, size_t neighbour) {
      const double depth = std::min(basin.depth[cell], basin.depth[neighbour]);
      if (depth > 0) {
        const double mean_stress = (double{stress[cell]} + stress[neighbour]) / 2;
        face.root_depth[column] = static_cast<float>(std::sqrt(depth));
        face.wind_increment[column] = static_cast<float>(time_step * mean_stress / (kWaterDensity * std::sqrt(depth)));
        face.drag_factor[column] = static_cast<float>(1 / (1 + time_step * kBottomDragVelocity / depth));
      }
    };
    output.depth[column] = basin.depth[cell];
    if (grid.is_periodic || column + 1 < grid.column_count) {
      initialize_face(output.u, basin.eastward_stress, grid.get_cell_index((column + 1) % grid.column_count, row));
    }
    if (row + 1 < grid.row_count) {
      initialize_face(output.v, basin.northward_stress, grid.get_cell_index(column, row + 1));
    }
  }
  output.u.root_depth[-1] = output.u.root_depth[grid.column_count - 1];
}

}  // namespace

double compute_time_step(const Basin& basin) {
  const Grid& grid = basin.grid;
  const double height = get_cell_height(grid);
  double max_rate = 0;
  for (int row = 0; row < grid.row_count; ++row) {
    const float* depths = &basin.depth[grid.get_cell_index(0, row)];
    const double wave_speed = std::sqrt(kGravity * *std::max_element(depths, depths + grid.column_count));
    const Parallel parallel(grid, row);
    const double squared_wavenumber = 1 / (parallel.cell_width * parallel.cell_width) + 1 / (height * height);
    max_rate = std::max(max_rate, wave_speed * std::sqrt(squared_wavenumber) + std::abs(parallel.coriolis_parameter) +
                                      4 * parallel.viscosity * squared_wavenumber);
  }
  return kCourantNumber / max_rate;
}

void initialize_rows(const Basin& basin, double time_step, RowRange rows, const ModelView& model) {
  for (int row = rows.begin; row < rows.end; ++row) {
    initialize_coefficients(basin, time_step, row, model.get_coefficient_row(row));
    for (const StateRow& state : {model.get_state_row(0, row), model.get_state_row(1, row)}) {
      for (double* field : {state.elevation, state.u, state.v}) {
        std::fill_n(field - 1, basin.grid.column_count + 2, 0.0);
      }
    }
  }
}

}  // namespace floe::ocean
