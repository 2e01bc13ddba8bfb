#pragma once

#include <array>

#include "ocean/baroclinic/columns.h"

namespace floe::ocean {

/// Advances temperature and salinity in flux form. All levels of a column stretch with its elevation, by the same
/// factor. So the total of each tracer is conserved, and a uniform one stays uniform.
class TracerKernel {
 public:
  TracerKernel(const BlockMetrics& metrics, const BlockState& shape);

  /// `fields.next` has the new SurfaceLines and the velocities' deviations. This writes its tracers, and adds the depth
  /// means to its velocities.
  void advance_tracers(const StepFields& fields, const Slabs& mean_flow);

 private:
  /// What crosses a row of faces, for each unit of their area.
  struct FaceFluxes {
    explicit FaceFluxes(const BlockState& shape) : velocity(shape), tracers{RowBuffer(shape), RowBuffer(shape)} {}

    RowBuffer velocity;
    std::array<RowBuffer, 2> tracers;
  };

  /// `field` is kU for the eastern faces of `row`, or kV for its northern ones.
  void compute_fluxes(const StepFields& fields, const Slabs& mean_flow, VolumeField field, int row, FaceFluxes& output);
  void prepare_solver(const StepFields& fields, int row);
  void advance_row(const StepFields& fields, int row);
  void add_depth_mean(const StepFields& fields, VolumeField field, int row);

  const BlockMetrics& metrics_;
  int level_count_;
  FaceFluxes eastern_;
  FaceFluxes northern_;
  FaceFluxes southern_;
  /// The volume, for each unit of area, that crosses the top of a level in each direction in one step.
  RowBuffer upward_;
  RowBuffer downward_;
  RowBuffer values_;
  /// Lines with one value for each column.
  RowBuffer scratch_;
  ColumnSolver solver_;
};

}  // namespace floe::ocean
