#include "ocean/model/snapshot.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace floe::ocean {

Snapshot take_snapshot(const ModelView& model, uint64_t step_count, double time_step) {
  const Grid& grid = model.get_grid();
  const std::vector<double> zeros(grid.get_cell_count());
  Snapshot snapshot{grid, step_count, time_step, zeros, zeros, zeros, zeros, zeros};
  const auto get_velocity = [](double scaled_velocity, float root_depth) {
    return root_depth > 0 ? scaled_velocity / root_depth : 0;
  };
  std::vector<double> streamfunction(grid.column_count);
  for (int row = 0; row < grid.row_count; ++row) {
    const StateRow state = model.get_state_row(step_count, row);
    const CoefficientRow coefficients = model.get_coefficient_row(row);
    for (int column = 0; column < grid.column_count; ++column) {
      const size_t cell = grid.get_cell_index(column, row);
      snapshot.depth[cell] = coefficients.depth[column];
      snapshot.elevation[cell] = state.elevation[column];
      snapshot.u[cell] = get_velocity(state.u[column], coefficients.u.root_depth[column]);
      snapshot.v[cell] = get_velocity(state.v[column], coefficients.v.root_depth[column]);
      streamfunction[column] -=
          state.u[column] * coefficients.u.root_depth[column] * grid.latitude_spacing * kMetresPerDegree;
      snapshot.streamfunction[cell] = streamfunction[column];
    }
  }
  return snapshot;
}

std::string compute_digest(const Snapshot& snapshot) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  FLOE_CHECK(context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr));
  for (const std::vector<double>* field : {&snapshot.elevation, &snapshot.u, &snapshot.v}) {
    FLOE_CHECK(EVP_DigestUpdate(context.get(), field->data(), field->size() * sizeof(double)));
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  FLOE_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr));
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace floe::ocean
