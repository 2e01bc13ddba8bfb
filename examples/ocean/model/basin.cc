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

/// The position of a model cell along one axis of the basin's grid.
struct AxisPosition {
  AxisPosition(int model_index, int refinement, int cell_count, bool is_periodic) : index(model_index / refinement) {
    const int offset = 2 * (model_index % refinement) + 1 - refinement;
    adjacent_weight = std::abs(offset) / (2.0 * refinement);
    const int unbounded_index = index + std::clamp(offset, -1, 1);
    adjacent_index =
        is_periodic ? (unbounded_index + cell_count) % cell_count : std::clamp(unbounded_index, 0, cell_count - 1);
  }

  int index;           ///< Of the cell that contains it.
  int adjacent_index;  ///< Of the next nearest cell, or `index` if it is at the centre.
  double adjacent_weight;
};

CellInputs interpolate_cell(const Basin& basin, const AxisPosition& x, const AxisPosition& y) {
  const size_t nearest = basin.grid.get_cell_index(x.index, y.index);
  if (basin.refinement == 1 || basin.depth[nearest] == 0) {
    return {basin.depth[nearest], basin.eastward_stress[nearest], basin.northward_stress[nearest]};
  }
  double depth = 0;
  double eastward_stress = 0;
  double northward_stress = 0;
  double total_weight = 0;
  const auto add_cell = [&](int column, int row, double weight) {
    if (const size_t cell = basin.grid.get_cell_index(column, row); basin.depth[cell] > 0) {
      depth += weight * basin.depth[cell];
      eastward_stress += weight * basin.eastward_stress[cell];
      northward_stress += weight * basin.northward_stress[cell];
      total_weight += weight;
    }
  };
  add_cell(x.index, y.index, (1 - x.adjacent_weight) * (1 - y.adjacent_weight));
  add_cell(x.adjacent_index, y.index, x.adjacent_weight * (1 - y.adjacent_weight));
  add_cell(x.index, y.adjacent_index, (1 - x.adjacent_weight) * y.adjacent_weight);
  add_cell(x.adjacent_index, y.adjacent_index, x.adjacent_weight * y.adjacent_weight);
  return {static_cast<float>(depth / total_weight), static_cast<float>(eastward_stress / total_weight),
          static_cast<float>(northward_stress / total_weight)};
}

/// Returns the cells of a model row and the cell to its east. Those beyond a wall are land.
std::vector<CellInputs> interpolate_row(const Basin& basin, const Grid& grid, int row) {
  std::vector<CellInputs> cells(grid.column_count + 1);
  for (int column = 0; column <= grid.column_count; ++column) {
    cells[column] = sample_basin(basin, column, row);
  }
  return cells;
}

void initialize_coefficients(const Basin& basin, double time_step, int row, const CoefficientRow& output) {
  const Grid grid = basin.get_model_grid();
  const std::vector<CellInputs> cells = interpolate_row(basin, grid, row);
  const std::vector<CellInputs> northern_cells = interpolate_row(basin, grid, row + 1);
  *output.metrics = compute_row_metrics(grid, row, time_step);
  for (int column = 0; column < grid.column_count; ++column) {
    const CellInputs& cell = cells[column];
    const auto initialize_face = [&](const FaceCoefficients& face, float CellInputs::*stress,
                                     const CellInputs& neighbour) {
      const double depth = std::min(cell.depth, neighbour.depth);
      if (depth > 0) {
        const double mean_stress = (double{cell.*stress} + neighbour.*stress) / 2;
        face.root_depth[column] = static_cast<float>(std::sqrt(depth));
        face.wind_increment[column] = static_cast<float>(time_step * mean_stress / (kWaterDensity * std::sqrt(depth)));
        face.drag_factor[column] = static_cast<float>(1 / (1 + time_step * kBottomDragVelocity / depth));
      }
    };
    output.depth[column] = cell.depth;
    initialize_face(output.u, &CellInputs::eastward_stress, cells[column + 1]);
    initialize_face(output.v, &CellInputs::northward_stress, northern_cells[column]);
  }
  output.u.root_depth[-1] = output.u.root_depth[grid.column_count - 1];
}

}  // namespace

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

CellInputs sample_basin(const Basin& basin, int column, int row) {
  const int column_count = basin.grid.column_count * basin.refinement;
  const int wrapped_column = basin.grid.is_periodic ? (column + column_count) % column_count : column;
  if (wrapped_column < 0 || wrapped_column >= column_count || row < 0 ||
      row >= basin.grid.row_count * basin.refinement) {
    return {};
  }
  return interpolate_cell(basin, {wrapped_column, basin.refinement, basin.grid.column_count, basin.grid.is_periodic},
                          {row, basin.refinement, basin.grid.row_count, false});
}

double compute_time_step(const Basin& basin) {
  std::vector<float> max_depths;
  for (auto row = basin.depth.begin(); row != basin.depth.end(); row += basin.grid.column_count) {
    max_depths.push_back(*std::max_element(row, row + basin.grid.column_count));
  }
  const Grid grid = basin.get_model_grid();
  const double height = get_cell_height(grid);
  double max_rate = 0;
  for (int row = 0; row < grid.row_count; ++row) {
    const AxisPosition y(row, basin.refinement, basin.grid.row_count, false);
    const double wave_speed = std::sqrt(kGravity * std::max(max_depths[y.index], max_depths[y.adjacent_index]));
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
        std::fill_n(field - 1, model.get_grid().column_count + 2, 0.0);
      }
    }
  }
}

}  // namespace floe::ocean
