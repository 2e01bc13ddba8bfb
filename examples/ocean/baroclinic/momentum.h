#pragma once

#include "ocean/baroclinic/columns.h"

namespace floe::ocean {

/// The lines of the forcing that MomentumKernel passes to BarotropicKernel: what each substep adds to the scaled
/// velocities.
enum ForcingLine : uint8_t { kUForcing, kVForcing, kForcingLineCount };

/// Advances the velocities by everything but the gradient of the elevation and the rotation of the depth-mean flow.
class MomentumKernel {
 public:
  MomentumKernel(const BlockMetrics& metrics, const BlockState& shape);

  /// Writes the deviations of u and v from their depth means to `fields.next`, and the change of those means to
  /// `forcing`. That covers all faces of the block's cells, and u on the ghost rows next to them.
  void advance_momentum(const StepFields& fields, const Slabs& forcing);

 private:
  /// What is needed of a row of cells by the faces on both sides of it.
  struct RowDiagnostics {
    explicit RowDiagnostics(const BlockState& shape) : pressure(shape), lift(shape), v_deviation(shape) {}

    /// Of the density anomaly, as a height of water.
    RowBuffer pressure;
    /// How far water rises through the top of the level in one step.
    RowBuffer lift;
    RowBuffer v_deviation;
  };

  void diagnose_row(const StepFields& fields, int row, RowDiagnostics& output) const;
  void diagnose_v_deviation(const StepFields& fields, int row, RowBuffer& output) const;
  void advance_u(const StepFields& fields, int row, const Slabs& forcing);
  void advance_v(const StepFields& fields, int row, const Slabs& forcing);
  /// Completes `field` from `velocity_`, `coriolis_` and `lift_`, by the terms that couple the levels.
  void solve_columns(const StepFields& fields, VolumeField field, int row, ColumnRange columns, const Slabs& forcing);
  /// Returns the depth mean of `values`, which are zero where they are not wet. It is valid until the next call.
  const double* compute_depth_mean(RowBuffer& values, const double* depth, ColumnRange columns);

  const BlockMetrics& metrics_;
  int level_count_;
  /// Of the row whose u is advanced, and of the one to its south.
  RowDiagnostics row_;
  RowDiagnostics southern_row_;
  // At the faces that are advanced.
  RowBuffer velocity_;
  RowBuffer coriolis_;
  RowBuffer lift_;
  RowBuffer mean_;
  ColumnSolver solver_;
};

}  // namespace floe::ocean
