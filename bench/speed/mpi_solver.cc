// Runs a Solver under mpirun. Ranks wait only for their neighbours and for the solver's own reductions.
#include <cstdio>
#include <exception>

#include "mpi_process.h"
#include "solvers.h"

namespace {

using floe::bench::MpiProcess;

class MpiCommunicator : public floe::bench::Communicator {
 public:
  uint32_t get_rank() const override { return process_.get_rank(); }
  uint32_t get_rank_count() const override { return process_.get_rank_count(); }
  void exchange_halos(std::span<double> band, size_t row_length) override { process_.exchange_halos(band, row_length); }
  void sum_values(std::span<double> values) override {
    if (values.empty()) {
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      MPI_Allreduce(MPI_IN_PLACE, values.data(), static_cast<int>(values.size()), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
  }

 private:
  MpiProcess process_;
};

}  // namespace

int main(int argc, char** argv) try {
  floe::bench::Solver solver(std::span(argv, argc).subspan(1));
  MpiCommunicator communicator;
  auto* values = static_cast<double*>(MpiProcess::reserve_memory(solver.get_value_count() * sizeof(double)));
  for (uint64_t step_index = 0; solver.run_step(communicator, values, step_index); ++step_index) {
  }
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "mpi_solver: %s\n", exception.what());
  return 1;
}
