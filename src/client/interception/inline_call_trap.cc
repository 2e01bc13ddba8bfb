#include "client/interception/inline_call_trap.h"

#include <gnu/lib-names.h>
#include <link.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <set>
#include <string_view>
#include <thread>
#include <vector>

#include "base/duration.h"
#include "base/system_error.h"
#include "client/interception/futex_waiters.h"
#include "client/interception/import_table.h"
#include "client/interception/system_calls.h"
#include "client/interception/trap_filter.h"
#include "client/lease/signal_masks.h"
#include "client/threads.h"
#include "ipc/userfault.h"

namespace floe {
namespace {

/// Searching a larger library would read all of it from the disk at every start.
constexpr size_t kMaxSearchedLibrarySize = size_t{16} << 20;

/// The other calls that can destroy frames, write to pinned ones, or start a thread without a lease timer.
constexpr auto kUnsafeCallNumbers = std::to_array<uint16_t>(
    {SYS_madvise, SYS_mremap, SYS_remap_file_pages, SYS_read, SYS_pread64, SYS_io_submit, SYS_clone});

constexpr auto kLockWaitFunctions =
    std::to_array<std::string_view>({"sem_wait", "sem_timedwait", "sem_clockwait", "pthread_mutex_lock",
                                     "pthread_mutex_timedlock", "pthread_mutex_clocklock", "pthread_barrier_wait"});

/// What the dynamic symbols of the loaded objects reveal.
struct ProgramTraits {
  bool creates_locks = false;    ///< An object calls Floe, and can create a process-shared lock or a semaphore.
  bool waits_for_locks = false;  ///< An object calls Floe, and can wait for a lock of any kind.
  bool has_go_runtime = false;
};

struct SegmentSearch {
  const std::set<CodeSegment>& known_segments;
  ProgramTraits& traits;
  std::vector<CodeSegment> new_segments;
  bool has_unsafe_calls = false;  ///< `new_segments` make calls that can lose data unless they are trapped.
  std::vector<CodeSegment> vectored_read_segments;  ///< No others, since an executed child may have their addresses.
  std::vector<CodeSegment> signal_mask_segments;    ///< Those of `new_segments` that call rt_sigprocmask.
  std::vector<CodeSegment> c_library_segments;
};

struct TrapState {
  std::mutex mutex;  ///< Guards the members below.
  std::set<CodeSegment> known_segments;
  std::vector<CodeSegment> c_library_segments;
  ProgramTraits traits;
  bool are_futexes_trapped = false;
};

TrapState& get_trap_state() {
  static TrapState* const state = [] {
    auto* const new_state = new TrapState();  // Never destroyed: threads may outlive `exit`.
    const auto unlock = [] { get_trap_state().mutex.unlock(); };
    ::pthread_atfork([] { get_trap_state().mutex.lock(); }, unlock, unlock);
    return new_state;
  }();
  return *state;
}

struct sigaction previous_trap_action {};

void handle_trap(int signal_number, siginfo_t* information, void* context) {
  if (information->si_code > 0 && information->si_errno == kTrapTag) {
    complete_trapped_call(information->si_syscall, *static_cast<ucontext_t*>(context), run_system_call);
    if (information->si_syscall == SYS_rt_sigprocmask) {  // The return from this handler sets the mask too.
      enter_kernel(
          {SYS_rt_sigprocmask,
           {SIG_BLOCK, 0, reinterpret_cast<long>(&static_cast<ucontext_t*>(context)->uc_sigmask), sizeof(uint64_t)}});
    }
  } else if (previous_trap_action.sa_handler == SIG_DFL) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  } else if ((previous_trap_action.sa_flags & SA_SIGINFO) != 0) {
    previous_trap_action.sa_sigaction(signal_number, information, context);
  } else if (previous_trap_action.sa_handler != SIG_IGN) {
    previous_trap_action.sa_handler(signal_number);
  }
}

/// A trapped call can block in the handler, and the program's own handlers then nest on its stack. An alternate signal
/// stack is often too small for that, so only Go uses it, whose other stacks are smaller still.
void install_trap_handler(const ProgramTraits& traits) {
  struct sigaction action {};
  ::sigaction(SIGSYS, nullptr, &action);
  if (action.sa_sigaction != handle_trap) {
    previous_trap_action = std::exchange(action, {});
  }
  action.sa_sigaction = handle_trap;
  action.sa_flags = SA_SIGINFO | SA_NODEFER | (traits.has_go_runtime ? SA_ONSTACK : 0);
  ::sigaction(SIGSYS, &action, nullptr);
}

/// Replaces pthread_sigmask, which sigprocmask calls too. Like the original, it never blocks glibc's signals 32 and 33.
int set_mask_without_trap_signal(int operation, const sigset_t* signals, sigset_t* previous_signals) {
  uint64_t mask = 0;
  if (signals != nullptr) {
    std::memcpy(&mask, signals, sizeof(mask));
  }
  if (operation != SIG_UNBLOCK) {
    for (const int signal_number : {SIGSYS, 32, 33}) {
      mask &= ~(uint64_t{1} << (signal_number - 1));
    }
  }
  const long mask_address = signals != nullptr ? reinterpret_cast<long>(&mask) : 0;
  return static_cast<int>(-enter_kernel(
      {SYS_rt_sigprocmask, {operation, mask_address, reinterpret_cast<long>(previous_signals), sizeof(mask)}}));
}

/// The kernel kills a process if a thread that blocks SIGSYS makes a trapped call.
Result<> keep_trap_signal_unblocked() {
  keep_unblocked(SIGSYS);
  static const Result<> result =
      redirect_function("pthread_sigmask", reinterpret_cast<uintptr_t>(&set_mask_without_trap_signal));
  return result;
}

/// Where it is enough that each thread has the signal pending.
constexpr Duration kShortUnblockTimeout = 20ms;
/// Where a filter depends on the result. A new thread blocks every signal until the scheduler has run it.
constexpr Duration kLongUnblockTimeout = 10s;

/// The same, also for the threads that block SIGSYS already. Returns false if one still blocks it after `timeout`.
Result<bool> unblock_trap_signal_in_all_threads(Duration timeout) {
  FLOE_RETURN_IF_ERROR(keep_trap_signal_unblocked());
  // A thread can pass its mask to a new one before it has handled the signal. The delay grows, since each round queues
  // a signal.
  for (Duration waited_time = 0s;;) {
    const auto threads = list_own_threads();
    FLOE_RETURN_IF_ERROR(threads);
    bool is_blocked_anywhere = false;
    for (const auto& [thread_id, directory] : *threads) {
      if (is_signal_blocked(directory, SIGSYS) && !is_io_uring_thread(directory)) {
        send_wakeup_signal(thread_id, SIGSYS);
        is_blocked_anywhere = true;
      }
    }
    if (!is_blocked_anywhere || waited_time >= timeout) {
      return !is_blocked_anywhere;
    }
    const Duration delay = std::clamp<Duration>(waited_time / 4, 1ms, 200ms);
    std::this_thread::sleep_for(delay);
    waited_time += delay;
  }
}

int set_action_without_trap_signal(int signal_number, const struct sigaction* action, struct sigaction* previous) {
  struct sigaction copy {};
  if (action != nullptr) {
    copy = *action;
    sigdelset(&copy.sa_mask, SIGSYS);
  }
  return ::sigaction(signal_number, action != nullptr ? &copy : nullptr, previous);
}

Result<> unblock_trap_signal_in_handlers() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    if (struct sigaction action{};
        ::sigaction(signal_number, nullptr, &action) == 0 && sigismember(&action.sa_mask, SIGSYS) == 1) {
      set_action_without_trap_signal(signal_number, &action, nullptr);
    }
  }
  const Redirection redirection("sigaction", &set_action_without_trap_signal);
  return redirect_imports({&redirection, 1}, opens_regions);
}

