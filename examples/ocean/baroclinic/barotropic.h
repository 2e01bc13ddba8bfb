#pragma once

#include "ocean/baroclinic/columns.h"

namespace floe::ocean {

/// Slabs with private memory, initially zero.
class PrivateSlabs : public Slabs {
 public:
  PrivateSlabs(const Slabs& shape, int lines) : Slabs{nullptr, shape.column_count, shape.row_count, lines} {
    values_.resize(get_value_count());
    data = values_.data();
  }
  PrivateSlabs(const PrivateSlabs&) = delete;
  PrivateSlabs& operator=(const PrivateSlabs&) = delete;

 private:
  std::vector<double> values_;
};

/// Advances the elevation and the depth-mean flow in substeps that resolve surface waves.
class BarotropicKernel {
 public:
  BarotropicKernel(const BlockMetrics& metrics, const BlockState& shape, const BlockLayout& layout,
                   uint32_t task_index);

  /// Writes the SurfaceLines of `fields.next`. It exchanges halos between substeps.
  Result<> advance_surface(const StepFields& fields, const Slabs& forcing, HaloExchanger& exchanger);
  /// kScaledU and kScaledV on all faces of the block's cells, averaged so that they explain the change of elevation.
  const Slabs& get_mean_flow() const { return mean_flow_; }

 private:
  void advance_elevation(const Slabs& coefficients, int row);
  void advance_flow(const Slabs& coefficients, const Slabs& forcing, int row);

  const BlockMetrics& metrics_;
  /// These three have the SurfaceLines.
  PrivateSlabs surface_;
  PrivateSlabs mean_flow_;
  /// Only kElevation: what drives the flow.
  PrivateSlabs extrapolation_;
  HaloPlan halo_plan_;
};

}  // namespace floe::ocean
