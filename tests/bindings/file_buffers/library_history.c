// Appends the index of each step to the file argv[1] through the buffer of record_buffer.c, above a C stream.
#include <floe/floe.h>
#include <stdio.h>
#include <unistd.h>

void add_record(FILE* stream, int step_index);
void flush_records(FILE* stream);

static floe_step_result run_step(const floe_task* task, void* stream) {
  add_record(stream, (int)task->step_index);
  usleep(10000);
  return FLOE_STEP_NEXT;
}

int main(int argument_count, char** arguments) {
  FILE* const stream = fopen(arguments[argument_count - 1], "a");
  floe_client* client = NULL;
  fputs("\n", stream);
  if (floe_connect(NULL, &client) != FLOE_OK) {
    return 1;
  }
  floe_run_task(client, run_step, stream);
  flush_records(stream);
  return fclose(stream);
}
