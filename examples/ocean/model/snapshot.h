#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "ocean/model/model_view.h"

namespace floe::ocean {

/// The three-dimensional fields at every `spacing`-th column and row of a Snapshot's grid. They are zero below the
/// floor.
struct VolumeSnapshot {
  int spacing = 1;
  int column_count = 0;
  int row_count = 0;
  std::vector<double> interface_depths;  ///< The top of each level and the bottom of the last, in m.
  std::vector<double> u;                 ///< m/s
  std::vector<double> v;                 ///< m/s
  std::vector<double> temperature;       ///< Degrees Celsius
  std::vector<double> salinity;          ///< g/kg

  size_t get_value_index(int column, int row, int level) const {
    return (static_cast<size_t>(level) * row_count + row) * column_count + column;
  }
};

/// A private copy of the ocean at one time, in physical units. Arrays are indexed by Grid::get_cell_index.
struct Snapshot {
  Grid grid;
  uint64_t step_count = 0;
  double time_step = 0;                ///< s
  std::vector<double> depth;           ///< At cell centres, in m. Zero on land.
  std::vector<double> elevation;       ///< At cell centres, in m.
  std::vector<double> u;               ///< On eastern faces, in m/s.
  std::vector<double> v;               ///< On northern faces, in m/s.
  std::vector<double> streamfunction;  ///< Of the volume transport, at north-eastern corners, in m^3/s.
  /// Of the three-dimensional model, whose `u` and `v` above are depth means.
  std::optional<VolumeSnapshot> volume;

  double get_time() const { return static_cast<double>(step_count) * time_step; }
};

/// Copies the state after `step_count` steps. The streamfunction is zero on the southern wall, and the flow is
/// clockwise around its maxima.
Snapshot take_snapshot(const ModelView& model, uint64_t step_count, double time_step);

/// These two take a snapshot row by row. The second returns whether more rows remain.
Snapshot make_empty_snapshot(const Grid& grid, uint64_t step_count, double time_step);
bool append_next_row(const ModelView& model, Snapshot& snapshot);

/// Fails if a value of `fields`, the state after `step_count` steps, is infinite or NaN.
Result<> check_finite(std::initializer_list<std::span<const double>> fields, uint64_t step_count);

/// Returns the SHA-256, in hexadecimal, of the bytes of `elevation`, `u` and `v`, in that order.
std::string compute_digest(const Snapshot& snapshot);

}  // namespace floe::ocean
