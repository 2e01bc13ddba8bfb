// Runs a LayeredModel as a Floe job that reads its halos in place.
#include <cstdio>
#include <floe/floe.hpp>

#include "layered_model.h"

namespace floe::bench {
namespace {

class InPlaceTransport : public LayeredTransport {
 public:
  explicit InPlaceTransport(const Task& task) : task_(task) {}

  void exchange_halos(std::span<const LayeredHalo> /*halos*/, double* /*values*/, bool is_synchronized) override {
    if (!is_synchronized) {
      task_.neighbor_barrier();
    }
  }

  double sum_value(double value) override {
    task_.allreduce(std::span(&value, 1));
    return value;
  }

 private:
  const Task& task_;
};

}  // namespace
}  // namespace floe::bench

int main(int argc, char** argv) try {
  using floe::bench::LayeredModel;
  const floe::Client client;
  const auto [task_index, task_count] = client.get_task_identity();
  LayeredModel model(std::span(argv, argc).subspan(1), LayeredModel::Layout::kSharedArrays, task_index, task_count);
  const std::span<double> values = client.open_region<double>("layered", model.get_value_count());
  client.set_neighbors(model.list_neighbors());
  client.run_task([&](const floe::Task& task) {
    floe::bench::InPlaceTransport transport(task);
    return model.run_step(transport, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_layered: %s\n", exception.what());
  return 1;
}
