// Runs a Solver under mpirun. Ranks wait only for their neighbours and for the solver's own reductions.
#include <cstdio>
#include <exception>

#include "mpi_communicator.h"

int main(int argc, char** argv) try {
  floe::bench::MpiCommunicator communicator;
  floe::bench::run_solver(communicator, std::span(argv, argc).subspan(1));
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "mpi_solver: %s\n", exception.what());
  return 1;
}
