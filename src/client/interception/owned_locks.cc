#include "client/interception/owned_locks.h"

#include <absl/cleanup/cleanup.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "base/duration.h"
#include "client/interception/futex_waiters.h"
#include "client/interception/import_table.h"
#include "client/interception/loaded_libraries.h"
#include "client/interception/space_pointers.h"

namespace floe {
namespace {

// The bits of a mutex's `__kind`, from glibc's pthreadP.h.
constexpr int kMutexTypeMask = 127;  ///< It includes the flags for robustness and priority protocols.
constexpr int kSharedMutexFlag = 128;

// The values of a mutex's `__lock`.
constexpr int kUnlocked = 0;
constexpr int kLocked = 1;
constexpr int kLockedWithWaiters = 2;

constexpr timespec kLockPollPeriod{.tv_nsec = Duration(2ms).count()};

struct LockDeadline {
  clockid_t clock = CLOCK_REALTIME;
  const timespec* time = nullptr;  ///< Null: never.

  /// Returns 0, ETIMEDOUT or EINVAL.
  int check_expiry() const {
    timespec now{};
    if (time == nullptr) {
      return 0;
    }
    if (::clock_gettime(clock, &now) != 0 || time->tv_nsec < 0 || time->tv_nsec >= std::nano::den) {
      return EINVAL;
    }
    return std::pair(now.tv_sec, now.tv_nsec) >= std::pair(time->tv_sec, time->tv_nsec) ? ETIMEDOUT : 0;
  }
};

/// Identifies the boot and the PID namespace, within which thread ids are unique.
std::atomic<uintptr_t> thread_id_scope = 0;

bool needs_owner_scope(pthread_mutex_t* mutex) {
  if (!is_in_space(mutex) || (mutex->__data.__kind & kSharedMutexFlag) == 0) {
    return false;
  }
  const int type = mutex->__data.__kind & kMutexTypeMask;
  return type == PTHREAD_MUTEX_RECURSIVE || type == PTHREAD_MUTEX_ERRORCHECK;
}

/// The upper half identifies the scope of the thread id in the lower half.
uint64_t get_thread_token() { return (thread_id_scope << 32) | static_cast<uint32_t>(::gettid()); }

/// The last thread that took a mutex through libfloe. It lies in the list links, which only a robust mutex uses.
struct LastOwner {
  std::atomic<uint64_t> acquisition_count;  ///< Changes before `token`, which changes before `__owner`.
  std::atomic<uint64_t> token;
};

LastOwner& get_last_owner(pthread_mutex_t* mutex) {
  static_assert(sizeof(LastOwner) == sizeof(mutex->__data.__list));
  return *std::launder(reinterpret_cast<LastOwner*>(mutex->__size + offsetof(pthread_mutex_t, __data.__list)));
}

bool is_held_by_caller(pthread_mutex_t* mutex) {
  const pid_t thread_id = ::gettid();
  const LastOwner& owner = get_last_owner(mutex);
  const uint64_t acquisition_count = owner.acquisition_count;
  if (std::atomic_ref(mutex->__data.__owner) != thread_id) {
    return false;
  }
  // With another id in `token`, the caller took the mutex in an object whose calls are not redirected.
  const uint64_t token = owner.token;
  return (token == get_thread_token() || static_cast<pid_t>(token) != thread_id) &&
         owner.acquisition_count == acquisition_count;
}

/// Follows glibc's protocol, but without its comparison of thread ids. Without `deadline`, it does not wait.
int acquire_mutex(pthread_mutex_t* mutex, std::optional<LockDeadline> deadline) {
  const std::atomic_ref state(mutex->__data.__lock);
  if (int expected = kUnlocked; !state.compare_exchange_strong(expected, kLocked)) {
    if (!deadline) {
      return EBUSY;
    }
    while (state.exchange(kLockedWithWaiters) != kUnlocked) {
      if (const int error = deadline->check_expiry(); error != 0) {
        return error;
      }
      run_futex_call({SYS_futex,
                      {reinterpret_cast<long>(&mutex->__data.__lock), FUTEX_WAIT, kLockedWithWaiters,
                       reinterpret_cast<long>(&kLockPollPeriod)}});
    }
  }
  ++get_last_owner(mutex).acquisition_count;
  get_last_owner(mutex).token = get_thread_token();
  mutex->__data.__count = (mutex->__data.__kind & kMutexTypeMask) == PTHREAD_MUTEX_RECURSIVE ? 1 : 0;
  ++mutex->__data.__nusers;
  std::atomic_ref(mutex->__data.__owner).store(::gettid());
  return 0;
}

bool must_acquire_mutex(pthread_mutex_t* mutex) { return needs_owner_scope(mutex) && !is_held_by_caller(mutex); }

int lock_mutex(pthread_mutex_t* mutex) {
  return must_acquire_mutex(mutex) ? acquire_mutex(mutex, LockDeadline{}) : ::pthread_mutex_lock(mutex);
}

int try_lock_mutex(pthread_mutex_t* mutex) {
  return must_acquire_mutex(mutex) ? acquire_mutex(mutex, std::nullopt) : ::pthread_mutex_trylock(mutex);
}

int lock_mutex_until(pthread_mutex_t* mutex, const timespec* time) {
  return must_acquire_mutex(mutex) ? acquire_mutex(mutex, LockDeadline{.time = time})
                                   : ::pthread_mutex_timedlock(mutex, time);
}

int lock_mutex_with_clock(pthread_mutex_t* mutex, clockid_t clock, const timespec* time) {
  return must_acquire_mutex(mutex) ? acquire_mutex(mutex, LockDeadline{clock, time})
                                   : ::pthread_mutex_clocklock(mutex, clock, time);
}

/// The kernel takes part in priority inheritance and robustness, and knows only its own thread ids. A refused mutex is
/// initialized all the same, without robustness, for a program that ignores the result.
int initialize_mutex(pthread_mutex_t* mutex, const pthread_mutexattr_t* requested_attributes) {
  if (!is_in_space(mutex) || requested_attributes == nullptr) {
    return ::pthread_mutex_init(mutex, requested_attributes);
  }
  pthread_mutexattr_t attributes = *requested_attributes;
  const auto get_attribute = [&](auto getter) {
    int value = 0;
    getter(&attributes, &value);
    return value;
  };
  const bool is_shared = get_attribute(::pthread_mutexattr_getpshared) == PTHREAD_PROCESS_SHARED;
  if (is_shared && get_attribute(::pthread_mutexattr_getprotocol) == PTHREAD_PRIO_INHERIT) {
    ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_NONE);
  }
  const bool is_robust = is_shared && get_attribute(::pthread_mutexattr_getrobust) == PTHREAD_MUTEX_ROBUST;
  if (is_robust) {
    ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_STALLED);
  }
  const int type = get_attribute(::pthread_mutexattr_gettype);
  const int error = ::pthread_mutex_init(mutex, &attributes);
  const bool checks_owner = type == PTHREAD_MUTEX_RECURSIVE || type == PTHREAD_MUTEX_ERRORCHECK;
  return error == 0 && (is_robust || (is_shared && checks_owner && !needs_owner_scope(mutex))) ? ENOTSUP : error;
}

