/* A client that does what ordinary programs do. Usage: ordinary_program io|processes|overflow */
#include <floe/floe.h>
#include <netcdf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define EXPECT(condition) expect_true(condition, #condition)

enum { kCount = 100000, kSize = kCount * sizeof(double) };

static void expect_true(int condition, const char* text) {
  if (!condition) {
    fprintf(stderr, "failed: %s (%s)\n", text, floe_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static double* open_values(floe_client* client, const char* name) {
  floe_region region;
  EXPECT(floe_open_region(client, name, kSize, &region) == FLOE_OK);
  return region.address;
}

/* The kernel makes the first access to each of the regions, whose sources another node has written. */
static void copy_through_files(floe_client* client) {
  const int file = fileno(tmpfile());
  EXPECT(write(file, open_values(client, "system_call_source"), kSize) == kSize);
  EXPECT(pread(file, open_values(client, "system_call_copy"), kSize, 0) == kSize);

  int dataset = 0;
  int dimension = 0;
  int variable = 0;
  EXPECT(nc_create("values.nc", NC_NETCDF4, &dataset) == NC_NOERR);
  EXPECT(nc_def_dim(dataset, "x", kCount, &dimension) == NC_NOERR);
  EXPECT(nc_def_var(dataset, "values", NC_DOUBLE, 1, &dimension, &variable) == NC_NOERR);
  EXPECT(nc_put_var_double(dataset, variable, open_values(client, "netcdf_source")) == NC_NOERR);
  EXPECT(nc_close(dataset) == NC_NOERR && nc_open("values.nc", NC_NOWRITE, &dataset) == NC_NOERR);
  EXPECT(nc_get_var_double(dataset, variable, open_values(client, "netcdf_copy")) == NC_NOERR);
  EXPECT(nc_close(dataset) == NC_NOERR);
}

static int wait_for_child(pid_t child) {
  int status = 0;
  EXPECT(waitpid(child, &status, 0) == child);
  return status;
}

static void start_processes(floe_client* client) {
  volatile double* values = open_values(client, "forked");
  values[0] = 1;
  EXPECT(WEXITSTATUS(system("sleep 0.2; exit 7")) == 7);

  pid_t child = fork();
  if (child == 0) {
    signal(SIGSEGV, SIG_DFL);
    values[0] = 2;
    _exit(0);
  }
  EXPECT(WTERMSIG(wait_for_child(child)) == SIGSEGV);
  child = fork();
  if (child == 0) {
    const double value = 3;
    const floe_status status = floe_write(client, (double*)values, &value, sizeof(value), -1);
    floe_disconnect(client);
    _exit(status);
  }
  EXPECT(WEXITSTATUS(wait_for_child(child)) == FLOE_DISCONNECTED);

  double value = 0;
  EXPECT(floe_read(client, (double*)values, &value, sizeof(value), -1) == FLOE_OK && value == 1);
  values[kCount - 1] = values[0];
}

int main(int argument_count, char** arguments) {
  floe_client* client = NULL;
  EXPECT(argument_count == 2 && floe_connect(NULL, &client) == FLOE_OK);
  if (strcmp(arguments[1], "io") == 0) {
    copy_through_files(client);
  } else if (strcmp(arguments[1], "processes") == 0) {
    start_processes(client);
  } else {
    char* volatile bytes = malloc(1);
    ((volatile char*)bytes)[1] = 1;
    free(bytes);
  }
  floe_disconnect(client);
  return EXIT_SUCCESS;
}
