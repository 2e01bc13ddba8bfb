// Runs floe-ocean's model under mpirun.
#include <cstdio>
#include <exception>

#include "mpi_communicator.h"
#include "ocean_peer.h"

int main(int argc, char** argv) try {
  floe::bench::MpiCommunicator communicator;
  floe::bench::run_ocean(communicator, std::span(argv, argc).subspan(1));
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "mpi_ocean: %s\n", exception.what());
  return 1;
}
