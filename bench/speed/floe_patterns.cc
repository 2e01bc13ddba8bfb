// Runs a Pattern as a Floe job: floe_patterns NAME SIZE STEP_COUNT. Task 0 then repeats the run in private memory, and
// fails unless every value is equal.
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <floe/floe.hpp>
#include <stdexcept>
#include <string>
#include <vector>

#include "patterns.h"

namespace floe::bench {
namespace {

void check_values(const Pattern& pattern, PatternStep step, uint64_t step_count) {
  const uint64_t* actual = step.values;
  std::vector<uint64_t> expected(pattern.count_values(step.size, step.task_count));
  step.values = expected.data();
  for (step.step_index = 0; step.step_index < step_count; ++step.step_index) {
    for (step.task_index = 0; step.task_index < step.task_count; ++step.task_index) {
      pattern.run_step(step);
    }
  }
  if (!std::equal(expected.begin(), expected.end(), actual)) {
    throw std::runtime_error("the shared values differ from those of a single process");
  }
}

void run_pattern(const Pattern& pattern, size_t size, uint64_t timed_step_count) {
  constexpr uint64_t kFirstTouchStepCount = 2;
  const uint64_t step_count = kFirstTouchStepCount + timed_step_count;
  const Client client;
  uint64_t* values = nullptr;
  std::chrono::steady_clock::time_point start_time;
  client.run_task([&](const Task& task) {
    if (values == nullptr) {
      values = client.open_region<uint64_t>("pattern", pattern.count_values(size, task.get_count())).data();
    }
    const PatternStep step{values, size, task.get_index(), task.get_count(), task.get_step_index()};
    if (step.step_index == kFirstTouchStepCount) {
      start_time = std::chrono::steady_clock::now();
    }
    if (step.step_index < step_count) {
      pattern.run_step(step);
      return FLOE_STEP_NEXT;
    }
    if (step.task_index == 0) {
      const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
      check_values(pattern, step, step_count);
      std::printf("steps_per_second=%.2f\n", static_cast<double>(timed_step_count) / elapsed.count());
    }
    return FLOE_STEP_DONE;
  });
}

}  // namespace
}  // namespace floe::bench

int main(int argc, char** argv) try {
  if (argc != 4) {
    throw std::invalid_argument("expected the arguments NAME SIZE STEP_COUNT");
  }
  floe::bench::run_pattern(floe::bench::find_pattern(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]));
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_patterns: %s\n", exception.what());
  return 1;
}
