#include "client/lease/lease_fence.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/pages.h"
#include "base/system_error.h"
#include "client/interception/futex_waiters.h"
#include "client/interception/inline_call_trap.h"
#include "client/interception/machine_code.h"
#include "client/lease/task_suspension.h"
#include "client/threads.h"

namespace floe {
namespace {

/// Just above the space. It is never unmapped, so a late signal can always read it.
constexpr uintptr_t kLeaseAddress = kSpaceAddress + kSpaceSize;

constexpr Duration kMinUpdatePeriod = 20ms;
/// The longest that a new thread has no timer.
constexpr Duration kMaxUpdatePeriod = 100ms;
/// The period while threads wait for futexes in the space, and for how long after the last wait it applies.
constexpr Duration kFutexPollPeriod = 2ms;
constexpr Duration kFutexPollDuration = 1s;
/// A timer that has fired repeats, so it also guards a lease that was renewed just before a stop.
constexpr Duration kRepeatPeriod = 250ms;

/// The number of threads without a timer of their own that are fenced all the same.
constexpr size_t kSpareTimerCount = 64;
/// The other spare timers serve threads whose own timer could not be created.
constexpr size_t kMaxUnfencedCloneCount = kSpareTimerCount / 2;

constexpr size_t kKernelSignalSetSize = 8;

using SignalHandler = void (*)(int, siginfo_t*, void*);

/// The argument of the rt_sigaction system call.
struct KernelSignalAction {
  SignalHandler handler = nullptr;
  unsigned long flags = 0;
  void (*restorer)() = nullptr;
  uint64_t mask = 0;
};

SignalHandler library_handler = nullptr;
std::atomic<bool> is_space_fenced = false;

struct FenceRegistry {
  const pid_t process_id = ::getpid();
  std::mutex mutex;
  std::atomic<LeaseFence*> fence = nullptr;  ///< Changes under `mutex`.
  /// The calls of `run_with_spare_timer` that have begun, that have ended, and that had ended before an `update`.
  std::atomic<uint64_t> begun_clone_count = 0;
  std::atomic<uint64_t> ended_clone_count = 0;
  std::atomic<uint64_t> fenced_clone_count = 0;
};

/// Never destroyed. The child of a fork, in which the mutex may be locked, replaces it when it connects.
std::atomic<FenceRegistry*> registry = nullptr;

FenceRegistry* find_own_registry() {
  FenceRegistry* const found = registry;
  return found != nullptr && found->process_id == ::getpid() ? found : nullptr;
}

const ipc::SharedLease& get_lease() { return *reinterpret_cast<const ipc::SharedLease*>(kLeaseAddress); }

// A sanitizer cannot defer this handler as it does those that sigaction installs, so it calls nothing intercepted.
[[gnu::no_sanitize_thread]] void drop_entries_if_lapsed() {
  const int saved_errno = errno;
  timespec now{};
  ::syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
  const auto* lease = reinterpret_cast<const ipc::SharedLease*>(kLeaseAddress);
  if (is_space_fenced &&
      now.tv_sec * std::nano::den + now.tv_nsec >= ipc::to_local_boot_time(lease->get_expiry()).count()) {
    drop_entries({0, kSpacePageCount});
  }
  errno = saved_errno;
}

[[gnu::no_sanitize_thread]] void handle_signal(int signal, siginfo_t* information, void* context) {
  if (information->si_code == SI_TIMER) {
    drop_entries_if_lapsed();
    suspend_task_until_renewal(get_lease());
  } else if (information->si_code == SI_QUEUE) {
    handle_wakeup_signal(information->si_value.sival_int, *static_cast<ucontext_t*>(context));
  } else {
    library_handler(signal, information, context);
  }
}

// The library installs its handler once, with the first new thread, and its sigaction refuses this signal.
Result<> install_handler() {
  std::thread([] {}).join();
  KernelSignalAction action;
  if (::syscall(SYS_rt_sigaction, kFenceSignal, nullptr, &action, kKernelSignalSetSize) != 0) {
    return make_system_error("cannot read the action of signal {}", kFenceSignal);
  }
  if (action.handler == handle_signal) {
    return Ok{};
  }
  if ((action.flags & SA_SIGINFO) == 0) {
    return make_error(ErrorCode::kSystem, "the C library has no handler of signal {}: Floe needs glibc", kFenceSignal);
  }
  library_handler = std::exchange(action.handler, handle_signal);
  action.flags |= SA_ONSTACK | SA_RESTART;
  // The kernel stacks the frames of all pending signals that this mask allows on top, and their handlers would run
  // first.
  action.mask = ~uint64_t{0};
  if (::syscall(SYS_rt_sigaction, kFenceSignal, &action, nullptr, kKernelSignalSetSize) != 0) {
    return make_system_error("cannot handle signal {}", kFenceSignal);
  }
  return Ok{};
}

}  // namespace

[[gnu::no_sanitize_thread]] void drop_entries(PageRun run) {
  // ENOMEM: the program has unmapped a part of `run`. The kernel has processed the other parts.
  if (::syscall(SYS_madvise, kSpaceAddress + run.first * kPageSize, run.count * kPageSize, MADV_DONTNEED_LOCKED) != 0 &&
      errno != ENOMEM) {
    ::syscall(SYS_kill, ::syscall(SYS_getpid), SIGKILL);
  }
}

Result<std::unique_ptr<LeaseFence>> LeaseFence::open(const FileDescriptor& lease_file) {
  FLOE_RETURN_IF_ERROR(ipc::calibrate_lease_clock());
  void* const address = reinterpret_cast<void*>(kLeaseAddress);
  if (::mmap(address, kPageSize, PROT_READ, MAP_SHARED | MAP_FIXED, lease_file.get(), 0) != address) {
    return make_system_error("cannot map the node's lease");
  }
  if (find_own_registry() == nullptr) {
    registry = new FenceRegistry();
  }
  is_space_fenced = true;
  auto fence = std::make_unique<LeaseFence>();
  FLOE_RETURN_IF_ERROR(install_handler());
  while (fence->spare_timers_.size() < kSpareTimerCount) {
    auto timer = ipc::SignalTimer::create(kFenceSignal, std::nullopt);
    FLOE_RETURN_IF_ERROR(timer);
    fence->spare_timers_.push_back(*std::move(timer));
  }
  FLOE_RETURN_IF_ERROR(fence->add_new_threads());
  {
    const std::scoped_lock lock(registry.load()->mutex);
    registry.load()->fence = fence.get();
  }
  fence->update();
  return fence;
}

LeaseFence::~LeaseFence() {
  if (FenceRegistry* const own = find_own_registry()) {
    const std::scoped_lock lock(own->mutex);
    own->fence = own->fence == this ? nullptr : own->fence.load();
  }
}

void LeaseFence::fence_current_thread() {
  FenceRegistry* const own = find_own_registry();
  if (own == nullptr) {
    return;
  }
  const std::scoped_lock lock(own->mutex);
  if (own->fence == nullptr) {
    return;
  }
  // After a failure the thread has the spare timers, and `update` tries again.
  if (auto timer = ipc::SignalTimer::create(kFenceSignal, ::gettid())) {
    (*timer)->set(get_lease().get_expiry(), kRepeatPeriod);
    own->fence.load()->timers_[::gettid()] = *std::move(timer);
  }
}

int LeaseFence::run_with_spare_timer(absl::FunctionRef<int()> start_thread) {
  FenceRegistry* const own = find_own_registry();
  if (own == nullptr) {
    return start_thread();
  }
  const uint64_t index = own->begun_clone_count++;
  while (own->fence != nullptr && index >= own->fenced_clone_count + kMaxUnfencedCloneCount) {
    const timespec period{.tv_nsec = std::chrono::nanoseconds(kMinUpdatePeriod).count()};
    enter_kernel({SYS_nanosleep, {reinterpret_cast<long>(&period)}});
  }
  const int result = start_thread();
  ++own->ended_clone_count;
  return result;
}

Duration LeaseFence::update() {
  drop_entries_if_lapsed();
  const std::scoped_lock lock(registry.load()->mutex);
  const uint64_t ended_clone_count = registry.load()->ended_clone_count;
  static_cast<void>(add_new_threads());  // A shortage of descriptors or timers may pass before the next call.

  // Once the entries are dropped, no signal is needed until a renewed lease can have lapsed.
  const Duration now = ipc::read_lease_clock();
  const Duration lease_expiry = get_lease().get_expiry();
  const Duration expiry = lease_expiry > now ? lease_expiry : now + kRepeatPeriod;
  if (std::exchange(armed_expiry_, expiry) != expiry) {
    for (const auto& [thread_id, timer] : timers_) {
      timer->set(expiry, kRepeatPeriod);
    }
    for (const auto& timer : spare_timers_) {
      timer->set(expiry, kRepeatPeriod);
    }
  }
  registry.load()->fenced_clone_count = ended_clone_count;
  if (is_space_fenced && wake_futex_waiters()) {
    futex_poll_end_ = now + kFutexPollDuration;
  }
  // An update preempts its task, which delays all tasks of the job. So those of all machines coincide.
  constexpr Duration kEarlyWakeUpTolerance = 2ms;
  const Duration phase =
      (std::chrono::system_clock::now().time_since_epoch() + kEarlyWakeUpTolerance) % kMaxUpdatePeriod;
  return now < futex_poll_end_ ? kFutexPollPeriod
                               : std::min(std::max((expiry - now) / 3, kMinUpdatePeriod),
                                          kMaxUpdatePeriod - phase + kEarlyWakeUpTolerance);
}

void LeaseFence::end_futex_waits() {
  const std::scoped_lock lock(registry.load()->mutex);
  static_cast<void>(add_new_threads());
  const Duration deadline = ipc::read_lease_clock() + kFutexPollDuration;  // A debugger may have stopped a waiter.
  while (wake_futex_waiters() && ipc::read_lease_clock() < deadline) {
    std::this_thread::sleep_for(kFutexPollPeriod);
  }
}

void LeaseFence::release_space() { is_space_fenced = false; }

bool LeaseFence::wake_futex_waiters() {
  const bool can_find_waits = can_find_inline_futex_waits();
  // Later waits are then trapped, but any thread may be in one already.
  const bool must_wake_all =
      std::exchange(could_find_futex_waits_, can_find_waits) && !can_find_waits && trap_futex_calls_if_needed();
  if (must_wake_all) {
    static_cast<void>(add_new_threads());
  }
  bool has_waiters = false;
  for (const auto& [thread_id, timer] : timers_) {
    if (must_wake_all || (can_find_waits && is_in_inline_futex_wait(thread_id))) {
      send_wakeup_signal(thread_id);
      has_waiters = true;
    }
  }
  return has_waiters;
}

Result<> LeaseFence::add_new_threads() {
  const auto threads = list_own_threads();
  FLOE_RETURN_IF_ERROR(threads);
  std::map<pid_t, std::unique_ptr<ipc::SignalTimer>> timers;
  Result<> result = Ok{};
  for (const auto& [thread_id, directory] : *threads) {
    if (auto existing = timers_.extract(thread_id)) {
      timers.insert(std::move(existing));
    } else if (auto timer = ipc::SignalTimer::create(kFenceSignal, thread_id)) {
      timers.emplace(thread_id, *std::move(timer));
      armed_expiry_ = {};
    } else if (thread_id == ::gettid()) {
      result = timer.error();
    }
  }
  timers_ = std::move(timers);
  return result;
}

}  // namespace floe
