#include "ocean/baroclinic/barotropic.h"

#include <algorithm>

#include "ocean/baroclinic/momentum.h"

namespace floe::ocean {
namespace {

/// The flow feels the elevation this many substeps ahead. That damps the fast waves, which a time step would alias.
constexpr double kExtrapolation = 0.2;

enum RootLine : uint8_t { kURoot = kForcingLineCount, kVRoot, kConstantLineCount };

/// Returns the least width that needs no more passes than the greatest.
int choose_ghost_width(const BlockLayout& layout, int substep_count) {
  const int max_pass_length = std::min(layout.get_max_ghost_width(), kMaxGhostWidth) - 1;
  const int pass_count = (substep_count + max_pass_length - 1) / max_pass_length;
  return (substep_count + pass_count - 1) / pass_count + 1;
}

}  // namespace

BarotropicKernel::BarotropicKernel(const BlockMetrics& metrics, const BlockState& shape, const BlockLayout& layout,
                                   uint32_t task_index)
    : metrics_(metrics),
      surface_(shape, kSurfaceLineCount, choose_ghost_width(layout, metrics.get_substep_count())),
      mean_flow_(shape, kSurfaceLineCount, surface_.ghost_width),
      extrapolation_(shape, 1, surface_.ghost_width),
      constants_(shape, kConstantLineCount, surface_.ghost_width),
      halo_plan_(layout.make_halo_plan(task_index, surface_)),
      first_halo_plan_(layout.make_halo_plan(task_index, constants_)) {
  std::ranges::copy(halo_plan_.sends, std::back_inserter(first_halo_plan_.sends));
  std::ranges::copy(halo_plan_.receives, std::back_inserter(first_halo_plan_.receives));
}

Result<> BarotropicKernel::advance_surface(const StepFields& fields, HaloExchanger& exchanger) {
  const int column_count = surface_.column_count;
  for (int row = 0; row < surface_.row_count; ++row) {
    for (const SurfaceLine line : {kElevation, kScaledU, kScaledV}) {
      std::copy_n(fields.current.get_line(row, line), column_count, surface_.get_line(row, line));
    }
    std::copy_n(fields.coefficients.get_line(row, kURootDepth), column_count, constants_.get_line(row, kURoot));
    std::copy_n(fields.coefficients.get_line(row, kVRootDepth), column_count, constants_.get_line(row, kVRoot));
  }
  std::fill_n(mean_flow_.data, mean_flow_.get_value_count(), 0.0);
  const int pass_length = surface_.ghost_width - 1;
  for (int substep = 0; substep < metrics_.get_substep_count(); substep += pass_length) {
    FLOE_RETURN_IF_ERROR(exchanger.exchange_halos(substep == 0 ? first_halo_plan_ : halo_plan_));
    run_pass(std::min(pass_length, metrics_.get_substep_count() - substep));
  }
  for (int row = 0; row < surface_.row_count; ++row) {
    for (const SurfaceLine line : {kElevation, kScaledU, kScaledV}) {
      std::copy_n(surface_.get_line(row, line), column_count, fields.next.get_line(row, line));
    }
  }
  return Ok{};
}

// The scheme is that of advance_rows in model/kernel.h, in place. The elevation is one row ahead of the flow, and each
// substep is one row ahead of the next.
FLOE_FOR_EACH_INSTRUCTION_SET void BarotropicKernel::run_pass(int substep_count) {
  for (int first_row = -substep_count; first_row < surface_.row_count + substep_count; ++first_row) {
    for (int substep = 0; substep < substep_count; ++substep) {
      const int row = first_row - substep;
      if (const int margin = substep_count - substep; row >= -margin) {
        advance_elevation(row, margin);
        advance_flow(row, margin);
      }
    }
  }
}

void BarotropicKernel::advance_elevation(int row, int margin) {
  const RowMetrics row_metrics = metrics_.get_substep_metrics(row);
  const double weight = 1.0 / metrics_.get_substep_count();
  const double* const u_root = constants_.get_line(row, kURoot);
  const double* const v_root = constants_.get_line(row, kVRoot);
  const double* const southern_root = constants_.get_line(row - 1, kVRoot);
  const double* const u = surface_.get_line(row, kScaledU);
  const double* const v = surface_.get_line(row, kScaledV);
  const double* const southern_v = surface_.get_line(row - 1, kScaledV);
  double* const elevation = surface_.get_line(row, kElevation);
  double* const extrapolation = extrapolation_.get_line(row, kElevation);
  double* const mean_u = mean_flow_.get_line(row, kScaledU);
  double* const mean_v = mean_flow_.get_line(row, kScaledV);
  for_each_column({-margin, surface_.column_count + margin}, [=](int i) {
    const double decrease = compute_divergence(row_metrics, u_root[i - 1] * u[i - 1], u_root[i] * u[i],
                                               southern_root[i] * southern_v[i], v_root[i] * v[i]);
    elevation[i] -= decrease;
    extrapolation[i] = elevation[i] - kExtrapolation * decrease;
    mean_u[i] += weight * u[i];
    mean_v[i] += weight * v[i];
  });
}

// Advances u of `row`, and then v of the row to its south.
void BarotropicKernel::advance_flow(int row, int margin) {
  const RowMetrics u_metrics = metrics_.get_substep_metrics(row);
  const double* const elevation = extrapolation_.get_line(row, kElevation);
  const double* const u_root = constants_.get_line(row, kURoot);
  const double* const u_forcing = constants_.get_line(row, kUForcing);
  const double* const northern_v = surface_.get_line(row, kScaledV);
  double* const u = surface_.get_line(row, kScaledU);
  double* const v = surface_.get_line(row - 1, kScaledV);
  for_each_column({-margin, surface_.column_count + margin - 1}, [=](int i) {
    const double coriolis = u_metrics.u_south_coriolis * (v[i] + v[i + 1]) +
                            u_metrics.u_north_coriolis * (northern_v[i] + northern_v[i + 1]);
    const double gradient = u_metrics.zonal_gradient * u_root[i] * (elevation[i + 1] - elevation[i]);
    u[i] = select_wet(u_root[i], 0, u[i] + u_forcing[i] + coriolis - gradient);
  });
  if (row == -margin) {
    return;
  }
  const RowMetrics v_metrics = metrics_.get_substep_metrics(row - 1);
  const double* const southern_elevation = extrapolation_.get_line(row - 1, kElevation);
  const double* const v_root = constants_.get_line(row - 1, kVRoot);
  const double* const v_forcing = constants_.get_line(row - 1, kVForcing);
  const double* const southern_u = surface_.get_line(row - 1, kScaledU);
  for_each_column({1 - margin, surface_.column_count + margin - 1}, [=](int i) {
    const double coriolis = v_metrics.v_coriolis * ((southern_u[i - 1] + southern_u[i]) + (u[i - 1] + u[i]));
    const double gradient = v_metrics.meridional_gradient * v_root[i] * (elevation[i] - southern_elevation[i]);
    v[i] = select_wet(v_root[i], 0, v[i] + v_forcing[i] + coriolis - gradient);
  });
}

}  // namespace floe::ocean
