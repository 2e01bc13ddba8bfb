// Writes the index of each step to the file argv[2] through the kind of stream that argv[1] names, with no flush, until
// the file "done" exists.
#include <floe/floe.h>
#include <unistd.h>

#include <fstream>
#include <iomanip>
#include <string>

int main(int /*argument_count*/, char** arguments) {
  const std::string way = arguments[1];
  const std::ios::openmode mode = way == "truncating" ? std::ios::out : std::ios::app;
  std::ofstream local_stream;
  std::ofstream* const stream = way == "leaked" ? new std::ofstream() : &local_stream;
  stream->open(arguments[2], mode);
  const auto run_step = [](const floe_task* task, void* history) {
    *static_cast<std::ofstream*>(history) << std::setw(300) << task->step_index << '\n';
    do {
      ::usleep(50000);
    } while (task->step_index == 5 && ::access("hold", F_OK) == 0);
    return ::access("done", F_OK) == 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
  };
  floe_client* client = nullptr;
  return floe_connect(nullptr, &client) != FLOE_OK || floe_run_task(client, run_step, stream) != FLOE_OK;
}
