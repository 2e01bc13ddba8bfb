// floe-ocean's model under mpirun, with the same kernel and layout: mpi_ocean RELIEF WINDS STEP_COUNT.
#include <cstdlib>

#include "mpi_process.h"
#include "ocean/io/relief.h"
#include "ocean/io/winds.h"
#include "ocean/model/kernel.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {
namespace {

/// The state of `rows`, from the first row's ghost column.
std::span<double> get_state(const ModelView& model, uint64_t step_count, RowRange rows) {
  return {model.get_state_row(step_count, rows.begin).elevation - 1,
          model.get_state_row(step_count, rows.end).elevation - 1};
}

void gather_state(const bench::MpiProcess& process, const ModelView& model, uint64_t step_count) {
  for (int rank = 1; rank < process.get_rank_count(); ++rank) {
    const std::span<double> band =
        get_state(model, step_count, get_band(model.get_grid(), rank, process.get_rank_count()));
    const auto count = static_cast<int>(band.size());
    if (process.get_rank() == 0) {
      MPI_Recv(band.data(), count, MPI_DOUBLE, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else if (process.get_rank() == rank) {
      MPI_Send(band.data(), count, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    }
  }
}

Result<> run_model(const char* relief_path, const char* winds_path, uint64_t step_count) {
  Result<Basin> basin = read_relief({.path = relief_path});
  FLOE_RETURN_IF_ERROR(basin);
  FLOE_RETURN_IF_ERROR(read_winds({.path = winds_path}, *basin));
  const bench::MpiProcess process;
  const Grid& grid = basin->grid;
  const double time_step = compute_time_step(*basin);
  const ModelView model(grid, bench::MpiProcess::reserve_memory(ModelView::get_byte_count(grid)));
  const RowRange rows = get_band(grid, process.get_rank(), process.get_rank_count());
  const bool is_root = process.get_rank() == 0;
  initialize_rows(*basin, time_step,
                  {std::max(0, rows.begin - 1), is_root ? grid.row_count : std::min(grid.row_count, rows.end + 1)},
                  model);

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  for (uint64_t step_index = 0; step_index < step_count; ++step_index) {
    process.exchange_halos(get_state(model, step_index, rows), get_state(model, 0, {0, 1}).size());
    advance_rows(model, rows, step_index, time_step);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - start_time;

  gather_state(process, model, step_count);
  if (is_root) {
    fmt::print("sha256={} steps_per_second={:.2f}\n", compute_digest(take_snapshot(model, step_count, time_step)),
               static_cast<double>(step_count) / seconds);
  }
  return Ok{};
}

}  // namespace
}  // namespace floe::ocean

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: mpi_ocean RELIEF WINDS STEP_COUNT\n");
    return 2;
  }
  const auto result = floe::ocean::run_model(argv[1], argv[2], std::strtoull(argv[3], nullptr, 10));
  if (!result) {
    fmt::print(stderr, "mpi_ocean: {}\n", result.error().message);
  }
  return result ? 0 : 1;
}
