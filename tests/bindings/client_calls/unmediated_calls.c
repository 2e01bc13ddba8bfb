/* Calls that bypass libfloe, on the first page of region "word". Usage: PROGRAM CASE */
#include <dlfcn.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "../system_calls/io_test_support.h"

static volatile int64_t* word;

static long call_inline(long number, long first, long second, long third, long fourth) {
#ifdef __x86_64__
  register long r10 __asm__("r10") = fourth;
  __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10) : "rcx", "r11", "memory");
  return number;
#else
  register long x8 __asm__("x8") = number;
  register long x0 __asm__("x0") = first;
  register long x1 __asm__("x1") = second;
  register long x2 __asm__("x2") = third;
  register long x3 __asm__("x3") = fourth;
  __asm__ volatile("svc 0" : "+r"(x0) : "r"(x8), "r"(x1), "r"(x2), "r"(x3) : "memory");
  return x0;
#endif
}

static void wait_for_input(void) { EXPECT(puts("ready") >= 0 && fflush(stdout) == 0 && getchar() == '\n'); }

static void remove_page(void) {
  *word = 1;
  EXPECT(call_inline(SYS_madvise, (long)word, kPageSize, MADV_REMOVE, 0) == -EINVAL && *word == 1);
}

static void read_vector_inline(void) {
  const struct iovec vector = {(void*)word, kPageSize};
  EXPECT(call_inline(SYS_readv, open("/dev/zero", O_RDONLY), (long)&vector, 1, 0) == kPageSize);
}

static void read_invalid_vector(void) {
  const struct iovec* vector = mmap(NULL, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(readv(open("/dev/zero", O_RDONLY), vector, 1) == -1 && errno == EFAULT);
  const struct iovec segments[] = {{(void*)word, 1}, {(void*)vector, 1}};
  struct msghdr message = {.msg_iov = (struct iovec*)vector, .msg_iovlen = 1};
  int sockets[2];
  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets) == 0);
  EXPECT(writev(sockets[0], segments, 2) == -1 && errno == EFAULT);
  EXPECT(sendmsg(sockets[0], &message, 0) == -1 && errno == EFAULT);
  EXPECT(recvmsg(sockets[0], (struct msghdr*)vector, 0) == -1 && errno == EFAULT);
  EXPECT(sendmmsg(sockets[0], (struct mmsghdr*)vector, 2, 0) == -1 && errno == EFAULT);
}

static void load_with_every_signal_blocked(void) {
  const uint64_t mask = UINT64_MAX;
  EXPECT(*word == 1 && call_inline(SYS_rt_sigprocmask, SIG_BLOCK, (long)&mask, 0, sizeof(mask)) == 0);
  EXPECT(syscall(SYS_rt_sigprocmask, SIG_BLOCK, &mask, NULL, sizeof(mask)) == 0);
  wait_for_input();
  EXPECT(write(STDOUT_FILENO, *word == 1 ? "stale\n" : "fresh\n", 6) == 6);
}

static void block_fence_signal(void) {
  const uint64_t mask = UINT64_MAX;
  uint64_t blocked_mask = 0;
  EXPECT(syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(uint64_t){UINT64_C(1) << 32}, NULL, sizeof(mask)) == 0);
  EXPECT(call_inline(SYS_rt_sigprocmask, SIG_BLOCK, (long)&mask, 0, sizeof(mask)) == 0);
  EXPECT(call_inline(SYS_rt_sigprocmask, SIG_BLOCK, 0, (long)&blocked_mask, sizeof(mask)) == 0);
  EXPECT((blocked_mask >> 32 & 1) == 0 && (blocked_mask >> (SIGUSR1 - 1) & 1) == 1);
}

/* Blocks every signal for 0.5 s, as a new thread does until the scheduler runs it. */
static void* block_signals_temporarily(void* barrier) {
  const uint64_t mask = UINT64_MAX;
  EXPECT(call_inline(SYS_rt_sigprocmask, SIG_BLOCK, (long)&mask, 0, sizeof(mask)) == 0);
  pthread_barrier_wait(barrier);
  usleep(500000);
  EXPECT(call_inline(SYS_rt_sigprocmask, SIG_UNBLOCK, (long)&mask, 0, sizeof(mask)) == 0);
  return NULL;
}

static void start_delayed_thread(void) {
  static pthread_barrier_t barrier;
  pthread_t thread;
  EXPECT(pthread_barrier_init(&barrier, NULL, 2) == 0 &&
         pthread_create(&thread, NULL, block_signals_temporarily, &barrier) == 0);
  pthread_barrier_wait(&barrier);
}

static void run_child(void) {
  const char* path = getenv("CHILD_PROGRAM");
  EXPECT(path != NULL && execl(path, path, NULL) == 0);
}

static void run_own_program(void) { EXPECT(execl("/proc/self/exe", "program", NULL) == 0); }

static void block_signals_in_handler(int signal_number) {
  EXPECT(signal_number == SIGUSR2);
  block_fence_signal();
}

static void block_fence_signal_in_handler(void) {
  struct sigaction action = {.sa_handler = block_signals_in_handler};
  EXPECT(sigfillset(&action.sa_mask) == 0 && sigaction(SIGUSR2, &action, NULL) == 0 && raise(SIGUSR2) == 0);
}

