#include "ocean/model/kernel.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace floe::ocean {
namespace {

/// The wind rises smoothly over this time, in seconds. A sudden start would fill the basins with gravity waves.
constexpr double kWindRampDuration = 3 * 86400;

/// A row's new elevation, and its new u before viscosity. Both depend only on that row and the one to its south, so a
/// band can compute them for its northern halo row, which saves a second barrier in each step.
struct PredictedRow {
  double* elevation;
  double* u;
};

/// One field of the old time level in three adjacent rows.
struct Stencil {
  const double* south;
  const double* centre;
  const double* north;

  double get_viscous_increment(const ViscosityWeights& weights, int column) const {
    return weights.zonal * (centre[column - 1] + centre[column + 1] - 2 * centre[column]) +
           weights.south * (south[column] - centre[column]) + weights.north * (north[column] - centre[column]);
  }
};

double get_wind_factor(double time) {
  const double fraction = std::min(time / kWindRampDuration, 1.0);
  return fraction * fraction * (3 - 2 * fraction);
}

/// One time step. Each loop's output is a `__restrict` parameter, which lets the compiler vectorize the loop.
class TimeStep {
 public:
  TimeStep(const ModelView& model, uint64_t step_count, double wind_factor)
      : model_(model),
        column_count_(model.get_grid().column_count),
        step_count_(step_count),
        wind_factor_(wind_factor) {}

  void predict_row(int row, PredictedRow output) const {
    compute_elevation(row, output.elevation);
    fill_ghost_columns(output.elevation);
    predict_u(row, output.elevation, output.u);
    fill_ghost_columns(output.u);
  }

  void complete_row(int row, PredictedRow centre, PredictedRow north) const {
    const StateRow output = model_.get_state_row(step_count_ + 1, row);
    std::copy_n(centre.elevation - 1, column_count_ + 2, output.elevation - 1);
    compute_u(row, centre.u, output.u);
    fill_ghost_columns(output.u);
    compute_v(row, centre, north, output.v);
    fill_ghost_columns(output.v);
  }

 private:
  StateRow get_old_row(int row) const { return model_.get_state_row(step_count_, row); }

  void fill_ghost_columns(double* field) const {
    field[-1] = field[column_count_ - 1];
    field[column_count_] = field[0];
  }

  void compute_elevation(int row, double* __restrict output) const {
    const StateRow old = get_old_row(row);
    const double* south_v = get_old_row(row - 1).v;
    const CoefficientRow coefficients = model_.get_coefficient_row(row);
    const float* u_root_depth = coefficients.u.root_depth;
    const float* v_root_depth = coefficients.v.root_depth;
    const float* south_root_depth = model_.get_coefficient_row(row - 1).v.root_depth;
    const RowMetrics metrics = *coefficients.metrics;
    for (int i = 0; i < column_count_; ++i) {
      output[i] = old.elevation[i] -
                  metrics.zonal_divergence * (u_root_depth[i] * old.u[i] - u_root_depth[i - 1] * old.u[i - 1]) -
                  metrics.north_divergence * (v_root_depth[i] * old.v[i]) +
                  metrics.south_divergence * (south_root_depth[i] * south_v[i]);
    }
  }

  void predict_u(int row, const double* elevation, double* __restrict output) const {
    const StateRow old = get_old_row(row);
    const double* south_v = get_old_row(row - 1).v;
    const CoefficientRow coefficients = model_.get_coefficient_row(row);
    const FaceCoefficients face = coefficients.u;
    const RowMetrics metrics = *coefficients.metrics;
    for (int i = 0; i < column_count_; ++i) {
      const double pressure = metrics.zonal_gradient * face.root_depth[i] * (elevation[i] - elevation[i + 1]);
      const double coriolis = metrics.u_north_coriolis * (old.v[i] + old.v[i + 1]) +
                              metrics.u_south_coriolis * (south_v[i] + south_v[i + 1]);
      output[i] = face.drag_factor[i] * (old.u[i] + pressure + coriolis + wind_factor_ * face.wind_increment[i]);
    }
  }

  void compute_u(int row, const double* predicted_u, double* __restrict output) const {
    const Stencil old{get_old_row(row - 1).u, get_old_row(row).u, get_old_row(row + 1).u};
    const CoefficientRow coefficients = model_.get_coefficient_row(row);
    const ViscosityWeights weights = coefficients.metrics->u_viscosity;
    for (int i = 0; i < column_count_; ++i) {
      output[i] = predicted_u[i] + coefficients.u.drag_factor[i] * old.get_viscous_increment(weights, i);
    }
  }

  void compute_v(int row, PredictedRow centre, PredictedRow north, double* __restrict output) const {
    const Stencil old{get_old_row(row - 1).v, get_old_row(row).v, get_old_row(row + 1).v};
    const CoefficientRow coefficients = model_.get_coefficient_row(row);
    const FaceCoefficients face = coefficients.v;
    const RowMetrics metrics = *coefficients.metrics;
    for (int i = 0; i < column_count_; ++i) {
      const double pressure =
          metrics.meridional_gradient * face.root_depth[i] * (centre.elevation[i] - north.elevation[i]);
      const double coriolis = metrics.v_coriolis * (centre.u[i - 1] + centre.u[i] + north.u[i - 1] + north.u[i]);
      output[i] = face.drag_factor[i] * (old.centre[i] + pressure + coriolis + wind_factor_ * face.wind_increment[i] +
                                         old.get_viscous_increment(metrics.v_viscosity, i));
    }
  }

  const ModelView& model_;
  int column_count_;
  uint64_t step_count_;
  double wind_factor_;
};

}  // namespace

// The loader picks the version that the processor supports. Both do the same operations on each element.
#if defined(__x86_64__) && !defined(__clang__)
[[gnu::target_clones("avx2", "default"), gnu::flatten]]
#endif
void advance_rows(const ModelView& model, RowRange rows, uint64_t step_count, double time_step) {
  if (rows.begin == rows.end) {
    return;
  }
  const size_t stride = model.get_grid().column_count + 2;
  std::vector<double> scratch(4 * stride);
  PredictedRow centre{&scratch[1], &scratch[stride + 1]};
  PredictedRow north{&scratch[2 * stride + 1], &scratch[3 * stride + 1]};

  const TimeStep step(model, step_count, get_wind_factor(static_cast<double>(step_count) * time_step));
  step.predict_row(rows.begin, centre);
  for (int row = rows.begin; row < rows.end; ++row) {
    step.predict_row(row + 1, north);
    step.complete_row(row, centre, north);
    std::swap(centre, north);
  }
}

}  // namespace floe::ocean
