#include "linux/process/child_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstddef>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/memory_shortage.h"
#include "base/pointer_array.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "ipc/process_tree.h"
#include "ipc/unobserved_call.h"

namespace floe {
namespace {

/// The ids of the running processes that have a ChildProcess.
thread_local std::set<pid_t> owned_process_ids;

/// Everything that the child needs between vfork and execve, where it shares the node's memory and must not allocate.
struct ExecutionPlan {
  enum class Step : uint8_t { kPrepare, kChangeDirectory, kExecute };

  const ChildProcess::Options& options;
  std::vector<std::string> program_paths;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::array<int, 3> standard_streams;
  pid_t parent_id = ::getpid();
  // Written by the child.
  volatile Step step = Step::kPrepare;
  volatile int error_number = 0;
};

std::vector<std::string> list_program_paths(const std::string& program) {
  if (program.find('/') != std::string::npos) {
    return {program};
  }
  const char* search_path = std::getenv("PATH");
  std::vector<std::string> paths = absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin:/bin", ':');
  for (std::string& path : paths) {
    path = std::filesystem::path(path) / program;
  }
  return paths;
}

bool install_standard_streams(std::array<int, 3> sources) {
  // A source may itself be 0, 1 or 2, so move them all out of that range first.
  for (int& source : sources) {
    source = ::fcntl(source, F_DUPFD, STDERR_FILENO + 1);
  }
  return ::dup2(sources[0], STDIN_FILENO) >= 0 && ::dup2(sources[1], STDOUT_FILENO) >= 0 &&
         ::dup2(sources[2], STDERR_FILENO) >= 0 && ::close_range(STDERR_FILENO + 1, ~0U, 0) == 0;
}

void reset_signals() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    ::signal(signal_number, SIG_DFL);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
}

bool set_resource_limit(const ResourceLimit& limit) {
  rlimit value{};
  if (::getrlimit(limit.resource, &value) != 0) {
    return false;
  }
  value.rlim_max = std::min<rlim_t>(limit.hard_limit, value.rlim_max);
  value.rlim_cur = std::min<rlim_t>(limit.soft_limit, value.rlim_max);
  return ::setrlimit(limit.resource, &value) == 0;
}

// Linux does not propagate the value from a vfork child to the parent whose memory it shares. A failure is ignored,
// since the program can run without it.
void maximize_oom_score() {
  constexpr std::string_view kMaxAdjustment = "1000";
  if (const FileDescriptor file(::open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC)); file) {
    std::ignore = ::write(file.get(), kMaxAdjustment.data(), kMaxAdjustment.size());
  }
}

// A failure is ignored, since the program can run without the filter. It is no sandbox, so it assumes the native ABI.
void disable_preallocation() {
  std::array<sock_filter, 4> instructions = {{{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                              {BPF_JMP | BPF_JEQ, 0, 1, SYS_fallocate},
                                              {BPF_RET, 0, 0, SECCOMP_RET_ERRNO | EOPNOTSUPP},
                                              {BPF_RET, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) {
    ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program);
  }
}

/// Runs in the child. Returns only on failure, with its errno.
[[gnu::noinline]] int execute_plan(ExecutionPlan& plan) {
  if (plan.options.is_preferred_oom_victim) {
    maximize_oom_score();
  }
  if (plan.options.disables_preallocation) {
    disable_preallocation();
  }
  if (plan.options.set_up_child) {
    plan.options.set_up_child();
  }
  // The node may have died before the parent-death signal was set.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != plan.parent_id ||
      ::prctl(PR_SET_CHILD_SUBREAPER, plan.options.kills_descendants ? 1 : 0) != 0 ||
      (plan.options.has_own_process_group && ::setpgid(0, 0) != 0) ||
      !install_standard_streams(plan.standard_streams) ||
      (!plan.options.cores.empty() && !set_allowed_cores(0, plan.options.cores)) ||
      !std::ranges::all_of(plan.options.resource_limits, set_resource_limit)) {
    return errno;
  }
  if (plan.options.umask) {
    ::umask(*plan.options.umask);
  }
  plan.step = ExecutionPlan::Step::kChangeDirectory;
  if (!plan.options.working_directory.empty() && ::chdir(plan.options.working_directory.c_str()) != 0) {
    return errno;
  }
  plan.step = ExecutionPlan::Step::kExecute;
  reset_signals();
  int error_number = ENOENT;
  for (const std::string& path : plan.program_paths) {
    // The node cannot serve a CallFilter of the child before this call has succeeded.
    ipc::make_unobserved_call(SYS_execve, reinterpret_cast<long>(path.c_str()),
                              static_cast<const void*>(plan.arguments.data()),
                              reinterpret_cast<long>(plan.environment.data()));
    // An inaccessible directory in PATH also yields EACCES, and must not mask ENOENT.
    const int attempt_error_number = errno;
    if (plan.program_paths.size() == 1 || ::access(path.c_str(), F_OK) == 0) {
      error_number = attempt_error_number;
    }
  }
  return error_number;
}

/// vfork copies no page tables, so its cost does not depend on the size of the node. posix_spawn would do the same but
/// cannot set a parent-death signal.
[[gnu::noinline]] pid_t start_child(ExecutionPlan& plan) {
  const SignalBlocker signal_blocker;  // A handler of the node must not run in the child.
  const pid_t process_id = ::vfork();  // NOLINT(bugprone-unsafe-functions): see above.
  if (process_id == 0) {
    plan.error_number = execute_plan(plan);
    ::_exit(127);
  }
  if (process_id < 0) {
    plan.error_number = errno;
  }
  return process_id;
}

Error describe_failure(const ExecutionPlan& plan) {
  const std::string& program = plan.options.program;
  errno = plan.error_number;
  if (plan.step == ExecutionPlan::Step::kChangeDirectory) {
    return make_system_error("entering the working directory {}", plan.options.working_directory.native());
  }
  return make_system_error("{} {}", plan.step == ExecutionPlan::Step::kExecute ? "executing" : "starting", program);
}

/// Returns nothing if `flags` has WNOHANG and the process is running.
std::optional<ExitStatus> reap_process(pid_t process_id, int flags = 0) {
  int status = 0;
  const pid_t reaped_id = TEMP_FAILURE_RETRY(::waitpid(process_id, &status, flags));
  if (reaped_id <= 0) {
    return reaped_id == 0 ? std::nullopt : std::optional(ExitStatus{.exit_code = -1});
  }
  return WIFSIGNALED(status) ? ExitStatus{.signal = WTERMSIG(status)} : ExitStatus{.exit_code = WEXITSTATUS(status)};
}

}  // namespace

