#pragma once

#include <cstddef>

namespace floe::ocean {

/// The cells around a block that hold copies of its neighbours' cells. Beyond a wall they stay zero.
inline constexpr int kGhostWidth = 2;
/// That of the barotropic fields, which need one cell for each substep between two exchanges, and one more.
inline constexpr int kMaxGhostWidth = 16;

/// Addresses fields of a block in memory that it does not own. A *line* is one row of one level of one field, with its
/// ghost columns. The *slab* of a row has all of its lines, so any rectangle of cells is pieces with one stride.
struct Slabs {
  double* data = nullptr;
  int column_count = 0;
  int row_count = 0;
  int line_count = 0;
  int ghost_width = kGhostWidth;

  size_t get_stride() const { return column_count + 2 * ghost_width; }
  size_t get_value_count() const { return get_stride() * line_count * (row_count + 2 * ghost_width); }
  /// Returns the address of column 0. `row` may be a ghost row.
  double* get_line(int row, int line) const {
    return data + (static_cast<size_t>(row + ghost_width) * line_count + line) * get_stride() + ghost_width;
  }
};

}  // namespace floe::ocean
