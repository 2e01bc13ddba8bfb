/* Clients that are stopped, hang or lose a thread, all on the first word of region "word". Usage: PROGRAM CASE */
#include <sys/mman.h>

#include "../system_calls/io_test_support.h"

static volatile int64_t* word;

static void print_word(int signal_number) {
  const char line[] = {(char)('0' + *word), '\n'};
  EXPECT(signal_number == SIGUSR1 && write(STDOUT_FILENO, line, sizeof(line)) == sizeof(line));
}

static void load_at_each_signal(void) {
  signal(SIGUSR1, print_word);
  for (raise(SIGUSR1);;) {
    pause();
  }
}

static void* allocate_repeatedly(void* result) {
  for (;; usleep(1000)) {
    munmap(mmap(NULL, kPageSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), kPageSize);
  }
  return result;
}

/* munmap holds the mmap_lock for reading while it waits for the server, and the other thread queues as a writer. */
static void unmap_output_file(void) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, allocate_repeatedly, NULL) == 0);
  char* output = mmap(NULL, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("OUTPUT_PATH"), O_RDWR), 0);
  EXPECT(output != MAP_FAILED);
  *output = 1;
  *word = 2;
  print_word(SIGUSR1);
  EXPECT(getchar() == '\n' && munmap(output, kPageSize) == 0);
  ++*word;
  print_word(SIGUSR1);
}

static void* write_repeatedly(void* started) {
  for (pthread_barrier_wait(started);;) {
    EXPECT(floe_write(client, (void*)word, &(int64_t){2}, sizeof(*word), 500) == FLOE_UNAVAILABLE);
  }
  return NULL;
}

/* The cluster is frozen. */
static void cancel_waiting_writer(void) {
  pthread_t thread;
  pthread_barrier_t started;
  pthread_barrier_init(&started, NULL, 2);
  EXPECT(pthread_create(&thread, NULL, write_repeatedly, &started) == 0);
  pthread_barrier_wait(&started);
  usleep(100000);
  EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, NULL) == 0);
  int64_t value = 0;
  EXPECT(floe_read(client, (void*)word, &value, sizeof(value), -1) == FLOE_OK && value == 1);
}

int main(int argument_count, char** arguments) {
  const TestCase cases[] = {
      TEST_CASE(load_at_each_signal), TEST_CASE(unmap_output_file), TEST_CASE(cancel_waiting_writer), {NULL, NULL}};
  floe_region region;
  EXPECT(argument_count == 2 && floe_connect(NULL, &client) == FLOE_OK);
  EXPECT(floe_open_region(client, "word", 0, &region) == FLOE_OK);
  word = region.address;
  find_case(cases, arguments[1])->run();
  return EXIT_SUCCESS;
}
