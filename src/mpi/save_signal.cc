#include "mpi/save_signal.h"

#include <absl/strings/match.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <optional>
#include <thread>

#include "base/duration.h"
#include "ipc/process_tree.h"
#include "linux/files/call_filter.h"
#include "mpi/process_files.h"

namespace floe::mpi {
namespace {

/// How long a signal waits for an observed call that the observer has released.
constexpr Duration kBlockedCallTimeout = 1s;
constexpr Duration kTracePollInterval = 200us;
/// System programs that catch signals only to exit, to report progress or to forward them.
constexpr auto kUtilityNames = std::to_array<std::string_view>(
    {"bzip2",  "cp",   "csplit", "curl",    "dd",    "flock", "gzip",   "ls",    "lz4",   "make", "mv",
     "pbzip2", "perf", "pigz",   "ps",      "rsync", "scp",   "script", "sort",  "split", "ssh",  "strace",
     "sudo",   "tar",  "time",   "timeout", "top",   "watch", "wget",   "xargs", "xz",    "zip",  "zstd"});

/// `field` names a mask in `status`, the text of /proc/PID/status.
uint64_t parse_signal_mask(const std::string& status, std::string_view field) {
  const size_t offset = status.find(field);
  return offset == std::string::npos ? 0 : std::strtoull(&status[offset + field.size()], nullptr, 16);
}

bool has_signal(uint64_t mask, int signal_number) { return (mask >> (signal_number - 1) & 1) != 0; }

bool is_receiving_signal(pid_t process_id, int signal_number) {
  const std::string status = read_process_file(process_id, "status");
  const uint64_t blocked_mask = parse_signal_mask(status, "\nSigBlk:");
  // A process blocks all signals only briefly, as when it starts a thread or a child.
  return has_signal(parse_signal_mask(status, "\nSigCgt:"), signal_number) ||
         (std::popcount(blocked_mask) < 32 && has_signal(blocked_mask, signal_number));
}

/// Shells catch SIGINT by themselves, and bash catches every fatal signal once it has a trap for EXIT.
bool has_certain_trap(pid_t shell_id, int signal_number) {
  const uint64_t caught_mask = parse_signal_mask(read_process_file(shell_id, "status"), "\nSigCgt:");
  return signal_number != SIGINT && has_signal(caught_mask, signal_number) && !has_signal(caught_mask, SIGSEGV);
}

bool is_system_program(const std::filesystem::path& program) {
  const std::string name = program.filename();
  return (program.parent_path() == "/usr/bin" || program.parent_path() == "/bin") && !name.starts_with("python") &&
         !name.starts_with("perl");
}

/// The candidates of `find_signal_receivers`.
struct Candidates {
  std::vector<SignalReceiver> mpi_processes;
  std::vector<SignalReceiver> programs;
  /// Shells with a trap, and system programs.
  std::vector<SignalReceiver> fallbacks;
  std::vector<SignalReceiver> other_shells;
};

/// `wrappers` are the ancestors of `process_id` that are in `programs`, or are shells with a trap.
void add_candidates(pid_t process_id, int signal_number, std::vector<SignalReceiver> wrappers, Candidates& candidates) {
  const SignalReceiver process{process_id, read_process_link(process_id, "exe")};
  const bool is_receiving = is_receiving_signal(process_id, signal_number);
  if (const std::string maps = read_process_file(process_id, "maps"); absl::StrContains(maps, "/libmpi")) {
    if (is_receiving) {
      candidates.mpi_processes.push_back(process);
    }
    if (is_receiving && signal_number == SIGUSR1 && !absl::StrContains(maps, "/libopen-pal")) {
      candidates.mpi_processes.insert(candidates.mpi_processes.end(), wrappers.begin(), wrappers.end());
    }
    return;
  }
  const auto is_program = [](const SignalReceiver& wrapper) { return !is_shell_program(wrapper.program); };
  if (is_receiving && !is_shell_program(process.program)) {
    if (is_system_program(process.program)) {
      if (std::ranges::count(kUtilityNames, process.program.filename().native()) == 0) {
        candidates.fallbacks.push_back(process);
      }
    } else if (std::ranges::none_of(wrappers, is_program)) {
      candidates.programs.push_back(wrappers.emplace_back(process));
    }
  } else if (is_receiving && wrappers.empty()) {
    if (has_certain_trap(process_id, signal_number)) {
      candidates.fallbacks.push_back(wrappers.emplace_back(process));
    } else {
      candidates.other_shells.push_back(process);
    }
  }
  ipc::visit_children(process_id,
                      [&](pid_t child_id) { add_candidates(child_id, signal_number, wrappers, candidates); });
}

/// Returns the first thread that does not block `signal_number`, or 0.
pid_t find_receiving_thread(pid_t process_id, int signal_number) {
  pid_t found_id = 0;
  ipc::visit_threads(process_id, [&](pid_t thread_id) {
    if (found_id == 0 &&
        !has_signal(parse_signal_mask(read_process_file(thread_id, "status"), "\nSigBlk:"), signal_number)) {
      found_id = thread_id;
    }
  });
  return found_id;
}

/// Returns the signal that the traced thread was about to get, or 0 for another stop. Returns nothing if it has ended.
std::optional<int> wait_for_trace_stop(pid_t thread_id, pid_t child_id) {
  siginfo_t info{};
  if (TEMP_FAILURE_RETRY(::waitid(P_PID, thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | __WALL)) != 0) {
    return std::nullopt;
  }
  if (info.si_code == CLD_TRAPPED || thread_id != child_id) {
    ::waitpid(thread_id, nullptr, __WALL | WNOHANG);
  }
  if (info.si_code != CLD_TRAPPED) {
    return std::nullopt;
  }
  return info.si_status >> 8 == PTRACE_EVENT_STOP ? 0 : info.si_status;
}

/// Returns once the traced thread has stopped or ended, or has been interrupted in a call that blocks.
void interrupt_blocked_call(pid_t thread_id) {
  TimePoint deadline = std::chrono::steady_clock::now() + kBlockedCallTimeout;
  for (siginfo_t info{};
       ::waitid(P_PID, thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL) == 0 && info.si_pid == 0;
       info = {}) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (absl::StrContains(read_process_file(thread_id, "wchan"), "seccomp")) {  // It waits for the observer.
      deadline = now + kBlockedCallTimeout;
    } else if (now > deadline) {
      ::ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
      return;
    }
    std::this_thread::sleep_for(kTracePollInterval);
  }
}

}  // namespace

