/* Two processes increment a counter under a lock in a region. Usage: PROGRAM CASE REGION RANK */
#include <semaphore.h>
#include <stdatomic.h>
#include <time.h>

#include "io_test_support.h"

enum { kRoundCount = 100 };

static struct {
  atomic_int started_count, finished_count;
  pthread_mutex_t mutex, recursive_mutex, checking_mutex, inheriting_mutex;
  pthread_rwlock_t read_write_lock;
  pthread_cond_t condition;
  pthread_barrier_t barrier;
  sem_t semaphores[2];
  int counter;
} * shared;
static int rank;

static void increment_counter(void) {
  const int counter = shared->counter;
  usleep(200);
  shared->counter = counter + 1;
}

static void increment_under_mutex(pthread_mutex_t* mutex) {
  EXPECT(pthread_mutex_lock(mutex) == 0);
  increment_counter();
  EXPECT(mutex != &shared->checking_mutex || pthread_mutex_lock(mutex) == EDEADLK);
  EXPECT(pthread_mutex_unlock(mutex) == 0);
}

static void increment_with_mutex(void) { increment_under_mutex(&shared->mutex); }
static void increment_with_checking_mutex(void) { increment_under_mutex(&shared->checking_mutex); }
static void increment_with_inheriting_mutex(void) { increment_under_mutex(&shared->inheriting_mutex); }

static void increment_with_recursive_mutex(void) {
  const struct timespec deadline = {.tv_sec = time(NULL) + 3600};
  EXPECT(pthread_mutex_timedlock(&shared->recursive_mutex, &deadline) == 0);
  increment_under_mutex(&shared->recursive_mutex);
  EXPECT(pthread_mutex_unlock(&shared->recursive_mutex) == 0);
}

static void increment_with_read_write_lock(void) {
  pthread_rwlock_t* lock = &shared->read_write_lock;
  EXPECT(pthread_rwlock_rdlock(lock) == 0 && pthread_rwlock_unlock(lock) == 0 && pthread_rwlock_wrlock(lock) == 0);
  increment_counter();
  EXPECT(pthread_rwlock_rdlock(lock) == EDEADLK && pthread_rwlock_unlock(lock) == 0);
}

static void increment_in_turn(pthread_mutex_t* mutex) {
  EXPECT(pthread_mutex_lock(mutex) == 0);
  while (shared->counter % 2 != rank) {
    EXPECT(pthread_cond_wait(&shared->condition, mutex) == 0);
  }
  increment_counter();
  EXPECT(pthread_cond_signal(&shared->condition) == 0 && pthread_mutex_unlock(mutex) == 0);
}

static void increment_with_condition(void) { increment_in_turn(&shared->mutex); }
static void increment_with_recursive_condition(void) { increment_in_turn(&shared->recursive_mutex); }

static void increment_with_barrier(void) {
  for (int writer_rank = 0; writer_rank < 2; ++writer_rank) {
    if (writer_rank == rank) {
      increment_counter();
    }
    pthread_barrier_wait(&shared->barrier);
  }
}

static void increment_with_semaphore(void) {
  const struct timespec deadline = {.tv_sec = time(NULL) + 3600};
  EXPECT((rank == 0 ? sem_wait(&shared->semaphores[0]) : sem_timedwait(&shared->semaphores[1], &deadline)) == 0);
  increment_counter();
  EXPECT(sem_post(&shared->semaphores[1 - rank]) == 0);
}

static void initialize_locks(void) {
  pthread_mutexattr_t mutex_attributes;
  pthread_mutexattr_init(&mutex_attributes);
  pthread_mutexattr_setpshared(&mutex_attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->mutex, &mutex_attributes);
  pthread_mutexattr_settype(&mutex_attributes, PTHREAD_MUTEX_RECURSIVE);
  pthread_mutex_init(&shared->recursive_mutex, &mutex_attributes);
  pthread_mutexattr_settype(&mutex_attributes, PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutex_init(&shared->checking_mutex, &mutex_attributes);
  pthread_mutexattr_setprotocol(&mutex_attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&shared->inheriting_mutex, &mutex_attributes);
  pthread_rwlockattr_t lock_attributes;
  pthread_rwlockattr_init(&lock_attributes);
  pthread_rwlockattr_setpshared(&lock_attributes, PTHREAD_PROCESS_SHARED);
  pthread_rwlock_init(&shared->read_write_lock, &lock_attributes);
  pthread_condattr_t condition_attributes;
  pthread_condattr_init(&condition_attributes);
  pthread_condattr_setpshared(&condition_attributes, PTHREAD_PROCESS_SHARED);
  pthread_cond_init(&shared->condition, &condition_attributes);
  pthread_barrierattr_t barrier_attributes;
  pthread_barrierattr_init(&barrier_attributes);
  pthread_barrierattr_setpshared(&barrier_attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared->barrier, &barrier_attributes, 2);
  sem_init(&shared->semaphores[0], 1, 1);
  sem_init(&shared->semaphores[1], 1, 0);
}

static void wait_for_peer(atomic_int* arrival_count) {
  for (++*arrival_count; *arrival_count < 2;) {
    usleep(1000);
  }
}

int main(int argument_count, char** arguments) {
  const TestCase cases[] = {TEST_CASE(increment_with_mutex),
                            TEST_CASE(increment_with_condition),
                            TEST_CASE(increment_with_checking_mutex),
                            TEST_CASE(increment_with_inheriting_mutex),
                            TEST_CASE(increment_with_recursive_mutex),
                            TEST_CASE(increment_with_read_write_lock),
                            TEST_CASE(increment_with_recursive_condition),
                            TEST_CASE(increment_with_barrier),
                            TEST_CASE(increment_with_semaphore),
                            {NULL, NULL}};
  EXPECT(argument_count == 4 && floe_connect(NULL, &client) == FLOE_OK);
  shared = (void*)open_bytes(arguments[2]);
  rank = atoi(arguments[3]);
  if (rank == 0) {
    initialize_locks();
  }
  wait_for_peer(&shared->started_count);
  for (int round = 0; round < kRoundCount; ++round) {
    find_case(cases, arguments[1])->run();
  }
  wait_for_peer(&shared->finished_count);
  EXPECT(shared->counter == 2 * kRoundCount);
  return EXIT_SUCCESS;
}
