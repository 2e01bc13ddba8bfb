// Usage: campaign_job STEP_COUNT
// A job with a known result, which job.py computes. Each step derives a task's value from its own and its successor's
// previous values, so one stale read, or one step that a restore mixes with another, changes the result. A step may be
// repeated. The last step prints every task's value.

#include <floe/floe.h>

#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

constexpr size_t kWordsPerPage = 512;
constexpr size_t kMaxTaskCount = 64;
constexpr uint64_t kMultiplier = 6364136223846793005;

struct Job {
  uint64_t* words;
  uint64_t step_count;

  // Even and odd steps write different pages.
  uint64_t& get_value(uint64_t step_index, uint32_t task_index) const {
    return words[(step_index % 2 * kMaxTaskCount + task_index) * kWordsPerPage];
  }
};

floe_step_result run_step(const floe_task* task, void* user_data) {
  const Job& job = *static_cast<const Job*>(user_data);
  const uint64_t step_index = task->step_index;
  const uint32_t task_index = task->task_index;
  if (step_index == job.step_count) {
    printf("%" PRIu32 " %" PRIu64 "\n", task_index, job.get_value(step_index - 1, task_index));
    return FLOE_STEP_DONE;
  }
  uint64_t value = task_index + 1;
  if (step_index > 0) {
    value = job.get_value(step_index - 1, task_index) * kMultiplier +
            job.get_value(step_index - 1, (task_index + 1) % task->task_count) + step_index;
  }
  job.get_value(step_index, task_index) = value ^ value >> 29;
  std::this_thread::sleep_for(std::chrono::milliseconds(10));  // The job must still run when a fault is injected.
  return FLOE_STEP_NEXT;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "usage: campaign_job STEP_COUNT\n");
    return 2;
  }
  floe_client* client = nullptr;
  floe_region region{};
  floe_status status = floe_connect(nullptr, &client);
  if (status == FLOE_OK) {
    // A restore can resume an earlier round's job beside this one, so each has its own region.
    const char* job_name = std::getenv("FLOE_JOB_NAME");
    status = floe_open_region(client, job_name, 2 * kMaxTaskCount * kWordsPerPage * sizeof(uint64_t), &region);
  }
  if (status == FLOE_OK) {
    Job job{static_cast<uint64_t*>(region.address), std::stoull(arguments[1])};
    status = floe_run_task(client, run_step, &job);
  }
  if (status != FLOE_OK && status != FLOE_STOPPED) {
    fprintf(stderr, "campaign_job: status %d: %s\n", status, floe_get_last_error());
    return 1;
  }
  floe_disconnect(client);
  return 0;
}
