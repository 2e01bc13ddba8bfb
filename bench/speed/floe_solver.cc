// Runs a Solver as a Floe job. The program gives no hint about its halos.
#include <cstdio>
#include <floe/floe.hpp>

#include "solvers.h"

namespace {

class FloeCommunicator : public floe::bench::Communicator {
 public:
  explicit FloeCommunicator(const floe::Task& task) : task_(task) {}

  uint32_t get_rank() const override { return task_.get_index(); }
  uint32_t get_rank_count() const override { return task_.get_count(); }
  void exchange_halos(std::span<double> /*band*/, size_t /*row_length*/) override {}
  void sum_values(std::span<double> values) override { task_.allreduce(values); }

 private:
  const floe::Task& task_;
};

}  // namespace

int main(int argc, char** argv) try {
  floe::bench::Solver solver(std::span(argv, argc).subspan(1));
  const floe::Client client;
  const std::span<double> values = client.open_region<double>("solver", solver.get_value_count());
  client.run_task([&](const floe::Task& task) {
    FloeCommunicator communicator(task);
    return solver.run_step(communicator, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_solver: %s\n", exception.what());
  return 1;
}
