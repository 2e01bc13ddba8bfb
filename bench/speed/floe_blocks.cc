// Runs a BlockStencil as a Floe job.
#include <cstdio>

#include "block_stencil.h"
#include "floe_communicator.h"

using floe::bench::BlockStencil;

int main(int argc, char** argv) try {
  const floe::Client client;
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  floe::detail::check_status(floe_get_task_identity(client.get_handle(), &task_index, &task_count));
  BlockStencil stencil(std::span(argv, argc).subspan(1), task_index, task_count);
  const std::span<double> values = client.open_region<double>("blocks", stencil.get_value_count());
  std::vector<uint32_t> neighbors;
  for (const BlockStencil::Halo& halo : stencil.list_halos(0)) {
    neighbors.push_back(halo.rank);
  }
  floe::detail::check_status(floe_set_neighbors(client.get_handle(), neighbors.data(), neighbors.size()));
  client.run_task([&](const floe::Task& task) {
    floe::bench::FloeCommunicator communicator(task);
    const auto exchange = [&](std::span<const BlockStencil::Halo> /*halos*/, bool is_first) {
      if (!is_first) {
        const floe_task handle{client.get_handle()};
        floe::detail::check_status(floe_neighbor_barrier(&handle));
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
