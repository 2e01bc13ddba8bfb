/* Appends its steps to `history` as fast as it can. Its handler of SIGUSR1 lacks SA_RESTART, and it installs that only
   once the file `hold` is absent. It exits with 7 if a write fails. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t is_signaled;
static void handle_signal(int number) { is_signaled = number; }

int main(int argument_count, char** arguments) {
  long step = 0;
  char path[4096];
  MPI_Init(&argument_count, &arguments);
  snprintf(path, sizeof path, "%s/step", getenv("FLOE_RESTART_DIRECTORY"));
  FILE* file = fopen(path, "r");
  if (file != NULL && (fscanf(file, "%ld", &step) != 1 || fclose(file) != 0)) return 9;
  const int starts = open(".cache/starts", O_WRONLY | O_APPEND | O_CREAT, 0600);
  dprintf(starts, "%ld\n", step);
  while (access("hold", F_OK) == 0) {
    if (usleep(100000) != 0) close(open(".cache/interrupted", O_WRONLY | O_CREAT, 0600));
  }
  const struct sigaction action = {.sa_handler = handle_signal};
  sigaction(SIGUSR1, &action, NULL);
  for (const int history = open("history", O_WRONLY | O_APPEND | O_CREAT, 0600); !is_signaled; ++step) {
    if (dprintf(history, "%ld\n", step) < 0) return 7;
  }
  file = fopen(path, "w");
  fprintf(file, "%ld\n", step);
  fclose(file);
  MPI_Finalize();
  return 0;
}
