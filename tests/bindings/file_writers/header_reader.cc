// The first start writes a header to the file argv[1], and later starts read it. Each of four steps appends its index.
// With a second argument, another thread sleeps.
#include <floe/floe.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <thread>

namespace {

std::fstream stream;

floe_step_result run_step(const floe_task* task, void* /*context*/) {
  stream << task->step_index;
  return task->step_index == 3 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count > 2) {
    std::thread(sleep, 1000).detach();
  }
  if (std::filesystem::exists(arguments[1])) {
    std::array<char, 6> header{};
    stream.open(arguments[1], std::ios::in | std::ios::out);
    stream.read(header.data(), header.size());
  } else {
    stream.open(arguments[1], std::ios::in | std::ios::out | std::ios::trunc);
    stream << "header";
  }
  floe_client* client = nullptr;
  if (floe_connect(nullptr, &client) != FLOE_OK) {
    return 1;
  }
  const floe_status status = floe_run_task(client, run_step, nullptr);
  return status == FLOE_OK || status == FLOE_STOPPED ? 0 : 1;
}
