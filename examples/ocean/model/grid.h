#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numbers>

namespace floe::ocean {

inline constexpr double kEarthRadius = 6.371e6;     ///< m
inline constexpr double kRotationRate = 7.2921e-5;  ///< rad/s
inline constexpr double kGravity = 9.81;            ///< m/s^2
inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;
inline constexpr double kMetresPerDegree = kEarthRadius * kRadiansPerDegree;

/// A uniform longitude-latitude grid of cells, in degrees. Columns run eastward and rows northward. The northern and
/// southern edges are walls, and so are the other two unless the grid is periodic.
struct Grid {
  int column_count = 0;
  int row_count = 0;
  double first_longitude = 0;  ///< Of the centre of column 0.
  double first_latitude = 0;   ///< Of the centre of row 0.
  double longitude_spacing = 0;
  double latitude_spacing = 0;
  bool is_periodic = false;

  /// An integer `column` or `row` is a cell centre; add 0.5 for the cell's eastern or northern face.
  double get_longitude(double column) const { return first_longitude + column * longitude_spacing; }
  double get_latitude(double row) const { return first_latitude + row * latitude_spacing; }

  size_t get_cell_count() const { return static_cast<size_t>(column_count) * row_count; }
  size_t get_cell_index(int column, int row) const { return static_cast<size_t>(row) * column_count + column; }

  bool operator==(const Grid&) const = default;
};

/// Divides each cell into `factor` by `factor` cells.
inline Grid refine_grid(Grid grid, int factor) {
  grid.column_count *= factor;
  grid.row_count *= factor;
  grid.longitude_spacing /= factor;
  grid.latitude_spacing /= factor;
  grid.first_longitude = grid.get_longitude((1 - factor) / 2.0);
  grid.first_latitude = grid.get_latitude((1 - factor) / 2.0);
  return grid;
}

/// The rows from `begin` up to, but excluding, `end`.
struct RowRange {
  int begin = 0;
  int end = 0;
};

/// The rows of one task. Every row costs the same, since the kernel masks land instead of skipping it, so band sizes
/// differ by at most one row. With more tasks than rows, the last bands are empty, so adjacent rows always belong to
/// adjacent tasks.
inline RowRange get_band(const Grid& grid, uint32_t task_index, uint32_t task_count) {
  const int64_t band_count = std::min<int64_t>(task_count, grid.row_count);
  const auto get_boundary = [&](int64_t index) {
    return static_cast<int>(std::min(index, band_count) * grid.row_count / band_count);
  };
  return {get_boundary(task_index), get_boundary(int64_t{task_index} + 1)};
}

}  // namespace floe::ocean
