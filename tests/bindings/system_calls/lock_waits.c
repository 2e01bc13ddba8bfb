/* Waits for a semaphore in a region. Usage: PROGRAM CASE REGION. A case that prints a line needs a `post_semaphore`. */
#include <linux/futex.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

#include "io_test_support.h"

enum { kMessageCount = 5000, kOtherUser = 65534 };

static const char* region_name;
static sem_t* _Atomic semaphore;
static atomic_int signal_count;
static int sockets[2];

static void open_semaphore(void) {
  EXPECT(floe_connect(NULL, &client) == FLOE_OK);
  sem_t* address = (sem_t*)open_bytes(region_name);
  EXPECT(sem_init(address, 1, 0) == 0);
  semaphore = address;
}

static void post_semaphore(void) {
  EXPECT(floe_connect(NULL, &client) == FLOE_OK && sem_post((sem_t*)open_bytes(region_name)) == 0);
}

static void* wait_for_post(void* result) {
  while (semaphore == NULL) {
    usleep(1000);
  }
  EXPECT(dprintf(STDOUT_FILENO, "waiting\n") > 0 && sem_wait(semaphore) == 0);
  return result;
}

static void wait_plainly(void) {
  open_semaphore();
  wait_for_post(NULL);
}

static void wait_with_signals_blocked(void) {
  pthread_t thread;
  block_all_signals();
  EXPECT(pthread_create(&thread, NULL, wait_for_post, NULL) == 0);
  open_semaphore();
  pthread_join(thread, NULL);
}

/* As if the thread were older than libfloe. */
static void wait_with_trap_signal_blocked(void) {
  EXPECT(syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(uint64_t){1 << (SIGSYS - 1)}, NULL, sizeof(uint64_t)) == 0);
  wait_with_signals_blocked();
}

static void wait_after_setuid(void) {
  open_semaphore();
  EXPECT(setuid(kOtherUser) == 0);
  wait_for_post(NULL);
}

static void post_at_last_alarm(int signal_number) {
  if (signal_number == SIGALRM && ++signal_count == 1000) {
    sem_post(semaphore);
  }
}

/* With SA_RESTART the wait must not fail with EINTR. */
static void wait_for_alarms(struct sigaction action) {
  open_semaphore();
  action.sa_handler = post_at_last_alarm;
  action.sa_flags = SA_RESTART;
  EXPECT(sigaction(SIGALRM, &action, NULL) == 0);
  ualarm(1000, 1000);
  EXPECT(sem_wait(semaphore) == 0);
}

static void post_in_masked_handler(void) {
  struct sigaction action = {0};
  sigfillset(&action.sa_mask);
  wait_for_alarms(action);
}

static void wait_with_small_signal_stack(void) {
  enum { kGuardSize = 4 * kPageSize, kStackSize = 2 * kPageSize };
  char* guard = mmap(NULL, kGuardSize + kStackSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(mprotect(guard, kGuardSize, PROT_NONE) == 0);
  EXPECT(sigaltstack(&(stack_t){.ss_sp = guard + kGuardSize, .ss_size = kStackSize}, NULL) == 0);
  wait_for_alarms((struct sigaction){0});
}

static void wait_until_timeout(void) {
  open_semaphore();
  const struct timespec deadline = {.tv_sec = time(NULL) + 1};
  struct timespec now;
  EXPECT(sem_timedwait(semaphore, &deadline) == -1 && errno == ETIMEDOUT);
  EXPECT(clock_gettime(CLOCK_REALTIME, &now) == 0 && now.tv_sec >= deadline.tv_sec);
}

static void* send_messages(void* word) {
  for (int index = 0; index < kMessageCount; ++index) {
    char byte = 0;
    usleep(index % 200);
    ++*(atomic_int*)word;
    syscall(SYS_futex, word, FUTEX_WAKE, 1);
    EXPECT(index % 2 == 0 || sem_post(semaphore) == 0);
    usleep(100);
    EXPECT(send(sockets[1], &byte, 1, 0) == 1 && recv(sockets[1], &byte, 1, 0) == 1);
  }
  return NULL;
}

/* A signal handler makes a call on a socket with a timeout fail, even with SA_RESTART. */
static void receive_after_each_wait(void) {
  open_semaphore();
  atomic_int* word = (atomic_int*)(semaphore + 1);
  const struct timeval timeout = {.tv_sec = 300};
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  EXPECT(setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) == 0);
  pthread_t sender;
  EXPECT(pthread_create(&sender, NULL, send_messages, word) == 0);
  for (int index = 0; index < kMessageCount; ++index) {
    EXPECT(index % 2 == 0 || sem_wait(semaphore) == 0);
    while (*word == index) {
      syscall(SYS_futex, word, FUTEX_WAIT, index, NULL);
    }
    char byte = 0;
    EXPECT(recv(sockets[0], &byte, 1, 0) == 1 && send(sockets[0], &byte, 1, 0) == 1);
  }
  pthread_join(sender, NULL);
}

int main(int argument_count, char** arguments) {
  const TestCase cases[] = {TEST_CASE(post_semaphore),
                            TEST_CASE(wait_plainly),
                            TEST_CASE(wait_with_signals_blocked),
                            TEST_CASE(wait_with_trap_signal_blocked),
                            TEST_CASE(wait_after_setuid),
                            TEST_CASE(post_in_masked_handler),
                            TEST_CASE(wait_with_small_signal_stack),
                            TEST_CASE(wait_until_timeout),
                            TEST_CASE(receive_after_each_wait),
                            {NULL, NULL}};
  EXPECT(argument_count == 3);
  region_name = arguments[2];
  find_case(cases, arguments[1])->run();
  return EXIT_SUCCESS;
}
