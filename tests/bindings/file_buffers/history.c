// Appends the index of each step to the file argv[1], with no flush, while a thread is blocked in fgetc.
#include <floe/floe.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void* read_stream(void* stream) {
  fgetc(stream);
  return NULL;
}

static floe_step_result run_step(const floe_task* task, void* history) {
  fprintf(history, "%d\n", (int)task->step_index);
  usleep(10000);
  return FLOE_STEP_NEXT;
}

int main(int argc, char** argv) {
  floe_client* client = NULL;
  int pipe_ends[2];
  pthread_t reader = 0;
  return argc != 2 || pipe(pipe_ends) != 0 ||
         pthread_create(&reader, NULL, read_stream, fdopen(pipe_ends[0], "r")) != 0 ||
         floe_connect(NULL, &client) != FLOE_OK || floe_run_task(client, run_step, fopen(argv[1], "ae")) != FLOE_OK;
}
