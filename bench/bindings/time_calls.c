/* A job that prints the seconds of one OPERATION, averaged over REPEAT_COUNT. See run.py.
   Usage: time_calls OPERATION VALUE_COUNT REPEAT_COUNT */
#include <floe/floe.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

typedef struct benchmark {
  const char* operation;
  size_t value_count;
  uint64_t repeat_count;
  double* shared;
  double* local;
  double start_time;
} benchmark;

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

enum { kWidth = 22, kLevelCount = 30, kTransferCount = 2 + 2 * kLevelCount };

/* Lists the columns and the rows with the two indexes of each level, without their ghost cells. */
static void list_faces(double* tile, size_t first, size_t second, floe_transfer* transfers) {
  const size_t row_size = kWidth * sizeof(double);
  for (size_t side = 0; side < 2; ++side) {
    const size_t index = side == 0 ? first : second;
    *transfers++ =
        (floe_transfer){0, tile + index * kWidth + 1, row_size - 2 * sizeof(double), kLevelCount, kWidth * row_size};
    for (size_t level = 0; level < kLevelCount; ++level) {
      *transfers++ =
          (floe_transfer){0, tile + (level * kWidth + 1) * kWidth + index, sizeof(double), kWidth - 2, row_size};
    }
  }
}

static floe_step_result run_step(const floe_task* task, void* user_data) {
  benchmark* run = user_data;
  const size_t size = run->value_count * sizeof(double);
  unsigned failures = 0;
  if (task->step_index == 0) {
    memset(run->shared, 0, size);
    run->start_time = get_time();
  }
  if (strcmp(run->operation, "step") == 0) {
    if (task->step_index < run->repeat_count) {
      return FLOE_STEP_NEXT;
    }
  } else if (strcmp(run->operation, "yield") == 0) {
    for (uint64_t index = 0; index < run->repeat_count; ++index) {
      failures |= floe_should_yield(task);
    }
  } else if (strcmp(run->operation, "allreduce") == 0) {
    for (uint64_t index = 0; index < run->repeat_count; ++index) {
      failures |= floe_allreduce(task, run->local, run->value_count, FLOE_SUM);
    }
  } else if (strstr(run->operation, "exchange") != NULL) {
    floe_transfer sends[kTransferCount];
    floe_transfer receives[kTransferCount];
    list_faces(run->shared, 1, kWidth - 2, sends);
    list_faces(run->shared, kWidth - 1, 0, receives);
    for (uint64_t index = 0; index < run->repeat_count; ++index) {
      failures |= floe_exchange(task, sends, kTransferCount, receives, kTransferCount);
    }
  } else if (strcmp(run->operation, "read") == 0) {
    for (uint64_t index = 0; index < run->repeat_count; ++index) {
      failures |= floe_read(task->client, run->shared, run->local, size, -1);
    }
  } else {
    for (uint64_t index = 0; index < run->repeat_count; ++index) {
      for (size_t element = 0; element < run->value_count; ++element) {
        run->shared[element] += 1;
      }
    }
    failures = run->shared[0] != (double)run->repeat_count;
  }
  printf("%g\n", (get_time() - run->start_time) / (double)run->repeat_count);
  return failures == 0 ? FLOE_STEP_DONE : FLOE_STEP_FAILED;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    return 2;
  }
  benchmark run = {.operation = arguments[1],
                   .value_count = strtoull(arguments[2], NULL, 10),
                   .repeat_count = strtoull(arguments[3], NULL, 10)};
  floe_client* client = NULL;
  floe_region region;
  if (floe_connect(NULL, &client) != FLOE_OK ||
      floe_open_region(client, arguments[2], run.value_count * sizeof(double), &region) != FLOE_OK) {
    fprintf(stderr, "%s\n", floe_get_last_error());
    return 1;
  }
  run.shared = region.address;
  run.local = calloc(run.value_count, sizeof(double));
  return floe_run_task(client, run_step, &run);
}
