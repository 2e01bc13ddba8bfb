// Runs a Solver as a Floe job. The program names its neighbours, but not its halos.
#include <cstdio>
#include <string_view>
#include <vector>

#include "floe_communicator.h"

int main(int argc, char** argv) try {
  floe::bench::Solver solver(std::span(argv, argc).subspan(1));
  const floe::Client client;
  const std::span<double> values = client.open_region<double>("solver", solver.get_value_count());
  const uint32_t task_index = client.get_task_identity().index;
  const bool has_previous = task_index > 0 && std::string_view(argv[1]) != "allreduce";
  client.set_neighbors(std::vector<uint32_t>(has_previous ? 1 : 0, task_index - 1));
  client.run_task([&](const floe::Task& task) {
    floe::bench::FloeCommunicator communicator(task);
    return solver.run_step(communicator, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_solver: %s\n", exception.what());
  return 1;
}