static int initialize_recursive_mutex(int robustness) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
  pthread_mutexattr_setrobust(&attributes, robustness);
  return pthread_mutex_init((pthread_mutex_t*)word, &attributes);
}

static void create_robust_recursive_mutex(void) { EXPECT(initialize_recursive_mutex(PTHREAD_MUTEX_ROBUST) == ENOTSUP); }

static void create_robust_mutex(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  EXPECT(pthread_mutex_init((pthread_mutex_t*)word, &attributes) == 0);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  EXPECT(pthread_mutex_init((pthread_mutex_t*)word, &attributes) == ENOTSUP);
}

static void* expect_own_timer(void* argument) {
  char expected[32];
  char line[128];
  int has_timer = 0;
  snprintf(expected, sizeof(expected), "/tid.%d\n", gettid());
  FILE* timers = fopen("/proc/self/timers", "re");
  EXPECT(timers != NULL);
  while (!has_timer && fgets(line, sizeof(line), timers) != NULL) {
    has_timer = strstr(line, expected) != NULL;
  }
  EXPECT(has_timer && fclose(timers) == 0);
  return argument;
}

static void start_threads(void) {
  for (int count = 0; count < 100; ++count) {
    pthread_t thread;
    void* result = NULL;
    EXPECT(pthread_create(&thread, NULL, expect_own_timer, &count) == 0 && pthread_join(thread, &result) == 0);
    EXPECT(result == &count);
  }
}

/* Like a library that is loaded later, dlsym bypasses this program's import table. */
static void start_thread_without_import(void) {
  __typeof__(&pthread_create) create = NULL;
  *(void**)&create = dlsym(RTLD_DEFAULT, "pthread_create");
  for (int count = 0; count < 100; ++count) {
    pthread_t thread;
    EXPECT(create(&thread, NULL, expect_own_timer, NULL) == 0 && pthread_join(thread, NULL) == 0);
  }
}

static int count_thread_timers(void) {
  char line[128];
  int count = 0;
  FILE* timers = fopen("/proc/self/timers", "re");
  EXPECT(timers != NULL);
  while (fgets(line, sizeof(line), timers) != NULL) {
    count += strstr(line, "/tid.") != NULL;
  }
  EXPECT(fclose(timers) == 0);
  return count;
}

static int wait_forever(void* argument) {
  while (call_inline(SYS_ppoll, 0, 0, 0, 0) != 0) {
  }
  return argument != NULL;
}

static const int kThreadFlags = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD;

static void clone_threads(void) {
  enum { kThreadCount = 160, kSpareTimerCount = 64, kStackSize = 64 << 10 };
  static char stacks[kThreadCount][kStackSize] __attribute__((aligned(16)));
  for (int index = 0; index < kThreadCount; ++index) {
    EXPECT(clone(wait_forever, stacks[index] + kStackSize, kThreadFlags, NULL) > 0);
  }
  EXPECT(count_thread_timers() + kSpareTimerCount >= kThreadCount);
}

static void clone_thread_inline(void) { EXPECT(call_inline(SYS_clone, kThreadFlags, 0, 0, 0) == -EPERM); }

static void hold_recursive_mutex(void) {
  EXPECT(initialize_recursive_mutex(PTHREAD_MUTEX_STALLED) == 0);
  EXPECT(pthread_mutex_lock((pthread_mutex_t*)word) == 0);
  wait_for_input();
}

static void try_held_mutex(void) {
  EXPECT(pthread_mutex_trylock((pthread_mutex_t*)word) == EBUSY &&
         pthread_mutex_unlock((pthread_mutex_t*)word) == EPERM);
}

int main(int argument_count, char** arguments) {
  const TestCase cases[] = {TEST_CASE(remove_page),
                            TEST_CASE(read_vector_inline),
                            TEST_CASE(read_invalid_vector),
                            TEST_CASE(load_with_every_signal_blocked),
                            TEST_CASE(hold_recursive_mutex),
                            TEST_CASE(try_held_mutex),
                            TEST_CASE(block_fence_signal),
                            TEST_CASE(block_fence_signal_in_handler),
                            TEST_CASE(create_robust_recursive_mutex),
                            TEST_CASE(create_robust_mutex),
                            TEST_CASE(start_threads),
                            TEST_CASE(start_thread_without_import),
                            TEST_CASE(clone_threads),
                            TEST_CASE(clone_thread_inline),
                            TEST_CASE(run_child),
                            TEST_CASE(run_own_program),
                            {NULL, NULL}};
  if (argument_count == 1) { /* It has the filters of run_own_program, and no client. */
    block_fence_signal();
    return EXIT_SUCCESS;
  }
  if (getenv("HAS_DELAYED_THREAD") != NULL) {
    start_delayed_thread();
  }
  floe_region region;
  EXPECT(argument_count == 2 && floe_connect(NULL, &client) == FLOE_OK &&
         floe_open_region(client, "word", kPageSize, &region) == FLOE_OK);
  word = region.address;
  find_case(cases, arguments[1])->run();
  return EXIT_SUCCESS;
}
