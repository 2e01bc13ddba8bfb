// Runs a BlockStencil as a Floe job.
#include <cstdio>

#include "block_stencil.h"
#include "floe_communicator.h"

using floe::bench::BlockStencil;

int main(int argc, char** argv) try {
  const floe::Client client;
  const auto [task_index, task_count] = client.get_task_identity();
  BlockStencil stencil(std::span(argv, argc).subspan(1), task_index, task_count);
  const std::span<double> values = client.open_region<double>("blocks", stencil.get_value_count());
  std::vector<uint32_t> neighbors;
  for (const BlockStencil::Halo& halo : stencil.list_halos(0)) {
    neighbors.push_back(halo.rank);
  }
  client.set_neighbors(neighbors);
  client.run_task([&](const floe::Task& task) {
    floe::bench::FloeCommunicator communicator(task);
    const auto exchange = [&](std::span<const BlockStencil::Halo> /*halos*/, bool is_first) {
      if (!is_first) {
        task.neighbor_barrier();
      }
    };
    return stencil.run_step(communicator, exchange, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT
                                                                                          : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_blocks: %s\n", exception.what());
  return 1;
}
