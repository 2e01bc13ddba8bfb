// Appends the index of each step to the file argv[1], through the kernel of history_kernel.f90.
#include <floe/floe.h>
#include <string.h>

void append_record(const char* path, int path_size, int step_index);

static floe_step_result run_step(const floe_task* task, void* path) {
  append_record(path, (int)strlen(path), (int)task->step_index);
  return FLOE_STEP_NEXT;
}

int main(int argc, char** argv) {
  floe_client* client = NULL;
  return argc != 2 || floe_connect(NULL, &client) != FLOE_OK || floe_run_task(client, run_step, argv[1]) != FLOE_OK;
}