/// A wait for a condition variable that ends spuriously. glibc's own would compare thread ids when it locks `mutex`.
int wait_without_mutex(pthread_mutex_t* mutex, LockDeadline deadline) {
  if (!is_held_by_caller(mutex)) {
    return EPERM;
  }
  ::pthread_mutex_unlock(mutex);
  const absl::Cleanup lock_again = [mutex] { lock_mutex(mutex); };  // Also on cancellation.
  ::clock_nanosleep(CLOCK_MONOTONIC, 0, &kLockPollPeriod, nullptr);
  return deadline.check_expiry();
}

int unlock_mutex(pthread_mutex_t* mutex) { return must_acquire_mutex(mutex) ? EPERM : ::pthread_mutex_unlock(mutex); }

int wait_for_condition(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return needs_owner_scope(mutex) ? wait_without_mutex(mutex, {}) : ::pthread_cond_wait(condition, mutex);
}

int wait_for_condition_until(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* time) {
  constexpr unsigned kMonotonicClockFlag = 2;
  if (!needs_owner_scope(mutex)) {
    return ::pthread_cond_timedwait(condition, mutex, time);
  }
  const bool is_monotonic = (condition->__data.__wrefs & kMonotonicClockFlag) != 0;
  return wait_without_mutex(mutex, {is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME, time});
}

