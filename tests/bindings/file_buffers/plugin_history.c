// Repeats three steps: one loads the library of the first argument and has it append to the file of the second, one
// unloads it, and one checks that it is gone.
#include <dlfcn.h>
#include <floe/floe.h>
#include <string.h>

static floe_step_result run_step(const floe_task* task, void* user_data) {
  static void* library;
  char** arguments = user_data;
  if (task->step_index % 3 == 0) {
    library = dlopen(arguments[1], RTLD_NOW);
    void (*append_record)(const char*, int, int) = dlsym(library, "append_record");
    append_record(arguments[2], (int)strlen(arguments[2]), (int)task->step_index);
  } else if (task->step_index % 3 == 1) {
    dlclose(library);
  } else if (dlopen(arguments[1], RTLD_NOW | RTLD_NOLOAD) != NULL) {
    return FLOE_STEP_FAILED;
  }
  return task->step_index == 8 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

int main(int argument_count, char** arguments) {
  floe_client* client = NULL;
  return argument_count != 3 || floe_connect(NULL, &client) || floe_run_task(client, run_step, arguments);
}
