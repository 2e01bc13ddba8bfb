// Appends the index of each step to the file argv[1], with no flush, through a stream in an object of 160 MiB.
#include <floe/floe.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <memory>

struct Model {
  std::array<char, 80 << 20> previous_field;
  std::ofstream log;
  std::array<char, 80 << 20> next_field;
};

int main(int /*argument_count*/, char** arguments) {
  const auto model = std::make_unique_for_overwrite<Model>();
  model->log.open(arguments[1], std::ios::app);
  const auto run_step = [](const floe_task* task, void* argument) {
    static_cast<Model*>(argument)->log << task->step_index << '\n';
    ::usleep(10000);
    return FLOE_STEP_NEXT;
  };
  floe_client* client = nullptr;
  return floe_connect(nullptr, &client) == FLOE_OK && floe_run_task(client, run_step, model.get()) == FLOE_OK ? 0 : 1;
}
