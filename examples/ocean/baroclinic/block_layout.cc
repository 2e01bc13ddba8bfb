#include "ocean/baroclinic/block_layout.h"

#include <algorithm>
#include <cstring>

namespace floe::ocean {
namespace {

int divide_rounding_up(int dividend, int divisor) { return (dividend + divisor - 1) / divisor; }

int get_block_boundary(int64_t block_index, int block_count, int cell_count) {
  return static_cast<int>(block_index * cell_count / block_count);
}

/// Describes the cells next to the side or corner at the offsets: the ghost cells, or else the block's own.
HaloTransfer describe_border(uint32_t peer, const Slabs& slabs, int eastward_offset, int northward_offset,
                             bool is_ghost) {
  const auto get_first = [is_ghost, width = slabs.ghost_width](int offset, int count) {
    return offset == 0 ? 0 : (offset < 0 ? 0 : count - width) + (is_ghost ? offset * width : 0);
  };
  const size_t column_count = eastward_offset == 0 ? slabs.column_count : slabs.ghost_width;
  const size_t row_count = northward_offset == 0 ? slabs.row_count : slabs.ghost_width;
  return {.task_index = peer,
          .address = slabs.get_line(get_first(northward_offset, slabs.row_count), 0) +
                     get_first(eastward_offset, slabs.column_count),
          .size = column_count * sizeof(double),
          .count = row_count * slabs.line_count,
          .stride = slabs.get_stride() * sizeof(double)};
}

}  // namespace

Result<> LocalHaloExchanger::exchange_halos(const HaloPlan& plan) {
  for (size_t index = 0; index < plan.sends.size(); ++index) {
    const HaloTransfer& send = plan.sends[index];
    for (size_t piece = 0; piece < send.count; ++piece) {
      const size_t offset = piece * send.stride / sizeof(double);
      std::memcpy(plan.receives[index].address + offset, send.address + offset, send.size);
    }
  }
  return Ok{};
}

// A block is at least as wide as the ghost cells, so that they all belong to adjacent blocks.
BlockLayout::BlockLayout(const Grid& grid, uint32_t task_count) : grid_(grid) {
  int64_t min_cell_count = INT64_MAX;
  for (int columns = 1; columns <= std::min<int64_t>(task_count, grid.column_count / kGhostWidth); ++columns) {
    const auto rows =
        static_cast<int>(std::min<int64_t>(task_count / columns, std::max(1, grid.row_count / kGhostWidth)));
    const int64_t cell_count = int64_t{divide_rounding_up(grid.column_count, columns) + 2 * kGhostWidth} *
                               (divide_rounding_up(grid.row_count, rows) + 2 * kGhostWidth);
    if (cell_count < min_cell_count) {
      min_cell_count = cell_count;
      block_column_count_ = columns;
      block_row_count_ = rows;
    }
  }
}

BlockExtent BlockLayout::get_extent(uint32_t task_index) const {
  if (task_index >= get_block_count()) {
    return {};
  }
  const uint32_t column = task_index % block_column_count_;
  const uint32_t row = task_index / block_column_count_;
  const int first_column = get_block_boundary(column, block_column_count_, grid_.column_count);
  const int first_row = get_block_boundary(row, block_row_count_, grid_.row_count);
  return {first_column, first_row,
          get_block_boundary(column + 1, block_column_count_, grid_.column_count) - first_column,
          get_block_boundary(row + 1, block_row_count_, grid_.row_count) - first_row};
}

BlockExtent BlockLayout::get_max_extent() const {
  return {.column_count = divide_rounding_up(grid_.column_count, block_column_count_),
          .row_count = divide_rounding_up(grid_.row_count, block_row_count_)};
}

int BlockLayout::get_max_ghost_width() const {
  return std::max(kGhostWidth, std::min(grid_.column_count / block_column_count_, grid_.row_count / block_row_count_));
}

std::optional<uint32_t> BlockLayout::find_neighbor(uint32_t task_index, int eastward_offset,
                                                   int northward_offset) const {
  const int column = static_cast<int>(task_index % block_column_count_) + eastward_offset;
  const int row = static_cast<int>(task_index / block_column_count_) + northward_offset;
  if (row < 0 || row >= block_row_count_ || (!grid_.is_periodic && (column < 0 || column >= block_column_count_))) {
    return std::nullopt;
  }
  return row * block_column_count_ + (column + block_column_count_) % block_column_count_;
}

// Both lists are in the order of the direction in which the data travels.
HaloPlan BlockLayout::make_halo_plan(uint32_t task_index, const Slabs& slabs) const {
  HaloPlan plan;
  for (const int north : {-1, 0, 1}) {
    for (const int east : {-1, 0, 1}) {
      if (north == 0 && east == 0) {
        continue;
      }
      if (const std::optional<uint32_t> receiver = find_neighbor(task_index, east, north)) {
        plan.sends.push_back(describe_border(*receiver, slabs, east, north, false));
      }
      if (const std::optional<uint32_t> sender = find_neighbor(task_index, -east, -north)) {
        plan.receives.push_back(describe_border(*sender, slabs, -east, -north, true));
      }
    }
  }
  return plan;
}

}  // namespace floe::ocean
