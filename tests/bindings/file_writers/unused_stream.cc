// A program with C++ streams, which opens the file argv[1] as a C stream and never writes to it.
#include <floe/floe.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>

int main(int /*argument_count*/, char** arguments) {
  const std::ifstream input(arguments[0]);
  const auto run_step = [](const floe_task* /*task*/, void* /*stream*/) {
    ::usleep(10000);
    return FLOE_STEP_NEXT;
  };
  floe_client* client = nullptr;
  return floe_connect(nullptr, &client) != FLOE_OK ||
         floe_run_task(client, run_step, std::fopen(arguments[1], "a")) != FLOE_OK;
}