void collect_traits(const dl_phdr_info& object, ProgramTraits& traits) {
  const std::string_view names = get_symbol_names(object);
  const auto has_name = [&](std::string_view name) { return names.find(name) != std::string_view::npos; };
  traits.has_go_runtime |= has_name("_cgo_topofstack");
  if (opens_regions(names) && !is_floe_library(object)) {
    traits.creates_locks |= has_name("attr_setpshared") || has_name("sem_init");
    traits.waits_for_locks |= std::ranges::any_of(kLockWaitFunctions, has_name);
  }
}

/// Returns the code around each byte sequence of `segment` that may be a system call instruction, so that the searches
/// for several numbers read the segment once.
std::vector<std::string_view> list_call_sites(const CodeSegment& segment) {
  constexpr size_t kPrecedingSize = 264;
  constexpr size_t kFollowingSize = 2;
  const std::string_view code(reinterpret_cast<const char*>(segment.start), segment.size);
  std::vector<std::string_view> sites;
  for (const uintptr_t address : list_call_return_addresses(code, SIZE_MAX)) {
    const size_t preceding_size = std::min(address - segment.start, kPrecedingSize);
    sites.push_back(code.substr(address - segment.start - preceding_size, preceding_size + kFollowingSize));
  }
  return sites;
}

