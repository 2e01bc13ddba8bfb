#include "ocean/baroclinic/momentum.h"

#include <utility>

namespace floe::ocean {
namespace {

/// The vertical viscosities, in m^2/s, above and below kMixedLayerDepth.
constexpr double kMixedLayerViscosity = 2e-2;
constexpr double kInteriorViscosity = 1e-3;
constexpr double kMixedLayerDepth = 50;

/// One level of one velocity component, in three rows.
struct Stencil {
  Stencil(const BlockState& state, VolumeField field, int row, int level)
      : south(state.get_level(row - 1, field, level)),
        centre(state.get_level(row, field, level)),
        north(state.get_level(row + 1, field, level)) {}

  /// Applies the viscosity, with no slip at a coast, and upwind advection by the given fractions of a cell.
  double advance_horizontally(int i, const ViscosityWeights& weights, double eastward, double northward) const {
    const double value = centre[i];
    return value + (weights.zonal + get_positive_part(eastward)) * (centre[i - 1] - value) +
           (weights.zonal + get_positive_part(-eastward)) * (centre[i + 1] - value) +
           (weights.south + get_positive_part(northward)) * (south[i] - value) +
           (weights.north + get_positive_part(-northward)) * (north[i] - value);
  }

  const double* south;
  const double* centre;
  const double* north;
};

}  // namespace

MomentumKernel::MomentumKernel(const BlockMetrics& metrics, const BlockState& shape)
    : metrics_(metrics),
      level_count_(shape.level_count),
      row_(shape),
      southern_row_(shape),
      velocity_(shape),
      coriolis_(shape),
      lift_(shape),
      mean_(shape),
      solver_(shape) {}

// The Coriolis force of v uses the new u, which is stable while the time step resolves the rotation.
FLOE_FOR_EACH_INSTRUCTION_SET void MomentumKernel::advance_momentum(const StepFields& fields, const Slabs& forcing) {
  diagnose_v_deviation(fields, -2, row_.v_deviation);
  for (int row = -1; row <= fields.current.row_count; ++row) {
    std::swap(row_, southern_row_);
    diagnose_row(fields, row, row_);
    advance_u(fields, row, forcing);
    if (row >= 0) {
      advance_v(fields, row - 1, forcing);
    }
  }
}

void MomentumKernel::diagnose_row(const StepFields& fields, int row, RowDiagnostics& output) const {
  const BlockState& state = fields.current;
  const ColumnRange columns{-1, state.column_count + 1};
  const RowMetrics row_metrics = metrics_.get_step_metrics(row);
  double* const top_pressure = output.pressure[-1];
  for_each_column(columns, [=](int i) { top_pressure[i] = 0; });
  for (int level = 0; level < level_count_; ++level) {
    const double* const temperature = state.get_level(row, kTemperature, level);
    const double* const salinity = state.get_level(row, kSalinity, level);
    const double half_thickness = fields.ramp * metrics_.get_thickness(level) / 2;
    double* const pressure = output.pressure[level];
    for_each_column(columns, [=](int i) {
      const double increment = half_thickness * compute_density_anomaly(temperature[i], salinity[i]);
      pressure[i] = top_pressure[i] + increment;
      top_pressure[i] = pressure[i] + increment;
    });
  }
  for (int level = level_count_ - 1; level > 0; --level) {
    const double* const u = state.get_level(row, kU, level);
    const double* const southern_v = state.get_level(row - 1, kV, level);
    const double* const v = state.get_level(row, kV, level);
    const double* const bottom_lift = output.lift[level + 1];
    const double thickness = metrics_.get_thickness(level);
    double* const lift = output.lift[level];
    for_each_column(columns, [=](int i) {
      lift[i] = bottom_lift[i] - thickness * compute_divergence(row_metrics, u[i - 1], u[i], southern_v[i], v[i]);
    });
  }
  diagnose_v_deviation(fields, row, output.v_deviation);
}

void MomentumKernel::diagnose_v_deviation(const StepFields& fields, int row, RowBuffer& output) const {
  const ColumnRange columns{-1, fields.current.column_count + 1};
  const double* const depth = fields.coefficients.get_line(row, kVDepth);
  const double* const root_depth = fields.coefficients.get_line(row, kVRootDepth);
  const double* const scaled_mean = fields.current.get_line(row, kScaledV);
  double* const mean = output[-1];
  for_each_column(columns, [=](int i) { mean[i] = divide_or_zero(scaled_mean[i], root_depth[i]); });
  for (int level = 0; level < level_count_; ++level) {
    const double* const v = fields.current.get_level(row, kV, level);
    const double top = metrics_.get_top(level);
    double* const deviation = output[level];
    for_each_column(columns, [=](int i) { deviation[i] = select_wet(depth[i], top, v[i] - mean[i]); });
  }
}

void MomentumKernel::advance_u(const StepFields& fields, int row, const Slabs& forcing) {
  const ColumnRange columns{-1, fields.current.column_count};
  const RowMetrics row_metrics = metrics_.get_step_metrics(row);
  const double* const depth = fields.coefficients.get_line(row, kUDepth);
  for (int level = 0; level < level_count_; ++level) {
    const Stencil u(fields.current, kU, row, level);
    const Stencil v(fields.current, kV, row, level);
    const double* const pressure = row_.pressure[level];
    const double* const cell_lift = row_.lift[level];
    const double* const north = row_.v_deviation[level];
    const double* const south = southern_row_.v_deviation[level];
    const double top = metrics_.get_top(level);
    double* const velocity = velocity_[level];
    double* const coriolis = coriolis_[level];
    double* const lift = lift_[level];
    for_each_column(columns, [=](int i) {
      const double cross_velocity = ((v.south[i] + v.south[i + 1]) + (v.centre[i] + v.centre[i + 1])) / 4;
      velocity[i] = u.advance_horizontally(i, row_metrics.u_viscosity, u.centre[i] * row_metrics.zonal_divergence,
                                           cross_velocity * (row_metrics.meridional_gradient / kGravity)) -
                    row_metrics.zonal_gradient * (pressure[i + 1] - pressure[i]);
      coriolis[i] = select_wet(depth[i], top,
                               row_metrics.u_south_coriolis * (south[i] + south[i + 1]) +
                                   row_metrics.u_north_coriolis * (north[i] + north[i + 1]));
      lift[i] = (cell_lift[i] + cell_lift[i + 1]) / 2;
    });
  }
  solve_columns(fields, kU, row, columns, forcing);
}

void MomentumKernel::advance_v(const StepFields& fields, int row, const Slabs& forcing) {
  const ColumnRange columns{0, fields.current.column_count};
  const RowMetrics row_metrics = metrics_.get_step_metrics(row);
  const double* const depth = fields.coefficients.get_line(row, kVDepth);
  for (int level = 0; level < level_count_; ++level) {
    const Stencil v(fields.current, kV, row, level);
    const double* const southern_u = fields.current.get_level(row, kU, level);
    const double* const northern_u = fields.current.get_level(row + 1, kU, level);
    const double* const south = fields.next.get_level(row, kU, level);
    const double* const north = fields.next.get_level(row + 1, kU, level);
    const double* const southern_pressure = southern_row_.pressure[level];
    const double* const northern_pressure = row_.pressure[level];
    const double* const southern_lift = southern_row_.lift[level];
    const double* const northern_lift = row_.lift[level];
    const double top = metrics_.get_top(level);
    double* const velocity = velocity_[level];
    double* const coriolis = coriolis_[level];
    double* const lift = lift_[level];
    for_each_column(columns, [=](int i) {
      const double cross_velocity = ((southern_u[i - 1] + southern_u[i]) + (northern_u[i - 1] + northern_u[i])) / 4;
      velocity[i] = v.advance_horizontally(i, row_metrics.v_viscosity, cross_velocity * row_metrics.zonal_divergence,
                                           v.centre[i] * (row_metrics.meridional_gradient / kGravity)) -
                    row_metrics.meridional_gradient * (northern_pressure[i] - southern_pressure[i]);
      coriolis[i] =
          select_wet(depth[i], top, row_metrics.v_coriolis * ((south[i - 1] + south[i]) + (north[i - 1] + north[i])));
      lift[i] = (southern_lift[i] + northern_lift[i]) / 2;
    });
  }
  solve_columns(fields, kV, row, columns, forcing);
}

const double* MomentumKernel::compute_depth_mean(RowBuffer& values, const double* depth, ColumnRange columns) {
  double* const mean = mean_[0];
  for_each_column(columns, [=](int i) { mean[i] = 0; });
  for (int level = 0; level < level_count_; ++level) {
    const double* const line = values[level];
    const double thickness = metrics_.get_thickness(level);
    for_each_column(columns, [=](int i) { mean[i] += thickness * line[i]; });
  }
  for_each_column(columns, [=](int i) { mean[i] = divide_or_zero(mean[i], depth[i]); });
  return mean;
}

// Vertical advection, viscosity and bottom drag are implicit, so thin levels do not limit the time step. The Coriolis
// force of the deviations loses its depth mean, so that it does no work.
void MomentumKernel::solve_columns(const StepFields& fields, VolumeField field, int row, ColumnRange columns,
                                   const Slabs& forcing) {
  const bool is_u = field == kU;
  const double* const depth = fields.coefficients.get_line(row, is_u ? kUDepth : kVDepth);
  const double* const stress = fields.coefficients.get_line(row, is_u ? kUStress : kVStress);
  const double* const mean_coriolis = compute_depth_mean(coriolis_, depth, columns);
  const auto get_mixing = [this](int level) {
    return metrics_.get_mixing_weight(level) *
           (metrics_.get_top(level) < kMixedLayerDepth ? kMixedLayerViscosity : kInteriorViscosity);
  };
  for (int level = 0; level < level_count_; ++level) {
    const double top = metrics_.get_top(level);
    const double bottom = metrics_.get_top(level + 1);
    const double inverse_thickness = 1 / (bottom - top);
    const double top_mixing = get_mixing(level);
    const double bottom_mixing = get_mixing(level + 1);
    const double drag = kBottomDragVelocity * metrics_.get_time_step() * inverse_thickness;
    const double stress_weight = level == 0 ? fields.ramp * metrics_.get_time_step() * inverse_thickness : 0;
    const double* const top_lift = lift_[level];
    const double* const bottom_lift = lift_[level + 1];
    const double* const coriolis = coriolis_[level];
    double* const above = solver_.above[level];
    double* const diagonal = solver_.diagonal[level];
    double* const below = solver_.below[level];
    double* const velocity = velocity_[level];
    for_each_column(columns, [=](int i) {
      above[i] = select_wet(depth[i], top, (top_mixing + get_positive_part(-top_lift[i])) * inverse_thickness);
      below[i] = select_wet(depth[i], bottom, (bottom_mixing + get_positive_part(bottom_lift[i])) * inverse_thickness);
      diagonal[i] = 1 + above[i] + below[i] + (drag - select_wet(depth[i], bottom, drag));
      velocity[i] =
          select_wet(depth[i], top, velocity[i] + (coriolis[i] - mean_coriolis[i]) + stress_weight * stress[i]);
    });
  }
  solver_.factorize(columns);
  solver_.solve(columns, velocity_);

  const double* const mean = compute_depth_mean(velocity_, depth, columns);
  for (int level = 0; level < level_count_; ++level) {
    const double* const velocity = velocity_[level];
    const double top = metrics_.get_top(level);
    double* const deviation = fields.next.get_level(row, field, level);
    for_each_column(columns, [=](int i) { deviation[i] = select_wet(depth[i], top, velocity[i] - mean[i]); });
  }
  const double* const root_depth = fields.coefficients.get_line(row, is_u ? kURootDepth : kVRootDepth);
  const double* const scaled_mean = fields.current.get_line(row, is_u ? kScaledU : kScaledV);
  const double substep_count = metrics_.get_substep_count();
  double* const increment = forcing.get_line(row, is_u ? kUForcing : kVForcing);
  for_each_column(columns, [=](int i) { increment[i] = (root_depth[i] * mean[i] - scaled_mean[i]) / substep_count; });
}

}  // namespace floe::ocean
