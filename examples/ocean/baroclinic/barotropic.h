#pragma once

#include "ocean/baroclinic/columns.h"

namespace floe::ocean {

/// Slabs with private memory, initially zero.
class PrivateSlabs : public Slabs {
 public:
  PrivateSlabs(const Slabs& shape, int lines, int width)
      : Slabs{nullptr, shape.column_count, shape.row_count, lines, width} {
    values_.resize(get_value_count());
    data = values_.data();
  }
  PrivateSlabs(const PrivateSlabs&) = delete;
  PrivateSlabs& operator=(const PrivateSlabs&) = delete;

 private:
  std::vector<double> values_;
};

/// Advances the elevation and the depth-mean flow in substeps that resolve surface waves.
///
/// Its ghost cells are wide, and it advances them too. Each substep makes one more of them invalid, so one exchange
/// serves a *pass* of several substeps. A pass also reads each row from memory only once.
class BarotropicKernel {
 public:
  BarotropicKernel(const BlockMetrics& metrics, const BlockState& shape, const BlockLayout& layout,
                   uint32_t task_index);

  /// For MomentumKernel to write the ForcingLines.
  const Slabs& get_forcing() const { return constants_; }
  /// Writes the SurfaceLines of `fields.next`.
  Result<> advance_surface(const StepFields& fields, HaloExchanger& exchanger);
  /// kScaledU and kScaledV on all faces of the block's cells, averaged so that they explain the change of elevation.
  const Slabs& get_mean_flow() const { return mean_flow_; }

 private:
  void run_pass(int substep_count);
  /// These two cover `margin` ghost cells on each side.
  void advance_elevation(int row, int margin);
  void advance_flow(int row, int margin);

  const BlockMetrics& metrics_;
  /// These two have the SurfaceLines.
  PrivateSlabs surface_;
  PrivateSlabs mean_flow_;
  /// Only kElevation: what drives the flow.
  PrivateSlabs extrapolation_;
  /// The ForcingLines and the roots of the faces' depths, which no substep changes.
  PrivateSlabs constants_;
  /// For `surface_`. That of the first pass includes `constants_`.
  HaloPlan halo_plan_;
  HaloPlan first_halo_plan_;
};

}  // namespace floe::ocean
