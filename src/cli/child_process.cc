#include "cli/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/pipe.h"
#include "base/pointer_array.h"
#include "base/system_error.h"

namespace floe::cli {
namespace {

constexpr int kExecFailureExitCode = 127;

/// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_program(const ChildOptions& options, pid_t parent, char** arguments, char** environment) {
  if (options.is_daemon) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    ::_exit(kExecFailureExitCode);
  }
  for (int number = 1; number < NSIG; ++number) {
    std::signal(number, SIG_DFL);
  }
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);

  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(options.output_descriptor, STDOUT_FILENO);
  ::dup2(options.output_descriptor, STDERR_FILENO);
  // A temporary copy, since dup2 onto the same number would keep FD_CLOEXEC.
  const int extra_copy = ::fcntl(options.extra_descriptor, F_DUPFD, kExtraDescriptor + 1);
  ::close_range(kExtraDescriptor, ~0U, CLOSE_RANGE_CLOEXEC);
  ::dup2(extra_copy, kExtraDescriptor);
  if (::chdir("/") == 0) {
    ::execve(arguments[0], arguments, environment);
  }
  ::_exit(kExecFailureExitCode);
}

}  // namespace

Result<pid_t> start_child(const ChildOptions& options) {
  std::vector<char*> arguments = make_pointer_array(options.arguments);
  std::vector<char*> environment = make_pointer_array(options.environment);
  Result<Pipe> pipe = create_pipe();
  FLOE_RETURN_IF_ERROR(pipe);
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) {
    return make_system_error("start {}", options.arguments[0]);
  }
  if (child == 0) {
    execute_program(options, parent, arguments.data(), environment.data());
  }
  pipe->write_end.reset();
  char byte = 0;
  TEMP_FAILURE_RETRY(::read(pipe->read_end.get(), &byte, 1));  // Returns when exec closes the child's write end.
  return child;
}

std::optional<int> poll_child(pid_t child) {
  int status = 0;
  return ::waitpid(child, &status, WNOHANG) == child ? std::optional(status) : std::nullopt;
}

std::string describe_wait_status(int status) {
  return WIFEXITED(status)
             ? fmt::format("exited with code {}", WEXITSTATUS(status))
             : fmt::format("was killed by signal {} ({})", WTERMSIG(status), ::strsignal(WTERMSIG(status)));
}

std::vector<std::string> get_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    entries.emplace_back(*entry);
  }
  return entries;
}

}  // namespace floe::cli
