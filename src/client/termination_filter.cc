#include "client/termination_filter.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>

#include "wire/task_protocol.h"

namespace floe {
namespace {

/// The node has this long to handle its own copy of the signal.
constexpr int kPollCount = 100;
constexpr int kPollPeriodMs = 10;

std::array<char, PATH_MAX> exit_marker_path{};
pid_t task_process_id = 0;

/// A forked child inherits the handler, and its task must still be able to end it.
bool is_sent_by_task(pid_t sender) {
  const bool is_parent_in_task = ::getpid() != task_process_id && ::getpgid(::getppid()) == ::getpgrp();
  return sender == ::getpid() || sender == task_process_id || (is_parent_in_task && sender == ::getppid());
}

void handle_termination(int signal_number, siginfo_t* information, void* /*context*/) {
  const int saved_errno = errno;
  for (int count = 0; !is_sent_by_task(information->si_pid) && count < kPollCount; ++count) {
    if (::access(exit_marker_path.data(), F_OK) == 0) {
      std::signal(SIGPIPE, SIG_IGN);  // The same signal has ended any filter of the output, as in `program | tee log`.
      errno = saved_errno;
      return;
    }
    ::poll(nullptr, 0, kPollPeriodMs);
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void install_termination_filter() {
  const char* socket_path = std::getenv("FLOE_SOCKET");
  if (socket_path == nullptr) {
    return;
  }
  fmt::format_to_n(exit_marker_path.data(), exit_marker_path.size() - 1, "{}{}", socket_path, kExitMarkerSuffix);
  for (const int signal_number : {SIGTERM, SIGHUP}) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      action.sa_sigaction = handle_termination;
      action.sa_flags = SA_SIGINFO | SA_RESTART;
      ::sigaction(signal_number, &action, nullptr);
    }
  }
}

}  // namespace floe
