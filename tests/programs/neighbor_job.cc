// A job for test_neighbors.py. Each task keeps its progress in a page, checks that of its neighbours in a chain, and
// fails if the synchronization, a cut or a move has let it see anything else.
#include <floe/floe.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdio>
#include <thread>
#include <vector>

namespace {

struct Options {
  uint64_t step_count = UINT64_MAX;
  /// Task 0 sleeps this long in each step, so that the others drift ahead.
  double step_seconds = 0;
  /// In this step task 0 waits until it is asked to yield, once.
  uint64_t yield_step = UINT64_MAX;
  /// In this step task 0 never returns.
  uint64_t stuck_step = UINT64_MAX;
  /// In this step task 0 omits its neighbour barrier.
  uint64_t mismatch_step = UINT64_MAX;
  uint64_t allreduce_period = UINT64_MAX;
  /// Update one page, with a neighbour barrier between the reads and the write, in place of two alternating pages.
  bool is_in_place = false;
};

struct alignas(4096) Page {
  uint64_t step_count;
  bool has_yielded;
};

struct Job {
  Options options;
  std::vector<uint32_t> neighbors;
  Page* pages = nullptr;

  Page& get_page(uint32_t task_index, uint64_t step_index) const {
    return pages[2 * size_t{task_index} + (options.is_in_place ? 0 : step_index % 2)];
  }
};

floe_step_result run_step(const floe_task* task, void* user_data) {
  const Job& job = *static_cast<const Job*>(user_data);
  const Options& options = job.options;
  const uint64_t step_index = task->step_index;
  if (task->task_index == 0) {
    if (step_index == options.mismatch_step) {
      return FLOE_STEP_NEXT;
    }
    std::this_thread::sleep_for(
        std::chrono::duration<double>(step_index == options.stuck_step ? 1e6 : options.step_seconds));
    if (step_index == options.yield_step && !std::exchange(job.pages[0].has_yielded, true)) {
      while (floe_should_yield(task) == 0) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
      return FLOE_STEP_YIELD;
    }
  }
  for (const uint32_t neighbor : job.neighbors) {
    if (const uint64_t count = job.get_page(neighbor, step_index).step_count; count != step_index) {
      std::fprintf(stderr, "task %u has ended %lu steps\n", neighbor, count);
      return FLOE_STEP_FAILED;
    }
  }
  if (options.is_in_place && floe_neighbor_barrier(task) != FLOE_OK) {
    return FLOE_STEP_FAILED;
  }
  job.get_page(task->task_index, step_index + 1).step_count = step_index + 1;
  if ((step_index + 1) % options.allreduce_period == 0) {
    auto sum = static_cast<double>(step_index);
    if (floe_allreduce(task, &sum, 1, FLOE_SUM) != FLOE_OK ||
        sum != static_cast<double>(step_index * task->task_count)) {
      return FLOE_STEP_FAILED;
    }
  }
  return step_index + 1 == options.step_count ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

void print_cut(const floe_task* task, void* /*user_data*/) { std::fprintf(stderr, "cut %lu\n", task->step_index); }

}  // namespace

int main(int argc, char** argv) try {
  Job job;
  CLI::App app;
  app.add_option("--steps", job.options.step_count);
  app.add_option("--step-seconds", job.options.step_seconds);
  app.add_option("--yield-step", job.options.yield_step);
  app.add_option("--stuck-step", job.options.stuck_step);
  app.add_option("--mismatch-step", job.options.mismatch_step);
  app.add_option("--allreduce-period", job.options.allreduce_period);
  app.add_flag("--in-place", job.options.is_in_place);
  CLI11_PARSE(app, argc, argv);

  const auto require = [](floe_status status, floe_status expected = FLOE_OK) {
    if (status != expected) {
      throw std::runtime_error(floe_get_last_error());
    }
  };
  floe_client* client = nullptr;
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  floe_region region{};
  require(floe_connect(nullptr, &client));
  require(floe_get_task_identity(client, &task_index, &task_count));
  require(floe_open_region(client, "chain", 2 * sizeof(Page) * task_count, &region));
  job.pages = static_cast<Page*>(region.address);
  job.neighbors = {task_index - (task_index > 0 ? 1 : 0), task_index, std::min(task_index + 1, task_count - 1)};
  require(floe_set_neighbors(client, &task_count, 1), FLOE_INVALID_ARGUMENT);
  require(floe_set_neighbors(client, nullptr, 1), FLOE_INVALID_ARGUMENT);
  require(floe_set_neighbors(client, job.neighbors.data(), 2));  // The next task names this one.
  require(floe_set_cut_callback(client, print_cut, nullptr));
  if (const floe_status status = floe_run_task(client, run_step, &job); status != FLOE_STOPPED) {
    require(status);
  }
  require(floe_set_neighbors(client, nullptr, 0), FLOE_INVALID_ARGUMENT);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe-neighbor-job: %s\n", exception.what());
  return 1;
}
