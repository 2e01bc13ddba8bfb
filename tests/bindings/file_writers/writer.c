// Writes the index of each step to the file argv[2] in the way that argv[1] names, until the file "done" exists.
// It neither flushes nor closes what the exit of the process does.
#include <fcntl.h>
#include <floe/floe.h>
#include <netcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { MAX_STEP_COUNT = 1000 };

static const char* way;
static const char* path;
static FILE* stream;
static int descriptor = -1;
static int dataset = -1;

static int write_zarr_record(size_t step_index) {
  char url[4200];
  int dimension = 0;
  const int value = (int)step_index;
  snprintf(url, sizeof(url), "file://%s#mode=nczarr,file", path);
  if (step_index == 0) {
    int variable = 0;
    if (nc_create(url, NC_NETCDF4, &dataset) || nc_def_dim(dataset, "time", MAX_STEP_COUNT, &dimension) ||
        nc_def_var(dataset, "steps", NC_INT, 1, &dimension, &variable) ||
        nc_def_var_chunking(dataset, variable, NC_CHUNKED, (size_t[]){1}) ||
        nc_def_var_fill(dataset, variable, NC_FILL, &(int){-1}) || nc_enddef(dataset)) {
      return 0;
    }
  }
  return (dataset >= 0 || nc_open(url, NC_WRITE, &dataset) == 0) &&
         nc_put_var1_int(dataset, 0, &step_index, &value) == 0;
}

static floe_step_result run_step(const floe_task* task, void* user_data) {
  (void)user_data;
  const int step_index = (int)task->step_index;
  const int is_written = strcmp(way, "wb") == 0 ? fwrite(&task->step_index, sizeof(task->step_index), 1, stream) == 1
                         : stream != NULL       ? fprintf(stream, "%300d\n", step_index) > 0
                         : descriptor >= 0      ? dprintf(descriptor, "%300d\n", step_index) > 0
                                                : write_zarr_record(task->step_index);
  do {
    usleep(50000);
  } while (step_index == 5 && access("hold", F_OK) == 0);
  return !is_written ? FLOE_STEP_FAILED : access("done", F_OK) == 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    return 2;
  }
  way = arguments[1];
  path = arguments[2];
  if (strcmp(way, "descriptor") == 0) {
    descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  } else if (strcmp(way, "positioned") == 0) {
    descriptor = open(path, O_WRONLY | O_CREAT, 0666);
  } else if (strcmp(way, "stdout") == 0) {
    stream = stdout;
  } else if (strcmp(way, "zarr") != 0) {
    stream = fopen(path, way);
  }
  floe_client* client = NULL;
  return floe_connect(NULL, &client) != FLOE_OK || floe_run_task(client, run_step, NULL) != FLOE_OK;
}
