/* Usage: abort CODE. Once the file `abort` exists, the last rank calls MPI_Abort(CODE): in a step if that file is
   empty, and otherwise in its next save, after it has written half of its restart file. Each start prints that file. */
#include <floe/restart.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile sig_atomic_t is_signaled;
static void handle_signal(int number) { is_signaled = number; }

int main(int argument_count, char** arguments) {
  int rank, rank_count;
  char path[4096], state[16] = "none";
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  signal(SIGTERM, handle_signal);
  snprintf(path, sizeof path, "%s/state", getenv("FLOE_RESTART_DIRECTORY"));
  FILE* file = fopen(path, "r");
  if (file != NULL && (fscanf(file, "%15s", state) != 1 || fclose(file) != 0)) return 9;
  if (rank == rank_count - 1 && (file = fopen(".cache/starts", "a")) != NULL)
    fprintf(file, "%s\n", state), fclose(file);
  for (int step = 0, abort_count = 0;; ++step) {
    int must_exit = is_signaled;
    MPI_Allreduce(MPI_IN_PLACE, &must_exit, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    struct stat status;
    const int must_save = must_exit || floe_should_save(step);
    const int must_abort = rank == rank_count - 1 && stat("abort", &status) == 0 && (must_save || status.st_size == 0);
    if (must_save) {
      file = fopen(path, "w");
      fputs(must_abort ? "partial" : "complete", file);
      fclose(file);
    }
    if (must_abort && abort_count++ == 0) MPI_Abort(MPI_COMM_WORLD, atoi(arguments[1]));
    if (must_exit) return 0; /* Without MPI_Finalize. */
    if (must_save) floe_complete_save(1);
    usleep(5000);
  }
}
