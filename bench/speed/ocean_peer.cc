#include "ocean_peer.h"

#include <mutex>
#include <stdexcept>
#include <utility>

#include "ocean/io/relief.h"
#include "ocean/io/winds.h"
#include "ocean/model/kernel.h"
#include "ocean/model/snapshot.h"
#include "ocean/model/summary.h"

namespace floe::bench {
namespace {

using ocean::Basin;
using ocean::ModelView;
using ocean::RowRange;

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  return *std::move(result);
}

Basin read_basin(const char* relief_path, const char* winds_path) {
  static std::mutex netcdf_mutex;  // Ranks may be threads, and the NetCDF library is not thread-safe.
  const std::scoped_lock lock(netcdf_mutex);
  Basin basin = get_or_throw(ocean::read_relief({.path = relief_path}));
  get_or_throw(ocean::read_winds({.paths = {winds_path}}, basin));
  return basin;
}

/// Copies `get_band_data(rows)` of each rank's rows to rank 0.
template <typename GetBandData>
void gather_bands(MessagePassingCommunicator& communicator, const ocean::Grid& grid, GetBandData get_band_data) {
  for (uint32_t rank = 1; rank < communicator.get_rank_count(); ++rank) {
    if (communicator.get_rank() == 0 || communicator.get_rank() == rank) {
      const RowRange rows = get_band(grid, rank, communicator.get_rank_count());
      communicator.copy_to_root(rank, std::as_writable_bytes(get_band_data(rows)));
    }
  }
}

/// The result is valid on rank 0.
std::string gather_digest(MessagePassingCommunicator& communicator, const Basin& basin, const ModelView& model,
                          uint64_t step_count) {
  if (basin.refinement == 1) {
    gather_bands(communicator, model.get_grid(),
                 [&](RowRange rows) { return model.get_state_pages(step_count, rows); });
    return communicator.get_rank() == 0 ? compute_digest(take_snapshot(model, step_count, 0)) : "";
  }
  const ocean::Summary summary(basin.grid, basin.refinement,
                               reserve_memory(ocean::Summary::get_byte_count(basin.grid, basin.refinement)));
  const RowRange band = get_band(model.get_grid(), communicator.get_rank(), communicator.get_rank_count());
  for (int row = band.begin; row < band.end; ++row) {
    get_or_throw(summary.add_row(model, step_count, row));
  }
  gather_bands(communicator, model.get_grid(),
               [&](RowRange rows) { return summary.get_row_hashes().subspan(rows.begin, rows.end - rows.begin); });
  return summary.compute_digest();
}

}  // namespace

void run_ocean(MessagePassingCommunicator& communicator, std::span<char*> arguments) {
  if (arguments.size() != 3 && arguments.size() != 4) {
    throw std::invalid_argument("expected the arguments RELIEF WINDS STEP_COUNT [REFINEMENT]");
  }
  const uint64_t step_count = std::stoul(arguments[2]);
  Basin basin = read_basin(arguments[0], arguments[1]);
  basin.refinement = arguments.size() == 4 ? std::stoi(arguments[3]) : 1;
  const ocean::Grid grid = basin.get_model_grid();
  if (std::cmp_less(grid.row_count, communicator.get_rank_count())) {
    throw std::invalid_argument("the grid has fewer rows than there are ranks");
  }
  const double time_step = compute_time_step(basin);
  const ModelView model(grid, reserve_memory(ModelView::get_byte_count(grid)));
  const RowRange rows = get_band(grid, communicator.get_rank(), communicator.get_rank_count());
  const bool needs_all_rows = communicator.get_rank() == 0 && basin.refinement == 1;
  initialize_rows(
      basin, time_step,
      {std::max(0, rows.begin - 1), needs_all_rows ? grid.row_count : std::min(grid.row_count, rows.end + 1)}, model);

  communicator.sum_values({});
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step_index = 0; step_index < step_count; ++step_index) {
    communicator.exchange_halos(model.get_state_pages(step_index, rows), model.get_state_pages(0, {0, 1}).size());
    advance_rows(model, rows, step_index, time_step);
  }
  communicator.sum_values({});
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;

  const std::string digest = gather_digest(communicator, basin, model, step_count);
  if (communicator.get_rank() == 0) {
    fmt::print("sha256={} steps_per_second={:.2f}\n", digest, static_cast<double>(step_count) / elapsed.count());
  }
}

}  // namespace floe::bench
