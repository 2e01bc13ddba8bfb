// Runs a Solver as a Floe job. The program names its neighbours, but not its halos.
#include <cstdio>
#include <vector>

#include "floe_communicator.h"

int main(int argc, char** argv) try {
  floe::bench::Solver solver(std::span(argv, argc).subspan(1));
  const floe::Client client;
  const std::span<double> values = client.open_region<double>("solver", solver.get_value_count());
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  floe::detail::check_status(floe_get_task_identity(client.get_handle(), &task_index, &task_count));
  const std::vector<uint32_t> neighbors(task_index == 0 ? 0 : 1, task_index - 1);
  floe::detail::check_status(floe_set_neighbors(client.get_handle(), neighbors.data(), neighbors.size()));
  client.run_task([&](const floe::Task& task) {
    floe::bench::FloeCommunicator communicator(task);
    return solver.run_step(communicator, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_solver: %s\n", exception.what());
  return 1;
}
