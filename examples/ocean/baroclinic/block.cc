#include "ocean/baroclinic/block.h"

#include <cmath>

#include "base/pages.h"

namespace floe::ocean {
namespace {

Slabs describe_coefficients(const BlockExtent& extent) {
  return {nullptr, extent.column_count, extent.row_count, kCoefficientLineCount};
}

BlockState describe_state(const BlockExtent& extent, int level_count) {
  return {{nullptr, extent.column_count, extent.row_count, kSurfaceLineCount + kVolumeFieldCount * level_count},
          level_count};
}

size_t get_padded_size(const Slabs& slabs) { return count_pages(slabs.get_value_count() * sizeof(double)) * kPageSize; }

}  // namespace

size_t Block::get_byte_count(const BlockExtent& extent, int level_count) {
  return get_padded_size(describe_coefficients(extent)) + 2 * get_padded_size(describe_state(extent, level_count));
}

Block::Block(const Discretization& discretization, const BlockExtent& extent, void* memory)
    : discretization_(discretization),
      interface_depths_(discretization.list_interface_depths()),
      extent_(extent),
      coefficients_(describe_coefficients(extent)) {
  coefficients_.data = static_cast<double*>(memory);
}

std::span<std::byte> Block::get_state_pages(uint64_t step_count) const {
  const size_t size = get_padded_size(describe_state(extent_, discretization_.level_count));
  return {reinterpret_cast<std::byte*>(coefficients_.data) + get_padded_size(coefficients_) + step_count % 2 * size,
          size};
}

BlockState Block::get_state(uint64_t step_count) const {
  BlockState state = describe_state(extent_, discretization_.level_count);
  state.data = reinterpret_cast<double*>(get_state_pages(step_count).data());
  return state;
}

void Block::initialize_coefficients(const Basin& basin, int row) const {
  for (int column = -kGhostWidth; column < extent_.column_count + kGhostWidth; ++column) {
    const auto sample_cell = [&](int eastward_offset, int northward_offset) {
      return sample_basin(basin, extent_.first_column + column + eastward_offset,
                          extent_.first_row + row + northward_offset);
    };
    const CellInputs cell = sample_cell(0, 0);
    const auto initialize_face = [&](const CellInputs& neighbor, float CellInputs::*stress, CoefficientLine depth_line,
                                     CoefficientLine root_line, CoefficientLine stress_line) {
      const double depth = round_depth(interface_depths_, std::min(cell.depth, neighbor.depth));
      coefficients_.get_line(row, depth_line)[column] = depth;
      coefficients_.get_line(row, root_line)[column] = std::sqrt(depth);
      coefficients_.get_line(row, stress_line)[column] =
          (double{cell.*stress} + neighbor.*stress) / (2 * kWaterDensity);
    };
    coefficients_.get_line(row, kDepth)[column] = round_depth(interface_depths_, cell.depth);
    initialize_face(sample_cell(1, 0), &CellInputs::eastward_stress, kUDepth, kURootDepth, kUStress);
    initialize_face(sample_cell(0, 1), &CellInputs::northward_stress, kVDepth, kVRootDepth, kVStress);
  }
}

void Block::initialize_row(const Basin& basin, const Climatology& climatology, int row) const {
  const int last_row = row + (row == extent_.row_count - 1 ? kGhostWidth : 0);
  for (int coefficient_row = row == 0 ? -kGhostWidth : row; coefficient_row <= last_row; ++coefficient_row) {
    initialize_coefficients(basin, coefficient_row);
  }
  std::vector<double> level_depths;
  level_depths.reserve(discretization_.level_count);
  for (int level = 0; level < discretization_.level_count; ++level) {
    level_depths.push_back((interface_depths_[level] + interface_depths_[level + 1]) / 2);
  }
  const Grid& grid = discretization_.grid;
  const BlockState state = get_state(0);
  for (int column = 0; column < extent_.column_count; ++column) {
    const double depth = coefficients_.get_line(row, kDepth)[column];
    const auto initialize_tracer = [&](VolumeField field, const TracerField& source) {
      const std::vector<double> values = source.sample_column(grid.get_longitude(extent_.first_column + column),
                                                              grid.get_latitude(extent_.first_row + row), level_depths);
      for (size_t level = 0; level < values.size() && level_depths[level] < depth; ++level) {
        state.get_level(row, field, static_cast<int>(level))[column] = values[level];
      }
    };
    if (depth > 0) {
      initialize_tracer(kTemperature, climatology.temperature);
      initialize_tracer(kSalinity, climatology.salinity);
    }
  }
}

}  // namespace floe::ocean
