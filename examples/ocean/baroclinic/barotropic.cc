#include "ocean/baroclinic/barotropic.h"

#include <algorithm>

#include "ocean/baroclinic/momentum.h"

namespace floe::ocean {
namespace {

/// The flow feels the elevation this many substeps ahead. That damps the fast waves, which a time step would alias.
constexpr double kExtrapolation = 0.2;

}  // namespace

BarotropicKernel::BarotropicKernel(const BlockMetrics& metrics, const BlockState& shape, const BlockLayout& layout,
                                   uint32_t task_index)
    : metrics_(metrics),
      surface_(shape, kSurfaceLineCount),
      mean_flow_(shape, kSurfaceLineCount),
      extrapolation_(shape, 1),
      halo_plan_(layout.make_halo_plan(task_index, surface_)) {}

// The scheme is that of advance_rows in model/kernel.h, in place. The elevation is one row ahead of the flow.
Result<> BarotropicKernel::advance_surface(const StepFields& fields, const Slabs& forcing, HaloExchanger& exchanger) {
  const int row_count = surface_.row_count;
  const size_t slab_length = kSurfaceLineCount * surface_.get_stride();
  for (int row = -kGhostWidth; row < row_count + kGhostWidth; ++row) {
    std::copy_n(fields.current.get_line(row, 0) - kGhostWidth, slab_length, surface_.get_line(row, 0) - kGhostWidth);
  }
  std::fill_n(mean_flow_.data, mean_flow_.get_value_count(), 0.0);
  for (int substep = 0; substep < metrics_.get_substep_count(); ++substep) {
    if (substep > 0) {
      FLOE_RETURN_IF_ERROR(exchanger.exchange_halos(halo_plan_));
    }
    for (int row = -1; row <= row_count; ++row) {
      advance_elevation(fields.coefficients, row);
      advance_flow(fields.coefficients, forcing, row);
    }
  }
  for (int row = 0; row < row_count; ++row) {
    for (const SurfaceLine line : {kElevation, kScaledU, kScaledV}) {
      std::copy_n(surface_.get_line(row, line), surface_.column_count, fields.next.get_line(row, line));
    }
  }
  return Ok{};
}

void BarotropicKernel::advance_elevation(const Slabs& coefficients, int row) {
  const RowMetrics row_metrics = metrics_.get_substep_metrics(row);
  const double weight = 1.0 / metrics_.get_substep_count();
  const double* const u_root = coefficients.get_line(row, kURootDepth);
  const double* const v_root = coefficients.get_line(row, kVRootDepth);
  const double* const southern_root = coefficients.get_line(row - 1, kVRootDepth);
  const double* const u = surface_.get_line(row, kScaledU);
  const double* const v = surface_.get_line(row, kScaledV);
  const double* const southern_v = surface_.get_line(row - 1, kScaledV);
  double* const elevation = surface_.get_line(row, kElevation);
  double* const extrapolation = extrapolation_.get_line(row, kElevation);
  double* const mean_u = mean_flow_.get_line(row, kScaledU);
  double* const mean_v = mean_flow_.get_line(row, kScaledV);
  for_each_column({-1, surface_.column_count + 1}, [=](int i) {
    const double decrease = compute_divergence(row_metrics, u_root[i - 1] * u[i - 1], u_root[i] * u[i],
                                               southern_root[i] * southern_v[i], v_root[i] * v[i]);
    elevation[i] -= decrease;
    extrapolation[i] = elevation[i] - kExtrapolation * decrease;
    mean_u[i] += weight * u[i];
    mean_v[i] += weight * v[i];
  });
}

// Advances u of `row`, and then v of the row to its south.
void BarotropicKernel::advance_flow(const Slabs& coefficients, const Slabs& forcing, int row) {
  const RowMetrics u_metrics = metrics_.get_substep_metrics(row);
  const double* const elevation = extrapolation_.get_line(row, kElevation);
  const double* const u_root = coefficients.get_line(row, kURootDepth);
  const double* const u_forcing = forcing.get_line(row, kUForcing);
  const double* const northern_v = surface_.get_line(row, kScaledV);
  double* const u = surface_.get_line(row, kScaledU);
  double* const v = surface_.get_line(row - 1, kScaledV);
  for_each_column({-1, surface_.column_count}, [=](int i) {
    const double coriolis = u_metrics.u_south_coriolis * (v[i] + v[i + 1]) +
                            u_metrics.u_north_coriolis * (northern_v[i] + northern_v[i + 1]);
    const double gradient = u_metrics.zonal_gradient * u_root[i] * (elevation[i + 1] - elevation[i]);
    u[i] = select_wet(u_root[i], 0, u[i] + u_forcing[i] + coriolis - gradient);
  });
  if (row < 0) {
    return;
  }
  const RowMetrics v_metrics = metrics_.get_substep_metrics(row - 1);
  const double* const southern_elevation = extrapolation_.get_line(row - 1, kElevation);
  const double* const v_root = coefficients.get_line(row - 1, kVRootDepth);
  const double* const v_forcing = forcing.get_line(row - 1, kVForcing);
  const double* const southern_u = surface_.get_line(row - 1, kScaledU);
  for_each_column({0, surface_.column_count}, [=](int i) {
    const double coriolis = v_metrics.v_coriolis * ((southern_u[i - 1] + southern_u[i]) + (u[i - 1] + u[i]));
    const double gradient = v_metrics.meridional_gradient * v_root[i] * (elevation[i] - southern_elevation[i]);
    v[i] = select_wet(v_root[i], 0, v[i] + v_forcing[i] + coriolis - gradient);
  });
}

}  // namespace floe::ocean
