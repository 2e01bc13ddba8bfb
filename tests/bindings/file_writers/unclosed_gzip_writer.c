// Writes the index of each step to the gzip file argv[1], until the file "done" exists. It takes FLOE_STOPPED for an
// error, and then does not close the file.
#include <floe/floe.h>
#include <unistd.h>

// From <zlib.h>.
void* gzopen(const char* path, const char* mode);
int gzprintf(void* file, const char* format, ...);
int gzclose(void* file);

static floe_step_result run_step(const floe_task* task, void* file) {
  gzprintf(file, "%d\n", (int)task->step_index);
  usleep(10000);
  return access("done", F_OK) == 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

int main(int argument_count, char** arguments) {
  void* const file = gzopen(arguments[argument_count - 1], "a");
  floe_client* client = NULL;
  if (floe_connect(NULL, &client) != FLOE_OK || floe_run_task(client, run_step, file) != FLOE_OK) {
    return 1;
  }
  return gzclose(file);
}