/// The runtimes of Go and the sanitizers make these calls for their own memory, and with SIGSYS blocked. So does the
/// dynamic loader.
void find_direct_calls(const dl_phdr_info& object, const CodeSegment& segment, SegmentSearch& search) {
  const std::vector<std::string_view> sites = list_call_sites(segment);
  search.has_unsafe_calls |=
      std::ranges::any_of(sites, [](std::string_view site) { return has_inline_call(site, SYS_io_uring_enter); });
  const std::string_view names = get_symbol_names(object);
  if (!std::ranges::any_of(sites, has_any_call) || is_floe_library(object) ||
      std::string_view(object.dlpi_name).ends_with(LD_SO) || search.traits.has_go_runtime ||
      names.find("__sanitizer_") != std::string_view::npos) {
    return;
  }
  const auto has_call = [&](uint16_t number) {
    return std::ranges::any_of(sites, [&](std::string_view site) { return has_direct_call(site, number); });
  };
  // The number of a call may be computed, so any call can be madvise or a vectored read. Most large libraries have
  // bytes that look like a call, so only code that opens regions gets no_new_privs for those.
  if (opens_regions(names) || std::ranges::any_of(kVectoredReadNumbers, has_call)) {
    search.has_unsafe_calls = true;
    search.vectored_read_segments.push_back(segment);
  } else if (std::ranges::any_of(kUnsafeCallNumbers, has_call)) {
    search.has_unsafe_calls = true;
  }
  if (has_call(SYS_rt_sigprocmask) && !has_call(SYS_rt_sigaction)) {
    search.has_unsafe_calls = true;
    search.signal_mask_segments.push_back(segment);
  }
}

/// A callback of dl_iterate_phdr, during which no object is unloaded.
int collect_new_segments(dl_phdr_info* object, size_t /*size*/, void* context) {
  SegmentSearch& search = *static_cast<SegmentSearch*>(context);
  const std::string_view name = object->dlpi_name;
  for (const ElfW(Phdr) & header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const CodeSegment segment{object->dlpi_addr + header.p_vaddr, header.p_memsz, !name.empty(),
                              object->dlpi_addr == 0 && (header.p_flags & PF_R) != 0};
    if (header.p_type != PT_LOAD || (header.p_flags & PF_X) == 0 || search.known_segments.contains(segment)) {
      continue;
    }
    if (name.ends_with(LIBC_SO)) {
      search.c_library_segments.push_back(segment);
      continue;
    }
    search.new_segments.push_back(segment);
    collect_traits(*object, search.traits);
    if ((header.p_flags & PF_R) != 0 && (!segment.is_library || segment.size <= kMaxSearchedLibrarySize)) {
      find_direct_calls(*object, segment, search);
    }
  }
  return 0;
}

