#include "ocean/baroclinic/tracers.h"

#include <utility>

namespace floe::ocean {
namespace {

/// The vertical diffusivities, in m^2/s. The second applies where denser water lies above lighter water.
constexpr double kDiffusivity = 3e-5;
constexpr double kConvectiveDiffusivity = 1;
constexpr std::array kTracers{kTemperature, kSalinity};

/// The lines of `scratch_`, which has levels -1 to 1 at least.
enum ScratchLine : int8_t { kOldStretch = -1, kNewStretch, kRunningValue };

/// Returns the one of smaller magnitude if both have one sign, and otherwise 0.
double limit_slope(double first, double second) {
  const double min = first < second ? first : second;
  const double max = first < second ? second : first;
  return get_positive_part(min) - get_positive_part(-max);
}

}  // namespace

TracerKernel::TracerKernel(const BlockMetrics& metrics, const BlockState& shape)
    : metrics_(metrics),
      level_count_(shape.level_count),
      eastern_(shape),
      northern_(shape),
      southern_(shape),
      upward_(shape),
      downward_(shape),
      values_(shape),
      scratch_(shape),
      solver_(shape) {}

FLOE_FOR_EACH_INSTRUCTION_SET void TracerKernel::advance_tracers(const StepFields& fields, const Slabs& mean_flow) {
  compute_fluxes(fields, mean_flow, kV, -1, northern_);
  for (int row = 0; row < fields.current.row_count; ++row) {
    std::swap(northern_, southern_);
    compute_fluxes(fields, mean_flow, kU, row, eastern_);
    compute_fluxes(fields, mean_flow, kV, row, northern_);
    prepare_solver(fields, row);
    advance_row(fields, row);
    add_depth_mean(fields, kU, row);
    add_depth_mean(fields, kV, row);
  }
}

// A face takes the value of the upwind cell's linear profile, whose slope is limited so that it makes no new extreme.
void TracerKernel::compute_fluxes(const StepFields& fields, const Slabs& mean_flow, VolumeField field, int row,
                                  FaceFluxes& output) {
  const bool is_u = field == kU;
  const ColumnRange columns{is_u ? -1 : 0, fields.current.column_count};
  // The distances between adjacent cells in the direction of the flow.
  const auto get_offset = [is_u](const Slabs& slabs) { return is_u ? 1 : slabs.get_line(1, 0) - slabs.get_line(0, 0); };
  const ptrdiff_t offset = get_offset(fields.current);
  const ptrdiff_t depth_offset = get_offset(fields.coefficients);
  const double* const depth = fields.coefficients.get_line(row, is_u ? kUDepth : kVDepth);
  const double* const root_depth = fields.coefficients.get_line(row, is_u ? kURootDepth : kVRootDepth);
  const double* const scaled_mean = mean_flow.get_line(row, is_u ? kScaledU : kScaledV);
  double* const mean = scratch_[kRunningValue];
  for_each_column(columns, [=](int i) { mean[i] = divide_or_zero(scaled_mean[i], root_depth[i]); });
  for (int level = 0; level < level_count_; ++level) {
    const double top = metrics_.get_top(level);
    const double* const deviation = fields.next.get_level(row, field, level);
    double* const velocity = output.velocity[level];
    for_each_column(columns, [=](int i) { velocity[i] = select_wet(depth[i], top, deviation[i] + mean[i]); });
    for (size_t index = 0; index < kTracers.size(); ++index) {
      const double* const tracer = fields.current.get_level(row, kTracers[index], level);
      double* const flux = output.tracers[index][level];
      for_each_column(columns, [=](int i) {
        const double near = tracer[i];
        const double far = tracer[i + offset];
        const double near_slope =
            limit_slope(select_wet(depth[i - depth_offset], top, near - tracer[i - offset]), far - near);
        const double far_slope =
            limit_slope(select_wet(depth[i + depth_offset], top, tracer[i + 2 * offset] - far), far - near);
        flux[i] = velocity[i] * (velocity[i] > 0 ? near + near_slope / 2 : far - far_slope / 2);
      });
    }
  }
}

// Vertical advection and diffusion are implicit. The vertical flow is what the continuity of each level requires.
void TracerKernel::prepare_solver(const StepFields& fields, int row) {
  const BlockState& state = fields.current;
  const ColumnRange columns{0, state.column_count};
  const RowMetrics row_metrics = metrics_.get_step_metrics(row);
  const double* const depth = fields.coefficients.get_line(row, kDepth);
  const double* const old_elevation = state.get_line(row, kElevation);
  const double* const new_elevation = fields.next.get_line(row, kElevation);
  double* const old_stretch = scratch_[kOldStretch];
  double* const new_stretch = scratch_[kNewStretch];
  double* const lift = scratch_[kRunningValue];
  for_each_column(columns, [=](int i) {
    old_stretch[i] = 1 + divide_or_zero(old_elevation[i], depth[i]);
    new_stretch[i] = 1 + divide_or_zero(new_elevation[i], depth[i]);
    lift[i] = 0;
  });
  for (int level = level_count_ - 1; level > 0; --level) {
    const double top = metrics_.get_top(level);
    const double thickness = metrics_.get_thickness(level);
    const double mixing_weight = metrics_.get_mixing_weight(level);
    const double* const u = eastern_.velocity[level];
    const double* const southern_v = southern_.velocity[level];
    const double* const v = northern_.velocity[level];
    const double* const temperature = state.get_level(row, kTemperature, level);
    const double* const salinity = state.get_level(row, kSalinity, level);
    const double* const upper_temperature = state.get_level(row, kTemperature, level - 1);
    const double* const upper_salinity = state.get_level(row, kSalinity, level - 1);
    double* const upward = upward_[level];
    double* const downward = downward_[level];
    for_each_column(columns, [=](int i) {
      const double loss =
          compute_divergence(row_metrics, u[i - 1], u[i], southern_v[i], v[i]) + (new_stretch[i] - old_stretch[i]);
      lift[i] -= select_wet(depth[i], top, thickness * loss);
      const bool is_unstable = compute_density_anomaly(upper_temperature[i], upper_salinity[i]) >
                               compute_density_anomaly(temperature[i], salinity[i]);
      const double mixing =
          select_wet(depth[i], top, mixing_weight * (is_unstable ? kConvectiveDiffusivity : kDiffusivity));
      upward[i] = mixing + get_positive_part(lift[i]);
      downward[i] = mixing + get_positive_part(-lift[i]);
    });
  }
  for (int level = 0; level < level_count_; ++level) {
    const double thickness = metrics_.get_thickness(level);
    const double* const top_outflow = upward_[level];
    const double* const top_inflow = downward_[level];
    const double* const bottom_inflow = upward_[level + 1];
    const double* const bottom_outflow = downward_[level + 1];
    double* const above = solver_.above[level];
    double* const diagonal = solver_.diagonal[level];
    double* const below = solver_.below[level];
    for_each_column(columns, [=](int i) {
      above[i] = top_inflow[i];
      diagonal[i] = thickness * new_stretch[i] + top_outflow[i] + bottom_outflow[i];
      below[i] = bottom_inflow[i];
    });
  }
  solver_.factorize(columns);
}

void TracerKernel::advance_row(const StepFields& fields, int row) {
  const ColumnRange columns{0, fields.current.column_count};
  const RowMetrics row_metrics = metrics_.get_step_metrics(row);
  const double* const depth = fields.coefficients.get_line(row, kDepth);
  const double* const old_stretch = scratch_[kOldStretch];
  for (size_t index = 0; index < kTracers.size(); ++index) {
    for (int level = 0; level < level_count_; ++level) {
      const double thickness = metrics_.get_thickness(level);
      const double* const tracer = fields.current.get_level(row, kTracers[index], level);
      const double* const east = eastern_.tracers[index][level];
      const double* const south = southern_.tracers[index][level];
      const double* const north = northern_.tracers[index][level];
      double* const content = values_[level];
      for_each_column(columns, [=](int i) {
        content[i] = thickness * (old_stretch[i] * tracer[i] -
                                  compute_divergence(row_metrics, east[i - 1], east[i], south[i], north[i]));
      });
    }
    solver_.solve(columns, values_);
    for (int level = 0; level < level_count_; ++level) {
      const double top = metrics_.get_top(level);
      const double* const value = values_[level];
      double* const tracer = fields.next.get_level(row, kTracers[index], level);
      for_each_column(columns, [=](int i) { tracer[i] = select_wet(depth[i], top, value[i]); });
    }
  }
}

void TracerKernel::add_depth_mean(const StepFields& fields, VolumeField field, int row) {
  const bool is_u = field == kU;
  const ColumnRange columns{0, fields.current.column_count};
  const double* const depth = fields.coefficients.get_line(row, is_u ? kUDepth : kVDepth);
  const double* const root_depth = fields.coefficients.get_line(row, is_u ? kURootDepth : kVRootDepth);
  const double* const scaled_mean = fields.next.get_line(row, is_u ? kScaledU : kScaledV);
  double* const mean = scratch_[kRunningValue];
  for_each_column(columns, [=](int i) { mean[i] = divide_or_zero(scaled_mean[i], root_depth[i]); });
  for (int level = 0; level < level_count_; ++level) {
    const double top = metrics_.get_top(level);
    double* const velocity = fields.next.get_level(row, field, level);
    for_each_column(columns, [=](int i) { velocity[i] = select_wet(depth[i], top, velocity[i] + mean[i]); });
  }
}

}  // namespace floe::ocean
