// What the kernels share. They work on one row at a time, with the loop over its columns innermost. A value that two
// blocks both compute comes from the same expression, so the result does not depend on the layout.
#pragma once

#include <vector>

#include "base/instruction_sets.h"
#include "ocean/baroclinic/block.h"

namespace floe::ocean {

/// The columns from `begin` up to, but excluding, `end`.
struct ColumnRange {
  int begin = 0;
  int end = 0;
};

/// No call of `visit(column)` may read what another writes.
template <typename Visit>
[[gnu::always_inline]] inline void for_each_column(ColumnRange columns, Visit visit) {
#pragma omp simd
  for (int column = columns.begin; column < columns.end; ++column) {
    visit(column);
  }
}

inline double get_positive_part(double value) { return value > 0 ? value : 0; }
inline double divide_or_zero(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }
/// Returns `value` if the level that starts at `top` is wet, and otherwise 0.
inline double select_wet(double depth, double top, double value) { return depth > top ? value : 0; }

/// The density, less that of water of 0 degrees Celsius and 35 g/kg, as a fraction of kWaterDensity.
inline double compute_density_anomaly(double temperature, double salinity) {
  return (0.78 * (salinity - 35) - temperature * (0.07 + 0.0048 * temperature)) * (1 / kWaterDensity);
}

/// Private memory for one value at each column and at each level of one row. Levels -1 and `level_count` exist too. It
/// is initially zero.
class RowBuffer {
 public:
  explicit RowBuffer(const BlockState& shape)
      : stride_(shape.get_stride()), values_(stride_ * (shape.level_count + 2)) {}

  /// Returns the address of column 0.
  double* operator[](int level) { return &values_[(level + 1) * stride_ + kGhostWidth]; }

 private:
  size_t stride_;
  std::vector<double> values_;
};

/// A tridiagonal system in each column: diagonal[k] x[k] - above[k] x[k - 1] - below[k] x[k + 1] = b[k].
class ColumnSolver {
 public:
  explicit ColumnSolver(const BlockState& shape)
      : above(shape), diagonal(shape), below(shape), level_count_(shape.level_count) {}

  /// Overwrites the coefficients with their factors.
  void factorize(ColumnRange columns);
  /// Replaces b by x.
  void solve(ColumnRange columns, RowBuffer& values);

  RowBuffer above;
  RowBuffer diagonal;
  RowBuffer below;

 private:
  int level_count_;
};

/// What one time step of one block reads and writes.
struct StepFields {
  const Slabs& coefficients;
  /// Only the exchange of its ghost cells changes it.
  BlockState current;
  BlockState next;
  /// The fraction of the wind stress and of the density anomaly that acts.
  double ramp = 0;
};

/// The constants of a block that follow from its Discretization.
class BlockMetrics {
 public:
  explicit BlockMetrics(const Block& block);

  /// `row` may be up to kMaxGhostWidth rows outside the block.
  const RowMetrics& get_step_metrics(int row) const { return step_metrics_[row + kMaxGhostWidth]; }
  const RowMetrics& get_substep_metrics(int row) const { return substep_metrics_[row + kMaxGhostWidth]; }
  double get_time_step() const { return discretization_.time_step; }
  int get_substep_count() const { return discretization_.substep_count; }
  /// `level` may be the level count.
  double get_top(int level) const { return interface_depths_[level]; }
  double get_thickness(int level) const { return get_top(level + 1) - get_top(level); }
  /// Returns the time step divided by the distance between the centres of `level` and the one above, or 0 at either
  /// end.
  double get_mixing_weight(int level) const {
    return level == 0 || level == discretization_.level_count
               ? 0
               : 2 * get_time_step() / (get_top(level + 1) - get_top(level - 1));
  }

 private:
  Discretization discretization_;
  std::vector<double> interface_depths_;
  std::vector<RowMetrics> step_metrics_;
  std::vector<RowMetrics> substep_metrics_;
};

/// Returns what the fluxes through the four faces of a cell remove from it in one step of `metrics`.
inline double compute_divergence(const RowMetrics& metrics, double west, double east, double south, double north) {
  return metrics.zonal_divergence * (east - west) +
         (metrics.north_divergence * north - metrics.south_divergence * south);
}

}  // namespace floe::ocean