std::vector<SignalReceiver> find_signal_receivers(pid_t root_id, int signal_number, bool accepts_any_shell) {
  Candidates candidates;
  add_candidates(root_id, signal_number, {}, candidates);
  for (const auto* receivers : {&candidates.mpi_processes, &candidates.programs, &candidates.fallbacks}) {
    if (!receivers->empty()) {
      return *receivers;
    }
  }
  candidates.other_shells.resize(accepts_any_shell && !candidates.other_shells.empty() ? 1 : 0);
  return candidates.other_shells;
}

bool is_escalating_signal(int signal_number) { return signal_number != SIGUSR1 && signal_number != SIGUSR2; }

// A call that waits for the observer to receive it is interruptible, and fails if the handler lacks SA_RESTART. A trace
// stop restarts it instead, and a single step then runs it to its end.
void send_save_signal(pid_t process_id, int signal_number, pid_t child_id) {
  const pid_t thread_id = find_receiving_thread(process_id, signal_number);
  if (thread_id == 0 || ::ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) != 0) {
    ::kill(process_id, signal_number);
    return;
  }
  ::ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
  std::optional<int> pending_signal = wait_for_trace_stop(thread_id, child_id);
  if (pending_signal && is_observed_call(read_system_call(thread_id).number)) {
    do {  // Until the step's own SIGTRAP, which would otherwise kill the process.
      ::ptrace(PTRACE_SINGLESTEP, thread_id, nullptr, intptr_t{*pending_signal});
      interrupt_blocked_call(thread_id);
      pending_signal = wait_for_trace_stop(thread_id, child_id);
    } while (pending_signal && *pending_signal != SIGTRAP);
    pending_signal = pending_signal ? std::optional(0) : std::nullopt;
  }
  if (pending_signal) {
    if (is_receiving_signal(process_id, signal_number)) {  // The call may have been execve.
      ::tgkill(process_id, thread_id, signal_number);
    }
    ::ptrace(PTRACE_DETACH, thread_id, nullptr, intptr_t{*pending_signal});
  }
}

}  // namespace floe::mpi
