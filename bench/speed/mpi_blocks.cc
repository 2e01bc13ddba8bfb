// Runs a BlockStencil under mpirun.
#include <cstdio>
#include <exception>
#include <map>

#include "block_stencil.h"
#include "mpi_communicator.h"

using floe::bench::BlockStencil;

int main(int argc, char** argv) try {
  floe::bench::MpiCommunicator communicator;
  BlockStencil stencil(std::span(argv, argc).subspan(1), communicator.get_rank(), communicator.get_rank_count());
  auto* values = static_cast<double*>(floe::bench::reserve_memory(stencil.get_value_count() * sizeof(double)));
  std::map<uint32_t, MPI_Datatype> type_by_rank;
  for (const auto& [rank, edge, neighbor_edge] : stencil.list_halos(0)) {
    MPI_Type_vector(static_cast<int>(edge.count), 1, static_cast<int>(edge.stride), MPI_DOUBLE, &type_by_rank[rank]);
    MPI_Type_commit(&type_by_rank[rank]);
  }
  const BlockStencil::Exchange exchange = [&](std::span<const BlockStencil::Halo> halos, bool /*is_first*/) {
    std::vector<MPI_Request> requests;
    for (const auto& [rank, own_edge, neighbor_edge] : halos) {
      const auto peer = static_cast<int>(rank);
      MPI_Irecv(values + neighbor_edge.offset, 1, type_by_rank[rank], peer, 0, MPI_COMM_WORLD,
                &requests.emplace_back());
      MPI_Isend(values + own_edge.offset, 1, type_by_rank[rank], peer, 0, MPI_COMM_WORLD, &requests.emplace_back());
    }
    MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
  };
  for (uint64_t step_index = 0; stencil.run_step(communicator, exchange, values, step_index); ++step_index) {
  }
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "mpi_blocks: %s\n", exception.what());
  return 1;
}
