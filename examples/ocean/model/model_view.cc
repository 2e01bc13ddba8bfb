#include "ocean/model/model_view.h"

#include "base/pages.h"

namespace floe::ocean {
namespace {

constexpr size_t kTimeLevelCount = 2;
constexpr size_t kStateFieldCount = sizeof(StateRow) / sizeof(double*);
constexpr size_t kCoefficientFieldCount = 2 * sizeof(FaceCoefficients) / sizeof(float*) + 1;

size_t round_up_to_page(size_t size) { return count_pages(size) * kPageSize; }
size_t get_padded_column_count(const Grid& grid) { return grid.column_count + 2; }
size_t get_padded_row_count(const Grid& grid) { return grid.row_count + 2; }

size_t get_state_row_size(const Grid& grid) {
  return round_up_to_page(kStateFieldCount * get_padded_column_count(grid) * sizeof(double));
}

size_t get_coefficient_row_size(const Grid& grid) {
  return round_up_to_page(sizeof(RowMetrics) + kCoefficientFieldCount * get_padded_column_count(grid) * sizeof(float));
}

size_t get_time_level_size(const Grid& grid) { return get_padded_row_count(grid) * get_state_row_size(grid); }

}  // namespace

size_t ModelView::get_byte_count(const Grid& grid) {
  return kTimeLevelCount * get_time_level_size(grid) + get_padded_row_count(grid) * get_coefficient_row_size(grid);
}

ModelView::ModelView(const Grid& grid, void* memory) : grid_(grid), memory_(static_cast<std::byte*>(memory)) {}

StateRow ModelView::get_state_row(uint64_t step_count, int row) const {
  std::byte* time_level = memory_ + step_count % kTimeLevelCount * get_time_level_size(grid_);
  double* first = reinterpret_cast<double*>(time_level + (row + 1) * get_state_row_size(grid_)) + 1;
  const size_t stride = get_padded_column_count(grid_);
  return {first, first + stride, first + 2 * stride};
}

CoefficientRow ModelView::get_coefficient_row(int row) const {
  std::byte* start =
      memory_ + kTimeLevelCount * get_time_level_size(grid_) + (row + 1) * get_coefficient_row_size(grid_);
  const auto get_field = [&](size_t index) {
    return reinterpret_cast<float*>(start + sizeof(RowMetrics)) + index * get_padded_column_count(grid_) + 1;
  };
  return {.metrics = reinterpret_cast<RowMetrics*>(start),
          .u = {get_field(0), get_field(1), get_field(2)},
          .v = {get_field(3), get_field(4), get_field(5)},
          .depth = get_field(6)};
}

}  // namespace floe::ocean
