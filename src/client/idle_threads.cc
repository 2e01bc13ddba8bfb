#include "client/idle_threads.h"

#include <absl/cleanup/cleanup.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/duration.h"
#include "base/signal_blocker.h"
#include "client/loaded_libraries.h"
#include "client/readable_memory.h"
#include "client/space_pointers.h"
#include "client/threads.h"

namespace floe {
namespace {

/// A thread that has just handed over its result is about to wait.
constexpr Duration kIdleTimeout = 50ms;
constexpr Duration kIdleTimeoutAtCut = 1s;
constexpr Duration kIdlePollPeriod = 100us;

/// Prefixes of file names. The threads that these libraries start may spin or poll, but run the program's code only
/// inside a parallel region.
constexpr auto kRuntimeLibraries = std::to_array<std::string_view>(
    {"libgomp", "libomp", "libiomp", "libnvomp", "libopenblas", "libscipy_openblas", "libblas", "libblis", "libmkl",
     "libfftw", "libcuda", "libjemalloc", "libpmix", "libopen-pal", "libucs"});

constexpr auto kSleepCallNumbers = std::to_array<long>({
#ifdef SYS_poll
    SYS_poll, SYS_select, SYS_epoll_wait,
#endif
    SYS_ppoll, SYS_pselect6, SYS_epoll_pwait, SYS_clock_nanosleep, SYS_wait4, SYS_accept4, SYS_recvfrom, SYS_recvmsg});

enum class ThreadKind : uint8_t { kProgram, kRuntime, kPython };

/// The words of glibc's descriptor of a thread, from its list of robust mutexes on. The kernel has that address.
using DescriptorWords = std::array<uintptr_t, 128>;

std::atomic<pid_t> watchdog_thread_id = 0;

/// Returns zeros for a thread that is starting or has exited.
DescriptorWords read_descriptor(pid_t thread_id) {
  uintptr_t address = 0;
  size_t size = 0;
  DescriptorWords words{};
  ::syscall(SYS_get_robust_list, thread_id, &address, &size);
  copy_if_readable(address, std::span<uintptr_t>(words));
  return words;
}

/// A start routine that stores the index of its own address in DescriptorWords, since glibc's layout is private.
void* find_own_start_routine(void* index) {
  const DescriptorWords words = read_descriptor(::gettid());
  *static_cast<size_t*>(index) =
      std::ranges::find(words, reinterpret_cast<uintptr_t>(&find_own_start_routine)) - words.begin();
  return nullptr;
}

/// Returns null if it is unknown.
void* find_start_routine(pid_t thread_id) {
  static const size_t routine_index = [] {
    const SignalBlocker blocker;
    size_t index = SIZE_MAX;
    if (pthread_t thread{}; ::pthread_create(&thread, nullptr, find_own_start_routine, &index) == 0) {
      ::pthread_join(thread, nullptr);
    }
    return index;
  }();
  const DescriptorWords words = read_descriptor(thread_id);
  return routine_index < words.size() ? reinterpret_cast<void*>(words[routine_index]) : nullptr;
}

ThreadKind classify_start_routine(void* routine) {
  Dl_info object{};
  if (::dladdr(routine, &object) == 0) {
    return ThreadKind::kProgram;
  }
  Dl_info interpreter{};
  ::dladdr(::dlsym(RTLD_DEFAULT, "PyGILState_Ensure"), &interpreter);
  ::dlerror();
  if (object.dli_fbase == interpreter.dli_fbase) {
    return ThreadKind::kPython;
  }
  const std::string name = std::filesystem::path(object.dli_fname).filename();
  return std::ranges::any_of(kRuntimeLibraries, [&](std::string_view prefix) { return name.starts_with(prefix); })
             ? ThreadKind::kRuntime
             : ThreadKind::kProgram;
}

}  // namespace

extern "C" [[gnu::weak, gnu::visibility("default")]] int is_in_parallel_region() __asm__("omp_in_parallel");

namespace {

/// Returns the other threads that can run the program's code.
Result<std::map<pid_t, ThreadKind>> list_program_threads() {
  thread_local std::map<void*, ThreadKind> kind_by_routine;
  const auto threads = list_own_threads();
  FLOE_RETURN_IF_ERROR(threads);
  std::map<pid_t, ThreadKind> kinds;
  for (const auto& [thread_id, directory] : *threads) {
    if (thread_id == ::gettid() || thread_id == watchdog_thread_id) {
      continue;
    }
    void* const routine = find_start_routine(thread_id);
    if (!kind_by_routine.contains(routine)) {
      kind_by_routine[routine] = classify_start_routine(routine);
    }
    if (kind_by_routine[routine] != ThreadKind::kRuntime ||
        (is_in_parallel_region != nullptr && is_in_parallel_region() != 0)) {
      kinds[thread_id] = kind_by_routine[routine];
    }
  }
  return kinds;
}

/// `is_locked_out`: the thread needs a lock that this thread holds before it can go on after a sleep.
bool is_thread_idle(pid_t thread_id, bool is_locked_out) {
  constexpr uint32_t kContendedMutexValue = 2;
  const std::optional<BlockedCall> blocked = read_blocked_call(thread_id);
  if (!blocked) {
    return false;
  }
  const SystemCall& call = blocked->call;
  if (call.number != SYS_futex) {
    struct stat status {};
    return is_locked_out && (std::ranges::count(kSleepCallNumbers, call.number) != 0 ||
                             (call.number == SYS_read && ::fstat(static_cast<int>(call.arguments[0]), &status) == 0 &&
                              !S_ISREG(status.st_mode)));
  }
  const auto operation = static_cast<int>(call.arguments[1]);
  const auto value = static_cast<uint32_t>(call.arguments[2]);
  if ((operation & FUTEX_CMD_MASK) == FUTEX_WAIT && value == kContendedMutexValue) {
    return false;  // It may wait inside a library, for the allocator.
  }
  // std::future and pthread_join omit FUTEX_PRIVATE_FLAG.
  const bool is_private =
      (operation & FUTEX_PRIVATE_FLAG) != 0 || operation == FUTEX_WAIT || std::cmp_equal(value, ::gettid());
  return is_locked_out || (call.arguments[3] == 0 && is_private && !is_in_space(call.get_pointer<void>(0)));
}

Duration sum_cpu_times(const std::map<pid_t, ThreadKind>& threads) {
  Duration sum{};
  for (const auto& [thread_id, kind] : threads) {
    timespec time{};
    // The kernel's MAKE_THREAD_CPUCLOCK(thread_id, CPUCLOCK_SCHED).
    ::clock_gettime(static_cast<clockid_t>((~static_cast<uint32_t>(thread_id) << 3) | 6), &time);
    sum += std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  return sum;
}

/// The threads are inspected in turn, so the result holds only if none has run, and perhaps woken another, meanwhile.
bool are_threads_idle(const std::map<pid_t, ThreadKind>& threads, bool is_python_locked) {
  if (threads.empty()) {
    return true;
  }
  const Duration cpu_time = sum_cpu_times(threads);
  for (const auto& [thread_id, kind] : threads) {
    if (!is_thread_idle(thread_id, is_python_locked && kind == ThreadKind::kPython)) {
      return false;
    }
  }
  const auto current_threads = list_program_threads();
  return current_threads && *current_threads == threads && sum_cpu_times(threads) == cpu_time;
}

}  // namespace

Result<bool> run_while_threads_are_idle(const std::function<Result<>()>& action, bool is_cut_waiting,
                                        bool may_lock_python) {
  thread_local bool has_timed_out = false;  // A thread that is never idle must not delay every step.
  const Duration step_timeout = has_timed_out ? 0ms : kIdleTimeout;
  const Duration cut_timeout = has_timed_out ? kIdleTimeout : kIdleTimeoutAtCut;
  const TimePoint deadline = std::chrono::steady_clock::now() + (is_cut_waiting ? cut_timeout : step_timeout);
  std::optional<int> python_state;
  const absl::Cleanup unlock_python = [&] {
    if (void (*unlock)(int) = nullptr; python_state && find_function(RTLD_DEFAULT, "PyGILState_Release", unlock)) {
      unlock(*python_state);
    }
  };
  while (true) {
    const auto threads = list_program_threads();
    FLOE_RETURN_IF_ERROR(threads);
    const bool has_python_threads =
        std::ranges::any_of(*threads, [](const auto& entry) { return entry.second == ThreadKind::kPython; });
    if (int (*lock)() = nullptr; may_lock_python && has_python_threads && !python_state &&
                                 find_function(RTLD_DEFAULT, "PyGILState_Ensure", lock)) {
      python_state = lock();
    }
    has_timed_out = !are_threads_idle(*threads, python_state.has_value());
    if (!has_timed_out) {
      FLOE_RETURN_IF_ERROR(action());
      return true;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kIdlePollPeriod);
  }
}

bool can_run_without_waiting(const std::function<void()>& probe) {
  constexpr int kMaxBlockedPollCount = 200;
  constexpr pid_t kStartingThread = -1;
  static std::atomic<pid_t> probing_thread_id = 0;
  if (probing_thread_id != 0) {
    return false;
  }
  if (const auto threads = list_program_threads(); threads && threads->empty()) {
    return true;
  }
  const SignalBlocker blocker;
  probing_thread_id = kStartingThread;
  std::thread thread([probe] {
    probing_thread_id = ::gettid();
    probe();
    probing_thread_id = 0;
  });
  for (int blocked_count = 0; probing_thread_id != 0; std::this_thread::sleep_for(kIdlePollPeriod)) {
    const std::optional<BlockedCall> blocked = read_blocked_call(probing_thread_id);
    blocked_count = blocked && blocked->call.number == SYS_futex ? blocked_count + 1 : 0;
    if (blocked_count == kMaxBlockedPollCount) {
      thread.detach();
      return false;
    }
  }
  thread.join();
  return true;
}

void register_watchdog_thread() { watchdog_thread_id = ::gettid(); }

}  // namespace floe