FileDescriptor open_process(pid_t process_id) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
}

std::optional<std::string> read_process_variable(pid_t process_id, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  std::ifstream environment(fmt::format("/proc/{}/environ", process_id));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) {
      return entry.substr(prefix.size());
    }
  }
  return std::nullopt;
}

Result<std::unique_ptr<ChildProcess>> ChildProcess::spawn(EventLoop& loop, const Options& options) {
  if (options.program.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the program name is empty");
  }
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device) {
    return make_system_error("opening /dev/null");
  }
  const auto select_stream = [&](int descriptor) { return descriptor >= 0 ? descriptor : null_device.get(); };
  ExecutionPlan plan{
      options,
      list_program_paths(options.program),
      make_pointer_array(options.arguments),
      make_pointer_array(options.environment),
      {null_device.get(), select_stream(options.output_descriptor), select_stream(options.error_descriptor)}};
  // If the node inherited SIG_IGN, the kernel would discard exit statuses.
  if (struct sigaction action{}; ::sigaction(SIGCHLD, nullptr, &action) == 0 && action.sa_handler == SIG_IGN) {
    ::signal(SIGCHLD, SIG_DFL);
  }
  const pid_t process_id = start_child(plan);
  if (process_id < 0) {
    return describe_failure(plan);
  }
  FileDescriptor process = open_process(process_id);
  if (plan.error_number != 0 || !process) {
    Error error = process ? describe_failure(plan) : make_system_error("opening a pidfd for {}", options.program);
    ::kill(process_id, SIGKILL);
    reap_process(process_id);
    return error;
  }
  return std::unique_ptr<ChildProcess>(
      new ChildProcess(loop, process_id, process.release(), options.kills_descendants));
}

std::set<pid_t> ChildProcess::list_unowned_children() {
  std::set<pid_t> child_ids;
  ipc::visit_thread_children(::getpid(), [&](pid_t child_id) {
    if (!owned_process_ids.contains(child_id)) {
      child_ids.insert(child_id);
    }
  });
  return child_ids;
}

std::unique_ptr<ChildProcess> ChildProcess::adopt(EventLoop& loop, pid_t process_id) {
  FileDescriptor process = open_process(process_id);
  return std::unique_ptr<ChildProcess>(process ? new ChildProcess(loop, process_id, process.release(), true) : nullptr);
}

ChildProcess::ChildProcess(EventLoop& loop, pid_t process_id, int process_descriptor, bool kills_descendants)
    : process_id_(process_id),
      kills_descendants_(kills_descendants),
      process_descriptor_(loop.get_context(), process_descriptor) {
  owned_process_ids.insert(process_id);
  watch_for_exit();
}

void ChildProcess::watch_for_exit() {
  process_descriptor_.async_wait(asio::posix::descriptor_base::wait_read, guard([this](std::error_code /*error*/) {
                                   exit_status_ = reap_process(process_id_, WNOHANG);
                                   if (exit_status_) {
                                     owned_process_ids.erase(process_id_);
                                     exited_.notify_all();
                                   } else {
                                     watch_for_exit();
                                   }
                                 }));
}

ChildProcess::~ChildProcess() {
  if (is_running()) {
    kill();
    owned_process_ids.erase(process_id_);
    const SignalBlocker signal_blocker;
    create_thread([process_id = process_id_] { reap_process(process_id); }).detach();
  }
}

Future<ExitStatus> ChildProcess::wait_for_exit() {
  if (is_running()) {
    co_await exited_.wait();
  }
  co_return *exit_status_;
}

void ChildProcess::kill() {
  if (!is_running()) {
    return;
  }
  if (kills_descendants_) {
    // Otherwise a shell would run its next command when its child is killed.
    ipc::signal_process_tree(process_id_, SIGSTOP);
    ipc::signal_descendants(process_id_, SIGKILL);
  }
  ::kill(process_id_, SIGKILL);
}

}  // namespace floe