int wait_for_condition_with_clock(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                  const timespec* time) {
  return needs_owner_scope(mutex) ? wait_without_mutex(mutex, {clock, time})
                                  : ::pthread_cond_clockwait(condition, mutex, clock, time);
}

LockDeadline make_lock_deadline(const timespec* time = nullptr) { return {.time = time}; }
LockDeadline make_lock_deadline(clockid_t clock, const timespec* time) { return {clock, time}; }

/// glibc returns EDEADLK while the writer has the caller's thread id. The writer's token lies in the lock's padding.
template <auto* Function, bool IsWriter, typename... Deadline>
int acquire_read_write_lock(pthread_rwlock_t* lock, Deadline... deadline) {
  int error = Function(lock, deadline...);
  if (!is_in_space(lock)) {
    return error;
  }
  const std::atomic_ref writer_token(lock->__data.__pad2);
  while (error == EDEADLK && writer_token != get_thread_token()) {
    enter_kernel({SYS_nanosleep, {reinterpret_cast<long>(&kLockPollPeriod)}});
    error = make_lock_deadline(deadline...).check_expiry();
    error = error != 0 ? error : Function(lock, deadline...);
  }
  if (IsWriter && error == 0) {
    writer_token = get_thread_token();
  }
  return error;
}

template <auto* Function, bool IsWriter, typename... Deadline>
constexpr int (*kReadWriteLockFunction)(pthread_rwlock_t*, Deadline...) = acquire_read_write_lock<Function, IsWriter>;

int release_read_write_lock(pthread_rwlock_t* lock) {
  if (is_in_space(lock)) {
    std::atomic_ref(lock->__data.__pad2).store(0);
  }
  return ::pthread_rwlock_unlock(lock);
}

}  // namespace

Result<> redirect_lock_calls() {
  static std::atomic<uint64_t> redirected_load_count = 0;
  const uint64_t load_count = count_library_loads();
  if (redirected_load_count == load_count) {
    return Ok{};
  }
  const std::initializer_list<Redirection> redirections{
      {"pthread_mutex_init", &initialize_mutex},
      {"pthread_mutex_lock", &lock_mutex},
      {"pthread_mutex_trylock", &try_lock_mutex},
      {"pthread_mutex_timedlock", &lock_mutex_until},
      {"pthread_mutex_clocklock", &lock_mutex_with_clock},
      {"pthread_mutex_unlock", &unlock_mutex},
      {"pthread_cond_wait", &wait_for_condition},
      {"pthread_cond_timedwait", &wait_for_condition_until},
      {"pthread_cond_clockwait", &wait_for_condition_with_clock},
      {"pthread_rwlock_rdlock", kReadWriteLockFunction<::pthread_rwlock_rdlock, false>},
      {"pthread_rwlock_timedrdlock", kReadWriteLockFunction<::pthread_rwlock_timedrdlock, false, const timespec*>},
      {"pthread_rwlock_clockrdlock",
       kReadWriteLockFunction<::pthread_rwlock_clockrdlock, false, clockid_t, const timespec*>},
      {"pthread_rwlock_wrlock", kReadWriteLockFunction<::pthread_rwlock_wrlock, true>},
      {"pthread_rwlock_trywrlock", kReadWriteLockFunction<::pthread_rwlock_trywrlock, true>},
      {"pthread_rwlock_timedwrlock", kReadWriteLockFunction<::pthread_rwlock_timedwrlock, true, const timespec*>},
      {"pthread_rwlock_clockwrlock",
       kReadWriteLockFunction<::pthread_rwlock_clockwrlock, true, clockid_t, const timespec*>},
      {"pthread_rwlock_unlock", &release_read_write_lock},
  };
  FLOE_RETURN_IF_ERROR(redirect_imports(redirections, [](std::string_view names) {
    return opens_regions(names) || names.find("attr_setpshared") != std::string_view::npos;
  }));
  redirected_load_count = load_count;
  return Ok{};
}

void update_thread_id_scope() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status {};
  ::stat("/proc/self/ns/pid", &status);
  thread_id_scope = std::hash<std::string>()(boot_id + std::to_string(status.st_ino));
}

}  // namespace floe