/// glibc's futex calls are inline. It aborts if a wait fails with EFAULT, and a wait that the watchdog cannot find
/// would never end.
bool must_trap_futexes(const ProgramTraits& traits) {
  return (traits.creates_locks && !ipc::are_kernel_faults_permitted()) ||
         ((traits.creates_locks || traits.waits_for_locks) && !can_find_inline_futex_waits());
}

Result<> update_futex_trap(TrapState& state) {
  if (!state.are_futexes_trapped && must_trap_futexes(state.traits)) {
    FLOE_RETURN_IF_ERROR(unblock_trap_signal_in_all_threads(kShortUnblockTimeout));
    if (!install_required_filters(state.c_library_segments, TrappedCalls::kFutex)) {
      return make_system_error("cannot install the seccomp filter for this program's process-shared locks");
    }
    state.are_futexes_trapped = true;
  }
  return Ok{};
}

}  // namespace

void prepare_futex_trap() {
  ProgramTraits traits;
  const auto visit_object = [](dl_phdr_info* object, size_t /*size*/, void* context) {
    collect_traits(*object, *static_cast<ProgramTraits*>(context));
    return 0;
  };
  ::dl_iterate_phdr(visit_object, &traits);
  if (must_trap_futexes(traits)) {
    static_cast<void>(keep_trap_signal_unblocked());  // `trap_inline_calls` reports a failure.
  }
}

void handle_inherited_traps() {
  if (::prctl(PR_GET_SECCOMP) != SECCOMP_MODE_FILTER) {
    return;
  }
  const std::set<CodeSegment> known_segments;
  ProgramTraits traits;
  SegmentSearch search{known_segments, traits};
  const auto visit_program = [](dl_phdr_info* object, size_t size, void* context) {
    if (object->dlpi_addr == 0) {
      collect_new_segments(object, size, context);
    }
    return 1;  // The program is the first object.
  };
  ::dl_iterate_phdr(visit_program, &search);
  if (search.has_unsafe_calls) {  // `trap_inline_calls` reports the failures.
    install_trap_handler(traits);
    static_cast<void>(keep_trap_signal_unblocked());
    if (!search.signal_mask_segments.empty()) {
      static_cast<void>(unblock_trap_signal_in_handlers());
    }
  }
}

bool trap_futex_calls_if_needed() {
  TrapState& state = get_trap_state();
  const std::scoped_lock lock(state.mutex);
  return update_futex_trap(state) && state.are_futexes_trapped;
}

Result<> trap_inline_calls() {
  TrapState& state = get_trap_state();
  const std::scoped_lock lock(state.mutex);
  SegmentSearch search{state.known_segments, state.traits};
  ::dl_iterate_phdr(collect_new_segments, &search);
  if (search.new_segments.empty()) {
    return update_futex_trap(state);
  }
  state.c_library_segments = search.c_library_segments;
  install_trap_handler(state.traits);
  if (!search.has_unsafe_calls) {
    install_filters(search.new_segments, TrappedCalls::kIo);
  } else if (!install_required_filters(search.new_segments, TrappedCalls::kIo)) {
    return make_system_error("cannot install the seccomp filter that checks this program's inline system calls");
  }
  if (search.has_unsafe_calls) {
    const Result<bool> is_unblocked = unblock_trap_signal_in_all_threads(
        search.signal_mask_segments.empty() ? kShortUnblockTimeout : kLongUnblockTimeout);
    FLOE_RETURN_IF_ERROR(is_unblocked);
    if (!install_filters(search.vectored_read_segments, TrappedCalls::kVectoredRead)) {
      return make_system_error("cannot install the seccomp filter that checks this program's vectored reads");
    }
    if (!search.signal_mask_segments.empty()) {
      FLOE_RETURN_IF_ERROR(unblock_trap_signal_in_handlers());
    }
    if (*is_unblocked && !install_filters(search.signal_mask_segments, TrappedCalls::kSignalMask)) {
      return make_system_error("cannot install the seccomp filter that checks this program's signal masks");
    }
  }
  FLOE_RETURN_IF_ERROR(update_futex_trap(state));
  state.known_segments.insert(search.new_segments.begin(), search.new_segments.end());
  return Ok{};
}

}  // namespace floe
