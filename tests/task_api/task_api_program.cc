// A job for task_api_test. Its argument selects the step function.
#include <floe/floe.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

namespace {

floe_step_result print_steps(const floe_task* task, void* /*user_data*/) {
  if (task->step_index % task->task_count == task->task_index) {
    std::printf("%lu\n", task->step_index);
  }
  return task->step_index == 199 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

floe_step_result print_then_crash(const floe_task* task, void* /*user_data*/) {
  if (task->step_index == 1) {
    std::raise(SIGKILL);
  }
  std::ios::sync_with_stdio(false);
  std::cout << "step 0\n";
  return FLOE_STEP_NEXT;
}

floe_step_result reduce_long_array(const floe_task* task, void* /*user_data*/) {
  std::vector<double> values(100'000);
  std::iota(values.begin(), values.end(), task->task_index);
  std::vector<double> maxima = values;
  uint64_t cut = 0;
  if (floe_checkpoint(task->client, &cut) != FLOE_INVALID_ARGUMENT || floe_barrier(task) != FLOE_OK ||
      floe_allreduce(task, nullptr, 0, FLOE_MIN) != FLOE_OK ||
      floe_allreduce(task, nullptr, 1, FLOE_MIN) != FLOE_INVALID_ARGUMENT ||
      floe_run_task(task->client, print_steps, nullptr) != FLOE_INVALID_ARGUMENT ||
      floe_allreduce(task, values.data(), values.size(), FLOE_SUM) != FLOE_OK ||
      floe_allreduce(task, maxima.data(), maxima.size(), FLOE_MAX) != FLOE_OK) {
    return FLOE_STEP_FAILED;
  }
  std::printf("%.0f %.0f\n", std::accumulate(values.begin(), values.end(), 0.0), maxima.back());
  return FLOE_STEP_DONE;
}

floe_step_result wait_to_yield(const floe_task* task, void* /*user_data*/) {
  while (floe_should_yield(task) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  std::printf("yield in step %lu\n", task->step_index);
  return FLOE_STEP_YIELD;
}

floe_step_result poll_yield_flag(const floe_task* task, void* /*user_data*/) {
  return floe_should_yield(task) == 0 ? FLOE_STEP_NEXT : FLOE_STEP_YIELD;
}

floe_step_result raise_signal(const floe_task* task, void* /*user_data*/) {
  if (task->task_index == 1 && task->step_index == 3) {
    std::raise(SIGTERM);
  }
  return FLOE_STEP_NEXT;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, floe_step_function> steps{{"print_steps", print_steps},
                                                        {"print_then_crash", print_then_crash},
                                                        {"reduce_long_array", reduce_long_array},
                                                        {"wait_to_yield", wait_to_yield},
                                                        {"poll_yield_flag", poll_yield_flag},
                                                        {"raise_signal", raise_signal}};
  floe_client* client = nullptr;
  floe_status status = floe_connect(nullptr, &client);
  if (status == FLOE_OK) {
    status = floe_run_task(client, steps.at(arguments[argument_count - 1]), nullptr);
  }
  if (status != FLOE_OK && status != FLOE_STOPPED) {
    std::fprintf(stderr, "%s\n", floe_get_last_error());
    return 1;
  }
  floe_disconnect(client);
  std::puts("exit");
  return 0;
}
