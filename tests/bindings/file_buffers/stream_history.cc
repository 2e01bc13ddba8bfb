// Appends the index of each step to the file argv[2], with no flush, through the kind of stream that argv[1] names.
#include <floe/floe.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <future>
#include <string>
#include <thread>
#include <vector>

int main(int /*argument_count*/, char** arguments) {
  const std::string mode = arguments[1];
  std::ofstream plain_stream(arguments[2], std::ios::app);
  std::wofstream wide_stream(arguments[2], std::ios::app);
  std::vector<std::ofstream> moved_streams;
  moved_streams.emplace_back(arguments[2], std::ios::app);
  if (mode == "beside_unencodable_text") {
    wide_stream << L'\u00b0';
  } else if (mode == "beside_freed_stream") {
    void* const arena =
        ::mmap(nullptr, sizeof(std::ifstream), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    new (arena) std::ifstream();
    ::mprotect(arena, sizeof(std::ifstream), PROT_NONE);
  }
  std::promise<void> end_of_task;
  std::jthread idle_thread([future = end_of_task.get_future()] { future.wait(); });

  std::function<void(uint64_t)> append_record = [&](uint64_t step_index) {
#pragma omp parallel num_threads(2)
    ::usleep(10000);
    moved_streams.emplace_back();
    if (mode == "wide") {
      wide_stream << step_index << L'\n';
    } else {
      (mode == "moved" ? moved_streams.front() : plain_stream) << step_index << '\n';
    }
  };
  const auto run_step = [](const floe_task* task, void* function) {
    (*static_cast<decltype(append_record)*>(function))(task->step_index);
    return FLOE_STEP_NEXT;
  };
  floe_client* client = nullptr;
  const bool has_failed =
      floe_connect(nullptr, &client) != FLOE_OK || floe_run_task(client, run_step, &append_record) != FLOE_OK;
  end_of_task.set_value();
  return has_failed ? 1 : 0;
}
