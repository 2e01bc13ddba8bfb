// An MPI program for bench/mpi.py. Each step computes, exchanges halos round a ring, and makes a global sum.
#include <fcntl.h>
#include <floe/restart.h>
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

struct Options {
  double seconds = 0;
  size_t cell_count = 0;
  /// If not 0, a sleep replaces the step, for more ranks than cores, and the program never ends.
  int sleep_milliseconds = 0;
  int hot_rank_count = 0;
  size_t hot_bytes = 0;
  size_t cold_bytes = 0;
};

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// Rank 0 prints the longest time that a rank took to write, and the longest from then until it could continue.
void save_state(const std::vector<uint64_t>& state, int rank) {
  const double start_time = get_seconds();
  const std::string path = std::string(std::getenv("FLOE_RESTART_DIRECTORY")) + "/state";
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT, 0600);
  const auto size = static_cast<ssize_t>(state.size() * sizeof(uint64_t));
  const bool is_valid = ::write(file, state.data(), size) == size && ::close(file) == 0;
  const double write_seconds = get_seconds() - start_time;
  floe_complete_save(is_valid ? 1 : 0);
  std::array seconds{write_seconds, get_seconds() - start_time};
  MPI_Allreduce(MPI_IN_PLACE, seconds.data(), seconds.size(), MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) {
    std::printf("write_seconds=%.4f stall_seconds=%.4f\n", seconds[0], seconds[1]);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const auto get_option = [&](std::string_view prefix, double default_value) {
    const auto end = arguments + argument_count;
    const auto found = std::find_if(arguments, end, [&](std::string_view text) { return text.starts_with(prefix); });
    return found == end ? default_value : std::stod(*found + prefix.size());
  };
  const Options options{.seconds = get_option("--seconds=", 3),
                        .cell_count = static_cast<size_t>(get_option("--cells=", 1000)),
                        .sleep_milliseconds = static_cast<int>(get_option("--sleep=", 0)),
                        .hot_rank_count = static_cast<int>(get_option("--hot-ranks=", 0)),
                        .hot_bytes = static_cast<size_t>(get_option("--hot-bytes=", 0)),
                        .cold_bytes = static_cast<size_t>(get_option("--cold-bytes=", 0))};
  MPI_Init(nullptr, nullptr);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  std::vector<uint64_t> state((rank < options.hot_rank_count ? options.hot_bytes : options.cold_bytes) /
                              sizeof(uint64_t));
  std::ranges::generate(state, std::mt19937_64(rank));
  std::vector<double> cells(options.cell_count + 2, rank);
  std::vector<double> next_cells = cells;

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = get_seconds();
  uint64_t step = 0;
  for (double elapsed_seconds = 0; elapsed_seconds < options.seconds; ++step) {
    if (floe_should_save(step) != 0) {
      save_state(state, rank);
    }
    if (options.sleep_milliseconds > 0) {
      const auto period = std::chrono::milliseconds(options.sleep_milliseconds);
      std::this_thread::sleep_until(std::chrono::system_clock::time_point(
          std::chrono::system_clock::now().time_since_epoch() / period * period + period));
      continue;
    }
    MPI_Sendrecv(&cells[options.cell_count], 1, MPI_DOUBLE, (rank + 1) % rank_count, 0, cells.data(), 1, MPI_DOUBLE,
                 (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (size_t index = 1; index <= options.cell_count; ++index) {
      next_cells[index] = 0.25 * (cells[index - 1] + 2 * cells[index] + cells[index + 1]);
    }
    cells.swap(next_cells);
    elapsed_seconds = get_seconds() - start_time;
    MPI_Allreduce(MPI_IN_PLACE, &elapsed_seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 0) {
    std::printf("steps_per_second=%.1f\n", static_cast<double>(step) / (get_seconds() - start_time));
  }
  MPI_Finalize();
  return 0;
}
