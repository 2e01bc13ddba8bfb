/* What the C programs of test_system_calls.py share. Usage: PROGRAM CASE SOURCE_REGION COPY_REGION */
#pragma once

#include <errno.h>
#include <fcntl.h>
#include <floe/floe.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define EXPECT(condition) expect_true(condition, #condition, __LINE__)
#define TEST_CASE(function) \
  { #function, function }

enum { kPageSize = 4096, kSize = (4 << 20) + kPageSize };

typedef struct {
  const char* name;
  void (*run)(void);
} TestCase;

static floe_client* client;
static char* source;
static char* copy;

static inline void expect_true(int condition, const char* text, int line) {
  if (!condition) {
    fprintf(stderr, "line %d failed: %s (%s; %s)\n", line, text, strerror(errno), floe_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static inline char* open_bytes(const char* name) {
  floe_region region;
  EXPECT(floe_open_region(client, name, kSize, &region) == FLOE_OK);
  return region.address;
}

static inline int create_file(int flags) {
  const int file = open(".", O_TMPFILE | O_RDWR | flags, 0600);
  EXPECT(file >= 0);
  return file;
}

/* Returns a file with the contents of `source`, written from private memory. $SOURCE_PATH may name it. */
static inline int create_source_file(int flags) {
  const char* path = getenv("SOURCE_PATH");
  const int file = path != NULL ? open(path, O_CREAT | O_RDWR | flags, 0600) : create_file(flags);
  void* bytes = memcpy(aligned_alloc(kPageSize, kSize), source, kSize);
  EXPECT(pwrite(file, bytes, kSize, 0) == kSize);
  free(bytes);
  return file;
}

static inline void take_checkpoint(void) {
  uint64_t cut_id = 0;
  EXPECT(floe_checkpoint(client, &cut_id) == FLOE_OK);
}

static inline void block_all_signals(void) {
  sigset_t signals;
  sigfillset(&signals);
  EXPECT(sigprocmask(SIG_BLOCK, &signals, NULL) == 0);
}

/* `cases` ends with a null name. */
static inline const TestCase* find_case(const TestCase* cases, const char* name) {
  for (; cases->name != NULL && strcmp(cases->name, name) != 0; ++cases) {
  }
  EXPECT(cases->name != NULL);
  return cases;
}

/* With `must_map_copy`, the kernel can pin `copy` with no fault. */
static inline int run_case(const TestCase* cases, char** arguments, int must_map_copy) {
  EXPECT(floe_connect(NULL, &client) == FLOE_OK);
  source = open_bytes(arguments[2]);
  copy = open_bytes(arguments[3]);
  if (must_map_copy) {
    memset(copy, 0, kSize);
  }
  find_case(cases, arguments[1])->run();
  floe_disconnect(client);
  return EXIT_SUCCESS;
}
