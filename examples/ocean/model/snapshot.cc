#include "ocean/model/snapshot.h"

#include <algorithm>
#include <cmath>

#include "ocean/model/sha256.h"

namespace floe::ocean {

Snapshot take_snapshot(const ModelView& model, uint64_t step_count, double time_step) {
  Snapshot snapshot = make_empty_snapshot(model.get_grid(), step_count, time_step);
  while (append_next_row(model, snapshot)) {
  }
  return snapshot;
}

Snapshot make_empty_snapshot(const Grid& grid, uint64_t step_count, double time_step) {
  Snapshot snapshot{grid, step_count, time_step};
  for (std::vector<double>* field :
       {&snapshot.depth, &snapshot.elevation, &snapshot.u, &snapshot.v, &snapshot.streamfunction}) {
    field->reserve(grid.get_cell_count());
  }
  return snapshot;
}

bool append_next_row(const ModelView& model, Snapshot& snapshot) {
  const Grid& grid = model.get_grid();
  const auto row = static_cast<int>(snapshot.depth.size() / grid.column_count);
  const auto get_velocity = [](double scaled_velocity, float root_depth) {
    return root_depth > 0 ? scaled_velocity / root_depth : 0;
  };
  const StateRow state = model.get_state_row(snapshot.step_count, row);
  const CoefficientRow coefficients = model.get_coefficient_row(row);
  for (int column = 0; column < grid.column_count; ++column) {
    snapshot.depth.push_back(coefficients.depth[column]);
    snapshot.elevation.push_back(state.elevation[column]);
    snapshot.u.push_back(get_velocity(state.u[column], coefficients.u.root_depth[column]));
    snapshot.v.push_back(get_velocity(state.v[column], coefficients.v.root_depth[column]));
    const double southern_value = row == 0 ? 0 : snapshot.streamfunction[grid.get_cell_index(column, row - 1)];
    const double transport =
        state.u[column] * coefficients.u.root_depth[column] * grid.latitude_spacing * kMetresPerDegree;
    snapshot.streamfunction.push_back(southern_value - transport);
  }
  return row + 1 < grid.row_count;
}

Result<> check_finite(std::initializer_list<std::span<const double>> fields, uint64_t step_count) {
  for (const std::span<const double> field : fields) {
    if (!std::ranges::all_of(field, [](double value) { return std::isfinite(value); })) {
      return make_error(ErrorCode::kDataLoss, "the state is not finite after {} steps", step_count);
    }
  }
  return Ok{};
}

std::string compute_digest(const Snapshot& snapshot) {
  return format_sha256(compute_sha256({std::as_bytes(std::span(snapshot.elevation)),
                                       std::as_bytes(std::span(snapshot.u)), std::as_bytes(std::span(snapshot.v))}));
}

}  // namespace floe::ocean
