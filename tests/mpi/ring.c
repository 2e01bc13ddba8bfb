/* An MPI program whose ranks pass values round a ring. Its result depends on every step of every rank.

   Usage: ring DIRECTORY BYTES [drift|shared|signal|drift-signal]. The files of DIRECTORY control it:
     stop       It ends after this step. Until then it runs at about 1,000 steps a second.
     invalid    The last rank passes is_valid = 0.        large  Rank 0 saves twice BYTES more.
     hang       The last rank waits inside its save.      crash  The last rank exits with status 7.
     hold       No rank begins another step.              skew   With `signal`, the last rank saves another step.
   Rank 0 appends each step to DIRECTORY/history, and each rank appends each start and each result of a save to
   DIRECTORY/.cache/eventsRANK, which no restore rolls back. */
#include <dirent.h>
#include <floe/restart.h>
#include <inttypes.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : (fprintf(stderr, "failed: %s\n", #condition), exit(9)))

struct State {
  uint64_t step, value;
};

static int rank, rank_count;
static size_t byte_count;
static const char* mode = "";
static const char* restart_directory;
static FILE* events;
static volatile sig_atomic_t is_signaled;

static int has_file(const char* name) { return access(name, F_OK) == 0; }
static int is_last_rank(void) { return rank == rank_count - 1; }
static void handle_signal(int number) { is_signaled = number; }

static FILE* open_restart_file(const char* name, const char* open_mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", restart_directory, name);
  return fopen(path, open_mode);
}

static int count_restart_files(void) {
  int count = -2;
  DIR* directory = opendir(restart_directory);
  while (readdir(directory) != NULL) ++count;
  closedir(directory);
  return count;
}

static uint64_t mix(uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
  return value ^ value >> 29;
}

static void write_state(struct State state) {
  FILE* file = open_restart_file("state", "w");
  REQUIRE(file != NULL && fwrite(&state, sizeof state, 1, file) == 1);
  const size_t size = byte_count * (rank == 0 && has_file("large") ? 3 : 1);
  for (uint64_t index = sizeof state / 8; index < size / 8; ++index) {
    const uint64_t word = mix(state.value + index);
    REQUIRE(fwrite_unlocked(&word, 8, 1, file) == 1);
  }
  REQUIRE(fclose(file) == 0);
  if (rank == 0 && strcmp(mode, "shared") == 0) {
    char path[4096];
    snprintf(path, sizeof path, "%s/floe-shared", restart_directory);
    REQUIRE(mkdir(path, 0700) == 0 && (file = open_restart_file("floe-shared/step", "w")) != NULL);
    fprintf(file, "%" PRIu64, state.step);
    fclose(file);
  }
}

static struct State read_state(void) {
  struct State state = {0, (uint64_t)rank + 1};
  FILE* file = restart_directory == NULL ? NULL : open_restart_file("state", "r");
  if (file == NULL) {
    REQUIRE(restart_directory == NULL || count_restart_files() == 0);
    return state;
  }
  REQUIRE(fread(&state, sizeof state, 1, file) == 1);
  uint64_t index = sizeof state / 8;
  for (uint64_t word; fread_unlocked(&word, 8, 1, file) == 1; ++index) REQUIRE(word == mix(state.value + index));
  REQUIRE(index == byte_count / 8);
  fclose(file);
  if (strcmp(mode, "shared") == 0) {
    uint64_t step = 0;
    REQUIRE((file = open_restart_file("floe-shared/step", "r")) != NULL);
    REQUIRE(fscanf(file, "%" SCNu64, &step) == 1 && step == state.step);
    fclose(file);
  }
  REQUIRE(count_restart_files() == 1 + (strcmp(mode, "shared") == 0));
  return state;
}

static void save_if_asked(struct State state) {
  if (!floe_should_save(state.step)) return;
  REQUIRE(count_restart_files() == 0);
  if (rank == 0) printf("saving %" PRIu64 "\n", state.step);
  write_state(state);
  while (is_last_rank() && has_file("hang")) usleep(1000);
  const floe_status status = floe_complete_save(!(is_last_rank() && has_file("invalid")));
  REQUIRE(count_restart_files() == 0);
  fprintf(events, "save %" PRIu64 " %d\n", state.step, (int)status);
  fflush(events);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  REQUIRE(argument_count >= 3 && chdir(arguments[1]) == 0);
  byte_count = strtoull(arguments[2], NULL, 10);
  mode = argument_count > 3 ? arguments[3] : "";
  restart_directory = getenv("FLOE_RESTART_DIRECTORY");
  const int uses_signal = strstr(mode, "signal") != NULL;
  const int drifts = strstr(mode, "drift") != NULL;
  if (uses_signal) signal(SIGUSR1, handle_signal);

  struct State state = read_state();
  char path[64];
  snprintf(path, sizeof path, ".cache/events%d", rank);
  REQUIRE((events = fopen(path, "a")) != NULL);
  fprintf(events, "start %" PRIu64 " %d\n", state.step, getpid());
  fflush(events);
  FILE* history = rank == 0 ? fopen("history", "a") : NULL; /* It stays open, and the program never flushes it. */
  while (has_file("hold")) usleep(1000);

  /* Rank 0 decides when to end. With `drift` the ring is open, and only the last rank is slow. With `drift-signal`
     the ranks therefore act on the signal in different steps. */
  for (uint64_t message[2] = {0, UINT64_MAX}; state.step < message[1]; ++state.step) {
    if (uses_signal) {
      int must_save = is_signaled;
      if (!drifts) MPI_Allreduce(MPI_IN_PLACE, &must_save, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
      if (must_save) {
        state.step += is_last_rank() && has_file("skew");
        write_state(state);
        MPI_Finalize();
        return 0;
      }
    } else {
      save_if_asked(state);
    }
    if (is_last_rank() && has_file("crash")) exit(7);
    while (rank == 0 && has_file("hold")) usleep(1000);
    if (rank == 0) {
      message[0] = state.value;
      message[1] = has_file("stop") ? state.step + 1 : UINT64_MAX;
      fprintf(history, "%" PRIu64 "\n", state.step);
      if (state.step % 100 == 0) printf("step %" PRIu64 "\n", state.step);
    } else {
      MPI_Recv(message, 2, MPI_UINT64_T, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    message[0] = state.value = mix(state.value + message[0]);
    if (!is_last_rank() || (!drifts && rank_count > 1)) {
      MPI_Send(message, 2, MPI_UINT64_T, (rank + 1) % rank_count, 0, MPI_COMM_WORLD);
    }
    if (rank == 0 && !drifts && rank_count > 1) {
      MPI_Recv(message, 2, MPI_UINT64_T, rank_count - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      state.value ^= message[0];
    }
    if (message[1] == UINT64_MAX && (rank == 0 || (drifts && is_last_rank()))) usleep(rank == 0 ? 1000 : 2000);
  }
  uint64_t result = 0;
  MPI_Reduce(&state.value, &result, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
  fflush(NULL);
  if (rank == 0) printf("result %" PRIu64 " %" PRIu64 "\n", state.step, result);
  fflush(stdout);
  MPI_Finalize();
  return 0;
}
