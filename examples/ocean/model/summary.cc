#include "ocean/model/summary.h"

#include "base/pages.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

size_t Summary::get_byte_count(const Grid& relief_grid, int refinement) {
  return ModelView::get_byte_count(relief_grid) +
         count_pages(sizeof(Sha256) * relief_grid.row_count * refinement) * kPageSize;
}

Summary::Summary(const Grid& relief_grid, int refinement, void* memory)
    : refinement_(refinement),
      sample_(relief_grid, memory),
      row_hashes_(reinterpret_cast<Sha256*>(static_cast<std::byte*>(memory) + ModelView::get_byte_count(relief_grid)),
                  static_cast<size_t>(relief_grid.row_count) * refinement) {}

Result<> Summary::add_row(const ModelView& model, uint64_t step_count, int row) const {
  const StateRow state = model.get_state_row(step_count, row);
  const auto column_count = static_cast<size_t>(model.get_grid().column_count);
  const std::span<const double> elevation(state.elevation, column_count);
  const std::span<const double> u(state.u, column_count);
  const std::span<const double> v(state.v, column_count);
  FLOE_RETURN_IF_ERROR(check_finite({elevation, u, v}, step_count));
  row_hashes_[row] = compute_sha256({std::as_bytes(elevation), std::as_bytes(u), std::as_bytes(v)});

  // The offsets are those of a model cell within its relief cell.
  const auto sample_field = [&](const auto* source, auto* destination, int column_offset, int row_offset) {
    if (row % refinement_ == row_offset) {
      for (int column = 0; column < sample_.get_grid().column_count; ++column) {
        destination[column] = source[column * refinement_ + column_offset];
      }
    }
  };
  const int middle = refinement_ / 2;
  const int last = refinement_ - 1;
  const CoefficientRow coefficients = model.get_coefficient_row(row);
  const StateRow sampled_state = sample_.get_state_row(step_count, row / refinement_);
  const CoefficientRow sampled_coefficients = sample_.get_coefficient_row(row / refinement_);
  sample_field(state.elevation, sampled_state.elevation, middle, middle);
  sample_field(coefficients.depth, sampled_coefficients.depth, middle, middle);
  sample_field(state.u, sampled_state.u, last, middle);
  sample_field(coefficients.u.root_depth, sampled_coefficients.u.root_depth, last, middle);
  sample_field(state.v, sampled_state.v, middle, last);
  sample_field(coefficients.v.root_depth, sampled_coefficients.v.root_depth, middle, last);
  return Ok{};
}

std::string Summary::compute_digest() const { return format_sha256(compute_sha256({std::as_bytes(row_hashes_)})); }

}  // namespace floe::ocean
